package clickledger.server.admin.health;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells when a certificate that a node shows its clients is not valid. They hang up, so no request shows it. */
public final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final long INTERVAL_MS = 5000;

    private final List<X509Certificate> chain;
    private final LongSupplier wallMs;
    private final NodeLoop loop;
    private boolean told;

    /** The problem follows the words "its certificate". */
    @Format(value = "certificate.report", since = 2)
    public record Report(@Nullable String problem) {}

    /** Asks a node. */
    @Format(value = "certificate.read", since = 2)
    public record Read() implements Request<Report> {}

    private CertificateWatch(List<X509Certificate> chain, LongSupplier wallMs, NodeLoop loop) {
        this.chain = chain;
        this.wallMs = wallMs;
        this.loop = loop;
    }

    /** The wall clock is the majority's, since this node's own may be wrong */
    public static void start(List<X509Certificate> chain, LongSupplier wallMs, NodeLoop loop, Transport transport) {
        CertificateWatch watch = new CertificateWatch(chain, wallMs, loop);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(watch.problem())));
        loop.schedule(INTERVAL_MS, watch::check);
    }

    public static void reportEnd(List<X509Certificate> chain, PrometheusRegistry metrics) {
        Gauge.builder()
                .name("clickledger_certificate_end_timestamp_seconds")
                .help("When the first certificate of the chain that it shows clients expires; infinite without TLS.")
                .register(metrics)
                .set(chain.stream()
                        .mapToDouble(certificate ->
                                certificate.getNotAfter().toInstant().getEpochSecond())
                        .min()
                        .orElse(Double.POSITIVE_INFINITY));
    }

    private void check() {
        loop.schedule(INTERVAL_MS, this::check);
        String problem = problem();
        if (problem != null && !told) {
            LOG.error("clients refuse this node, because its certificate {}", problem);
        }
        told = problem != null;
    }

    private @Nullable String problem() {
        return problem(chain, Instant.ofEpochMilli(wallMs.getAsLong()));
    }

    static @Nullable String problem(List<X509Certificate> chain, Instant now) {
        for (X509Certificate certificate : chain) {
            String problem = problem(certificate, now);
            if (problem != null) {
                return certificate.equals(chain.getFirst())
                        ? problem
                        : "comes with that of " + certificate.getSubjectX500Principal() + ", which " + problem;
            }
        }
        return null;
    }

    private static @Nullable String problem(X509Certificate certificate, Instant now) {
        Instant from = certificate.getNotBefore().toInstant();
        Instant until = certificate.getNotAfter().toInstant();
        if (now.isAfter(until)) {
            return "expired at " + until + "; replace http.certificate, and restart the node";
        }
        return now.isBefore(from) ? "is not valid before " + from : null;
    }
}
