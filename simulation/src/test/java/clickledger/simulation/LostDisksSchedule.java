package clickledger.simulation;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One seed's runbook for lost disks, in a cluster whose replicas have moved to a newcomer while a founder slept. The nodes start
 * and get the consent in any order. Each shard must go on, with all that a survivor has.
 */
final class LostDisksSchedule {
    /** What happens while the founder sleeps. */
    enum Change {
        /** The newcomer takes the sleeper's replicas. The other founders are lost. */
        SLEEPER_IS_DRAINED,
        /** The other founders are lost just as the newcomer has caught up. */
        NEWCOMER_HAS_YET_TO_VOTE,
        /** The newcomer takes another founder's place. It is lost with the third, so that only the sleeper is left. */
        VOTER_IS_REMOVED
    }

    private static final ShardId LIST = ShardId.click(0);

    private final Change change;
    private final Scheduler scheduler;
    private final World world;
    private final Inspector inspector;
    private int added;

    LostDisksSchedule(long seed, Change change) {
        this.change = change;
        scheduler = new Scheduler(seed);
        world = Product.worldOfLists(scheduler, 3, NumberList::new);
        inspector = new Inspector(world);
    }

    /** Gives the count of numbers that were kept. */
    int run() {
        add();
        await("the cluster is founded", () -> world.nodes().stream().allMatch(SimulatedNode::ready));
        scheduler.runFor(2000);
        List<SimulatedNode> lost = shuffled(world.nodes());
        SimulatedNode sleeper = lost.removeFirst();
        Roster sleepers = world.roster();
        sleeper.crash();
        int kept = added;
        add();
        SimulatedNode newcomer =
                world.enlist(() -> inspector.ask(ShardId.CONTROL, new RosterChange.Add("new:4", "", null)));
        newcomer.start();
        switch (change) {
            case SLEEPER_IS_DRAINED -> drain(sleeper, newcomer);
            case NEWCOMER_HAS_YET_TO_VOTE -> teach(newcomer, sleeper);
            case VOTER_IS_REMOVED -> remove(lost.removeFirst(), newcomer);
        }
        if (change == Change.VOTER_IS_REMOVED) {
            lost.add(newcomer);
        } else {
            kept = added;
        }
        // A newcomer that runs must be found even if no other roster names it.
        boolean isUnknown = change != Change.VOTER_IS_REMOVED && scheduler.chance(0.5);
        Roster last = world.roster();
        try {
            loseMachines(lost, sleeper, isUnknown ? sleepers : last);
            if (!isUnknown && scheduler.chance(0.5)) {
                newcomer.crash();
            }
            followTheRunbook(last);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long first = kept;
        inspector.checkEqual(
                inspector.ask(LIST, new NumberList.Read(true)).all().stream()
                        .filter(number -> number < first)
                        .distinct()
                        .count(),
                first,
                Invariant.CONFIRMED_IS_KEPT,
                "the count of the survivors' numbers");
        add();
        await("the replicas are in place", () -> world.groups().stream().allMatch(Group::isPlaced));
        return kept;
    }

    private void drain(SimulatedNode sleeper, SimulatedNode newcomer) {
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(sleeper.id(), Roster.Duty.DRAINED));
        await(
                "the replicas move",
                () -> world.groups().stream()
                        .allMatch(group -> group.leaders().stream()
                                .anyMatch(leader -> leader.report()
                                        .filter(report -> report.voters().contains(newcomer.id())
                                                && !report.voters().contains(sleeper.id()))
                                        .isPresent())));
        addForAll();
    }

    private void teach(SimulatedNode newcomer, SimulatedNode sleeper) {
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(sleeper.id(), Roster.Duty.DRAINED));
        long end = world.group(LIST).members().stream()
                .flatMap(member -> member.raft().stream())
                .mapToLong(raft -> raft.log().commitIndex())
                .max()
                .orElseThrow();
        await(
                "the newcomer catches up",
                () -> world.group(LIST)
                        .on(newcomer.id())
                        .raft()
                        .filter(raft -> raft.log().lastIndex() >= end)
                        .isPresent());
    }

    private void remove(SimulatedNode voter, SimulatedNode newcomer) {
        inspector.ask(ShardId.CONTROL, new RosterChange.Assign(voter.id(), Roster.Duty.LEAVING));
        await("the voter is removed", () -> world.roster().find(voter.id()).isEmpty() && newcomer.ready());
        voter.crash();
        addForAll();
    }

    private void loseMachines(List<SimulatedNode> lost, SimulatedNode sleeper, Roster roster) throws IOException {
        FirstDisks founding = FirstDisks.read(sleeper.configDisk()).orElseThrow();
        for (SimulatedNode node : lost) {
            node.mount(node.newDisk(), node.newDisk());
            RosterCopy.write(node.configDisk(), roster);
            founding.write(node.configDisk());
        }
        scheduler.runFor(1000);
        // What only the lost disks had applied is gone.
        world.groups().forEach(Group::forgetApplied);
    }

    private void followTheRunbook(Roster roster) throws IOException {
        int longestGapMs = scheduler.chance(0.5) ? 10 : 6000;
        List<SimulatedNode> listed = world.nodes().stream()
                .filter(node -> roster.find(node.id()).isPresent())
                .toList();
        for (SimulatedNode node : shuffled(listed)) {
            node.start();
            scheduler.runFor(1 + scheduler.random().nextInt(longestGapMs));
            node.dataDisk().replace("lost-disks-are-gone", new byte[0]);
            scheduler.runFor(scheduler.random().nextInt(longestGapMs));
        }
        await(
                "every shard goes on",
                () -> world.groups().stream().noneMatch(group -> group.leaders().isEmpty()));
    }

    private void add() {
        inspector.ask(LIST, new NumberList.Add(added++, 100));
    }

    /** It waits until each voter that runs has the number. */
    private void addForAll() {
        add();
        scheduler.runFor(2000);
    }

    private List<SimulatedNode> shuffled(List<SimulatedNode> nodes) {
        List<SimulatedNode> copy = new ArrayList<>(nodes);
        Collections.shuffle(copy, scheduler.random());
        return copy;
    }

    private void await(String what, BooleanSupplier condition) {
        inspector.check(
                scheduler.runUntil(condition, Inspector.PATIENCE_MS),
                Invariant.LIVE_AFTER_HEALING,
                () -> "it never happens that " + what + ": " + world.groups());
    }
}
