package clickledger.testkit;

import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rules of docs/counting.md, written as plainly as they can be: it remembers everything, and searches an id's whole
 * past for each decision. Give it each id's attempts and verdicts in log order. It shares only the calendar and the
 * names of statuses with the product.
 */
public final class CountingModel {
    public static final long MINUTE_MS = 60_000;
    public static final long DAY_MS = 24 * 60 * MINUTE_MS;
    public static final long HORIZON_MS = DAY_MS + 5 * MINUTE_MS;
    public static final long REACH_MS = 60 * DAY_MS;

    /** What happened to a click. */
    public enum Kind {
        ON_TIME,
        LATE,
        VOID,
        REINSTATE
    }

    /** A click, a click turning void, or a void click being reinstated. */
    public record Change(Attempt click, Kind kind, long stampMs, long windowStartMs, int billingPeriod) {}

    private record SeenAttempt(Attempt attempt, long stampMs, ItemStatus status) {}

    private static final class SeenVerdict {
        final Verdict verdict;
        final long stampMs;
        ItemStatus status = ItemStatus.ACCEPTED;
        boolean retracted;

        @Nullable
        Attempt click;

        SeenVerdict(Verdict verdict, long stampMs) {
            this.verdict = verdict;
            this.stampMs = stampMs;
        }

        boolean is(Verdict.Action action, String verdictId, long sinceMs) {
            return verdict.action() == action && verdict.verdictId().equals(verdictId) && stampMs >= sinceMs;
        }

        boolean isWaitingVoid() {
            return verdict.action() == Verdict.Action.VOID
                    && status == ItemStatus.PENDING
                    && click == null
                    && !retracted;
        }
    }

    private final BillingCalendar calendar;
    private final Map<String, List<SeenAttempt>> attempts = new HashMap<>();
    private final Map<String, List<SeenVerdict>> verdicts = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();

    public CountingModel(BillingCalendar calendar) {
        this.calendar = calendar;
    }

    public ItemStatus add(Attempt attempt, long stampMs) {
        ItemStatus status = ItemStatus.ACCEPTED;
        if (stampMs - attempt.eventTimeMs() > DAY_MS) {
            status = ItemStatus.TOO_OLD;
        } else if (attempt.eventTimeMs() - stampMs > 5 * MINUTE_MS) {
            status = ItemStatus.IN_FUTURE;
        } else if (inHorizon(attempt.clickId(), stampMs)) {
            status = ItemStatus.DUPLICATE;
        }
        attemptsOf(attempt.clickId()).add(new SeenAttempt(attempt, stampMs, status));
        if (status == ItemStatus.ACCEPTED) {
            long windowEndMs = windowStartMs(attempt) + MINUTE_MS;
            change(attempt, stampMs - windowEndMs > MINUTE_MS ? Kind.LATE : Kind.ON_TIME, stampMs);
            for (SeenVerdict seen : verdictsOf(attempt.clickId())) {
                if (seen.isWaitingVoid() && stampMs - seen.stampMs <= DAY_MS) {
                    putOn(seen, attempt, stampMs);
                }
            }
        }
        return status;
    }

    public ItemStatus add(Verdict verdict, long stampMs) {
        SeenVerdict seen = new SeenVerdict(verdict, stampMs);
        boolean duplicate = !earlier(verdict, verdict.action(), stampMs).isEmpty();
        verdictsOf(verdict.clickId()).add(seen);
        if (duplicate) {
            seen.status = ItemStatus.DUPLICATE;
        } else if (verdict.action() == Verdict.Action.RETRACT) {
            retract(seen);
        } else if (earlier(verdict, Verdict.Action.RETRACT, stampMs).isEmpty()) {
            findClick(verdict, stampMs)
                    .ifPresentOrElse(click -> putOn(seen, click, stampMs), () -> seen.status = ItemStatus.PENDING);
        }
        return seen.status;
    }

    /** Every change so far, in order. */
    public List<Change> changes() {
        return List.copyOf(changes);
    }

    public boolean isVoid(Attempt click) {
        return verdictsOf(click.clickId()).stream().anyMatch(seen -> click.equals(seen.click) && !seen.retracted);
    }

    private void retract(SeenVerdict retraction) {
        retraction.status = ItemStatus.PENDING;
        for (SeenVerdict seen : earlier(retraction.verdict, Verdict.Action.VOID, retraction.stampMs)) {
            if (seen.status != ItemStatus.DUPLICATE) {
                retraction.status = ItemStatus.ACCEPTED;
                Attempt click = seen.click;
                boolean wasVoid = click != null && isVoid(click);
                seen.retracted = true;
                if (click != null && wasVoid && !isVoid(click)) {
                    change(click, Kind.REINSTATE, retraction.stampMs);
                }
            }
        }
    }

    private Optional<Attempt> findClick(Verdict verdict, long stampMs) {
        List<Attempt> clicks = attemptsOf(verdict.clickId()).stream()
                .filter(seen -> seen.status() == ItemStatus.ACCEPTED)
                .map(SeenAttempt::attempt)
                .filter(click -> stampMs - click.eventTimeMs() <= REACH_MS)
                .toList();
        return clicks.stream()
                .filter(click -> Long.valueOf(click.eventTimeMs()).equals(verdict.eventTimeMs()))
                .findFirst()
                .or(() -> clicks.reversed().stream().findFirst().filter(_ -> inHorizon(verdict.clickId(), stampMs)));
    }

    private void putOn(SeenVerdict seen, Attempt click, long stampMs) {
        if (!isVoid(click)) {
            change(click, Kind.VOID, stampMs);
        }
        seen.click = click;
    }

    private boolean inHorizon(String clickId, long stampMs) {
        return attemptsOf(clickId).stream()
                .filter(seen -> seen.status() == ItemStatus.ACCEPTED || seen.status() == ItemStatus.DUPLICATE)
                .anyMatch(seen -> stampMs - seen.stampMs() <= HORIZON_MS);
    }

    private List<SeenVerdict> earlier(Verdict verdict, Verdict.Action action, long stampMs) {
        return verdictsOf(verdict.clickId()).stream()
                .filter(seen -> seen.is(action, verdict.verdictId(), stampMs - REACH_MS))
                .toList();
    }

    private void change(Attempt click, Kind kind, long stampMs) {
        int period = Math.max(calendar.periodOf(click.eventTimeMs()), calendar.periodOf(stampMs - calendar.graceMs()));
        changes.add(new Change(click, kind, stampMs, windowStartMs(click), period));
    }

    private static long windowStartMs(Attempt click) {
        return click.eventTimeMs() - click.eventTimeMs() % MINUTE_MS;
    }

    private List<SeenAttempt> attemptsOf(String clickId) {
        return attempts.computeIfAbsent(clickId, _ -> new ArrayList<>());
    }

    private List<SeenVerdict> verdictsOf(String clickId) {
        return verdicts.computeIfAbsent(clickId, _ -> new ArrayList<>());
    }
}
