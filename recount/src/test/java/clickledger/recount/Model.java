package clickledger.recount;

import clickledger.recount.PeriodRecount.Window;
import clickledger.recount.Row.Attempt;
import clickledger.recount.Row.Verdict;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rules of docs/counting.md in the plainest form: one row at a time, forgetting nothing. */
final class Model {
    static final long DAY_MS = 86_400_000;
    static final long LEAD_MS = 300_000;
    static final long HORIZON_MS = DAY_MS + LEAD_MS;
    static final long REACH_MS = 60 * DAY_MS;

    record Sums(long clicks, long voided, long costMicros) {
        Sums plus(Sums other) {
            return new Sums(clicks + other.clicks, voided + other.voided, costMicros + other.costMicros);
        }
    }

    private static final class Click {
        final Attempt attempt;
        int voids;

        Click(Attempt attempt) {
            this.attempt = attempt;
        }
    }

    /** A verdict that is no duplicate. */
    private static final class Open {
        final Verdict verdict;
        boolean waiting;
        Click click;

        Open(Verdict verdict) {
            this.verdict = verdict;
        }
    }

    private final ZoneId zone;
    private final long graceMs;
    private final Map<String, Long> lastValidMs = new HashMap<>();
    private final Map<List<Object>, Long> lastVerdictMs = new HashMap<>();
    private final Map<String, List<Click>> clicks = new HashMap<>();
    private final List<Open> verdicts = new ArrayList<>();
    private final Map<LocalDate, Map<Window, Sums>> billed = new HashMap<>();
    private final Map<LocalDate, Counts> counts = new HashMap<>();

    Model(List<Row> log, ZoneId zone, long graceMs) {
        this.zone = zone;
        this.graceMs = graceMs;
        for (Row row : log) {
            switch (row) {
                case Attempt attempt -> attempt(attempt);
                case Verdict verdict -> verdict(verdict);
            }
        }
        for (Open open : verdicts) {
            if (open.waiting) {
                counts.merge(period(open.verdict.stampMs() + DAY_MS), new Counts(0, 0, 0, 1), Counts::plus);
            }
        }
    }

    Map<Window, Sums> windows(LocalDate period) {
        Map<Window, Sums> windows = new HashMap<>(billed.getOrDefault(period, Map.of()));
        windows.values().removeIf(new Sums(0, 0, 0)::equals);
        return windows;
    }

    Counts counts(LocalDate period) {
        return counts.getOrDefault(period, Counts.ZERO);
    }

    private void attempt(Attempt attempt) {
        long stampMs = attempt.stampMs();
        if (stampMs - attempt.eventTimeMs() > DAY_MS || attempt.eventTimeMs() - stampMs > LEAD_MS) {
            counts.merge(period(stampMs - graceMs), new Counts(1, 0, 0, 0), Counts::plus);
            return;
        }
        List<Click> known = clicks.computeIfAbsent(attempt.clickId(), _ -> new ArrayList<>());
        if (within(lastValidMs.put(attempt.clickId(), stampMs), HORIZON_MS, stampMs)) {
            Attempt first = known.getLast().attempt;
            boolean conflict = within(first.stampMs(), REACH_MS, stampMs)
                    && (first.advertiserId() != attempt.advertiserId()
                            || first.adId() != attempt.adId()
                            || first.costMicros() != attempt.costMicros());
            counts.merge(billingPeriod(attempt, stampMs), new Counts(0, 1, conflict ? 1 : 0, 0), Counts::plus);
            return;
        }
        Click click = new Click(attempt);
        known.add(click);
        bill(attempt, stampMs, 1, 0);
        for (Open open : verdicts) {
            if (open.waiting
                    && open.verdict.isVoid()
                    && open.verdict.clickId().equals(attempt.clickId())
                    && within(open.verdict.stampMs(), DAY_MS, stampMs)) {
                attach(open, click, stampMs);
            }
        }
    }

    private void verdict(Verdict verdict) {
        long stampMs = verdict.stampMs();
        List<Open> opposite = verdicts.stream()
                .filter(open -> open.verdict.isVoid() != verdict.isVoid()
                        && open.verdict.clickId().equals(verdict.clickId())
                        && open.verdict.verdictId().equals(verdict.verdictId())
                        && within(open.verdict.stampMs(), REACH_MS, stampMs))
                .toList();
        for (Open open : opposite) {
            open.waiting &= !within(open.verdict.stampMs(), DAY_MS, stampMs);
        }
        if (within(lastVerdictMs.put(key(verdict, verdict.isVoid()), stampMs), REACH_MS, stampMs)) {
            return;
        }
        Open open = new Open(verdict);
        verdicts.add(open);
        if (!verdict.isVoid()) {
            open.waiting = opposite.isEmpty();
            opposite.forEach(withdrawn -> detach(withdrawn, stampMs));
        } else if (!within(lastVerdictMs.get(key(verdict, false)), REACH_MS, stampMs)) {
            Click click = find(verdict);
            open.waiting = click == null;
            if (click != null) {
                attach(open, click, stampMs);
            }
        }
    }

    private Click find(Verdict verdict) {
        List<Click> reachable = clicks.getOrDefault(verdict.clickId(), List.of()).stream()
                .filter(click -> within(click.attempt.eventTimeMs(), REACH_MS, verdict.stampMs()))
                .toList();
        for (Click click : reachable) {
            if (verdict.eventTimeMs() != null && verdict.eventTimeMs() == click.attempt.eventTimeMs()) {
                return click;
            }
        }
        boolean live = within(lastValidMs.get(verdict.clickId()), HORIZON_MS, verdict.stampMs());
        return live && !reachable.isEmpty() ? reachable.getLast() : null;
    }

    private void attach(Open open, Click click, long stampMs) {
        open.waiting = false;
        open.click = click;
        if (click.voids++ == 0) {
            bill(click.attempt, stampMs, -1, 1);
        }
    }

    private void detach(Open open, long stampMs) {
        if (open.click != null && --open.click.voids == 0) {
            bill(open.click.attempt, stampMs, 1, -1);
        }
        open.click = null;
    }

    private void bill(Attempt click, long stampMs, int clicksDelta, int voidedDelta) {
        billed.computeIfAbsent(billingPeriod(click, stampMs), _ -> new HashMap<>())
                .merge(
                        new Window(click.advertiserId(), click.adId(), click.eventTimeMs() / 60_000 * 60_000),
                        new Sums(clicksDelta, voidedDelta, clicksDelta * click.costMicros()),
                        Sums::plus);
    }

    private LocalDate billingPeriod(Attempt click, long stampMs) {
        return period(Math.max(click.eventTimeMs(), stampMs - graceMs));
    }

    private LocalDate period(long timeMs) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
    }

    private static List<Object> key(Verdict verdict, boolean isVoid) {
        return List.of(verdict.clickId(), verdict.verdictId(), isVoid);
    }

    private static boolean within(Long earlierMs, long limitMs, long nowMs) {
        return earlierMs != null && nowMs - earlierMs <= limitMs;
    }
}
