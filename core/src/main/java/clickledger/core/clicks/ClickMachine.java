package clickledger.core.clicks;

import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.ids.Decision;
import clickledger.core.ids.IdIndex;
import clickledger.core.ids.KnownClick;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Verdict;
import clickledger.core.salting.HeavyHitters;
import clickledger.core.salting.OpenBatch;
import clickledger.core.verdicts.Charge;
import clickledger.core.verdicts.VerdictStore;
import clickledger.core.verdicts.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a click shard's log into statuses, numbered batches and rolled segments. All three are a function of the
 * entries alone, so every replica and every replay gives the same.
 */
final class ClickMachine {
    private static final long MAX_SEGMENT_AGE_MS = 600_000;
    private static final long MAX_OPEN_VERDICT_BYTES = 32 << 20;

    /** Ten minutes of ticks, so that an idle shard's log is trimmed, and so is one whose manual clock stands still. */
    private static final int MAX_TICKS_BETWEEN_CHECKPOINTS = 1200;

    /** The machine between two entries, with no batch and no segment open. */
    record State(long stampMs, long batches, Counters counters, HeavyHitters.State heavyHitters) {
        static State initial(ClusterSpec spec) {
            return new State(
                    spec.createdAtMs(), 0, new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0), HeavyHitters.State.empty());
        }
    }

    private final IdIndex ids;
    private final VerdictStore verdictStore;
    private final Consumer<List<DeltaBatch>> onBatch;
    private final Consumer<RawSegment> onSegment;
    private final int maxTicks;
    private final HeavyHitters heavyHitters;
    private final OpenBatch batch;
    private final Tally tally;
    private final Changes changes;
    private final Verdicts verdicts;
    private final AttemptColumns rows = new AttemptColumns();
    private final ByteWriter statuses = new ByteWriter(64);

    private long batches;
    private long position;
    private long batchStartPosition;
    private long segmentOpenedMs;
    private int ticksSinceCheckpoint;
    private boolean cutSinceCheckpoint;

    ClickMachine(
            ClusterSpec spec,
            State state,
            IdIndex ids,
            VerdictStore verdictStore,
            Consumer<List<DeltaBatch>> onBatch,
            Consumer<RawSegment> onSegment) {
        this.ids = ids;
        this.verdictStore = verdictStore;
        this.onBatch = onBatch;
        this.onSegment = onSegment;
        maxTicks = Math.min(MAX_TICKS_BETWEEN_CHECKPOINTS, spec.segmentRows());
        heavyHitters = new HeavyHitters(state.heavyHitters());
        batch = new OpenBatch(
                spec, heavyHitters, state.counters().salted(), state.counters().deltaRows());
        tally = new Tally(state.counters());
        changes = new Changes(spec.calendar(), batch, tally, state.stampMs());
        verdicts = new Verdicts(verdictStore, changes);
        batches = state.batches();
        position = ids.nextPosition();
        batchStartPosition = position;
    }

    Writes.Outcome apply(Writes writes, AttemptRows attempts) {
        if (changes.advanceTo(writes.stampMs())) {
            closeBatch();
            rollSegment();
            cutSinceCheckpoint = true;
        }
        ids.expire(stampMs());
        if (ids.openRows() == 0) {
            segmentOpenedMs = stampMs();
        }
        byte[] attemptStatuses = applyAttempts(attempts);
        List<byte[]> verdictStatuses = new ArrayList<>();
        for (Writes.VerdictGroup group : writes.verdicts()) {
            verdictStatuses.add(group.isStale(stampMs()) ? new byte[0] : applyVerdicts(group));
        }
        if (writes.tick()) {
            closeBatch();
            heavyHitters.decay();
            ticksSinceCheckpoint++;
        }
        return new Writes.Outcome(stampMs(), attemptStatuses, verdictStatuses);
    }

    boolean checkpointIsDue() {
        return cutSinceCheckpoint
                || ids.openIsFull()
                || stampMs() - segmentOpenedMs >= MAX_SEGMENT_AGE_MS
                || verdictStore.openBytes() >= MAX_OPEN_VERDICT_BYTES
                || ticksSinceCheckpoint >= maxTicks;
    }

    /** Closes the batch and the segment, so that little else is left to save. Call it only where the log says so. */
    State settle() {
        if (position > batchStartPosition) {
            closeBatch();
        }
        rollSegment();
        segmentOpenedMs = stampMs();
        ticksSinceCheckpoint = 0;
        cutSinceCheckpoint = false;
        return new State(stampMs(), batches, counters(), heavyHitters.state());
    }

    long stampMs() {
        return changes.stampMs();
    }

    /** Every row stamped before this time is in a rolled segment. */
    long rolledThroughMs() {
        return ids.openRows() == 0 ? stampMs() : segmentOpenedMs;
    }

    long batches() {
        return batches;
    }

    Counters counters() {
        return tally.counters(batch);
    }

    List<HeavyHitters.HotAd> hotAds() {
        return heavyHitters.hotAds();
    }

    Predicate<Attempt> voidTest() {
        return verdicts.voidTest(stampMs());
    }

    Verdicts.Story verdictStory(String clickId) {
        return verdicts.story(clickId, stampMs());
    }

    private byte[] applyAttempts(AttemptRows attempts) {
        statuses.truncate(0);
        while (rows.fill(attempts)) {
            takePositions(rows.size());
            int first = statuses.size();
            ids.appendAttempts(rows, stampMs(), this::decide);
            IntPredicate isClick = row -> statuses.array()[first + row] == ItemStatus.ACCEPTED.code();
            changes.clicked(rows, isClick);
            verdicts.addClicks(rows, isClick, stampMs());
        }
        return statuses.toArray();
    }

    private Decision decide(int row, @Nullable KnownClick known) {
        ItemStatus validity = ClickRules.validity(rows.eventTimeMs(row), stampMs());
        if (validity != ItemStatus.ACCEPTED) {
            statuses.writeByte(validity.code());
            tally.invalid++;
            return Decision.INVALID;
        }
        if (known != null) {
            statuses.writeByte(ItemStatus.DUPLICATE.code());
            tally.duplicates++;
            return Decision.DUPLICATE;
        }
        statuses.writeByte(ItemStatus.ACCEPTED.code());
        return Decision.CLICK;
    }

    private byte[] applyVerdicts(Writes.VerdictGroup group) {
        @Nullable Charge[] lookedUp = new Charge[group.verdicts().size()];
        group.found().forEach(found -> lookedUp[found.index()] = found.click());
        byte[] codes = new byte[lookedUp.length];
        for (int i = 0; i < codes.length; i++) {
            Verdict verdict = group.verdicts().get(i);
            Charge named = lookedUp[i];
            ids.appendVerdict(verdict, stampMs());
            codes[i] = verdicts.add(verdict, stampMs(), takePositions(1), () -> clickOf(verdict, named))
                    .code();
        }
        verdicts.commit(stampMs());
        tally.verdicts += codes.length;
        return codes;
    }

    /** A named click that the leader didn't find is inside the horizon, if anywhere, and so the id's latest. */
    private @Nullable Charge clickOf(Verdict verdict, @Nullable Charge named) {
        long oldestMs = stampMs() - ClickRules.VERDICT_REACH_MS;
        if (named != null && named.eventTimeMs() >= oldestMs) {
            return named;
        }
        KnownClick latest = ids.find(verdict.clickId(), stampMs());
        return latest == null || latest.eventTimeMs() < oldestMs
                ? null
                : new Charge(latest.advertiserId(), latest.adId(), latest.eventTimeMs(), latest.costMicros());
    }

    private long takePositions(int count) {
        if (batch.isFull()) {
            closeBatch();
        }
        position += count;
        return position - count;
    }

    private void closeBatch() {
        batchStartPosition = position;
        onBatch.accept(batch.close(++batches, stampMs(), position));
    }

    private void rollSegment() {
        if (ids.openRows() > 0) {
            onSegment.accept(ids.roll());
        }
    }
}
