package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The valid attempts of an id that has a backfilled one, each with the click that it is or repeats. Such an id's clicks may
 * interleave in the log, so a duplicate's click need not be the latest before it.
 */
public final class Lineage {
    /** The click is null if it is no longer kept. */
    private record Link(StoredAttempt stored, @Nullable Charge click) {}

    private final List<Link> links = new ArrayList<>();

    /** Takes a valid attempt, in the order of the log, and gives its click. */
    @Nullable
    Charge add(StoredAttempt stored) {
        Link repeated = stored.decision() == Decision.CLICK ? null : repeatedBy(stored.attempt(), stored.stampMs());
        Charge click = stored.decision() == Decision.CLICK
                ? Charge.of(stored.attempt())
                : repeated == null ? null : repeated.click;
        links.add(new Link(stored, click));
        return click;
    }

    @Nullable
    Charge clickAt(long position) {
        return links.reversed().stream()
                .filter(link -> link.stored.position() == position)
                .findFirst()
                .map(Link::click)
                .orElse(null);
    }

    /** The clicks that a void may name at this stamp. */
    public List<Candidate> candidates(Verdict verdict, long stampMs) {
        Long timeMs = verdict.eventTimeMs();
        List<Candidate> near = Candidate.allowed(verdict, stampMs, candidates(timeMs, stampMs));
        List<Candidate> exact = near.stream()
                .filter(one -> timeMs != null && timeMs == one.click().eventTimeMs())
                .toList();
        if (!exact.isEmpty()) {
            return exact;
        }
        if (verdict.rulesVersion() == 1) {
            return candidates((Long) null, stampMs);
        }
        return near.isEmpty() && timeMs != null ? Candidate.allowed(verdict, stampMs, retried(timeMs, stampMs)) : near;
    }

    /** The click that an ordinary retry would repeat. A void that waits notes it, since the backfilled attempt may leave the index meanwhile. */
    private List<Candidate> retried(long eventTimeMs, long stampMs) {
        return links.reversed().stream()
                .filter(link -> link.stored.attempt().backfill() == null)
                .findFirst()
                .filter(link -> stampMs - link.stored.stampMs() <= ClickRules.HORIZON_MS)
                .map(Link::click)
                .map(click -> List.of(new Candidate(click, Math.abs(eventTimeMs - click.eventTimeMs()))))
                .orElse(List.of());
    }

    /** The clicks with an attempt within the horizon: of the event time, or without one of the stamp. */
    public List<Candidate> candidates(@Nullable Long eventTimeMs, long stampMs) {
        Map<Charge, Long> distancesMs = new LinkedHashMap<>();
        for (Link link : links) {
            long distanceMs = eventTimeMs == null
                    ? stampMs - link.stored.stampMs()
                    : Math.abs(eventTimeMs - link.stored.attempt().eventTimeMs());
            if (link.click != null && distanceMs <= ClickRules.HORIZON_MS) {
                distancesMs.merge(link.click, eventTimeMs == null ? 0 : distanceMs, Math::min);
            }
        }
        return distancesMs.entrySet().stream()
                .map(each -> new Candidate(each.getKey(), each.getValue()))
                .toList();
    }

    private @Nullable Link repeatedBy(Attempt attempt, long stampMs) {
        Link near = null;
        for (Link link : links.reversed()) {
            Attempt earlier = link.stored.attempt();
            boolean isNear = ClickRules.areNear(earlier.eventTimeMs(), attempt.eventTimeMs());
            if (attempt.backfill() == null && stampMs - link.stored.stampMs() > ClickRules.HORIZON_MS) {
                break;
            }
            if (attempt.backfill() == null ? earlier.backfill() == null : isNear) {
                return link;
            }
            near = near == null && isNear ? link : near;
        }
        return near;
    }
}
