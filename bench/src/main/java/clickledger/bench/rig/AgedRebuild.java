package clickledger.bench.rig;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.Polling;
import clickledger.cluster.files.ShardFolder;
import clickledger.core.replica.ShardId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Measures what a node of a cluster with buckets holds, and how long it takes to get that back. */
record AgedRebuild(AgedCluster aged) {
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    /** Twice the days that stay, and some leeway. */
    private static final int MOST_RUNS_LEFT = 140;

    Map<String, Double> measure() throws IOException {
        AgedBench.require(aged.cluster.nodes().size() >= 3, "a rebuild needs --nodes 3");
        aged.scratch.start();
        LocalNode node = aged.cluster.node(3);
        File ledger =
                node.dataDir().resolve(ShardFolder.filesOf(ShardId.ledger(0))).toFile();
        AgedBench.require(
                Polling.until(
                        PATIENCE,
                        () -> Objects.requireNonNull(ledger.list((_, name) -> name.endsWith(".run"))).length
                                <= MOST_RUNS_LEFT),
                "old ledger runs were not offloaded");
        Map<String, Double> rows = new LinkedHashMap<>();
        AgedReads reads = new AgedReads(aged.client, aged.past);
        long coldNs = System.nanoTime();
        AgedBench.require(Polling.until(PATIENCE, reads::answersAllDays), "old counts could not be read");
        rows.put("the first page of counts by day, s", (System.nanoTime() - coldNs) / 1e9);
        rows.put("later ones, ms", reads.countsMs("day", Duration.ofDays(1).toMillis()));
        aged.cluster.kill();
        try (Stream<Path> paths = Files.walk(node.dataDir())) {
            LongSummaryStatistics sizes = paths.filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                            && !path.toString().contains("offload-cache"))
                    .mapToLong(path -> path.toFile().length())
                    .summaryStatistics();
            rows.put("a node's files, thousands", sizes.getCount() / 1e3);
            rows.put("their size, MB", sizes.getSum() / 1e6);
        }
        ScratchCluster.delete(node.dataDir());
        long startNs = System.nanoTime();
        aged.cluster.start(aged.launch);
        AgedBench.require(
                Polling.until(PATIENCE, () -> LocalCluster.isReady(node)), "the emptied node did not get ready");
        rows.put("its rebuild, s", (System.nanoTime() - startNs) / 1e9);
        aged.scratch.succeeded();
        return rows;
    }
}
