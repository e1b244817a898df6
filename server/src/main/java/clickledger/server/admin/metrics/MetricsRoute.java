package clickledger.server.admin.metrics;

import clickledger.server.billing.SealCache;
import clickledger.server.http.NodeServices;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}. It needs no token, so scrapes that overlap share one round of work. */
public final class MetricsRoute {
    private final NodeServices node;
    private final SealCache seals;
    private @Nullable CompletableFuture<Reply> latest;

    public MetricsRoute(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
        ProcessMetrics.builder().register(node.metrics());
        JvmMemoryMetrics.builder().register(node.metrics());
        JvmBufferPoolMetrics.builder().register(node.metrics());
        JvmGarbageCollectorMetrics.builder().register(node.metrics());
    }

    public Route route() {
        return Route.get("/metrics", "This node's Prometheus metrics").open().to("text/plain", _ -> scrape());
    }

    private synchronized CompletableFuture<Reply> scrape() {
        if (latest == null || latest.isDone()) {
            latest = ClusterMetrics.gather(node, seals).thenApplyAsync(this::render, RenderPool.EXECUTOR);
        }
        return latest;
    }

    private Reply render(Samples samples) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create()
                    .write(text, samples.and(node.metrics().scrape()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Reply.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
