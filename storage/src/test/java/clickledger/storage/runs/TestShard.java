package clickledger.storage.runs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.PeriodReads;
import clickledger.core.ledger.TallySum;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.time.GetClusterTime;
import clickledger.testkit.LoneContext;
import clickledger.testkit.ManualLoop;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One ledger replica that leads alone, with a log and a checkpoint that outlive its crashes. */
final class TestShard extends LoneContext<FileStore> implements Shards {
    static final long GRACE_MS = 22_500_000;

    final List<byte[]> log = new ArrayList<>();
    private final LedgerLimits limits;
    private Replica replica;
    Checkpoint checkpoint;
    int formatVersion = FormatVersion.newest();

    /** What the control shard says, if it is asked for the manual time. */
    long manualMs;

    /** It takes effect at the next {@link #restart}. */
    RunStore.Factory stores = PackedRunStore::new;

    TestShard(ClusterSpec spec, LedgerLimits limits) {
        this(spec, limits, new MemoryFileStore());
    }

    TestShard(ClusterSpec spec, LedgerLimits limits, FileStore files) {
        super(ShardId.ledger(0), spec, files);
        this.limits = limits;
        restart();
    }

    static ClusterSpec spec(String zone, long createdAtMs, int sources, boolean manualClock) {
        BillingCalendar calendar = BillingCalendar.of(ZoneId.of(zone), GRACE_MS, createdAtMs);
        return new ClusterSpec(
                "test", createdAtMs, manualClock, calendar, "USD", 2, sources, 1, ClusterSpec.Salting.HOT, 1, 1000);
    }

    /** Drops all unfinished work, and starts again from the checkpoint and the log. */
    void restart() {
        loop = new ManualLoop();
        replica = LedgerReplica.factory(stores, limits).open(this, checkpoint);
        for (int index = checkpoint == null ? 1 : (int) checkpoint.index() + 1; index <= log.size(); index++) {
            replica.apply(index, log.get(index - 1));
        }
        replica.leadershipChanged(true);
    }

    Replica replica() {
        return replica;
    }

    Object append(byte[] entry) {
        log.add(entry);
        return replica.apply(log.size(), entry);
    }

    /** Waits for the answer, and passes it through the wire format. */
    @SuppressWarnings("unchecked")
    <R> R call(Request<R> request) {
        Object answer = await(replica.handle(request));
        return (R) Wire.decode(Wire.encode(answer), answer.getClass());
    }

    <T> T await(CompletableFuture<T> answer) {
        for (int waitedMs = 0; !answer.isDone() && waitedMs < 60_000; waitedMs += 10) {
            loop.run(waitedMs == 0 ? 0 : 10);
        }
        if (answer.isCompletedExceptionally()) {
            Throwable failure = Refusal.unwrap(answer.exceptionNow());
            throw failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
        }
        return answer.resultNow();
    }

    long deliver(int source, DeltaBatch... batches) {
        return call(new DeliverBatches(source, List.of(batches))).number();
    }

    PeriodReads.Tally tally(int period, int top, Runnable betweenSteps) {
        TallySum sum = new TallySum(top);
        for (PeriodReads.Progress from = null; ; betweenSteps.run()) {
            PeriodReads.Tally step = call(new PeriodReads.TallyPeriod(period, top, from));
            sum.add(step);
            from = step.next();
            if (from == null) {
                return sum.tally(step.watermarkMs(), null);
            }
        }
    }

    CountReads.Status status() {
        return call(new CountReads.ReadStatus());
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        CompletableFuture<Object> result = new CompletableFuture<>();
        loop.execute(() -> result.complete(append(entry)));
        return result;
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint saved) {
        return loop.background(() -> {
            checkpoint = saved;
            return Done.DONE;
        });
    }

    @Override
    public int formatVersion() {
        return formatVersion;
    }

    @Override
    public boolean diskLow() {
        return false;
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return request instanceof GetClusterTime ? completedFuture((R) new GetClusterTime.Now(manualMs)) : noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return voters();
    }

    @Override
    public OptionalLong trustedNowMs() {
        throw new AssertionError("a ledger shard takes its time from its sources");
    }
}
