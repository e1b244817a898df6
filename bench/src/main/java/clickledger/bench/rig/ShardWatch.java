package clickledger.bench.rig;

import clickledger.bench.run.RunProgress;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Callbacks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Asks for the cluster's health as a run proceeds, and reports how each phase's work was spread over the shards. */
final class ShardWatch {
    private final Map<String, List<JsonNode>> healthByPhase = new LinkedHashMap<>();

    /** The ratios are of the busiest shard to the mean, in delta bytes for ledger shards and attempts for click shards. */
    record Phase(String phase, List<Ledger> ledgerShards, double ledgerImbalance, double clickImbalance) {}

    record Ledger(String shard, long deltaBytesPerSecond, long maxLagMs, long maxCheckpointMs) {}

    /** A listener that asks once at each report, without waiting, and passes everything on. */
    RunProgress.Listener before(RunProgress.Listener next, ClickLedgerClient client) {
        return new RunProgress.Listener() {
            @Override
            public boolean advanced(RunProgress progress) {
                if (!progress.phase().equals(Scenario.WARM_UP)) {
                    Callbacks.whenDone(client.getAsync("/v1/health"), (health, failure) -> {
                        // A sample that is missed only makes the next one span longer.
                        if (failure == null) {
                            add(progress.phase(), health);
                        }
                    });
                }
                return next.advanced(progress);
            }

            @Override
            public void began(RunProgress.Step step) {
                next.began(step);
            }
        };
    }

    /** An answer that lacks a shard can't be compared with the others. */
    private synchronized void add(String phase, JsonNode health) {
        boolean whole = List.of("ledger_shards", "click_shards").stream()
                .flatMap(kind -> health.required(kind).valueStream())
                .allMatch(shard -> shard.path("figures").isObject());
        if (whole) {
            healthByPhase.computeIfAbsent(phase, _ -> new ArrayList<>()).add(health);
        }
    }

    synchronized void print(Output output) {
        healthByPhase.forEach((name, answers) -> {
            if (answers.size() > 1) {
                output.report(phase(name, answers), phase -> print(phase, output));
            }
        });
    }

    private static void print(Phase phase, Output output) {
        output.line(
                "shards, %s: the busiest ledger shard did %.2f times the mean, and the busiest click shard %.2f",
                phase.phase(), phase.ledgerImbalance(), phase.clickImbalance());
        for (Ledger ledger : phase.ledgerShards()) {
            output.line(
                    "  %-10s %,8d KB/s of deltas   lag up to %,6d ms   checkpoints up to %,5d ms",
                    ledger.shard(), ledger.deltaBytesPerSecond() / 1000, ledger.maxLagMs(), ledger.maxCheckpointMs());
        }
    }

    private static Phase phase(String name, List<JsonNode> answers) {
        double[] deltaBytes = rates(answers, "ledger_shards", "applied_bytes");
        List<Ledger> ledgers = IntStream.range(0, deltaBytes.length)
                .mapToObj(shard -> new Ledger(
                        "ledger-" + shard,
                        Math.round(deltaBytes[shard]),
                        highest(answers, shard, "lag_ms"),
                        highest(answers, shard, "last_checkpoint_ms")))
                .toList();
        return new Phase(name, ledgers, imbalance(deltaBytes), imbalance(rates(answers, "click_shards", "attempts")));
    }

    /** A ledger shard's total rises in steps, so each rate is taken between the first and the last step that was seen. */
    private static double[] rates(List<JsonNode> answers, String kind, String total) {
        double[] rates = new double[answers.getFirst().required(kind).size()];
        for (int shard = 0; shard < rates.length; shard++) {
            List<JsonNode> steps = new ArrayList<>();
            for (int at = 1; at < answers.size(); at++) {
                if (figure(answers.get(at), kind, shard, total) != figure(answers.get(at - 1), kind, shard, total)) {
                    steps.add(answers.get(at));
                }
            }
            List<JsonNode> ends = steps.size() > 1 ? steps : answers;
            long grown = figure(ends.getLast(), kind, shard, total) - figure(ends.getFirst(), kind, shard, total);
            rates[shard] = grown
                    * 1e9
                    / Duration.between(timeOf(ends.getFirst()), timeOf(ends.getLast()))
                            .toNanos();
        }
        return rates;
    }

    private static long highest(List<JsonNode> answers, int ledgerShard, String name) {
        return answers.stream()
                .mapToLong(health -> figure(health, "ledger_shards", ledgerShard, name))
                .max()
                .orElseThrow();
    }

    private static double imbalance(double[] rates) {
        double mean = Arrays.stream(rates).average().orElseThrow();
        return mean == 0 ? 1 : Math.round(100 * Arrays.stream(rates).max().orElseThrow() / mean) / 100.0;
    }

    private static long figure(JsonNode health, String kind, int shard, String name) {
        return health.required(kind)
                .required(shard)
                .required("figures")
                .path(name)
                .asLong(0);
    }

    private static Instant timeOf(JsonNode health) {
        return Instant.parse(health.required("measured_at").asString());
    }
}
