package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.OlderWrites;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import clickledger.core.time.AdvanceClock;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.testkit.LoneContext;
import clickledger.testkit.ManualLoop;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A click shard of one replica on the real storage code, with its log in a list and two recording ledger shards. */
final class LoneShard extends LoneContext<MemoryFileStore> implements Shards {
    static final long START_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    static final long GRACE_MS = 22_500_000;

    final List<RecordingLedger> ledgers = List.of(new RecordingLedger(), new RecordingLedger());
    final List<byte[]> log = new ArrayList<>();

    OptionalLong wallClockMs = OptionalLong.of(START_MS);
    long clockLagMs;
    OptionalLong openGapFromMs = OptionalLong.empty();
    boolean diskLow;
    int formatVersion = FormatVersion.newest();

    /** While set, proposals get this in place of an outcome and are not stored. */
    CompletableFuture<Object> proposalResult;

    /** While set, it takes the proposals, and applies those that are to commit. */
    Function<byte[], CompletableFuture<Object>> consensus;

    long roundTripMs;

    /** A hand-over's seed names files whose deletion only a real host puts off. */
    boolean checksSavedFiles = true;

    /** Runs between a proposal's entry and its outcome. */
    Runnable afterApply = () -> {};

    /** Answers what it asks of any leader but a ledger shard's. */
    Function<Request<?>, CompletableFuture<?>> leaders = _ -> noPeer();

    /** Stands for the control shard, whose time is this shard's. */
    Function<BackfillNotice.Expect, CompletableFuture<BackfillNotice.Expected>> rules = _ -> send(new ReadClickStatus())
            .thenApply(status -> new BackfillNotice.Expected(status.stampMs() + BackfillNotice.LEASE_MS));

    Checkpoint checkpoint;

    /** Files that a checkpoint may name although they are gone. */
    final List<FileRef> lost = new ArrayList<>();

    private final Replica.Factory factory;
    private Replica replica;

    static ClusterSpec spec(boolean manualClock, String zone, ClusterSpec.Salting salting, int segmentRows) {
        BillingCalendar calendar = BillingCalendar.of(ZoneId.of(zone), GRACE_MS, START_MS);
        return new ClusterSpec("test", START_MS, manualClock, calendar, "USD", 2, 1, 2, salting, 42, segmentRows);
    }

    static LoneShard onManualClock() {
        return new LoneShard(spec(true, "UTC", ClusterSpec.Salting.HOT, 1000));
    }

    LoneShard(ClusterSpec spec) {
        this(spec, ClickShard.DEFAULT_MAX_OUTBOX_BYTES);
    }

    LoneShard(ClusterSpec spec, long maxOutboxBytes) {
        this(spec, maxOutboxBytes, SegmentedIdIndex.factory(64 << 20, 8 << 20));
    }

    LoneShard(ClusterSpec spec, long maxOutboxBytes, IdIndex.Factory ids) {
        this(spec, new ClickShard.Builder(ids, RunVerdictStore.FACTORY, new ParquetArchive(), maxOutboxBytes));
    }

    LoneShard(ClusterSpec spec, Replica.Factory factory) {
        super(ShardId.click(0), spec, new MemoryFileStore());
        this.factory = factory;
        start();
    }

    /** Drops everything in memory, and starts from the checkpoint and the log after it. */
    void restart() {
        replica.close();
        start();
    }

    /** Starts from the log alone, as a replica with an empty disk would. */
    void rebuild() {
        files.list().forEach(files::delete);
        checkpoint = null;
        restart();
    }

    /** Deletes some runs of its checkpoint, and starts from what can be made again. Gives the lost ones. */
    List<FileRef> loseHistories(Predicate<FileRef> which) {
        List<FileRef> gone = checkpoint.files().stream()
                .filter(file -> file.name().startsWith("histories-") && which.test(file))
                .toList();
        checkpoint = restore(gone);
        restart();
        return gone;
    }

    Checkpoint restore(List<FileRef> gone) {
        return restore(gone, files);
    }

    Checkpoint restore(List<FileRef> gone, FileStore through) {
        gone.forEach(file -> files.delete(file.name()));
        return factory.restore(spec(), through, checkpoint, gone);
    }

    List<StateDigest> digests() {
        return factory.digests(shard(), checkpoint);
    }

    /** What would be sent again of its entries from that one on, if they were dropped. */
    List<Request<?>> orphansFrom(int firstEntry) {
        OrphanScanner scanner = factory.orphanScanner().orElseThrow();
        List<OrphanScanner.Span> spans = log.stream()
                .skip(firstEntry)
                .flatMap(entry -> scanner.decode(entry).stream())
                .toList();
        return spans.stream()
                .flatMap(span -> span.requests(files, !span.equals(spans.getLast())).stream())
                .toList();
    }

    ResendStories resendFrom(int firstEntry) {
        return new ResendStories(orphansFrom(firstEntry).stream()
                .flatMap(request -> ResendStories.rowsOf(request).stream())
                .toList());
    }

    private void start() {
        loop = new ManualLoop();
        replica = factory.open(this, checkpoint);
        for (int index = checkpoint == null ? 0 : (int) checkpoint.index() + 1; index < log.size(); index++) {
            replica.apply(index, log.get(index));
        }
        replica.leadershipChanged(true);
    }

    Object apply(byte[] entry) {
        log.add(entry);
        return replica.apply(log.size() - 1, entry);
    }

    void lead(boolean leading) {
        replica.leadershipChanged(leading);
    }

    @SuppressWarnings("unchecked")
    <R> CompletableFuture<R> send(Request<R> request) {
        return (CompletableFuture<R>) replica.handle(request);
    }

    /** Runs the loop until the answer is there, and no further. */
    <R> R await(CompletableFuture<R> answer) {
        for (int waitedMs = 0; !answer.isDone(); waitedMs++) {
            assertThat(waitedMs).as("waited for an answer").isLessThan(5000);
            loop.run(1);
        }
        if (answer.isCompletedExceptionally()) {
            throw Refusal.of(answer.exceptionNow());
        }
        return answer.resultNow();
    }

    <R> R call(Request<R> request) {
        return await(send(request));
    }

    static StoreAttempts request(List<Attempt> attempts) {
        return new StoreAttempts(AttemptRows.pack(attempts), attempts.size());
    }

    List<ItemStatus> store(Attempt... attempts) {
        return statuses(call(request(List.of(attempts))));
    }

    List<ItemStatus> store(FraudVerdict... verdicts) {
        return statuses(call(new StoreVerdicts(List.of(verdicts))));
    }

    static List<ItemStatus> statuses(Stored stored) {
        return IntStream.range(0, stored.statuses().length)
                .mapToObj(stored::status)
                .toList();
    }

    void advanceTo(long nowMs) {
        call(new AdvanceClock(nowMs));
    }

    ClickShardStatus status() {
        return call(new ReadClickStatus());
    }

    /** Lets a tick close the open batch, and the next one log its delivery. */
    void settle() {
        loop.run(1100);
    }

    /** The clicks that the ledger shards were told of, net of voids. */
    long netClicks() {
        settle();
        return ledgers.stream().mapToLong(RecordingLedger::netClicks).sum();
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        if (consensus != null) {
            return consensus.apply(entry);
        }
        return proposalResult != null
                ? proposalResult
                : CompletableFuture.supplyAsync(
                        () -> {
                            Object outcome = apply(OlderWrites.inFormat(formatVersion, entry));
                            afterApply.run();
                            return outcome;
                        },
                        loop);
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint next) {
        return CompletableFuture.supplyAsync(
                () -> {
                    for (FileRef file : next.files()) {
                        if (checksSavedFiles && !lost.contains(file)) {
                            assertThat(files.bytes(file.name())).hasSize((int) file.sizeBytes());
                        }
                    }
                    checkpoint = next;
                    return Done.DONE;
                },
                loop);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        if (request instanceof BackfillNotice.Expect expect) {
            return (CompletableFuture<R>) rules.apply(expect);
        }
        if (!(request instanceof DeliverBatches batches)) {
            return (CompletableFuture<R>) leaders.apply(request);
        }
        RecordingLedger ledger = ledgers.get(shard.index());
        return ledger.heldUntil.thenApplyAsync(_ -> (R) ledger.take(batches), loop);
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return send(request);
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
    public Shards shards() {
        return this;
    }

    @Override
    public int formatVersion() {
        return formatVersion;
    }

    @Override
    public boolean hasGivenUpOn(String file) {
        return lost.stream().anyMatch(gone -> gone.name().equals(file));
    }

    @Override
    public long majorityRoundTripMs() {
        return roundTripMs;
    }

    @Override
    public long clockLagMs() {
        return clockLagMs;
    }

    @Override
    public OptionalLong openGapFromMs() {
        return openGapFromMs;
    }

    @Override
    public OptionalLong trustedNowMs() {
        return wallClockMs;
    }

    @Override
    public boolean diskLow() {
        return diskLow;
    }
}
