package clickledger.cluster.offload;

import clickledger.cluster.backup.NodeBackupSource;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.offload.OffloadStore;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Request;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Offloader} while this node leads the control shard. On another thread every node looks at both buckets, so that a
 * long or hung upload hides nothing.
 */
public final class OffloadService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OffloadService.class);
    private static final Duration PAUSE = Duration.ofSeconds(10);
    private static final Duration BETWEEN_SPOT_CHECKS = Duration.ofMinutes(1);
    private static final Duration SLOW_LOOK = Duration.ofSeconds(10);

    /**
     * What one node knows.
     *
     * @param stores the addresses of its buckets, or none
     * @param failure of its last look at them, or its last step as the leader
     */
    @Format(value = "offload.report", since = 3)
    public record Report(
            List<String> stores, Offloaded known, @Nullable String failure) {
        /** Why some old file may have fewer than two copies. */
        public List<String> dangers() {
            return Stream.concat(
                            known.scrub().lost().stream()
                                    .limit(1)
                                    .map(lost -> "no sound copy is found of " + lost.describe() + " of " + lost.shard()
                                            + (known.scrub().lost().size() == 1
                                                    ? ""
                                                    : ", nor of at least "
                                                            + (known.scrub()
                                                                            .lost()
                                                                            .size()
                                                                    - 1) + " more files")),
                            stores.stream()
                                    .filter(store ->
                                            !known.isEmpty() && !known.stores().contains(store))
                                    .map(store -> store + " has yet to be filled"))
                    .toList();
        }
    }

    /** Asks a node. */
    @Format(value = "offload.read-report", since = 3)
    public record Read() implements Request<Report> {}

    private interface Step {
        /** Says whether to go on at once. */
        boolean run() throws IOException;
    }

    private final OffloadTier tier;
    private final BooleanSupplier leads;
    private final Offloader offloader;
    private final Offloader.Control control;
    private final long scrubBytesPerSecond;
    private final Chore looks = new Chore("cannot use a bucket");
    private final Chore offloads = new Chore("cannot offload now");
    private volatile boolean closed;
    private volatile long answeredAtNs = System.nanoTime();
    private long scrubDueNs = System.nanoTime();
    private long spotCheckDueNs = System.nanoTime();

    private OffloadService(NodeConfig config, OffloadTier tier, Shards shards, BooleanSupplier leads) {
        this.tier = tier;
        this.leads = leads;
        NodeBackupSource cluster =
                new NodeBackupSource(config.spec(), shards, config.nodeId(), () -> !closed && leads.getAsBoolean());
        offloader = new Offloader(
                cluster,
                cluster::askControl,
                tier.stores(),
                config.settings().get(Setting.RETENTION_HOT),
                LedgerLimits.DEFAULT,
                new SecureRandom().nextLong());
        control = new NodeBackupSource(config.spec(), shards, config.nodeId(), () -> !closed)::askControl;
        scrubBytesPerSecond = config.settings().get(Setting.SCRUB_RATE);
    }

    public static OffloadService start(
            NodeConfig config, OffloadTier tier, Transport transport, Shards shards, BooleanSupplier leads) {
        OffloadService service = new OffloadService(config, tier, shards, leads);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(service.report()));
        if (!tier.stores().each().isEmpty()) {
            NodeThreads.own(NodeThreads.perTask("offload-look")).execute(() -> service.looks.repeat(service::look));
            NodeThreads.own(NodeThreads.perTask("offload")).execute(() -> service.offloads.repeat(service::offload));
        }
        return service;
    }

    /** It doesn't wait, since a bucket may hang. A step may stop anywhere. */
    @Override
    public void close() {
        closed = true;
        tier.stores().each().forEach(OffloadStore::disconnect);
    }

    private Report report() {
        return new Report(tier.stores().addresses(), tier.known(), failure());
    }

    private @Nullable String failure() {
        if (tier.stores().each().isEmpty()) {
            return tier.known().isEmpty() ? null : "it needs offload.url and offload.mirror to read old days";
        }
        String failure = looks.failure;
        if (failure == null
                && System.nanoTime() - answeredAtNs > PAUSE.plus(SLOW_LOOK).toNanos()) {
            return "a bucket has not answered for " + SLOW_LOOK.toSeconds() + " s";
        }
        return failure == null ? offloads.failure : failure;
    }

    private boolean look() throws IOException {
        for (OffloadStore store : tier.stores().each()) {
            Offloaded known = tier.known();
            if (store.readMark().filter(known.marks()::contains).isEmpty()
                    && known.stores().contains(store.address())) {
                throw new IOException(store.address() + " has been emptied");
            }
        }
        answeredAtNs = System.nanoTime();
        tier.reader().mendDoubted(lost -> Offloader.reportLost(control, lost));
        return false;
    }

    private boolean offload() throws IOException {
        if (!leads.getAsBoolean()) {
            return false;
        }
        // First, so that a day which can't be offloaded stops no scrub.
        if (System.nanoTime() - scrubDueNs >= 0) {
            long readBytes = offloader.scrub(scrubBytesPerSecond * PAUSE.toSeconds());
            scrubDueNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(readBytes / scrubBytesPerSecond);
        }
        if (System.nanoTime() - spotCheckDueNs >= 0) {
            spotCheckDueNs = System.nanoTime() + BETWEEN_SPOT_CHECKS.toNanos();
            offloader.spotCheck();
        }
        return offloader.advance();
    }

    private final class Chore {
        private final String warning;
        volatile @Nullable String failure;

        Chore(String warning) {
            this.warning = warning;
        }

        void repeat(Step step) {
            while (!closed) {
                if (!attempt(step)) {
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
            }
        }

        private boolean attempt(Step step) {
            try {
                boolean more = step.run();
                failure = null;
                return more;
            } catch (CancellationException _) {
                return false;
            } catch (IOException | RuntimeException e) {
                if (failure == null && !closed) {
                    LOG.warn("{}: {}", warning, e.getMessage());
                }
                failure = String.valueOf(e.getMessage());
                return false;
            }
        }
    }
}
