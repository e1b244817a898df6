package clickledger.server.admin.health;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells when the certificate that a node shows its clients is not valid. They hang up, so no request shows it. */
public final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final long INTERVAL_MS = 5000;

    private final @Nullable X509Certificate certificate;
    private final LongSupplier wallMs;
    private final NodeLoop loop;
    private boolean told;

    /** The problem follows the words "its certificate". */
    @Format(value = "certificate.report", since = 2)
    public record Report(@Nullable String problem) {}

    /** Asks a node. */
    @Format(value = "certificate.read", since = 2)
    public record Read() implements Request<Report> {}

    private CertificateWatch(@Nullable X509Certificate certificate, LongSupplier wallMs, NodeLoop loop) {
        this.certificate = certificate;
        this.wallMs = wallMs;
        this.loop = loop;
    }

    /** The wall clock is the majority's, since this node's own may be wrong */
    public static void start(
            @Nullable X509Certificate certificate, LongSupplier wallMs, NodeLoop loop, Transport transport) {
        CertificateWatch watch = new CertificateWatch(certificate, wallMs, loop);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(watch.problem())));
        loop.schedule(INTERVAL_MS, watch::check);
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
        if (certificate == null) {
            return null;
        }
        Instant now = Instant.ofEpochMilli(wallMs.getAsLong());
        Instant from = certificate.getNotBefore().toInstant();
        Instant until = certificate.getNotAfter().toInstant();
        if (now.isAfter(until)) {
            return "expired at " + until + "; replace http.certificate, and restart the node";
        }
        return now.isBefore(from) ? "is not valid before " + from : null;
    }
}
