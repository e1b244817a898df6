package clickledger.testkit;

import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
    public static final long BACKFILL_MS = 14 * DAY_MS;
    public static final long KEY_MS = 62 * DAY_MS;

    /** What happened to a click. */
    public enum Kind {
        ON_TIME,
        LATE,
        VOID,
        REINSTATE
    }

    /** A click, a click turning void, or a void click being reinstated. */
    public record Change(Attempt click, Kind kind, long stampMs, long windowStartMs, int billingPeriod) {}

    /** A void taking effect on a click, or being withdrawn from it. {@code row} counts what was added, from 0. */
    public record Match(long row, Attempt click, boolean stands, int billingPeriod) {}

    /** A valid attempt, and the click that it is or repeats. */
    private record SeenAttempt(Attempt attempt, long stampMs, Attempt click) {}

    /** A verdict that was not rejected. */
    private static final class SeenVerdict {
        final FraudVerdict verdict;
        final long stampMs;
        final long row;
        boolean duplicate;
        boolean retracted;

        @Nullable
        Attempt click;

        SeenVerdict(FraudVerdict verdict, long stampMs, long row) {
            this.row = row;
            this.verdict = verdict;
            this.stampMs = stampMs;
        }

        boolean is(FraudVerdict.Action action, String verdictId, long sinceMs) {
            return verdict.action() == action && verdict.verdictId().equals(verdictId) && stampMs >= sinceMs;
        }

        boolean isWaitingVoid() {
            return verdict.action() == FraudVerdict.Action.VOID && !duplicate && click == null && !retracted;
        }

        boolean mayName(Attempt candidate) {
            return stampMs - candidate.eventTimeMs() <= REACH_MS
                    && (verdict.advertiserId() == null || verdict.advertiserId() == candidate.advertiserId());
        }

        long distanceMs(Attempt attempt) {
            return verdict.eventTimeMs() == null ? 0 : Math.abs(verdict.eventTimeMs() - attempt.eventTimeMs());
        }
    }

    private final BillingCalendar calendar;
    private final Map<String, List<SeenAttempt>> attempts = new HashMap<>();
    private final Map<String, List<SeenVerdict>> verdicts = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Match> matches = new ArrayList<>();
    private long rows;

    public CountingModel(BillingCalendar calendar) {
        this.calendar = calendar;
    }

    public ItemStatus add(Attempt attempt, long stampMs) {
        rows++;
        if (stampMs - attempt.eventTimeMs() > (attempt.backfill() == null ? DAY_MS : BACKFILL_MS)) {
            return ItemStatus.TOO_OLD;
        }
        if (attempt.eventTimeMs() - stampMs > 5 * MINUTE_MS) {
            return ItemStatus.IN_FUTURE;
        }
        Optional<Attempt> repeated = repeatedClick(attempt, stampMs);
        Attempt click = repeated.orElse(attempt);
        attemptsOf(attempt.clickId()).add(new SeenAttempt(attempt, stampMs, click));
        if (repeated.isEmpty()) {
            long windowEndMs = windowStartMs(attempt) + MINUTE_MS;
            change(attempt, stampMs - windowEndMs > MINUTE_MS ? Kind.LATE : Kind.ON_TIME, stampMs);
        }
        for (SeenVerdict seen : verdictsOf(attempt.clickId())) {
            boolean names = seen.verdict.rulesVersion() == 1
                    ? repeated.isEmpty() && attempt.backfill() == null
                    : seen.mayName(click) && seen.distanceMs(attempt) <= HORIZON_MS;
            if (names
                    && seen.isWaitingVoid()
                    && attempt.eventTimeMs() - seen.stampMs <= HORIZON_MS
                    && stampMs - seen.stampMs <= (attempt.backfill() == null ? DAY_MS : KEY_MS)) {
                putOn(seen, click, stampMs);
            }
        }
        return repeated.isEmpty() ? ItemStatus.ACCEPTED : ItemStatus.DUPLICATE;
    }

    public ItemStatus add(FraudVerdict verdict, long stampMs) {
        SeenVerdict seen = new SeenVerdict(verdict, stampMs, rows++);
        long memoryMs = verdict.rulesVersion() == 1 ? REACH_MS : KEY_MS;
        seen.duplicate = !earlier(verdict, verdict.action(), stampMs - memoryMs).isEmpty();
        ItemStatus status = verdict.action() == FraudVerdict.Action.RETRACT
                ? retract(seen)
                : seen.duplicate ? repeat(seen) : give(seen, memoryMs);
        if (status != ItemStatus.OTHER_TIME
                && status != ItemStatus.OTHER_ADVERTISER
                && status != ItemStatus.AMBIGUOUS) {
            verdictsOf(verdict.clickId()).add(seen);
        }
        return status;
    }

    /** Every change so far, in order. */
    public List<Change> changes() {
        return List.copyOf(changes);
    }

    public List<Match> matches() {
        return List.copyOf(matches);
    }

    public boolean isVoid(Attempt click) {
        return verdictsOf(click.clickId()).stream().anyMatch(seen -> click.equals(seen.click) && !seen.retracted);
    }

    private ItemStatus retract(SeenVerdict retraction) {
        Optional<SeenVerdict> first = firstVoid(retraction.verdict);
        if (retraction.duplicate) {
            boolean withdrew = first.filter(seen -> seen.retracted).isPresent()
                    && !earlier(retraction.verdict, FraudVerdict.Action.VOID, retraction.stampMs - KEY_MS)
                            .isEmpty();
            return withdrew || retraction.verdict.rulesVersion() == 1 ? ItemStatus.DUPLICATE : ItemStatus.UNMATCHED;
        }
        if (first.isEmpty() || retraction.stampMs - first.get().stampMs > REACH_MS) {
            return ItemStatus.PENDING;
        }
        Attempt click = first.get().click;
        boolean wasVoid = click != null && isVoid(click);
        if (click != null && !first.get().retracted) {
            matches.add(new Match(first.get().row, click, false, billingPeriod(click, retraction.stampMs)));
        }
        first.get().retracted = true;
        if (click != null && wasVoid && !isVoid(click)) {
            change(click, Kind.REINSTATE, retraction.stampMs);
        }
        return ItemStatus.ACCEPTED;
    }

    private ItemStatus repeat(SeenVerdict again) {
        SeenVerdict first = firstVoid(again.verdict).orElseThrow();
        if (again.verdict.rulesVersion() == 1) {
            return ItemStatus.DUPLICATE;
        }
        if (!Objects.equals(first.verdict.eventTimeMs(), again.verdict.eventTimeMs())) {
            return ItemStatus.OTHER_TIME;
        }
        if (!Objects.equals(first.verdict.advertiserId(), again.verdict.advertiserId())) {
            return ItemStatus.OTHER_ADVERTISER;
        }
        return first.retracted
                ? ItemStatus.RETRACTED
                : first.click == null ? ItemStatus.UNMATCHED : ItemStatus.DUPLICATE;
    }

    private ItemStatus give(SeenVerdict seen, long memoryMs) {
        if (!earlier(seen.verdict, FraudVerdict.Action.RETRACT, seen.stampMs - memoryMs)
                .isEmpty()) {
            seen.retracted = true;
            return seen.verdict.rulesVersion() == 1 ? ItemStatus.ACCEPTED : ItemStatus.RETRACTED;
        }
        List<Attempt> named = findClicks(seen);
        if (named.size() != 1) {
            return named.isEmpty() ? ItemStatus.PENDING : ItemStatus.AMBIGUOUS;
        }
        putOn(seen, named.getFirst(), seen.stampMs);
        return ItemStatus.ACCEPTED;
    }

    private List<Attempt> findClicks(SeenVerdict seen) {
        FraudVerdict verdict = seen.verdict;
        List<SeenAttempt> allowed = attemptsOf(verdict.clickId()).stream()
                .filter(attempt -> seen.mayName(attempt.click()))
                .toList();
        for (SeenAttempt attempt : allowed) {
            if (Long.valueOf(attempt.click().eventTimeMs()).equals(verdict.eventTimeMs())) {
                return List.of(attempt.click());
            }
        }
        if (verdict.eventTimeMs() == null || verdict.rulesVersion() == 1) {
            return allowed.stream()
                    .filter(attempt -> seen.stampMs - attempt.stampMs() <= HORIZON_MS)
                    .map(SeenAttempt::click)
                    .distinct()
                    .toList();
        }
        long nearestMs = allowed.stream()
                .mapToLong(attempt -> seen.distanceMs(attempt.attempt()))
                .reduce(HORIZON_MS, Math::min);
        return allowed.stream()
                .filter(attempt -> seen.distanceMs(attempt.attempt()) == nearestMs)
                .map(SeenAttempt::click)
                .distinct()
                .toList();
    }

    private void putOn(SeenVerdict seen, Attempt click, long stampMs) {
        if (!isVoid(click)) {
            change(click, Kind.VOID, stampMs);
        }
        seen.click = click;
        matches.add(new Match(seen.row, click, true, billingPeriod(click, stampMs)));
    }

    private Optional<Attempt> repeatedClick(Attempt attempt, long stampMs) {
        List<SeenAttempt> inReach = attemptsOf(attempt.clickId()).reversed().stream()
                .filter(seen -> attempt.backfill() != null || stampMs - seen.stampMs() <= HORIZON_MS)
                .toList();
        return Stream.concat(
                        inReach.stream()
                                .filter(seen -> attempt.backfill() == null
                                        && seen.attempt().backfill() == null),
                        inReach.stream()
                                .filter(seen ->
                                        Math.abs(seen.attempt().eventTimeMs() - attempt.eventTimeMs()) <= HORIZON_MS))
                .map(SeenAttempt::click)
                .findFirst();
    }

    /** The latest void with the verdict's key that was no duplicate. */
    private Optional<SeenVerdict> firstVoid(FraudVerdict verdict) {
        return earlier(verdict, FraudVerdict.Action.VOID, Long.MIN_VALUE).reversed().stream()
                .filter(seen -> !seen.duplicate)
                .findFirst();
    }

    private List<SeenVerdict> earlier(FraudVerdict verdict, FraudVerdict.Action action, long sinceMs) {
        return verdictsOf(verdict.clickId()).stream()
                .filter(seen -> seen.is(action, verdict.verdictId(), sinceMs))
                .toList();
    }

    private void change(Attempt click, Kind kind, long stampMs) {
        changes.add(new Change(click, kind, stampMs, windowStartMs(click), billingPeriod(click, stampMs)));
    }

    public int billingPeriod(Attempt click, long stampMs) {
        return Math.max(calendar.periodOf(click.eventTimeMs()), calendar.periodOf(stampMs - calendar.graceMs()));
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
