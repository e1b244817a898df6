package clickledger.faults.checks;

import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Figures;
import clickledger.faults.history.ModelCalendar;
import clickledger.faults.history.SeenRow;
import clickledger.faults.history.SentItem.Click;
import clickledger.faults.history.SentItem.Verdict;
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
    record Change(AdWindow window, Figures delta, LocalDate servicePeriod, LocalDate billingPeriod, SeenRow cause) {
        boolean isClick() {
            return delta.gross() == 1;
        }

        /** The reason of the entry that must hold it. */
        String reason() {
            if (!isClick()) {
                return delta.voided() > 0 ? "fraud" : "reinstated";
            }
            return cause.stampMs() > window.startMs() + 120_000 ? "late" : "on_time";
        }
    }

    private final ModelCalendar billing;
    private final List<Change> changes = new ArrayList<>();
    private final Map<LocalDate, Long> conflicts = new HashMap<>();
    private final Set<SeenRow> rejectedVoids = new HashSet<>();

    /** Rows come in log order. Grouping them over all shards makes an id that was routed twice count once here. */
    Recount(ModelCalendar billing, List<SeenRow> rows) {
        this.billing = billing;
        Map<String, List<SeenRow>> byId = new LinkedHashMap<>();
        rows.forEach(row -> byId.computeIfAbsent(row.item().clickId(), _ -> new ArrayList<>())
                .add(row));
        for (List<SeenRow> ofId : byId.values()) {
            Story story = new Story();
            for (SeenRow row : ofId) {
                switch (row.item()) {
                    case Click attempt -> story.add(attempt, row);
                    case Verdict verdict -> story.add(verdict, row);
                }
            }
        }
    }

    private static boolean isValid(Click attempt, long stampMs) {
        return attempt.eventMs() >= stampMs - DAY_MS && attempt.eventMs() <= stampMs + LEAD_MS;
    }

    List<Change> changes() {
        return changes;
    }

    long conflicts(LocalDate period) {
        return conflicts.getOrDefault(period, 0L);
    }

    /** Whether the rules refuse this stored click or verdict. */
    boolean rejects(SeenRow row) {
        return row.item() instanceof Click attempt ? !isValid(attempt, row.stampMs()) : rejectedVoids.contains(row);
    }

    /** A valid attempt's event time, and the click that it is or repeats. */
    private record Attempt(long eventMs, Click click) {}

    private record Waiting(Verdict verdict, long sinceMs) {}

    /** All that happened to one id. */
    private final class Story {
        private final List<Click> clicks = new ArrayList<>();
        private final List<Attempt> attempts = new ArrayList<>();
        private final Map<String, Verdict> voidsSeen = new HashMap<>();
        private final Set<String> retracted = new HashSet<>();
        private final Map<String, Waiting> waiting = new HashMap<>();
        private final Map<String, Click> standingVoids = new HashMap<>();
        private long lastValidMs;

        void add(Click attempt, SeenRow row) {
            if (!isValid(attempt, row.stampMs())) {
                return;
            }
            if (!inHorizon(row)) {
                clicks.add(attempt);
                change(attempt, new Figures(1, 0, attempt.costMicros()), row);
            }
            lastValidMs = row.stampMs();
            Click click = clicks.getLast();
            attempts.add(new Attempt(attempt.eventMs(), click));
            if (click.advertiser() != attempt.advertiser()
                    || click.ad() != attempt.ad()
                    || click.costMicros() != attempt.costMicros()) {
                conflicts.merge(billing.billingPeriod(attempt.eventMs(), row.stampMs()), 1L, Long::sum);
            }
            for (Waiting one : List.copyOf(waiting.values())) {
                Verdict verdict = one.verdict();
                if (row.stampMs() - one.sinceMs() <= DAY_MS
                        && mayName(verdict, click)
                        && (verdict.eventMs() == null
                                || Math.abs(verdict.eventMs() - attempt.eventMs()) <= HORIZON_MS)) {
                    waiting.remove(verdict.verdictId());
                    place(verdict.verdictId(), click, row);
                }
            }
        }

        void add(Verdict verdict, SeenRow row) {
            String verdictId = verdict.verdictId();
            if (verdict.retracts()) {
                retracted.add(verdictId);
                waiting.remove(verdictId);
                Click click = standingVoids.remove(verdictId);
                if (click != null && !standingVoids.containsValue(click)) {
                    change(click, new Figures(1, -1, click.costMicros()), row);
                }
            } else if (voidsSeen.containsKey(verdictId)) {
                if (!voidsSeen.get(verdictId).equals(verdict)) {
                    rejectedVoids.add(row);
                }
            } else if (retracted.contains(verdictId)) {
                voidsSeen.put(verdictId, verdict);
            } else {
                addNewVoid(verdict, row);
            }
        }

        private void addNewVoid(Verdict verdict, SeenRow row) {
            List<Click> named = namedBy(verdict, row);
            if (named.size() > 1) {
                rejectedVoids.add(row);
                return;
            }
            voidsSeen.put(verdict.verdictId(), verdict);
            if (named.isEmpty()) {
                waiting.put(verdict.verdictId(), new Waiting(verdict, row.stampMs()));
            } else {
                place(verdict.verdictId(), named.getFirst(), row);
            }
        }

        /** More than one is a tie. */
        private List<Click> namedBy(Verdict verdict, SeenRow row) {
            if (verdict.eventMs() == null) {
                return inHorizon(row) && mayName(verdict, clicks.getLast()) ? List.of(clicks.getLast()) : List.of();
            }
            long eventMs = verdict.eventMs();
            List<Click> exact = clicks.stream()
                    .filter(click -> mayName(verdict, click) && click.eventMs() == eventMs)
                    .toList();
            if (!exact.isEmpty()) {
                return exact;
            }
            List<Attempt> candidates = attempts.stream()
                    .filter(attempt -> mayName(verdict, attempt.click()))
                    .toList();
            long nearestMs = candidates.stream()
                    .mapToLong(attempt -> Math.abs(attempt.eventMs() - eventMs))
                    .reduce(HORIZON_MS, Math::min);
            return candidates.stream()
                    .filter(attempt -> Math.abs(attempt.eventMs() - eventMs) == nearestMs)
                    .map(Attempt::click)
                    .distinct()
                    .toList();
        }

        private static boolean mayName(Verdict verdict, Click click) {
            return verdict.advertiser() == null || verdict.advertiser() == click.advertiser();
        }

        private boolean inHorizon(SeenRow row) {
            return !clicks.isEmpty() && row.stampMs() - lastValidMs <= HORIZON_MS;
        }

        private void place(String verdictId, Click click, SeenRow cause) {
            if (!standingVoids.containsValue(click)) {
                change(click, new Figures(-1, 1, -click.costMicros()), cause);
            }
            standingVoids.put(verdictId, click);
        }

        private void change(Click click, Figures delta, SeenRow cause) {
            changes.add(new Change(
                    AdWindow.of(click),
                    delta,
                    billing.period(click.eventMs()),
                    billing.billingPeriod(click.eventMs(), cause.stampMs()),
                    cause));
        }
    }
}
