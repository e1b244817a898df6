package clickledger.faults.checks;

import clickledger.faults.history.Billing;
import clickledger.faults.history.Figures;
import clickledger.faults.history.Item.Click;
import clickledger.faults.history.Item.Verdict;
import clickledger.faults.history.Row;
import clickledger.faults.history.Window;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A third reading of {@code docs/counting.md}, sharing nothing with the fast path or with the product's recount. It
 * leaves out the 60-day limits and verdicts' advertisers, which no recorded history has.
 */
final class Recount {
    private static final long DAY_MS = 86_400_000;
    private static final long LEAD_MS = 300_000;
    private static final long HORIZON_MS = DAY_MS + LEAD_MS;

    /** A click, its turning void, or its reinstatement; {@code cause} is the row that brought it about. */
    record Change(Window window, Figures delta, LocalDate servicePeriod, LocalDate billingPeriod, Row cause) {
        boolean isClick() {
            return delta.gross() == 1;
        }

        /** The reason of the entry that must hold a click. */
        String lateness() {
            return cause.stampMs() > window.startMs() + 120_000 ? "late" : "on_time";
        }
    }

    private final Billing billing;
    private final List<Change> changes = new ArrayList<>();
    private final Map<LocalDate, Long> conflicts = new HashMap<>();

    /** Rows come in log order. Grouping them over all shards makes an id that was routed twice count once here. */
    Recount(Billing billing, List<Row> rows) {
        this.billing = billing;
        Map<String, List<Row>> byId = new LinkedHashMap<>();
        rows.forEach(row -> byId.computeIfAbsent(row.item().clickId(), _ -> new ArrayList<>())
                .add(row));
        for (List<Row> ofId : byId.values()) {
            Story story = new Story();
            for (Row row : ofId) {
                switch (row.item()) {
                    case Click attempt -> story.add(attempt, row);
                    case Verdict verdict -> story.add(verdict, row);
                }
            }
        }
    }

    static boolean isValid(Click attempt, long stampMs) {
        return attempt.eventMs() >= stampMs - DAY_MS && attempt.eventMs() <= stampMs + LEAD_MS;
    }

    List<Change> changes() {
        return changes;
    }

    long conflicts(LocalDate period) {
        return conflicts.getOrDefault(period, 0L);
    }

    /** All that happened to one id. */
    private final class Story {
        private final List<Click> clicks = new ArrayList<>();
        private final Map<Long, Click> clicksByAttemptTime = new HashMap<>();
        private final Set<String> voidsSeen = new HashSet<>();
        private final Set<String> retracted = new HashSet<>();
        private final Map<Verdict, Long> waitingSinceMs = new HashMap<>();
        private final Map<String, Click> standingVoids = new HashMap<>();
        private long lastValidMs;

        void add(Click attempt, Row row) {
            if (!isValid(attempt, row.stampMs())) {
                return;
            }
            boolean duplicate = inHorizon(row);
            lastValidMs = row.stampMs();
            if (duplicate) {
                Click click = clicks.getLast();
                if (click.advertiser() != attempt.advertiser()
                        || click.ad() != attempt.ad()
                        || click.costMicros() != attempt.costMicros()) {
                    conflicts.merge(billing.billingPeriod(attempt.eventMs(), row.stampMs()), 1L, Long::sum);
                }
            } else {
                clicks.add(attempt);
                change(attempt, new Figures(1, 0, attempt.costMicros()), row);
            }
            clicksByAttemptTime.put(attempt.eventMs(), clicks.getLast());
            for (Verdict waiting : List.copyOf(waitingSinceMs.keySet())) {
                boolean names =
                        waiting.eventMs() == null || Math.abs(waiting.eventMs() - attempt.eventMs()) <= HORIZON_MS;
                if (names && row.stampMs() - waitingSinceMs.remove(waiting) <= DAY_MS) {
                    place(waiting.verdictId(), clicks.getLast(), row);
                }
            }
        }

        void add(Verdict verdict, Row row) {
            String verdictId = verdict.verdictId();
            if (verdict.retracts()) {
                retracted.add(verdictId);
                waitingSinceMs.keySet().removeIf(waiting -> waiting.verdictId().equals(verdictId));
                Click click = standingVoids.remove(verdictId);
                if (click != null && !standingVoids.containsValue(click)) {
                    change(click, new Figures(1, -1, click.costMicros()), row);
                }
            } else if (!voidsSeen.contains(verdictId) && !retracted.contains(verdictId)) {
                List<Click> named = named(verdict, row);
                if (named.isEmpty()) {
                    voidsSeen.add(verdictId);
                    waitingSinceMs.put(verdict, row.stampMs());
                } else if (named.size() == 1) {
                    voidsSeen.add(verdictId);
                    place(verdictId, named.getFirst(), row);
                }
            }
        }

        private List<Click> named(Verdict verdict, Row row) {
            if (verdict.eventMs() == null) {
                return inHorizon(row) ? List.of(clicks.getLast()) : List.of();
            }
            long nearestMs = clicksByAttemptTime.keySet().stream()
                    .mapToLong(timeMs -> Math.abs(timeMs - verdict.eventMs()))
                    .reduce(HORIZON_MS, Math::min);
            return Stream.of(verdict.eventMs() - nearestMs, verdict.eventMs() + nearestMs)
                    .map(clicksByAttemptTime::get)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
        }

        private boolean inHorizon(Row row) {
            return !clicks.isEmpty() && row.stampMs() - lastValidMs <= HORIZON_MS;
        }

        private void place(String verdictId, Click click, Row cause) {
            if (!standingVoids.containsValue(click)) {
                change(click, new Figures(-1, 1, -click.costMicros()), cause);
            }
            standingVoids.put(verdictId, click);
        }

        private void change(Click click, Figures delta, Row cause) {
            changes.add(new Change(
                    Window.of(click),
                    delta,
                    billing.period(click.eventMs()),
                    billing.billingPeriod(click.eventMs(), cause.stampMs()),
                    cause));
        }
    }
}
