package clickledger.core.clicks.resend;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.IdOutcome;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.clicks.verdicts.VerdictKey;
import clickledger.core.clicks.verdicts.VerdictKey.State;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what is stored of one id's lost rows. It replays the id twice: as if nothing had been lost, and with a plan's rows behind what the
 * shard has. A plan is used only if both give the same clicks, and the same voids on them. If none does, all rows are left to an operator.
 */
public final class IdResend implements IdHistory.Seeker {
    /** The most rows that are replayed of each history. */
    public static final int MAX_ROWS = 1000;

    /** The time from a plan to the entries that follow it is less than this. */
    private static final long MARGIN_MS = 600_000;

    private static final String BACKFILL_NAME = "set-aside";

    /** By the places of the lost rows: what is stored for each, and those that are left to an operator. The rest are not needed. */
    record Plan(NavigableMap<Integer, StampedRow> stores, Set<Integer> listed) {
        Plan() {
            this(new TreeMap<>(), new HashSet<>());
        }
    }

    private final String clickId;
    private final NavigableMap<Integer, StampedRow> lost = new TreeMap<>();

    /** The places of the lost rows that are listed whatever becomes of the others. */
    private final Set<Integer> doubtful = new HashSet<>();

    /** The shard's valid attempts and verdicts, by position. */
    private final NavigableMap<Long, StampedRow> kept = new TreeMap<>();

    private final List<StoredAttempt> keptAttempts = new ArrayList<>();
    private long fromMs = Long.MAX_VALUE;
    private boolean hasTooMany;

    IdResend(String clickId) {
        this.clickId = clickId;
    }

    /** Whether the second of three consecutive rows is a retry that changes nothing, since the others enclose it closely. */
    public static boolean isEnclosed(StampedRow first, StampedRow second, StampedRow third) {
        Attempt before = first.attempt();
        Attempt retry = second.attempt();
        Attempt after = third.attempt();
        return before != null
                && retry != null
                && after != null
                && Objects.equals(before.backfill(), retry.backfill())
                && Objects.equals(retry.backfill(), after.backfill())
                && first.stampMs() <= second.stampMs()
                && second.stampMs() <= third.stampMs()
                && third.stampMs() - first.stampMs() <= MARGIN_MS
                && before.eventTimeMs() <= retry.eventTimeMs()
                && retry.eventTimeMs() <= after.eventTimeMs()
                && after.eventTimeMs() - before.eventTimeMs() <= MARGIN_MS;
    }

    void addLost(int place, StampedRow row) {
        lost.put(place, row);
        reachBackFor(row);
    }

    void addDoubtful(int place) {
        doubtful.add(place);
    }

    /** Call it before the sweep, since a verdict may need older attempts. */
    void addKept(List<VerdictRow> verdicts, boolean areAll) {
        hasTooMany |= !areAll;
        for (VerdictRow stored : verdicts) {
            StampedRow row = StampedRow.of(stored.verdict(), stored.stampMs());
            kept.put(stored.position(), row);
            reachBackFor(row);
        }
    }

    private void reachBackFor(StampedRow row) {
        Attempt attempt = row.attempt();
        Long timeMs = attempt == null
                ? Objects.requireNonNull(row.verdict()).eventTimeMs()
                : attempt.backfill() == null ? null : Long.valueOf(attempt.eventTimeMs());
        fromMs = Math.min(fromMs, Math.min(row.stampMs(), timeMs == null ? Long.MAX_VALUE : timeMs) - 2 * HORIZON_MS);
    }

    @Override
    public String clickId() {
        return clickId;
    }

    @Override
    public long fromMs() {
        return fromMs;
    }

    @Override
    public long toMs() {
        return Long.MAX_VALUE;
    }

    @Override
    public void take(StoredAttempt stored) {
        if (stored.decision() == Decision.INVALID || hasTooMany) {
            return;
        }
        int size = keptAttempts.size();
        if (size >= 2 && isEnclosed(rowOf(keptAttempts.get(size - 2)), rowOf(keptAttempts.getLast()), rowOf(stored))) {
            kept.remove(keptAttempts.removeLast().position());
        }
        keptAttempts.add(stored);
        kept.put(stored.position(), rowOf(stored));
        hasTooMany = kept.size() > MAX_ROWS;
    }

    @Override
    public boolean isDone() {
        return hasTooMany;
    }

    private static StampedRow rowOf(StoredAttempt stored) {
        return StampedRow.of(stored.attempt(), stored.stampMs());
    }

    Plan plan(long nowMs) {
        Plan plan = replay(nowMs);
        plan.listed().addAll(doubtful);
        return plan;
    }

    /** Stores nothing, and lists all rows unless the shard counts the id as if they had not been lost. */
    Plan compare() {
        Plan plan = new Plan();
        if (hasTooMany || !agree(unlost(this::mayBeCopy), after(plan, 0), Set.of())) {
            plan.listed().addAll(lost.keySet());
        }
        return plan;
    }

    /** It first tries the verdicts as they were, so that their sender's repeats are still duplicates. */
    private Plan replay(long nowMs) {
        Plan none = new Plan(new TreeMap<>(), new HashSet<>(lost.keySet()));
        if (hasTooMany || lost.isEmpty()) {
            return none;
        }
        IdOutcome whole = unlost(this::isCopy);
        for (boolean isStrict : List.of(false, true)) {
            Plan plan = new Plan();
            Map<Charge, Long> timesMs = planClicks(plan, whole, nowMs);
            if (plan.stores().values().stream().anyMatch(IdResend::isInvalid)) {
                return onlyInvalid(plan, whole);
            }
            Set<String> leftWaiting = planVerdicts(plan, whole, isStrict ? timesMs : null, nowMs);
            if (Stream.of(nowMs, nowMs + MARGIN_MS)
                    .allMatch(stampMs -> agree(whole, after(plan, stampMs), leftWaiting))) {
                listLinks(plan, nowMs);
                if (kept.values().stream().anyMatch(this::mayBeCopy)
                        && !agree(unlost(this::mayBeCopy), after(plan, nowMs), leftWaiting)) {
                    lost.keySet().stream()
                            .filter(place -> !plan.stores().containsKey(place))
                            .forEach(plan.listed()::add);
                }
                return plan;
            }
        }
        return none;
    }

    /** The id as if nothing had been lost, and so nothing sent again. */
    private IdOutcome unlost(Predicate<StampedRow> isResent) {
        return new IdOutcome(Stream.concat(kept.values().stream().filter(isResent.negate()), lost.values().stream())
                .sorted(Comparator.comparingLong(StampedRow::stampMs))
                .toList());
    }

    /** Lists the retries whose repeats could be billed, or by whose time a void would find no click. */
    private void listLinks(Plan plan, long nowMs) {
        List<Long> storedMs = Stream.concat(kept.values().stream(), plan.stores().values().stream())
                .map(StampedRow::attempt)
                .filter(Objects::nonNull)
                .map(Attempt::eventTimeMs)
                .toList();
        lost.forEach((place, row) -> {
            Attempt attempt = row.attempt();
            if (attempt == null) {
                return;
            }
            long timeMs = attempt.eventTimeMs();
            boolean outlastsTheStored = nowMs - row.stampMs() <= HORIZON_MS
                    && storedMs.stream().allMatch(otherMs -> otherMs < timeMs)
                    && plan.stores().values().stream().allMatch(planned -> planned.attempt() == null)
                    && keptAttempts.stream().allMatch(stored -> stored.stampMs() < row.stampMs());
            if (outlastsTheStored || storedMs.stream().noneMatch(otherMs -> ClickRules.areNear(timeMs, otherMs))) {
                plan.listed().add(place);
            }
        });
    }

    /** Whether an earlier resend may have stored it as a backfill. Voids could take it that its original escaped. */
    private boolean isCopy(StampedRow row) {
        Attempt attempt = row.attempt();
        return attempt != null
                && attempt.backfill() != null
                && lost.values().stream().anyMatch(original -> {
                    Attempt first = original.attempt();
                    return first != null
                            && original.stampMs() < row.stampMs()
                            && attempt.equals(first.backfill() == null ? first.backfilledAs(BACKFILL_NAME) : first);
                });
    }

    /** An ordinary copy looks like its sender's repeat. So it changes no plan, but the id is listed if its new stamp has mattered. */
    private boolean mayBeCopy(StampedRow row) {
        Attempt attempt = row.attempt();
        return isCopy(row)
                || (attempt != null
                        && keptAttempts.stream()
                                .anyMatch(stored -> stored.decision() == Decision.CLICK
                                        && rowOf(stored).equals(row))
                        && lost.values().stream()
                                .anyMatch(original ->
                                        original.stampMs() < row.stampMs() && attempt.equals(original.attempt())));
    }

    /**
     * Adds each click of which the shard has no attempt. A duplicate is never stored, since it would move the end of its id's horizon.
     * Gives for each click the event time of its first attempt that the shard will have.
     */
    private Map<Charge, Long> planClicks(Plan plan, IdOutcome whole, long nowMs) {
        Map<Charge, Long> timesMs = new HashMap<>();
        for (StoredAttempt stored : keptAttempts) {
            long timeMs = stored.attempt().eventTimeMs();
            timesMs.putIfAbsent(whole.clickAt(timeMs), timeMs);
        }
        lost.forEach((place, row) -> {
            Attempt click = row.attempt();
            if (click != null
                    && whole.statusOf(row) == ItemStatus.ACCEPTED
                    && timesMs.putIfAbsent(Charge.of(click), click.eventTimeMs()) == null) {
                boolean isOld = click.backfill() == null && click.validityAt(nowMs + MARGIN_MS) == ItemStatus.TOO_OLD;
                plan.stores().put(place, StampedRow.of(isOld ? click.backfilledAs(BACKFILL_NAME) : click, nowMs));
            }
        });
        return timesMs;
    }

    private static boolean isInvalid(StampedRow row) {
        return Objects.requireNonNull(row.attempt()).validityAt(row.stampMs()) != ItemStatus.ACCEPTED;
    }

    /** Such a click is stored so that it is archived and reported. What else the id has is for the operator who charges for it. */
    private Plan onlyInvalid(Plan plan, IdOutcome whole) {
        lost.forEach((place, row) -> {
            StampedRow planned = plan.stores().get(place);
            if (planned == null ? row.verdict() != null && isNeeded(row, whole) : !isInvalid(planned)) {
                plan.stores().remove(place);
                plan.listed().add(place);
            }
        });
        return plan;
    }

    /**
     * Gives the ids of the voids that it lists because they have found no click. One with no time must not begin its wait anew.
     *
     * @param timesMs if given, each void gets its click's time, and each that has found none is listed
     */
    private Set<String> planVerdicts(Plan plan, IdOutcome whole, @Nullable Map<Charge, Long> timesMs, long nowMs) {
        Set<String> leftWaiting = new HashSet<>();
        lost.forEach((place, row) -> {
            FraudVerdict verdict = row.verdict();
            if (verdict == null || !isNeeded(row, whole)) {
                return;
            }
            VerdictKey key = Objects.requireNonNull(whole.keys().get(verdict.verdictId()));
            boolean hasExpired = verdict.eventTimeMs() == null && nowMs - row.stampMs() > ClickRules.VOID_WAIT_MS;
            if (whole.statusOf(row) == ItemStatus.AMBIGUOUS) {
                plan.listed().add(place);
            } else if (key.state == State.WAITING && (hasExpired || timesMs != null)) {
                plan.listed().add(place);
                leftWaiting.add(verdict.verdictId());
            } else {
                Long timeMs = key.state == State.STANDING && timesMs != null ? timesMs.get(key.click) : null;
                plan.stores().put(place, StampedRow.of(timeMs == null ? verdict : withTime(timeMs, verdict), nowMs));
            }
        });
        return leftWaiting;
    }

    /** False for a verdict that only met an earlier one with its key, or whose like the shard has. */
    private boolean isNeeded(StampedRow row, IdOutcome whole) {
        FraudVerdict verdict = Objects.requireNonNull(row.verdict());
        return switch (whole.statusOf(row)) {
            case DUPLICATE, UNMATCHED, OTHER_TIME, OTHER_ADVERTISER -> false;
            default ->
                kept.values().stream()
                        .map(StampedRow::verdict)
                        .noneMatch(other -> other != null
                                && other.action() == verdict.action()
                                && other.verdictId().equals(verdict.verdictId()));
        };
    }

    private static FraudVerdict withTime(long eventTimeMs, FraudVerdict verdict) {
        return new FraudVerdict(
                verdict.verdictId(),
                verdict.clickId(),
                verdict.action(),
                verdict.reason(),
                eventTimeMs,
                verdict.author(),
                verdict.advertiserId(),
                verdict.publicReason(),
                ClickRules.VERSION);
    }

    /** The attempts are stored first. */
    private IdOutcome after(Plan plan, long stampMs) {
        Stream<StampedRow> planned = plan.stores().values().stream()
                .sorted(Comparator.comparing(row -> row.attempt() == null))
                .map(row -> row.at(stampMs));
        return new IdOutcome(Stream.concat(kept.values().stream(), planned).toList());
    }

    private static boolean billsAlike(Charge click, @Nullable Charge wanted) {
        return wanted != null
                && click.advertiserId() == wanted.advertiserId()
                && click.adId() == wanted.adId()
                && click.costMicros() == wanted.costMicros();
    }

    /** A click may be another of its attempts now, if its sender has repeated it. */
    private static boolean agree(IdOutcome whole, IdOutcome after, Set<String> leftWaiting) {
        Set<@Nullable Charge> clicks = new HashSet<>();
        after.clicks().forEach(click -> clicks.add(whole.clickAt(click.eventTimeMs())));
        return after.clicks().size() == whole.clicks().size()
                && clicks.containsAll(whole.clicks())
                && after.clicks().stream().allMatch(click -> billsAlike(click, whole.clickAt(click.eventTimeMs())))
                && whole.keys().entrySet().stream().allMatch(entry -> {
                    VerdictKey wanted = entry.getValue();
                    VerdictKey got = after.keys().get(entry.getKey());
                    if (got == null) {
                        return wanted.state == State.WITHDRAWN || leftWaiting.contains(entry.getKey());
                    }
                    return got.state == wanted.state
                            && (got.state != State.STANDING
                                    || Objects.equals(
                                            wanted.click,
                                            whole.clickAt(Objects.requireNonNull(got.click)
                                                    .eventTimeMs())));
                });
    }
}
