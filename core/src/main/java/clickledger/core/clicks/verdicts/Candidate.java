package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A click that a void might name.
 *
 * @param distanceMs from the void's event time to the nearest of the click's attempts; 0 for a void with no time. Only
 *     the id's latest click is a candidate beyond the horizon, since a later duplicate of it may be nearer
 */
public record Candidate(Charge click, long distanceMs) {
    /** The clicks that a void names at this stamp. More than one is a tie. */
    public static List<Charge> named(FraudVerdict verdict, long stampMs, List<Candidate> candidates) {
        return nearest(allowed(verdict, stampMs, candidates));
    }

    /** Those at the least distance, if that is within the horizon. */
    public static List<Charge> nearest(List<Candidate> candidates) {
        List<Charge> nearest = new ArrayList<>(1);
        long nearestMs = HORIZON_MS;
        for (Candidate candidate : candidates) {
            if (candidate.distanceMs < nearestMs) {
                nearestMs = candidate.distanceMs;
                nearest.clear();
            }
            if (candidate.distanceMs == nearestMs) {
                nearest.add(candidate.click);
            }
        }
        return nearest;
    }

    /** Those that are young enough, and of the void's advertiser if it gives one. */
    public static List<Candidate> allowed(FraudVerdict verdict, long stampMs, List<Candidate> candidates) {
        List<Candidate> allowed = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            if (mayName(stampMs, verdict.advertiserId(), candidate.click)) {
                allowed.add(candidate);
            }
        }
        return allowed;
    }

    /** Adds the span's click, or shortens its distance. */
    public static List<Candidate> with(List<Candidate> known, ClickSpan span, long eventTimeMs) {
        List<Candidate> all = new ArrayList<>();
        long distanceMs = span.distanceMs(eventTimeMs);
        for (Candidate candidate : known) {
            if (candidate.click().equals(span.click())) {
                distanceMs = Math.min(distanceMs, candidate.distanceMs());
            } else {
                all.add(candidate);
            }
        }
        all.add(new Candidate(span.click(), distanceMs));
        return all;
    }

    public static boolean mayName(long voidMs, @Nullable Long advertiserId, Charge click) {
        return isAmong(oldestMs(voidMs), advertiserId, click);
    }

    /** The earliest event time that a void with this stamp reaches. */
    public static long oldestMs(long voidMs) {
        return voidMs - ClickRules.VERDICT_REACH_MS;
    }

    /** Whether it is one of the clicks from that event time on, and the advertiser's if one is given. */
    public static boolean isAmong(long oldestMs, @Nullable Long advertiserId, Charge click) {
        return click.eventTimeMs() >= oldestMs && (advertiserId == null || advertiserId == click.advertiserId());
    }
}
