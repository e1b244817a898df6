package clickledger.simulation;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * One seed's changes of the nodes, with machines that never come back, which no other schedule has. One node sleeps through
 * the first changes. Then a minority is destroyed, the sleeper wakes, and the operator goes on amid elections. The survivors
 * must serve all that was confirmed.
 */
final class MembershipSchedule {
    private static final ShardId LIST = ShardId.click(0);

    private final Scheduler scheduler;
    private final World world;
    private final Inspector inspector;
    private final List<SimulatedNode> living = new ArrayList<>();
    private int added;

    MembershipSchedule(long seed) {
        scheduler = new Scheduler(seed);
        world = Product.worldOfLists(scheduler, pick(List.of(3, 4, 5, 5)), NumberList::new);
        inspector = new Inspector(world);
        living.addAll(world.nodes());
    }

    /** Gives the number of machines that were destroyed. */
    int run() {
        add();
        awaitPlaced();
        SimulatedNode sleeper = pick(living);
        sleeper.crash();
        for (int swaps = scheduler.random().nextInt(3); swaps > 0; swaps--) {
            swapANode(sleeper);
        }
        destroyAMinority(sleeper);
        for (SimulatedNode node : living) {
            if (scheduler.chance(0.3)) {
                node.crash();
            }
            node.start();
        }
        TrustingOperator.watch(world, node -> !living.contains(node));
        add();
        for (int changes = 0; changes < 3; changes++) {
            var _ = world.outside().callLeader(ShardId.CONTROL, anyChange(), 1000);
            scheduler.runFor(scheduler.random().nextInt(3000));
            SimulatedNode paused = pick(living);
            paused.pause();
            scheduler.runFor(scheduler.random().nextInt(2000));
            paused.resume();
            add();
        }
        scheduler.runFor(3000);
        inspector.ask(ShardId.CONTROL, new RosterChange.Read());
        inspector.ask(ShardId.ledger(0), new NumberList.Read(true));
        inspector.checkEqual(
                inspector.ask(LIST, new NumberList.Read(true)).all().stream()
                        .distinct()
                        .count(),
                (long) added,
                Invariant.CONFIRMED_IS_KEPT,
                "the count of numbers");
        return world.nodes().size() - living.size();
    }

    /** The new node's configuration disk may fail for a while, so that it can't save its first rosters. */
    private void swapANode(SimulatedNode sleeper) {
        SimulatedNode old = pick(living.stream()
                .filter(node -> !node.equals(sleeper) && isActive(node))
                .toList());
        String address = "node" + (world.nodes().size() + 1) + ":1";
        SimulatedNode fresh =
                world.enlist(() -> inspector.ask(ShardId.CONTROL, new RosterChange.Add(address, "", null)));
        living.add(fresh);
        fresh.start();
        if (scheduler.chance(0.3)) {
            fresh.expectDiskErrors();
            fresh.configDisk().setPassingErrorRate(1);
        }
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(old.id(), Roster.Duty.DRAINED));
        scheduler.runFor(1000);
        fresh.configDisk().setPassingErrorRate(0);
        // A shard that is to move to the sleeper waits for it, and holds up those behind it.
        scheduler.runFor(15_000);
        add();
    }

    /** Only while no voters are changing, and as many as leave each shard a majority once the sleeper is back. */
    private void destroyAMinority(SimulatedNode sleeper) {
        for (int tries = 0; tries < 4; tries++) {
            SimulatedNode doomed = pick(living);
            living.remove(doomed);
            if (doomed.equals(sleeper) || !world.groups().stream().allMatch(group -> group.couldServeOn(living))) {
                living.add(doomed);
            }
        }
        world.nodes().stream().filter(node -> !living.contains(node)).forEach(SimulatedNode::crash);
    }

    private RosterChange anyChange() {
        return scheduler.chance(0.5)
                ? new RosterChange.SetReplicas(pick(List.of(3, 3, 4, 5)))
                : new RosterChange.Assign(
                        pick(world.nodes()).id(), pick(List.of(Roster.Duty.DRAINED, Roster.Duty.ACTIVE)));
    }

    private void awaitPlaced() {
        inspector.check(
                scheduler.runUntil(
                        () -> world.groups().stream()
                                .map(Group::members)
                                .flatMap(List::stream)
                                .allMatch(SimulatedMember::serving),
                        Inspector.PATIENCE_MS),
                Invariant.LIVE_AFTER_HEALING,
                () -> "the cluster is not founded: " + world.groups());
    }

    private boolean isActive(SimulatedNode node) {
        return world.roster().seat(node.id()).duty() == Roster.Duty.ACTIVE;
    }

    private void add() {
        inspector.ask(LIST, new NumberList.Add(added++, 100));
    }

    private <T> T pick(List<T> from) {
        return from.get(scheduler.random().nextInt(from.size()));
    }
}
