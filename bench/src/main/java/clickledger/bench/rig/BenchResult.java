package clickledger.bench.rig;

import clickledger.bench.check.CheckReport;
import clickledger.bench.run.LoadReport;
import clickledger.bench.run.Percentiles;
import clickledger.bench.run.PhaseReport;
import clickledger.bench.traffic.Scenario;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A benchmark's last line. Times are those of the worst phase, and what was not measured is null.
 *
 * @param sustained no backlog grew: each phase ended with at most 1% unconfirmed, and freshness p99 was at most 15 s
 * @param withinLimits also, confirmation p99 was at most 50 ms, no read failed, and the totals were exact
 * @param diskBytesPerClick over all nodes, at the end
 * @param sealCpuUsPerAttempt from the last cut until the seal
 */
record BenchResult(
        @Nullable Long offeredPerSecond,
        long confirmedPerSecond,
        double seconds,
        @Nullable Boolean sustained,
        @Nullable Boolean withinLimits,
        @Nullable Boolean exact,
        @Nullable Double cpuUsPerAttempt,
        List<Double> serverCores,
        double generatorCores,
        @Nullable Double p50Ms,
        @Nullable Double p99Ms,
        @Nullable Double p999Ms,
        long refusedPerSecond,
        @Nullable Double takenP99Ms,
        @Nullable Double refusedP99Ms,
        long longestGapMs,
        @Nullable Double freshnessP99Ms,
        @Nullable Double readP99Ms,
        long clicks,
        @Nullable Double diskBytesPerClick,
        long peakMemoryBytes,
        @Nullable Double sealSeconds,
        @Nullable Double sealCpuUsPerAttempt,
        @Nullable Double recoverySeconds,
        boolean stoppedForDisk,
        List<Zone> zones) {

    /** What the senders and readers of one zone saw. */
    record Zone(
            String name,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms,
            long longestGapMs,
            @Nullable Double freshnessP99Ms,
            @Nullable Double readP50Ms,
            @Nullable Double readP99Ms) {
        static Zone of(LoadReport.Zone zone) {
            List<PhaseReport> phases = measured(zone.phases());
            return new Zone(
                    zone.name(),
                    worst(phases, PhaseReport::confirmation, Percentiles::p50Ms),
                    worst(phases, PhaseReport::confirmation, Percentiles::p99Ms),
                    worstGapMs(phases),
                    worst(phases, PhaseReport::freshness, Percentiles::p99Ms),
                    worst(phases, PhaseReport::reads, Percentiles::p50Ms),
                    worst(phases, PhaseReport::reads, Percentiles::p99Ms));
        }
    }

    private static final double MAX_BACKLOG_SHARE = 0.01;
    private static final double MAX_FRESHNESS_MS = 15_000;
    private static final double MAX_CONFIRMATION_MS = 50;

    /** No rate is offered on a manual clock, which runs as fast as the cluster confirms. */
    static BenchResult of(
            @Nullable Long offeredPerSecond,
            LoadReport report,
            BenchWatch.Usage usage,
            long diskBytes,
            @Nullable Double recoverySeconds) {
        List<PhaseReport> phases = measured(report.phases());
        CheckReport check = report.check();
        Double p99Ms = worst(phases, PhaseReport::confirmation, Percentiles::p99Ms);
        Double freshnessMs = worst(phases, PhaseReport::freshness, Percentiles::p99Ms);
        boolean sustained = (freshnessMs == null || freshnessMs <= MAX_FRESHNESS_MS)
                && phases.stream()
                        .allMatch(
                                phase -> phase.backlog() <= MAX_BACKLOG_SHARE * (phase.confirmed() + phase.backlog()));
        boolean withinLimits = sustained
                && p99Ms != null
                && p99Ms <= MAX_CONFIRMATION_MS
                && phases.stream().allMatch(phase -> phase.failedReads() == 0);
        double cores = usage.cores().stream().mapToDouble(Double::doubleValue).sum();
        return new BenchResult(
                offeredPerSecond,
                Math.round(usage.confirmed() / usage.seconds()),
                rounded(usage.seconds()),
                offeredPerSecond == null ? null : sustained,
                (offeredPerSecond == null || check == null) ? null : withinLimits && check.exact(),
                check == null ? null : check.exact(),
                cores == 0 || usage.confirmed() == 0
                        ? null
                        : rounded(cores * usage.seconds() * 1e6 / usage.confirmed()),
                usage.cores().stream().map(BenchResult::rounded).toList(),
                rounded(usage.generatorCores()),
                worst(phases, PhaseReport::confirmation, Percentiles::p50Ms),
                p99Ms,
                worst(phases, PhaseReport::confirmation, Percentiles::p999Ms),
                Math.round(
                        phases.stream().mapToLong(PhaseReport::refusedAttempts).sum() / usage.seconds()),
                worst(phases, PhaseReport::takenTries, Percentiles::p99Ms),
                worst(phases, PhaseReport::refusedTries, Percentiles::p99Ms),
                worstGapMs(phases),
                freshnessMs,
                worst(phases, PhaseReport::reads, Percentiles::p99Ms),
                report.clicks(),
                diskBytes == 0 ? null : rounded((double) diskBytes / report.clicks()),
                usage.peakMemoryBytes(),
                report.sealSeconds() == null ? null : rounded(report.sealSeconds()),
                usage.sealCpuNs() == 0 ? null : rounded(usage.sealCpuNs() / 1e3 / usage.confirmed()),
                recoverySeconds == null ? null : rounded(recoverySeconds),
                usage.stoppedForDisk(),
                report.zones().stream().map(Zone::of).toList());
    }

    private static List<PhaseReport> measured(List<PhaseReport> phases) {
        return phases.stream()
                .filter(phase -> !phase.phase().equals(Scenario.WARM_UP))
                .toList();
    }

    private static long worstGapMs(List<PhaseReport> phases) {
        return Math.round(
                phases.stream().mapToDouble(PhaseReport::longestGapMs).max().orElse(0));
    }

    private static @Nullable Double worst(
            List<PhaseReport> phases,
            Function<PhaseReport, @Nullable Percentiles> timing,
            ToDoubleFunction<Percentiles> percentile) {
        return phases.stream()
                .map(timing)
                .filter(Objects::nonNull)
                .map(times -> rounded(percentile.applyAsDouble(times)))
                .max(Double::compare)
                .orElse(null);
    }

    private static double rounded(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
