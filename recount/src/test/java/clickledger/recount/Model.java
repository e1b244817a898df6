package clickledger.recount;

import static java.util.stream.Collectors.toCollection;

import clickledger.recount.LogRow.Attempt;
import clickledger.recount.LogRow.Verdict;
import clickledger.recount.PeriodRecount.Window;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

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

    /** A row of {@link ClickChanges}. The verdicts are those that it may name, which tie in their stamps. */
    record Change(Attempt click, String change, List<String> verdictIds) {}

    private record Turn(int voided, List<String> verdictIds) {}

    private static final class Click {
        final Attempt attempt;
        final List<Long> eventTimesMs = new ArrayList<>();
        final List<Open> standing = new ArrayList<>();
        int voids;
        long lastStampMs;

        Click(Attempt attempt) {
            this.attempt = attempt;
        }
    }

    /** A verdict that is neither a duplicate nor rejected. */
    private static final class Open {
        final Verdict verdict;
        final long position;
        boolean waiting;

        /** A void with neither a click nor a retraction, though it may have been reported as unmatched. */
        boolean seeking;

        Click click;
        long attachedMs;

        Open(Verdict verdict, long position) {
            this.position = position;
            this.verdict = verdict;
        }
    }

    private final ZoneId zone;
    private final long graceMs;
    private final Map<String, List<Map.Entry<Attempt, Click>>> valid = new HashMap<>();
    private final Map<List<Object>, Long> lastVerdictMs = new HashMap<>();
    private final Map<String, List<Click>> clicks = new HashMap<>();
    private final Map<String, List<Open>> verdicts = new HashMap<>();
    private final Map<LocalDate, Map<Window, Sums>> billed = new HashMap<>();
    private final Map<LocalDate, List<Attempt>> changedClicks = new HashMap<>();
    private final Map<LocalDate, Counts> counts = new HashMap<>();

    private final Map<LocalDate, List<Long>> duplicates = new HashMap<>();
    private final Map<LocalDate, Long> voidsDigests = new HashMap<>();
    private final Map<LocalDate, List<SourceTable.Row>> bySource = new HashMap<>();
    private final Map<LocalDate, List<Change>> billedClicks = new HashMap<>();
    private final Map<LocalDate, Map<Click, Turn>> turns = new HashMap<>();
    private long position;
    private int ties;

    Model(List<LogRow> log, ZoneId zone, long graceMs) {
        this.zone = zone;
        this.graceMs = graceMs;
        for (LogRow row : log) {
            switch (row) {
                case Attempt attempt -> attempt(attempt);
                case Verdict verdict -> verdict(verdict);
            }
            position++;
        }
        for (Open open : verdicts.values().stream().flatMap(List::stream).toList()) {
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

    /** One row for each click that the period bills, credits or bills again. */
    List<SourceTable.Row> changesBySource(LocalDate period) {
        return bySource.getOrDefault(period, List.of());
    }

    List<Change> changes(LocalDate period) {
        List<Change> changes = new ArrayList<>(billedClicks.getOrDefault(period, List.of()));
        turns.getOrDefault(period, Map.of()).forEach((click, turn) -> {
            if (turn.voided() != 0) {
                changes.add(new Change(click.attempt, turn.voided() > 0 ? "voided" : "reinstated", turn.verdictIds()));
            }
        });
        return changes;
    }

    List<Attempt> clicks() {
        return clicks.values().stream()
                .flatMap(List::stream)
                .map(click -> click.attempt)
                .toList();
    }

    /** Those that the period bills, credits or bills again. */
    List<Attempt> changedClicks(LocalDate period) {
        return changedClicks.getOrDefault(period, List.of());
    }

    /** How many voids were rejected for being as near to one click as to another. */
    int ties() {
        return ties;
    }

    List<Long> duplicates(LocalDate period) {
        return duplicates.getOrDefault(period, List.of());
    }

    long voidsDigest(LocalDate period) {
        return voidsDigests.getOrDefault(period, 0L);
    }

    /** As {@code window_weight} of {@code window_mix}. */
    static long weight(long first, long second, long timeMs) {
        long prime = Integer.MAX_VALUE;
        long mix = (first % prime * 741_103_597 + second % prime * 887_987_685 + timeMs / 60_000 * 332_484_803) % prime;
        return ((mix ^ (mix >> 13)) * mix % prime) | 1;
    }

    Counts counts(LocalDate period) {
        return counts.getOrDefault(period, Counts.ZERO);
    }

    private void attempt(Attempt attempt) {
        long stampMs = attempt.stampMs();
        boolean backfilled = attempt.backfill() != null;
        int tooOld = stampMs - attempt.eventTimeMs() > (backfilled ? 14 : 1) * DAY_MS ? 1 : 0;
        if (tooOld == 1 || attempt.eventTimeMs() - stampMs > LEAD_MS) {
            counts.merge(
                    period(stampMs - graceMs),
                    new Counts(1, 0, 0, 0, tooOld, BigInteger.valueOf(tooOld * attempt.costMicros())),
                    Counts::plus);
            return;
        }
        List<Click> known = clicks.computeIfAbsent(attempt.clickId(), _ -> new ArrayList<>());
        Click click = repeated(attempt);
        if (click != null) {
            Attempt first = click.attempt;
            boolean conflict = within(first.stampMs(), REACH_MS, stampMs)
                    && (first.advertiserId() != attempt.advertiserId()
                            || first.adId() != attempt.adId()
                            || first.costMicros() != attempt.costMicros());
            counts.merge(billingPeriod(attempt, stampMs), new Counts(0, 1, conflict ? 1 : 0, 0), Counts::plus);
            duplicates
                    .computeIfAbsent(billingPeriod(attempt, stampMs), _ -> new ArrayList<>())
                    .add(position);
        } else {
            click = new Click(attempt);
            known.add(click);
            bill(attempt, stampMs, 1, 0);
            billedClicks
                    .computeIfAbsent(billingPeriod(attempt, stampMs), _ -> new ArrayList<>())
                    .add(new Change(attempt, "billed", List.of("")));
        }
        valid.get(attempt.clickId()).add(Map.entry(attempt, click));
        click.lastStampMs = stampMs;
        click.eventTimesMs.add(attempt.eventTimeMs());
        for (Open open : verdictsOn(attempt.clickId())) {
            if (open.seeking && takes(open.verdict, attempt, click)) {
                attach(open, click, stampMs);
            }
        }
    }

    private Click repeated(Attempt attempt) {
        Click byStamp = null;
        Click byTime = null;
        for (Map.Entry<Attempt, Click> earlier : valid.computeIfAbsent(attempt.clickId(), _ -> new ArrayList<>())) {
            boolean recent = within(earlier.getKey().stampMs(), HORIZON_MS, attempt.stampMs());
            if (attempt.backfill() == null && earlier.getKey().backfill() == null) {
                byStamp = recent ? earlier.getValue() : null;
            } else if ((recent || attempt.backfill() != null)
                    && Math.abs(earlier.getKey().eventTimeMs() - attempt.eventTimeMs()) <= HORIZON_MS) {
                byTime = earlier.getValue();
            }
        }
        return byStamp != null ? byStamp : byTime;
    }

    private static boolean takes(Verdict waiting, Attempt attempt, Click click) {
        boolean isNear =
                waiting.eventTimeMs() == null || Math.abs(waiting.eventTimeMs() - attempt.eventTimeMs()) <= HORIZON_MS;
        return within(waiting.stampMs(), attempt.backfill() == null ? DAY_MS : 62 * DAY_MS, attempt.stampMs())
                && attempt.eventTimeMs() <= waiting.stampMs() + HORIZON_MS
                && (waiting.version() == 1
                        ? click.eventTimesMs.size() == 1 && attempt.backfill() == null
                        : isNear && mayName(waiting, click));
    }

    private void verdict(Verdict verdict) {
        long stampMs = verdict.stampMs();
        long memoryMs = verdict.version() == 1 ? REACH_MS : REACH_MS + 2 * DAY_MS;
        List<Open> opposite = withKey(verdict, !verdict.isVoid()).stream()
                .filter(open -> within(open.verdict.stampMs(), REACH_MS, stampMs))
                .toList();
        if (verdict.isVoid()) {
            withKey(verdict, false).forEach(open -> open.waiting &= !within(open.verdict.stampMs(), DAY_MS, stampMs));
        }
        if (within(lastVerdictMs.get(key(verdict, verdict.isVoid())), memoryMs, stampMs)) {
            Verdict first = withKey(verdict, verdict.isVoid()).getLast().verdict;
            boolean same = Objects.equals(first.eventTimeMs(), verdict.eventTimeMs())
                    && Objects.equals(first.advertiserId(), verdict.advertiserId());
            if (same || !verdict.isVoid() || verdict.version() == 1) {
                lastVerdictMs.put(key(verdict, verdict.isVoid()), stampMs);
            }
            return;
        }
        Open open = new Open(verdict, position);
        if (!verdict.isVoid()) {
            open.waiting = opposite.isEmpty();
            for (Open withdrawn : opposite) {
                withdrawn.waiting &= !within(withdrawn.verdict.stampMs(), DAY_MS, stampMs);
                withdrawn.seeking = false;
                detach(withdrawn, stampMs);
            }
        } else if (!within(lastVerdictMs.get(key(verdict, false)), memoryMs, stampMs)) {
            List<Click> named = find(verdict);
            if (named.size() > 1) {
                ties++;
                return;
            }
            open.waiting = named.isEmpty();
            open.seeking = named.isEmpty();
            named.forEach(click -> attach(open, click, stampMs));
        }
        lastVerdictMs.put(key(verdict, verdict.isVoid()), stampMs);
        verdictsOn(verdict.clickId()).add(open);
    }

    private List<Click> find(Verdict verdict) {
        List<Click> all = clicks.getOrDefault(verdict.clickId(), List.of());
        List<Click> allowed =
                all.stream().filter(click -> mayName(verdict, click)).toList();
        Long timeMs = verdict.eventTimeMs();
        for (Click click : allowed) {
            if (timeMs != null && timeMs == click.attempt.eventTimeMs()) {
                return List.of(click);
            }
        }
        if (timeMs == null || verdict.version() == 1) {
            return allowed.stream()
                    .filter(click -> within(click.lastStampMs, HORIZON_MS, verdict.stampMs()))
                    .toList();
        }
        TreeMap<Long, List<Click>> byDistance = new TreeMap<>();
        for (Click click : allowed) {
            long distanceMs = click.eventTimesMs.stream()
                    .mapToLong(eventTimeMs -> Math.abs(eventTimeMs - timeMs))
                    .min()
                    .orElseThrow();
            if (distanceMs <= HORIZON_MS) {
                byDistance.computeIfAbsent(distanceMs, _ -> new ArrayList<>()).add(click);
            }
        }
        return byDistance.isEmpty() ? List.of() : byDistance.firstEntry().getValue();
    }

    private static boolean mayName(Verdict verdict, Click click) {
        return within(click.attempt.eventTimeMs(), REACH_MS, verdict.stampMs())
                && (verdict.advertiserId() == null || verdict.advertiserId() == click.attempt.advertiserId());
    }

    private List<Open> withKey(Verdict verdict, boolean isVoid) {
        return verdictsOn(verdict.clickId()).stream()
                .filter(open -> key(open.verdict, open.verdict.isVoid()).equals(key(verdict, isVoid)))
                .toList();
    }

    private List<Open> verdictsOn(String clickId) {
        return verdicts.computeIfAbsent(clickId, _ -> new ArrayList<>());
    }

    private void attach(Open open, Click click, long stampMs) {
        open.waiting = !within(open.verdict.stampMs(), DAY_MS, stampMs);
        open.seeking = false;
        open.click = click;
        open.attachedMs = stampMs;
        click.standing.add(open);
        turn(open, stampMs, click.voids == 0 ? 1 : 0);
        digest(open, stampMs, 1, click.voids == 0);
        if (click.voids++ == 0) {
            bill(click.attempt, stampMs, -1, 1);
        }
    }

    private void detach(Open open, long stampMs) {
        if (open.click != null) {
            digest(open, stampMs, -1, open.click.voids == 1);
            open.click.standing.remove(open);
            turn(open, stampMs, open.click.voids == 1 ? -1 : 0);
        }
        if (open.click != null && --open.click.voids == 0) {
            bill(open.click.attempt, stampMs, 1, -1);
        }
        open.click = null;
    }

    private void turn(Open open, long stampMs, int voided) {
        List<Open> standing = open.click.standing;
        List<String> verdictIds = standing.isEmpty()
                ? verdictsOn(open.verdict.clickId()).stream()
                        .filter(other -> !other.verdict.isVoid() && other.verdict.stampMs() == stampMs)
                        .map(other -> other.verdict.verdictId())
                        .collect(toCollection(() -> new ArrayList<>(List.of(open.verdict.verdictId()))))
                : standing.stream()
                        .filter(other -> other.attachedMs == standing.getFirst().attachedMs)
                        .map(other -> other.verdict.verdictId())
                        .toList();
        turns.computeIfAbsent(billingPeriod(open.click.attempt, stampMs), _ -> new HashMap<>())
                .merge(
                        open.click,
                        new Turn(voided, verdictIds),
                        (old, _) -> new Turn(old.voided() + voided, verdictIds));
    }

    private void digest(Open open, long stampMs, int sign, boolean changesClick) {
        Attempt click = open.click.attempt;
        long change = weight(click.advertiserId(), click.adId(), click.eventTimeMs())
                * (0xC2B2AE3D27D4EB4FL - 0x9E3779B97F4A7C15L - click.costMicros());
        voidsDigests.merge(
                billingPeriod(click, stampMs),
                sign * (weight(open.position, click.eventTimeMs(), 0) + (changesClick ? change : 0)),
                Long::sum);
    }

    private void bill(Attempt click, long stampMs, int clicksDelta, int voidedDelta) {
        int gross = clicksDelta + voidedDelta;
        bySource.computeIfAbsent(billingPeriod(click, stampMs), _ -> new ArrayList<>())
                .add(new SourceTable.Row(
                        Objects.requireNonNullElse(click.source(), ""),
                        period(click.eventTimeMs()),
                        gross,
                        BigInteger.valueOf(gross * click.costMicros()),
                        voidedDelta,
                        BigInteger.valueOf(voidedDelta * click.costMicros())));
        changedClicks
                .computeIfAbsent(billingPeriod(click, stampMs), _ -> new ArrayList<>())
                .add(click);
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
