package clickledger.simulation;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.Violation;
import clickledger.simulation.world.World;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seed's run past what the product promises to survive: any number of machines are replaced during the founding, or one goes back
 * while some of its fellows know no better. Entries may be lost then, and the cluster may never serve. The rules of identity must hold
 * all the same.
 */
final class IdentitySchedule {
    private static final Set<Invariant> DEMANDED = EnumSet.of(
            Invariant.OLD_DISK_IS_REFUSED,
            Invariant.MARKS_ARE_STORED,
            Invariant.ONE_FOUNDING,
            Invariant.RECOVERY_IS_PROMPT);
    private static final long FOUNDING_MS = 3000;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final World world;
    private long numbers;

    IdentitySchedule(long seed) {
        scheduler = new Scheduler(seed);
        random = scheduler.random();
        world = Product.worldOfLists(scheduler, 3, NumberList::new);
        scheduler.demandOnly(DEMANDED);
    }

    /** Says whether the schedule came to its end with a cluster that had been founded. */
    boolean run() {
        try {
            if (scheduler.chance(0.7)) {
                stormDuringFounding();
            } else {
                putBackMachine();
            }
            return world.groups().stream().anyMatch(Group::hasHadLeader);
        } catch (Violation violation) {
            if (DEMANDED.contains(violation.invariant())) {
                throw violation;
            }
            // A member that meets a second history may fail.
            return false;
        }
    }

    private void stormDuringFounding() {
        scheduler.runFor(0);
        for (int faults = 1 + random.nextInt(12); faults > 0; faults--) {
            SimulatedNode node = anyNode();
            switch (random.nextInt(8)) {
                case 0 -> node.crash();
                case 1 -> node.mount(node.newDisk(), node.configDisk());
                case 2 -> node.mount(node.newDisk(), node.newDisk());
                case 3 -> world.network().heal();
                case 4 -> world.network().isolate(node);
                default -> world.network().cut(node.id(), anyNode().id());
            }
            scheduler.after(random.nextInt(200), node::start);
            scheduler.runFor(scheduler.chance(0.5) ? 0 : random.nextInt(300));
        }
        world.network().heal();
        scheduler.runFor(1000);
        for (long endMs = scheduler.nowMs() + FOUNDING_MS; world.founders().someoneLags(); scheduler.runFor(100)) {
            scheduler.check(
                    scheduler.nowMs() < endMs,
                    Invariant.RECOVERY_IS_PROMPT,
                    () -> "a node never hears of the founding");
        }
    }

    private void putBackMachine() {
        write(1000);
        SimulatedNode node = anyNode();
        SimulatedDisk oldData = node.dataDisk().copy();
        SimulatedDisk oldConfig = node.configDisk().copy();
        writeWithoutOneNode(1500);
        node.promises().putBackMachine(oldData, oldConfig, false);
        node.start();
        writeWithoutOneNode(3000);
        world.network().heal();
        write(500);
    }

    private void writeWithoutOneNode(int longestMs) {
        world.network().heal();
        world.network().isolate(anyNode());
        write(random.nextInt(longestMs));
    }

    private void write(long forMs) {
        for (long endMs = scheduler.nowMs() + forMs; scheduler.nowMs() < endMs; scheduler.runFor(random.nextInt(100))) {
            var _ = world.outside().callLeader(ShardId.click(0), new NumberList.Add(numbers++, 0), 300);
        }
    }

    private SimulatedNode anyNode() {
        return world.node(1 + random.nextInt(world.nodes().size()));
    }
}
