package clickledger.simulation;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.core.replica.StoringReplica;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.ids.TableShape;
import clickledger.storage.runs.PackedRunStore;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.storage.verdicts.StoreShape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/** The real replicas on the real storage code, with limits so small that a few clicks reach every one of them. */
final class Product {
    /** By node, since no answer may depend on how much memory a replica has. */
    private static final long[] ID_MEMORY_BYTES = {1 << 20, 1, 16 << 10};

    private static final int TABLE_PART_LINES = 16;

    /** Every other node indexes its verdict runs, and logs lulls if it leads, as a real one does after millions of voids. */
    private static final StoreShape LARGE_RUNS = new StoreShape(0, 1, 12);

    /** The node that has the most of it. */
    static final int ROOMY_NODE = 3;

    private static final long MAX_OUTBOX_BYTES = 1024;

    private Product() {}

    static Replica.Factory replicas() {
        return replicas(new ParquetArchive());
    }

    static Replica.Factory replicas(ArchiveFormat archive) {
        return replicas(archive, MAX_OUTBOX_BYTES);
    }

    /** For tests that time clicks. The usual outbox is full after two batches, and then refuses them until a ledger's next round. */
    static Replica.Factory replicasWithRealOutbox() {
        return replicas(new ParquetArchive(), ClickShard.DEFAULT_MAX_OUTBOX_BYTES);
    }

    private static Replica.Factory replicas(ArchiveFormat archive, long outboxBytes) {
        Replica.Factory ledger = LedgerReplica.factory(PackedRunStore::new, LedgerLimits.TINY);
        return (context, checkpoint) -> switch (context.shard().kind()) {
            case CLICK -> clicks(context.node(), archive, outboxBytes).open(context, checkpoint);
            case LEDGER -> ledger.open(context, checkpoint);
            case CONTROL -> new ControlReplica(context, checkpoint);
        };
    }

    /** Gives the control shard the roster too, so that it moves replicas, and lets click shards rebuild lost files. */
    static Replica.Factory withRoster(Replica.Factory others, Roster founding) {
        Replica.Factory control = ControlReplica.factory(
                Map.of(RosterKeeper.NAME, (concern, saved) -> new RosterKeeper(concern, saved, founding)));
        return new Replica.Factory() {
            @Override
            public Replica open(ReplicaContext context, Checkpoint checkpoint) {
                return context.shard().equals(ShardId.CONTROL)
                        ? control.open(context, checkpoint)
                        : others.open(context, checkpoint);
            }

            @Override
            public Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                return clicks(0, new ParquetArchive()).restore(spec, files, checkpoint, lost);
            }
        };
    }

    /** Has the hosts compare the checkpoints of replicas that a test has wrapped. */
    static Replica.Factory compared(Replica.Factory wrapped) {
        return new Replica.Factory() {
            @Override
            public Replica open(ReplicaContext context, Checkpoint checkpoint) {
                return wrapped.open(context, checkpoint);
            }

            @Override
            public Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                return wrapped.restore(spec, files, checkpoint, lost);
            }

            @Override
            public Optional<OrphanScanner> orphanScanner() {
                return clicks(0, new ParquetArchive()).orphanScanner();
            }

            @Override
            public List<StateDigest> digests(ShardId shard, Checkpoint checkpoint) {
                return real(shard).digests(shard, checkpoint);
            }

            @Override
            public List<FileRef> oldFiles(ClusterSpec spec, ShardId shard, Checkpoint checkpoint) {
                return real(shard).oldFiles(spec, shard, checkpoint);
            }

            @Override
            public Optional<StoringReplica.Opener> storing(ShardId shard) {
                return wrapped.storing(shard).or(() -> real(shard).storing(shard));
            }

            private Replica.Factory real(ShardId shard) {
                return switch (shard.kind()) {
                    case CLICK -> clicks(0, new ParquetArchive());
                    case LEDGER -> LedgerReplica.factory(PackedRunStore::new, LedgerLimits.TINY);
                    case CONTROL -> ControlReplica.factory(Map.of());
                };
            }
        };
    }

    /** Lets a test wrap the replicas that only store. */
    static Replica.Factory withStoring(
            Replica.Factory others, BiFunction<ShardId, StoringReplica, StoringReplica> wrap) {
        Replica.Factory whole = compared(others);
        return Interposer.wrap(
                Replica.Factory.class,
                whole,
                "storing",
                (shard, _) -> whole.storing((ShardId) shard)
                        .<StoringReplica.Opener>map(opener -> (context, checkpoint) ->
                                wrap.apply(context.shard(), opener.open(context, checkpoint))));
    }

    /** Lists in place of the click and ledger shards. Only opening is passed on, since a list has no file that could be rebuilt. */
    static World worldOfLists(Scheduler scheduler, int nodes, Replica.Factory lists) {
        return worldOfLists(scheduler, Setup.oneShardOfEachKind(), nodes, lists);
    }

    static World worldOfLists(Scheduler scheduler, ClusterSpec spec, int nodes, Replica.Factory lists) {
        return worldOfLists(scheduler, spec, Layout.oneSite(nodes), lists);
    }

    static World worldOfLists(Scheduler scheduler, ClusterSpec spec, Layout layout, Replica.Factory lists) {
        Replica.Factory replicas = withRoster(lists, World.founding(spec, layout));
        return new World(scheduler, spec, layout, (context, checkpoint) -> replicas.open(context, checkpoint));
    }

    static ClickShard.Builder clicks(int node, ArchiveFormat archive) {
        return clicks(node, archive, MAX_OUTBOX_BYTES);
    }

    private static ClickShard.Builder clicks(int node, ArchiveFormat archive, long outboxBytes) {
        long idBytes = ID_MEMORY_BYTES[node % ID_MEMORY_BYTES.length];
        return new ClickShard.Builder(
                SegmentedIdIndex.factory(
                        () -> idBytes, () -> idBytes / 8, new TableShape(TABLE_PART_LINES, node % 2, 2)),
                RunVerdictStore.factory(node % 2 == 0 ? StoreShape.REAL : LARGE_RUNS),
                archive,
                outboxBytes);
    }
}
