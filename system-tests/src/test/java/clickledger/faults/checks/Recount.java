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
import java.util.Set;

/**
 * A third reading of {@code docs/counting.md}, sharing nothing with the fast path or with the product's recount. It
 * leaves out the 60-day limits, which no recorded history reaches.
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
        private final Set<String> voidsSeen = new HashSet<>();
        private final Set<String> retracted = new HashSet<>();
        private final Map<String, Long> waitingSinceMs = new HashMap<>();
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
                return;
            }
            clicks.add(attempt);
            change(attempt, new Figures(1, 0, attempt.costMicros()), row);
            waitingSinceMs.forEach((verdictId, sinceMs) -> {
                if (row.stampMs() - sinceMs <= DAY_MS) {
                    place(verdictId, attempt, row);
                }
            });
            waitingSinceMs.clear();
        }

        void add(Verdict verdict, Row row) {
            String verdictId = verdict.verdictId();
            if (verdict.retracts()) {
                retracted.add(verdictId);
                waitingSinceMs.remove(verdictId);
                Click click = standingVoids.remove(verdictId);
                if (click != null && !standingVoids.containsValue(click)) {
                    change(click, new Figures(1, -1, click.costMicros()), row);
                }
            } else if (voidsSeen.add(verdictId) && !retracted.contains(verdictId)) {
                Click click = clicks.stream()
                        .filter(known -> verdict.eventMs() != null && known.eventMs() == verdict.eventMs())
                        .findAny()
                        .orElse(inHorizon(row) ? clicks.getLast() : null);
                if (click == null) {
                    waitingSinceMs.put(verdictId, row.stampMs());
                } else {
                    place(verdictId, click, row);
                }
            }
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
