package clickledger.cluster.files.offload;

import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.FileRef;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one node knows to be {@link Offloaded}, and its way to those files. It keeps what it has heard on its data disk, so that a
 * replica can start before the control shard does. Safe for any thread.
 */
public final class OffloadTier {
    private static final Logger LOG = LoggerFactory.getLogger(OffloadTier.class);
    public static final String FILE = "offloaded";
    private static final int FORMAT = 1;
    private static final long POLL_MS = 2000;

    private final OffloadStores stores;
    private final OffloadReader reader;
    private final Disk disk;
    private volatile Offloaded known;
    private Offloaded saved;

    /** The fetches from the buckets run on {@code threads}. */
    public OffloadTier(OffloadStores stores, Disk disk, Settings settings, Executor threads) throws IOException {
        this.stores = stores;
        this.disk = disk;
        reader = new OffloadReader(
                stores,
                disk,
                new OffloadReader.Room(
                        settings.get(Setting.OFFLOAD_CACHE), settings.get(Setting.DISK_RESERVE), disk::freeBytes),
                threads);
        saved = disk.exists(FILE)
                ? SmallFile.readUnlessDamaged(disk, FILE, FORMAT, Offloaded.class)
                        .orElse(Offloaded.NONE)
                : Offloaded.NONE;
        known = saved;
    }

    /** For a restore. */
    public static void seed(Disk disk, Offloaded offloaded) throws IOException {
        if (!offloaded.isEmpty()) {
            SmallFile.write(disk, FILE, FORMAT, offloaded);
        } else if (disk.exists(FILE)) {
            disk.delete(FILE);
        }
    }

    /** It goes on for as long as the loop does. */
    public void follow(Shards shards, NodeLoop loop) {
        if (!stores.each().isEmpty()) {
            repeat(loop, () -> loop.blocking(reader::trim));
            repeat(
                    loop,
                    () -> shards.callLeader(ShardId.CONTROL, new Offloaded.Read(), POLL_MS)
                            .thenCompose(told -> loop.blocking(() -> learn(told))));
        }
    }

    public Offloaded known() {
        return known;
    }

    public OffloadStores stores() {
        return stores;
    }

    public OffloadReader reader() {
        return reader;
    }

    /**
     * Whether this node's own two buckets are the cluster's, one gives it the whole file, and the other shows it. The upload may be
     * long ago, and this copy the last sound one. It waits for them.
     */
    public boolean mayDelete(ShardId shard, FileRef file) {
        if (stores.each().size() != 2 || !known.stores().containsAll(stores.addresses())) {
            return false;
        }
        try {
            if (stores.each().getLast().shows(shard, file)
                    && stores.each().getFirst().gives(shard, file)) {
                return true;
            }
            reader.doubt(shard, file);
        } catch (IOException e) {
            LOG.debug("{} stays for now, and the status says why: {}", file.name(), e.getMessage());
        }
        return false;
    }

    /** A control shard that was put back may know less, but the files that have gone don't come back by that. */
    private synchronized Done learn(Offloaded told) throws IOException {
        Offloaded next = told.atLeast(known);
        known = next;
        if (!next.equals(saved)) {
            SmallFile.write(disk, FILE, FORMAT, next);
            saved = next;
        }
        return Done.DONE;
    }

    private static void repeat(NodeLoop loop, Supplier<CompletableFuture<?>> step) {
        Futures.orLog(Steps.repeat(
                () -> true,
                () -> step.get()
                        .handle((_, failure) -> {
                            if (failure != null) {
                                LOG.debug("it is tried again", failure);
                            }
                            return Done.DONE;
                        })
                        .thenCompose(_ -> loop.after(POLL_MS))));
    }
}
