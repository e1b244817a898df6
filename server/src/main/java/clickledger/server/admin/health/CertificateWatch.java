package clickledger.server.admin.health;

import clickledger.cluster.config.SettingText;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Certificates;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.NodeTls;
import clickledger.cluster.net.PeerTransport;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node take renewed certificates, and tells when it refuses them, or when the one that it shows its clients is not valid.
 * They hang up, so no request shows that.
 */
public final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final long INTERVAL_MS = 5000;
    private static final long READ_FILES_EVERY_MS = 1000;

    private final @Nullable NodeTls tls;
    private final LongSupplier wallMs;
    private final NodeLoop loop;
    private final PeerTransport transport;
    private final Directory directory;
    private boolean told;

    /**
     * What a node says of its certificates.
     *
     * @param problem follows the words "its certificate"
     * @param inUse null without TLS
     */
    @Format(value = "certificate.report", since = 2)
    public record Report(
            @Nullable String problem, @Since(3) @Nullable CertificatesInUse inUse) {
        public @Nullable String refusal() {
            return inUse == null ? null : inUse.refusal();
        }
    }

    /**
     * Authorities are named by the SHA-256 of their certificates.
     *
     * @param signedBy the one of them that has signed its certificate for peers
     * @param refusal why the node doesn't take what its files now hold
     */
    public record CertificatesInUse(
            List<String> trusts,
            @Nullable String signedBy,
            @Nullable String refusal) {}

    /** Asks a node. */
    @Format(value = "certificate.read", since = 2)
    public record Read() implements Request<Report> {}

    private CertificateWatch(
            @Nullable NodeTls tls, LongSupplier wallMs, NodeLoop loop, PeerTransport transport, Directory directory) {
        this.tls = tls;
        this.wallMs = wallMs;
        this.loop = loop;
        this.transport = transport;
        this.directory = directory;
    }

    /** The wall clock is the majority's, since this node's own may be wrong */
    public static void start(
            @Nullable NodeTls tls, LongSupplier wallMs, NodeLoop loop, PeerTransport transport, Directory directory) {
        CertificateWatch watch = new CertificateWatch(tls, wallMs, loop, transport, directory);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(watch.report()));
        if (tls != null) {
            loop.schedule(INTERVAL_MS, watch::check);
            watch.followFiles(tls);
        }
    }

    public static void reportEnd(@Nullable NodeTls tls, PrometheusRegistry metrics) {
        GaugeWithCallback.builder()
                .name("clickledger_certificate_end_timestamp_seconds")
                .help(
                        "When the first of the certificates that it shows clients and peers expires; infinite without TLS.")
                .callback(gauge -> gauge.call(
                        tls == null
                                ? Double.POSITIVE_INFINITY
                                : (double) tls.inUse().end().getEpochSecond()))
                .register(metrics);
    }

    private Report report() {
        if (tls == null) {
            return new Report(problem(), null);
        }
        Certificates inUse = tls.inUse();
        return new Report(
                problem(),
                new CertificatesInUse(
                        inUse.authorities().stream()
                                .map(Certificates::fingerprint)
                                .toList(),
                        inUse.signer().map(Certificates::fingerprint).orElse(null),
                        tls.refusal()));
    }

    private void followFiles(NodeTls files) {
        String host = directory
                .find(transport.self())
                .map(self -> SettingText.address(self.peerAddress()).getHostString())
                .orElse("");
        Instant now = Instant.ofEpochMilli(wallMs.getAsLong());
        Futures.orLog(loop.blocking(() -> {
                    files.renew(host, now, transport::dropConnections);
                    return Done.DONE;
                })
                .whenComplete((_, _) -> loop.schedule(READ_FILES_EVERY_MS, () -> followFiles(files))));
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
        return tls == null
                ? null
                : Certificates.whyOutOfDate(tls.inUse().shownToClients(), Instant.ofEpochMilli(wallMs.getAsLong()));
    }
}
