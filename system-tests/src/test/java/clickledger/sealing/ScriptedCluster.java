package clickledger.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.WindowKey;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.core.time.AdvanceClock;
import clickledger.testkit.ManualLoop;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A real control replica among scripted shards. Each node's recount and ledger bill one window with a set figure. */
class ScriptedCluster implements ReplicaContext, Shards {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int LEDGER_LEADER = 0;

    final ManualLoop loop = new ManualLoop();
    final long[] recountedClicks = {5, 5, 5, 5, 5};
    final long[] ledgerClicks = {5, 5, 5, 5, 5};
    final String[] invoicesRoots = {"r", "r", "r", "r", "r"};
    final Set<ShardId.Kind> away = new HashSet<>();
    final List<Request<?>> answered = new ArrayList<>();

    private final ClusterSpec spec;
    private Replica control;
    private Checkpoint saved;
    private long index;
    private long adjustments;
    private long adjustedClicks;

    ScriptedCluster(ClusterSpec spec) {
        this.spec = spec;
        restartFromCheckpoint();
    }

    final void restartFromCheckpoint() {
        if (control != null) {
            control.leadershipChanged(false);
        }
        control = new ControlReplica(this, saved);
        control.leadershipChanged(true);
    }

    @SuppressWarnings("unchecked")
    <R> R ask(Request<R> request) {
        return (R) control.handle(request).join();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return callReplica(LEDGER_LEADER, shard, request, timeoutMs);
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return away.contains(shard.kind())
                ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "it has no leader"))
                : callNode(node, request, timeoutMs);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        answered.add(request);
        return completedFuture((R) answer(node, request));
    }

    Object answer(int node, Request<?> request) {
        Amounts recounted = clicks(recountedClicks[node]);
        Amounts billed = clicks(ledgerClicks[node] + adjustedClicks);
        return switch (request) {
            case AdvanceClock _, Recounting.Prepare _, Recounting.Forget _ -> Done.DONE;
            case Recounting.Recount _ ->
                new Recounting.Progress(new Recounting.Result(
                        partition(recounted),
                        Amounts.ZERO,
                        0,
                        0,
                        0,
                        0,
                        new Seal.ArchiveCut(
                                5,
                                1,
                                "f",
                                List.of(new Seal.Segments(0, 0)),
                                List.of(),
                                0L,
                                7L,
                                List.of(),
                                null,
                                null,
                                null),
                        null));
            case Recounting.RecountBuckets _ -> new Recounting.Buckets(bucket(recounted));
            case Recounting.RecountWindows _ -> new Recounting.Windows(window(recounted));
            case Sealing.SumPartitions _ -> new Sealing.PartitionSums(adjustments, partition(billed));
            case Sealing.SumBuckets _ -> new Sealing.BucketSums(adjustments, bucket(billed));
            case Sealing.SumWindows _ -> new Sealing.WindowSums(adjustments, window(billed));
            case Sealing.Adjust adjust -> {
                adjustedClicks += adjust.adjustments().getFirst().delta().clicks();
                yield new Sealing.Adjusted(++adjustments);
            }
            case Sealing.ClosePeriod close -> closed(close.period(), billed);
            case Sealing.HashPeriod hash ->
                new Sealing.HashedPeriod(closed(hash.period(), billed), invoicesRoots[node], "e");
            case Sealing.AskClosed ask ->
                new Sealing.IsClosed(answered.stream()
                        .anyMatch(past -> past instanceof Sealing.ClosePeriod close && close.period() == ask.period()));
            case ReadManifest _ ->
                new ArchiveManifest(
                        List.of(new ArchivedSegment(0, 5, 0, 0, null, null, new RowsDigest(7, 0))),
                        List.of(),
                        Long.MAX_VALUE,
                        false,
                        null);
            default -> throw new AssertionError(request);
        };
    }

    private Sealing.ClosedPeriod closed(int period, Amounts billed) {
        return new Sealing.ClosedPeriod(period, "c", 1, adjustments, billed, Amounts.ZERO, clicks(adjustedClicks), 1);
    }

    private static Amounts clicks(long count) {
        return new Amounts(count, 0, BigInteger.valueOf(count * 100));
    }

    private static List<Sealing.PartitionSum> partition(Amounts total) {
        return List.of(new Sealing.PartitionSum(0, total, 0));
    }

    private static List<Sealing.BucketSum> bucket(Amounts total) {
        return List.of(new Sealing.BucketSum(1, total, 0, 1));
    }

    private static List<Sealing.WindowSum> window(Amounts total) {
        return List.of(new Sealing.WindowSum(new WindowKey(1, 1, 1), total));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return NODES;
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        return completedFuture(control.apply(++index, entry));
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        return completedFuture(Done.DONE);
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        saved = checkpoint;
        return completedFuture(Done.DONE);
    }

    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore) {
        throw new AssertionError("the control shard has no files");
    }

    @Override
    public ShardId shard() {
        return ShardId.CONTROL;
    }

    @Override
    public int node() {
        return 0;
    }

    @Override
    public ClusterSpec spec() {
        return spec;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public FileStore files() {
        return new MemoryFileStore();
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    public List<Integer> voters() {
        return NODES;
    }

    @Override
    public OptionalLong trustedNowMs() {
        return OptionalLong.empty();
    }

    @Override
    public int formatVersion() {
        return FormatVersion.newest();
    }

    @Override
    public long clockLagMs() {
        return 0;
    }

    @Override
    public boolean diskLow() {
        return false;
    }

    @Override
    public void mended(Derived kind, String detail) {}
}
