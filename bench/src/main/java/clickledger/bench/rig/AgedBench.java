package clickledger.bench.rig;

import clickledger.bench.run.LoadReport;
import clickledger.bench.run.Percentiles;
import clickledger.bench.run.PhaseReport;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.api.Output;
import clickledger.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The scenario {@code aged}: the same measurements on a cluster of three days and on an old one, side by side. */
record AgedBench(Clusters clusters, LoadOptions load, Output output) {
    /** One shard's share of the peak. */
    static final double RATE = 50_000;

    static final int CHECKED_ADVERTISERS = 2000;

    private static final int YOUNG_DAYS = 3;
    private static final int YOUNG_DAYS_WITH_BUCKETS = 400;
    private static final int STARTS = 3;
    private static final int WARM_UP_SEALS = 2;
    private static final int SEALS = 5;

    /** Fabricates a cluster of that age. */
    interface Clusters {
        AgedCluster of(int days) throws IOException;
    }

    /** Each age has its figures by their rows' labels. */
    record Result(int youngDays, int oldDays, Map<String, Double> young, Map<String, Double> old) {}

    /** Fails if an answer is wrong. */
    void run(int oldDays, boolean offloads) throws IOException {
        int youngDays = offloads ? YOUNG_DAYS_WITH_BUCKETS : YOUNG_DAYS;
        Map<String, Double> young;
        try (AgedCluster aged = fabricate(youngDays)) {
            young = offloads ? new AgedRebuild(aged).measure() : measure(aged);
        }
        try (AgedCluster aged = fabricate(oldDays)) {
            report(new Result(youngDays, oldDays, young, offloads ? new AgedRebuild(aged).measure() : measure(aged)));
            output.progress("deleting %s", aged.cluster.directory());
        }
    }

    private void report(Result result) {
        if (!output.json()) {
            output.line("%-44s %,9d days %,9d days %8s", "", result.youngDays(), result.oldDays(), "ratio");
            result.young().forEach((row, young) -> {
                double old = Objects.requireNonNull(result.old().get(row));
                output.line("%-44s %,14.2f %,14.2f %8.2f", row, young, old, old / young);
            });
        }
        output.printJson(result);
    }

    private AgedCluster fabricate(int days) throws IOException {
        long startNs = System.nanoTime();
        AgedCluster aged = clusters.of(days);
        output.progress("%,d days: fabricated in %s, in %.0f s", days, aged.cluster.directory(), secondsSince(startNs));
        return aged;
    }

    private Map<String, Double> measure(AgedCluster aged) throws IOException {
        Map<String, Double> rows = new LinkedHashMap<>();
        long startNs = System.nanoTime();
        rows.put("archive files, thousands", aged.past.archiveFiles() / 1e3);
        rows.put("start, s", startSeconds(aged));
        AgedSeals seals = new AgedSeals(aged.client, aged.past);
        seals.awaitLastOfPast();
        measureReads(aged, rows);
        // Before the seals, each of which makes one more day old within seconds.
        AgedUpkeep upkeep = new AgedUpkeep(aged);
        upkeep.awaitColdMover();
        upkeep.measureScrubbing(rows);
        measureSeals(aged, seals, rows);
        rows.put(
                "a nightly backup, s",
                upkeep.nightlyBackupSeconds(night -> seals.seal(aged.past.days() + WARM_UP_SEALS + SEALS + night)));
        output.progress("%,d days, after %.0f s: %s", aged.past.days(), secondsSince(startNs), rows);
        rows.put(String.format(Locale.ROOT, "confirmation p99 at %,.0f/s, ms", load.peak()), confirmationP99Ms(aged));
        aged.scratch.succeeded();
        return rows;
    }

    /** Until all nodes serve and the status is whole. The first start founds the cluster, and isn't counted. */
    private static double startSeconds(AgedCluster aged) throws IOException {
        aged.scratch.start();
        List<Double> seconds = new ArrayList<>();
        for (int i = 0; i < STARTS; i++) {
            aged.cluster.kill();
            long startNs = System.nanoTime();
            aged.scratch.start();
            aged.client.get("/v1/status");
            seconds.add(secondsSince(startNs));
        }
        return median(seconds);
    }

    private static void measureReads(AgedCluster aged, Map<String, Double> rows) {
        AgedReads reads = new AgedReads(aged.client, aged.past);
        rows.put(
                "a page of counts by minute, ms",
                reads.countsMs("minute", Duration.ofMinutes(1).toMillis()));
        rows.put(
                "a page of counts by hour, ms",
                reads.countsMs("hour", Duration.ofHours(1).toMillis()));
        rows.put(
                "a page of counts by day, ms",
                reads.countsMs("day", Duration.ofDays(1).toMillis()));
        rows.put("a page of an advertiser's invoices, ms", reads.invoicesMs());
    }

    private static void measureSeals(AgedCluster aged, AgedSeals seals, Map<String, Double> rows) {
        List<Double> seconds = IntStream.range(0, WARM_UP_SEALS + SEALS)
                .mapToObj(day -> seals.seal(aged.past.days() + day))
                .toList();
        rows.put("seal of 9,000 clicks, s", median(seconds.subList(WARM_UP_SEALS, seconds.size())));
        LocalNode node = aged.cluster.node(1);
        rows.put(
                "live heap after the seals, MB",
                Processes.liveHeapBytes(node.process().orElseThrow()) / 1e6);
    }

    private double confirmationP99Ms(AgedCluster aged) throws IOException {
        LoadReport report =
                load.runInRealTime(aged.address, new ProgressPrinter(output, Duration.ofSeconds(10), () -> ""));
        ReportPrinter.requireExact(report);
        return report.phases().stream()
                .filter(phase -> !phase.phase().equals(Scenario.WARM_UP))
                .map(PhaseReport::confirmation)
                .filter(Objects::nonNull)
                .mapToDouble(Percentiles::p99Ms)
                .max()
                .orElseThrow();
    }

    static double median(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    static void require(boolean right, String otherwise) {
        if (!right) {
            throw new IllegalStateException(otherwise);
        }
    }

    private static double secondsSince(long startNs) {
        return (System.nanoTime() - startNs) / 1e9;
    }
}
