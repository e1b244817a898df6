package clickledger.bench.run;

import clickledger.client.BatchResult;
import clickledger.client.Outcome;
import clickledger.client.Try;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Gathers a run's measurements by phase. A time belongs to the phase in which its request was due. Thread-safe. */
final class Meter {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int OK = 200;
    private static final int TOO_MANY_REQUESTS = 429;

    enum Timing {
        CONFIRMATION,
        TAKEN_TRY,
        REFUSED_TRY,
        VERDICT_CONFIRMATION,
        FRESHNESS,
        WATERMARK_LAG,
        READ
    }

    private final Map<String, Phase> phases = new LinkedHashMap<>();
    private final Map<String, Meter> zones = new LinkedHashMap<>();
    private final Histogram recentConfirmations = new Histogram(SIGNIFICANT_DIGITS);
    private final Silences silences = new Silences(System.nanoTime());
    private @Nullable Phase current;
    private long confirmed;
    private long duplicates;
    private long verdicts;
    private long watermarkLagMs;

    /** When something was to be sent, on {@link System#nanoTime}. */
    record Due(String phase, long ns) {}

    private static final class Phase {
        final Map<Timing, Histogram> micros = new EnumMap<>(Timing.class);
        long startNs;
        long durationNs;
        long confirmed;
        long backlog;
        long verdicts;
        long resentRequests;
        long refusedAttempts;
        long failedReads;
        long longestGapNs;

        Histogram of(Timing timing) {
            return micros.computeIfAbsent(timing, _ -> new Histogram(SIGNIFICANT_DIGITS));
        }
    }

    /** Each of the zones is also measured by itself. */
    Meter(List<String> zoneNames) {
        zoneNames.forEach(zone -> zones.put(zone, new Meter(List.of())));
    }

    /** Takes a measurement for the whole run, and for its zone. */
    void at(Origin origin, Consumer<Meter> measurement) {
        measurement.accept(this);
        Meter zone = zones.get(origin.zone());
        if (zone != null) {
            measurement.accept(zone);
        }
    }

    List<LoadReport.Zone> reportByZone() {
        return zones.entrySet().stream()
                .map(zone -> new LoadReport.Zone(zone.getKey(), zone.getValue().report()))
                .toList();
    }

    /** Ends the current phase, unless it is the one that is named. Null begins none. */
    synchronized void enter(@Nullable String name, long attemptsDue) {
        zones.values().forEach(zone -> zone.enter(name, attemptsDue / zones.size()));
        Phase next = name == null ? null : phase(name);
        if (current != null && !current.equals(next)) {
            current.durationNs = System.nanoTime() - current.startNs;
            current.backlog = Math.max(0, attemptsDue - confirmed);
        }
        if (next != null && !next.equals(current)) {
            next.startNs = System.nanoTime();
        }
        current = next;
    }

    /** Timed once, whatever its size. */
    synchronized void requestConfirmed(Due due, BatchResult result) {
        long nowNs = System.nanoTime();
        timeConfirmations(due, nowNs, 1);
        count(due, nowNs, result);
    }

    /** Each attempt is timed from its own moment. */
    synchronized void attemptsConfirmed(List<Due> dues, BatchResult result) {
        long nowNs = System.nanoTime();
        Due earliest = dues.getFirst();
        for (int first = 0, end = 0; first < dues.size(); first = end) {
            Due due = dues.get(first);
            while (end < dues.size() && dues.get(end).ns == due.ns) {
                end++;
            }
            timeConfirmations(due, nowNs, end - first);
            earliest = due.ns - earliest.ns < 0 ? due : earliest;
        }
        count(earliest, nowNs, result);
    }

    private void timeConfirmations(Due due, long nowNs, int count) {
        long micros = Math.max(0, nowNs - due.ns) / 1000;
        phase(due.phase).of(Timing.CONFIRMATION).recordValueWithCount(micros, count);
        recentConfirmations.recordValueWithCount(micros, count);
    }

    private void count(Due due, long nowNs, BatchResult result) {
        Phase phase = phase(due.phase);
        phase.longestGapNs = Math.max(phase.longestGapNs, silences.confirmed(due.ns, nowNs));
        phase.resentRequests += result.requests() - 1;
        confirmed += result.outcomes().size();
        duplicates += result.count(Outcome.Status.DUPLICATE);
        if (current != null) {
            current.confirmed += result.outcomes().size();
        }
    }

    /** A try belongs to the phase in which it is answered, since under overload it may have been due long before. */
    synchronized void tried(Try answered) {
        boolean refused = answered.status() == TOO_MANY_REQUESTS;
        if (current != null && (refused || answered.status() == OK)) {
            current.of(refused ? Timing.REFUSED_TRY : Timing.TAKEN_TRY).recordValue(answered.elapsedNs() / 1000);
            current.refusedAttempts += refused ? answered.items() : 0;
        }
    }

    synchronized void verdictsConfirmed(String phaseName, long dueNs, BatchResult result) {
        time(phaseName, Timing.VERDICT_CONFIRMATION, System.nanoTime() - dueNs);
        phase(phaseName).verdicts += result.outcomes().size();
        verdicts += result.outcomes().size();
    }

    synchronized void watermarkLag(String phaseName, long lagMs) {
        time(phaseName, Timing.WATERMARK_LAG, lagMs * 1_000_000);
        watermarkLagMs = lagMs;
    }

    synchronized void time(String phaseName, Timing timing, long nanos) {
        phase(phaseName).of(timing).recordValue(Math.max(0, nanos) / 1000);
    }

    synchronized void readFailed(String phaseName) {
        phase(phaseName).failedReads++;
    }

    synchronized RunProgress progress(String phaseName, long offsetMs, long durationMs, long attemptsDue) {
        double p99Ms = recentConfirmations.getValueAtPercentile(99) / 1e3;
        recentConfirmations.reset();
        long backlog = Math.max(0, attemptsDue - confirmed);
        return new RunProgress(phaseName, offsetMs, durationMs, confirmed, backlog, p99Ms, watermarkLagMs);
    }

    synchronized LoadReport.Confirmed totals() {
        return new LoadReport.Confirmed(confirmed, duplicates, verdicts);
    }

    synchronized List<PhaseReport> report() {
        return phases.entrySet().stream()
                .filter(entry -> entry.getValue().durationNs > 0)
                .map(entry -> report(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static PhaseReport report(String name, Phase phase) {
        return new PhaseReport(
                name,
                phase.durationNs / 1e9,
                phase.confirmed,
                phase.backlog,
                phase.verdicts,
                phase.resentRequests,
                Percentiles.ofMicros(phase.of(Timing.CONFIRMATION)),
                phase.refusedAttempts,
                Percentiles.ofMicros(phase.of(Timing.TAKEN_TRY)),
                Percentiles.ofMicros(phase.of(Timing.REFUSED_TRY)),
                phase.longestGapNs / 1e6,
                Percentiles.ofMicros(phase.of(Timing.VERDICT_CONFIRMATION)),
                Percentiles.ofMicros(phase.of(Timing.FRESHNESS)),
                Percentiles.ofMicros(phase.of(Timing.WATERMARK_LAG)),
                Percentiles.ofMicros(phase.of(Timing.READ)),
                phase.failedReads);
    }

    private Phase phase(String name) {
        return phases.computeIfAbsent(name, _ -> new Phase());
    }
}
