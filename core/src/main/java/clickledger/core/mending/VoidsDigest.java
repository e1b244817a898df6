package clickledger.core.mending;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.ToldVerdict;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.model.ClickRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A replica's side of {@link Judged#voids}, summed from its histories. Each term is added with the verdict that caused it, so
 * no set of ids is needed.
 *
 * @param isSound false if a history has a click void that its verdicts don't make void, or the reverse, or lacks a verdict
 * @param isWhole false if an id has more verdicts than its history tells, so that terms may be missing
 */
record VoidsDigest(long sum, boolean isSound, boolean isWhole) {
    static final VoidsDigest ZERO = new VoidsDigest(0, true, true);

    static VoidsDigest of(List<VerdictRow> verdicts, Function<String, VerdictStory> stories, Billed billed) {
        Map<String, VerdictStory> read = new HashMap<>();
        long sum = 0;
        boolean lost = false;
        for (VerdictRow row : verdicts) {
            VerdictStory story = read.computeIfAbsent(row.verdict().clickId(), stories);
            sum += matches(story, row.position(), billed) + flips(story, row.position(), billed);
            // The terms of a void and its retraction cancel, so the sum can't show that both are lost.
            lost |= row.stampMs() >= billed.startMs()
                    && row.verdict().rulesVersion() > 1
                    && story.lacks(row.position());
        }
        // A void reaches back to its click, and a retraction to its void.
        long oldestChangedMs = billed.firstStampMs() - 2 * ClickRules.VERDICT_REACH_MS;
        return new VoidsDigest(
                sum,
                !lost && read.values().stream().allMatch(story -> story.isCutShort() || story.addsUp(oldestChangedMs)),
                read.values().stream().noneMatch(VerdictStory::isCutShort));
    }

    VoidsDigest plus(VoidsDigest other) {
        return new VoidsDigest(sum + other.sum, isSound && other.isSound, isWhole && other.isWhole);
    }

    private static long matches(VerdictStory story, long position, Billed billed) {
        long sum = 0;
        for (ToldVerdict told : story.verdicts()) {
            if (told.click() != null) {
                boolean isTheVoid = told.stored().position() == position;
                Moment at = isTheVoid ? told.tookEffect() : told.withdrawn();
                long timeMs = told.click().eventTimeMs();
                if (at != null && (isTheVoid || at.position() == position) && billed.has(at.stampMs(), timeMs)) {
                    sum += (isTheVoid ? 1 : -1) * Judged.ofVoid(told.stored().position(), timeMs);
                }
            }
        }
        return sum;
    }

    private static long flips(VerdictStory story, long position, Billed billed) {
        long sum = 0;
        // Of a click that 0.2.0 had reinstated only the event time is told. A later void tells the whole click.
        Map<Long, Charge> clicks = new HashMap<>();
        story.clicks().forEach(click -> clicks.put(click.eventTimeMs(), click));
        for (Charge click : clicks.values()) {
            for (VerdictStory.Flip flip : story.flips(click.eventTimeMs(), null)) {
                if (flip.verdictPosition() == position && billed.has(flip.at().stampMs(), click.eventTimeMs())) {
                    long voided = flip.voids() ? 1 : -1;
                    sum += WindowDigest.of(
                            click.advertiserId(),
                            click.adId(),
                            click.eventTimeMs(),
                            -voided,
                            voided,
                            -voided * click.costMicros());
                }
            }
        }
        return sum;
    }
}
