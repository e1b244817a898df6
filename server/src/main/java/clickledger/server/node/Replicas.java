package clickledger.server.node;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.clicks.ClickShard;
import clickledger.core.control.ControlReplica;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.migration.Migration;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.runs.PackedRunStore;
import clickledger.storage.verdicts.RunVerdictStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Joins each kind of shard's logic with its storage. */
public final class Replicas {
    /** They read files for lookups of old ids while a shard's loop waits, so they share their queue with nothing else. */
    private static final Executor ID_READERS = idReaders();

    private Replicas() {}

    public static Replica.Factory factory(NodeConfig config, ShardId shard) {
        return switch (shard.kind()) {
            case CLICK ->
                ClickShard.factory(
                        SegmentedIdIndex.factory(
                                config.idBytes() / clickReplicasPerNode(config),
                                config.heapBytes() * 3 / 8 / clickReplicasPerNode(config),
                                ID_READERS),
                        RunVerdictStore.factory(Migration::verdictHistory),
                        new ParquetArchive());
            case LEDGER -> LedgerReplica.factory(PackedRunStore::new, LedgerLimits.forHeap(config.heapBytes()));
            case CONTROL ->
                ControlReplica.factory(Map.of(
                        RosterKeeper.NAME,
                        (control, saved) -> new RosterKeeper(control, saved, Roster.founding(config.definition()))));
        };
    }

    private static int clickReplicasPerNode(NodeConfig config) {
        try {
            Roster roster = RosterCopy.read(config);
            return Math.ceilDiv(
                    config.spec().clickShards() * roster.replicas(),
                    roster.seats().size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** With the queue full, the waiting loop reads by itself. */
    private static Executor idReaders() {
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 32);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(4096),
                Thread.ofPlatform().name("id-read-", 0).daemon().factory(),
                new ThreadPoolExecutor.CallerRunsPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
