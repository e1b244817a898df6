package clickledger.simulation;

import clickledger.cluster.host.NumberList;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One seed's run of the consensus and identity layer, under the same faults as the whole system. Its replicas only keep lists of
 * numbers, so it is several times as fast.
 */
final class ConsensusSchedule {
    /** How much a run did, which shows that it tested something. */
    record Outcome(long fingerprint, int confirmed, int reads, int nodes, int putBacks) {}

    private static final List<ShardId> LISTS = List.of(ShardId.click(0), ShardId.ledger(0));
    private static final long TIMEOUT_MS = 2000;

    private final Scheduler scheduler;
    private final World world;
    private final Faults faults;
    private final Inspector inspector;
    private final Map<ShardId, History> histories = new LinkedHashMap<>();
    private long numbers;
    private int reads;

    /** What the clients of one list have been told. */
    private static final class History {
        final List<Long> confirmed = new ArrayList<>();
        final Set<Long> refused = new HashSet<>();
        List<Long> longestRead = List.of();
    }

    ConsensusSchedule(long seed) {
        scheduler = new Scheduler(seed);
        int nodes = List.of(3, 3, 4, 4, 5).get(scheduler.random().nextInt(5));

        boolean ownBytes = scheduler.chance(0.3);
        boolean readsAtOpening = scheduler.chance(0.5);
        Replica.Factory lists = (context, checkpoint) -> {
            NumberList list = new NumberList(context, checkpoint, ownBytes);
            if (readsAtOpening && checkpoint != null) {
                list.load(checkpoint.files());
            }
            return list;
        };
        world = Product.worldOfLists(scheduler, nodes, lists);
        faults = new Faults(world);
        inspector = new Inspector(world);
        LISTS.forEach(shard -> histories.put(shard, new History()));
    }

    Outcome run() {
        faults.start();
        int longestGapMs = scheduler.chance(0.5) ? 20 : 200;
        for (long endMs = 3000L + scheduler.random().nextInt(20_000); scheduler.nowMs() < endMs; ) {
            scheduler.runFor(scheduler.random().nextInt(longestGapMs));
            ShardId shard = LISTS.get(scheduler.chance(0.8) ? 0 : 1);
            if (scheduler.chance(0.7)) {
                add(shard);
            } else {
                read(shard);
            }
        }
        faults.heal();
        faults.awaitRecovery();
        LISTS.forEach(this::audit);
        return new Outcome(
                scheduler.fingerprint(),
                histories.values().stream()
                        .mapToInt(history -> history.confirmed.size())
                        .sum(),
                reads,
                world.nodes().size(),
                faults.putBacks());
    }

    private void add(ShardId shard) {
        long number = numbers++;
        int paddingBytes = scheduler.chance(0.1) ? scheduler.random().nextInt(3000) : 0;
        var _ = world.outside()
                .callLeader(shard, new NumberList.Add(number, paddingBytes), TIMEOUT_MS)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        histories.get(shard).confirmed.add(number);
                    } else if (Refusal.of(failure).code() != Refusal.Code.UNKNOWN) {
                        histories.get(shard).refused.add(number);
                    }
                });
    }

    private void read(ShardId shard) {
        int confirmedBefore = histories.get(shard).confirmed.size();
        var _ = world.outside()
                .callLeader(shard, new NumberList.Read(true), TIMEOUT_MS)
                .thenAccept(seen -> judge(shard, seen.all(), confirmedBefore));
    }

    private void judge(ShardId shard, List<Long> seen, int confirmedBefore) {
        reads++;
        History history = histories.get(shard);
        inspector.check(
                new HashSet<>(seen).containsAll(history.confirmed.subList(0, confirmedBefore)),
                Invariant.CONFIRMED_IS_KEPT,
                () -> "a read of " + shard + " lacks a confirmed number");
        int shared = Math.min(seen.size(), history.longestRead.size());
        inspector.checkEqual(
                seen.subList(0, shared),
                history.longestRead.subList(0, shared),
                Invariant.ONE_HISTORY,
                "a read of " + shard);
        history.longestRead = seen.size() > shared ? seen : history.longestRead;
    }

    private void audit(ShardId shard) {
        History history = histories.get(shard);
        inspector.ask(shard, new NumberList.Add(numbers, 0));
        history.confirmed.add(numbers++);
        int confirmedBefore = history.confirmed.size();
        List<Long> all = inspector.ask(shard, new NumberList.Read(true)).all();
        judge(shard, all, confirmedBefore);
        inspector.check(
                Collections.disjoint(history.refused, all),
                Invariant.CONFIRMED_IS_KEPT,
                () -> shard + " holds a number that it refused");
        for (SimulatedMember member : world.group(shard).members()) {
            List<Long> own = inspector
                    .await(
                            shard,
                            member,
                            new NumberList.Read(false),
                            read -> read.all().size() >= all.size())
                    .all();
            judge(shard, own, confirmedBefore);
        }
    }
}
