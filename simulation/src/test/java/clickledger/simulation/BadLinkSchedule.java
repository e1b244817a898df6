package clickledger.simulation;

import static clickledger.simulation.world.Invariant.BAD_LINKS_ARE_GONE_ROUND;

import clickledger.core.ledger.CountReads.ReadStatus;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Breaks links so that any two nodes still have a sound link or a common neighbour. Every node's router sends clicks to every click shard
 * and reads every ledger shard. The days are sealed and audited while the last links are still broken.
 */
final class BadLinkSchedule {
    private static final long STEP_MS = 250;
    private static final long CLICK_GAP_MS = 3000;
    private static final long WATERMARK_GAP_MS = 5000;

    /** The only relay that is left may then lie behind a link that was given up, and is tried last. */
    private static final long SLACK_AFTER_A_CHANGE_MS = 3000;

    private static final long BROKEN_MS = 25_000;
    private static final long AT_REST_MS = 8000;
    private static final long RETURN_MS = 60_000;

    private record Pair(int node, ShardId shard) {}

    private final FaultSchedule schedule;
    private final World world;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Map<Pair, Long> movedMs = new HashMap<>();
    private final Map<Pair, Long> watermarksMs = new HashMap<>();
    private SimulatedNode gateway;
    private int clicks;

    BadLinkSchedule(long seed) {
        Setup drawn = Setup.draw(seed);
        ClusterSpec spec = drawn.spec();
        ClusterSpec onRealClocks = new ClusterSpec(
                spec.clusterId(),
                spec.createdAtMs(),
                false,
                spec.calendar(),
                spec.currency(),
                spec.currencyDigits(),
                spec.clickShards(),
                spec.ledgerShards(),
                spec.salting(),
                spec.hashKey(),
                512);
        schedule = new FaultSchedule(seed, new Setup(onRealClocks, drawn.nodes(), false, 1), UnaryOperator.identity());
        world = schedule.world();
        scheduler = world.scheduler();
        random = scheduler.random();
    }

    void run() {
        schedule.faults().awaitRecovery();
        scheduler.runFor(15_000);
        schedule.writers().sendThrough(this::watchedRouter);

        breakLinks();
        work(0);
        world.network().heal();
        breakLinks();
        work(SLACK_AFTER_A_CHANGE_MS);
        schedule.audit(schedule.sealAll());

        world.network().heal();
        scheduler.check(
                scheduler.runUntil(() -> detours().stream().allMatch(List::isEmpty), RETURN_MS),
                BAD_LINKS_ARE_GONE_ROUND,
                () -> "the links have healed, and these detours stay: " + detours());
        new HealedAudit(world).run();
    }

    private void breakLinks() {
        int nodes = world.nodes().size();
        Set<Set<Integer>> broken = new HashSet<>();
        for (int tries = 1 + random.nextInt(2 * nodes); tries > 0; tries--) {
            int from = 1 + random.nextInt(nodes);
            int to = (from + random.nextInt(nodes - 1)) % nodes + 1;
            if (!broken.add(Set.of(from, to))) {
                continue;
            }
            if (!broken.stream().allMatch(link -> hasCommonNeighbour(link, broken))) {
                broken.remove(Set.of(from, to));
                continue;
            }
            switch (random.nextInt(3)) {
                case 0 -> world.network().starveLink(from, to);
                case 1 -> world.network().cutLink(from, to);
                default -> {
                    world.network().cutLink(from, to);
                    world.network().cutLink(to, from);
                }
            }
        }
    }

    private boolean hasCommonNeighbour(Set<Integer> ends, Set<Set<Integer>> broken) {
        return world.nodes().stream()
                .map(SimulatedNode::id)
                .filter(third -> !ends.contains(third))
                .anyMatch(third -> ends.stream().noneMatch(end -> broken.contains(Set.of(end, third))));
    }

    private void work(long slackMs) {
        long startMs = scheduler.nowMs();
        List<List<String>> settled = List.of();
        while (scheduler.nowMs() < startMs + BROKEN_MS) {
            for (SimulatedNode node : world.nodes()) {
                gateway = node;
                for (ShardId shard : world.shardMap().clickShards()) {
                    schedule.writers().sendAttempts(List.of(attemptOf(shard)));
                    checkMoved(new Pair(node.id(), shard), startMs, slackMs + CLICK_GAP_MS);
                }
                for (ShardId shard : world.shardMap().ledgerShards()) {
                    readWatermark(node, shard);
                    checkMoved(new Pair(node.id(), shard), startMs, slackMs + WATERMARK_GAP_MS);
                }
            }
            List<List<String>> before = settled;
            settled = detours();
            scheduler.check(
                    scheduler.nowMs() < startMs + BROKEN_MS - AT_REST_MS || before.equals(settled),
                    BAD_LINKS_ARE_GONE_ROUND,
                    () -> "the routes still change, from " + before + " to " + detours());
            scheduler.runFor(STEP_MS);
        }
    }

    private void checkMoved(Pair pair, long startMs, long longestGapMs) {
        long sinceMs = Math.max(startMs, movedMs.getOrDefault(pair, startMs));
        scheduler.check(
                scheduler.nowMs() - sinceMs <= longestGapMs,
                BAD_LINKS_ARE_GONE_ROUND,
                () -> pair + " has stood still since " + sinceMs + " ms, with the detours " + detours());
    }

    private Attempt attemptOf(ShardId shard) {
        String id = Stream.generate(() -> "click-" + clicks++)
                .filter(any -> world.shardMap().clickShardOf(any).equals(shard))
                .findFirst()
                .orElseThrow();
        return new Attempt(id, 1 + clicks % 3, 1, schedule.time().nowMs(), 1000, null);
    }

    private Shards watchedRouter() {
        int node = gateway.id();
        return Interposer.around(Shards.class, gateway.router(), (_, arguments, call) -> {
            CompletableFuture<?> answer = (CompletableFuture<?>) call.get();
            var _ = answer.thenRun(() -> movedMs.put(new Pair(node, (ShardId) arguments[0]), scheduler.nowMs()));
            return answer;
        });
    }

    private void readWatermark(SimulatedNode node, ShardId shard) {
        Pair pair = new Pair(node.id(), shard);
        var _ = node.router().callLeader(shard, new ReadStatus(), CLICK_GAP_MS).thenAccept(status -> {
            if (status.watermarkMs() > watermarksMs.getOrDefault(pair, 0L)) {
                watermarksMs.put(pair, status.watermarkMs());
                movedMs.put(pair, scheduler.nowMs());
            }
        });
    }

    private List<List<String>> detours() {
        return world.nodes().stream()
                .map(node -> node.detours().stream()
                        .map(detour -> node.id() + " to " + detour.to() + " through " + detour.via())
                        .toList())
                .toList();
    }
}
