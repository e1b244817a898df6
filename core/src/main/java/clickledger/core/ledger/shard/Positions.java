package clickledger.core.ledger.shard;

import clickledger.core.io.Since;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.Publish.SourceRange;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.model.Birth;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ledger shard's state that applying an entry decides at once: how far each source has got, the pending
 * deltas, the watermark, and which periods are open. Deltas stay packed here, so this costs nothing per row.
 */
final class Positions {
    private final ClusterSpec spec;
    private final SortedMap<Integer, Long> adjustments;
    private ByShard<SourcePosition> sources;
    private ByShard<SourcePosition> published;
    private List<byte[]> unsummed = new ArrayList<>();
    private final SortedMap<Long, List<byte[]>> laterTurns = new TreeMap<>();
    private boolean hasFirstTurn;
    private long unsummedBytes;
    private long pendingBytes;
    private long appliedBytes;
    private long watermarkMs;
    private long publishes;
    private int closedThrough;
    private int reopenings;
    private boolean netsVerdicts;
    private @Nullable PostedCredits credits;

    /** The state when nothing is pending. {@code adjustments} has the count of each period that has any. */
    record Saved(
            ByShard<SourcePosition> sources,
            long appliedBytes,
            long publishes,
            int closedThrough,
            SortedMap<Integer, Long> adjustments,
            @Since(2) int reopenings,
            @Since(3) @Nullable PostedCredits credits) {

        static Saved initial(ClusterSpec spec) {
            SourcePosition start = new SourcePosition(0, spec.createdAtMs(), 0);
            return new Saved(
                    ByShard.of(spec.initialMap().clickShards(), _ -> start),
                    0,
                    0,
                    spec.firstPeriod() - 1,
                    new TreeMap<>(),
                    0,
                    null);
        }
    }

    Positions(ClusterSpec spec, Saved saved) {
        this.spec = spec;
        sources = saved.sources();
        published = sources;
        adjustments = new TreeMap<>(saved.adjustments());
        appliedBytes = saved.appliedBytes();
        publishes = saved.publishes();
        closedThrough = saved.closedThrough();
        reopenings = saved.reopenings();
        credits = saved.credits();
        watermarkMs = lowestThroughMs(sources);
    }

    Saved save() {
        if (!sources.equals(published)) {
            throw new IllegalStateException("a checkpoint must follow a publish");
        }
        return new Saved(
                published, appliedBytes, publishes, closedThrough, new TreeMap<>(adjustments), reopenings, credits);
    }

    /** Takes an entry's batches. The last such entry before a publish says how that enters verdicts. */
    void apply(LedgerCommand.Gather gather) {
        netsVerdicts = !gather.splitsVerdicts();
        gather.batches().forEach(this::apply);
    }

    /** Takes the batch if it is the source's next. That is all that makes delivery exactly once. The source sends a spoilt one again. */
    private void apply(LedgerCommand.SourcedBatch sourced) {
        DeltaBatch batch = sourced.batch();
        SourcePosition position = sources.get(ShardId.click(sourced.source()));
        if (batch.failsItsCheck()
                || awaitsElderChild(sources, sourced)
                || (batch.number() != position.batch() + 1 && !startsAnew(position, batch))) {
            return;
        }
        sources = after(sources, sourced);
        published = withChild(published, sourced.born());
        if (batch.rows().length > 0) {
            unsummed.add(batch.rows());
            unsummedBytes += batch.rows().length;
            hasFirstTurn = true;
        }
        for (DeltaBatch.Turn turn : batch.laterTurns()) {
            laterTurns.computeIfAbsent(turn.number(), _ -> new ArrayList<>()).add(turn.rows());
        }
        pendingBytes += batch.bytes();
        appliedBytes += batch.bytes();
    }

    /** An old number with a new time shows that the source has lost batches, and gives their numbers again. */
    static boolean startsAnew(SourcePosition position, DeltaBatch batch) {
        return batch.number() <= position.batch() && batch.throughMs() > position.throughMs();
    }

    /** Sources are added in the order of their ids. Only a ledger shard that has lost its history hears of them in another. */
    static boolean awaitsElderChild(ByShard<SourcePosition> sources, LedgerCommand.SourcedBatch sourced) {
        return sourced.born() != null
                && sourced.born().child().index() > sources.values().size();
    }

    static ByShard<SourcePosition> after(ByShard<SourcePosition> sources, LedgerCommand.SourcedBatch sourced) {
        ShardId source = ShardId.click(sourced.source());
        DeltaBatch batch = sourced.batch();
        long throughMs = Math.max(sources.get(source).throughMs(), batch.throughMs());
        return withChild(
                sources.with(source, new SourcePosition(batch.number(), throughMs, batch.endPosition())),
                sourced.born());
    }

    /** Any later, and the parent's ticks would move the watermark past the child's clicks. Any earlier, and a void could overtake its click. */
    private static ByShard<SourcePosition> withChild(ByShard<SourcePosition> sources, @Nullable Birth born) {
        return born == null || sources.has(born.child())
                ? sources
                : sources.and(new SourcePosition(0, born.stampMs(), born.position()));
    }

    /** Moves the watermark, and hands over the pending deltas, as one draft for each turn that has any. */
    List<Draft> publish() {
        watermarkMs = lowestThroughMs(sources);
        ByShard<SourceRange> ranges = ByShard.of(sources.shards(ShardId.Kind.CLICK), source -> {
            SourcePosition from = published.get(source);
            SourcePosition to = sources.get(source);
            return new SourceRange(from.endPosition(), to.endPosition(), from.throughMs(), to.throughMs());
        });
        published = sources;
        List<Draft> drafts = new ArrayList<>();
        if (hasFirstTurn) {
            drafts.add(draft(ranges, takeUnsummed(), 0));
        }
        laterTurns.forEach((turn, deltas) -> drafts.add(draft(ranges, deltas, turn)));
        laterTurns.clear();
        hasFirstTurn = false;
        pendingBytes = 0;
        return drafts;
    }

    private Draft draft(ByShard<SourceRange> ranges, List<byte[]> deltas, long turn) {
        return new Draft(
                ++publishes,
                watermarkMs,
                recordedAtMs(),
                ranges,
                closedThrough + 1,
                deltas,
                netsVerdicts,
                0,
                List.of(),
                turn);
    }

    /** Hands over the pending deltas that have not been handed over yet. */
    List<byte[]> takeUnsummed() {
        List<byte[]> taken = unsummed;
        unsummed = new ArrayList<>();
        unsummedBytes = 0;
        return taken;
    }

    long unsummedBytes() {
        return unsummedBytes;
    }

    Draft adjust(int period, int round, List<Adjustment> added) {
        adjustments.merge(period, (long) added.size(), Long::sum);
        return new Draft(
                ++publishes, watermarkMs, recordedAtMs(), ByShard.none(), period, List.of(), false, round, added, 0);
    }

    /** Whether the period is open, drained, and has had exactly so many adjustments. */
    boolean standsAt(int period, long adjustmentCount) {
        return period > closedThrough && isDrained(period) && adjustments(period) == adjustmentCount;
    }

    boolean wants(CreditPostings.Post post) {
        return post.period() == closedThrough + 1 && PostedCredits.wants(credits, post);
    }

    void take(CreditPostings.Post post) {
        if (wants(post)) {
            credits = PostedCredits.plus(credits, post);
        }
    }

    /** Whether all these credits have been posted. */
    boolean has(CreditPostings.@Nullable Total total) {
        return total == null || (credits != null && credits.areAllOf(total));
    }

    /** Hands over the credits that the close names, which it must {@link #has have}. */
    @Nullable
    CreditPostings closeNext(CreditPostings.@Nullable Total total) {
        closedThrough++;
        PostedCredits posted = credits;
        credits = null;
        return total == null ? null : Objects.requireNonNull(posted).received();
    }

    /** Opens the period and all later ones again, if it is closed and has had exactly so many adjustments. Says whether it did. */
    boolean reopen(int period, long adjustmentCount) {
        if (period < spec.firstPeriod() || period > closedThrough || adjustments(period) != adjustmentCount) {
            return false;
        }
        closedThrough = period - 1;
        reopenings++;
        return true;
    }

    int reopenings() {
        return reopenings;
    }

    boolean isDrained(int period) {
        return watermarkMs >= spec.calendar().cutMs(period);
    }

    long adjustments(int period) {
        return adjustments.getOrDefault(period, 0L);
    }

    ByShard<SourcePosition> sources() {
        return sources;
    }

    SourcePosition source(ShardId source) {
        return sources.get(source);
    }

    long lastBatch(ShardId source) {
        return sources.get(source).batch();
    }

    boolean hasUnpublishedBatches() {
        return !sources.equals(published);
    }

    long pendingBytes() {
        return pendingBytes;
    }

    int pendingTurns() {
        return laterTurns.size();
    }

    long appliedBytes() {
        return appliedBytes;
    }

    long watermarkMs() {
        return watermarkMs;
    }

    long publishes() {
        return publishes;
    }

    int closedThrough() {
        return closedThrough;
    }

    static long lowestThroughMs(ByShard<SourcePosition> positions) {
        return positions.values().stream()
                .mapToLong(SourcePosition::throughMs)
                .min()
                .orElseThrow();
    }

    /** The newest stamp of any source. No source goes back, so neither does this. */
    private long recordedAtMs() {
        return sources.values().stream()
                .mapToLong(SourcePosition::throughMs)
                .max()
                .orElseThrow();
    }
}
