package clickledger.bench.traffic;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which clicks are voided, and when. One void in twenty is retracted after as long again.
 *
 * <p>A void that falls on a retry names an id that is never sent. So some voids always wait for their clicks, as in real traffic.
 *
 * <p>There are only a few distinct delays. So the verdicts that are due at some time are found by looking that far back
 * in the schedule, and no queue of future verdicts is needed.
 */
public final class Fraud {
    private static final double RETRACTED_SHARE = 0.05;

    private final Schedule schedule;
    private final List<Long> delaysMs;
    private final double highestShare;
    private final Dice voided;
    private final Dice delay;
    private final Dice retracted;

    /** The void of one click. */
    public record Case(long delayMs, boolean retracted) {
        public long retractionDelayMs() {
            return 2 * delayMs;
        }
    }

    public interface Visitor {
        void verdict(long clickIndex, Case fraud, boolean retraction);
    }

    Fraud(long seed, Schedule schedule, List<Long> delaysMs) {
        this.schedule = schedule;
        this.delaysMs = delaysMs.stream().distinct().toList();
        highestShare = schedule.stretches().stream()
                .mapToDouble(stretch -> stretch.mix().voided())
                .max()
                .orElse(0);
        voided = new Dice(seed, "voided");
        delay = new Dice(seed, "void delay");
        retracted = new Dice(seed, "retracted");
    }

    /** The void of the click first sent as this attempt, if it gets one. */
    public @Nullable Case caseOf(long index) {
        double draw = voided.share(index);
        if (draw >= highestShare || draw >= schedule.stretchOf(index).mix().voided()) {
            return null;
        }
        long delayMs = delaysMs.get((int) delay.between(index, 0, delaysMs.size()));
        Case fraud = new Case(delayMs, retracted.share(index) < RETRACTED_SHARE);
        boolean disturbs = wakesIdlePartition(index, delayMs) || wakesIdlePartition(index, fraud.retractionDelayMs());
        return disturbs ? null : fraud;
    }

    private boolean wakesIdlePartition(long index, long delayMs) {
        Idle then = schedule.stretchAt(schedule.dueMs(index) + delayMs).mix().idle();
        return then.any() && !then.equals(schedule.stretchOf(index).mix().idle());
    }

    /** False if certainly no verdict is due from one offset to another. */
    public boolean mayBeDue(long fromMs, long toMs) {
        return delaysMs.stream()
                .flatMap(delayMs -> Stream.of(delayMs, 2 * delayMs))
                .anyMatch(backMs -> schedule.attemptsBefore(toMs - backMs) > schedule.attemptsBefore(fromMs - backMs));
    }

    /** Visits the verdicts that are due from one offset, inclusive, to another. */
    public void forEachDue(long fromMs, long toMs, Visitor visitor) {
        if (highestShare == 0) {
            return;
        }
        for (long delayMs : delaysMs) {
            scan(fromMs - delayMs, toMs - delayMs, delayMs, false, visitor);
            scan(fromMs - 2 * delayMs, toMs - 2 * delayMs, delayMs, true, visitor);
        }
    }

    private void scan(long fromMs, long toMs, long delayMs, boolean retractions, Visitor visitor) {
        long end = schedule.attemptsBefore(toMs);
        for (long index = schedule.attemptsBefore(fromMs); index < end; index++) {
            Case fraud = caseOf(index);
            if (fraud != null && fraud.delayMs == delayMs && (fraud.retracted || !retractions)) {
                visitor.verdict(index, fraud, retractions);
            }
        }
    }
}
