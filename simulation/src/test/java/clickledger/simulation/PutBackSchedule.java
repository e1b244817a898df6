package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.TokenRequests;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One seed's run of the real replicas, in which machines reboot while few others are up. Every invariant holds throughout. */
final class PutBackSchedule {
    private static final long HOUR_MS = 3_600_000;

    private final Scheduler scheduler;
    private final World world;
    private final Timekeeper time;
    private final Writers writers;
    private final Inspector inspector;
    private final SimulatedNode rebooted;

    /** Each is a majority with the rebooted one. */
    private final List<SimulatedNode> witnesses;

    private final List<SimulatedNode> behind;
    private int clicks;

    PutBackSchedule(long seed, int nodes) {
        this(seed, nodes, FormatVersion.newest());
    }

    PutBackSchedule(long seed, int nodes, int formatVersion) {
        scheduler = new Scheduler(seed);
        Setup setup = new Setup(
                Setup.small(scheduler.chance(0.5) ? 4 : 1024, false, 0).spec(), nodes, false, 0);
        Roster newest = World.founding(setup.spec(), nodes);
        Roster founding = new Roster(
                0, newest.replicas(), newest.lastId(), newest.seats(), newest.targets(), formatVersion, null);
        world = new World(
                scheduler, setup.spec(), nodes, Product.compared(Product.withRoster(Product.replicas(), founding)));
        world.beginWithFormat(formatVersion);
        world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
        time = new Timekeeper(world);
        writers = new Writers(world);
        inspector = new Inspector(world);

        // Six seeds give three nodes their parts in every order.
        List<SimulatedNode> cast =
                new ArrayList<>(seed % 2 == 0 ? world.nodes() : world.nodes().reversed());
        Collections.rotate(cast, (int) (seed % nodes));
        rebooted = cast.removeFirst();
        witnesses = cast.subList(0, nodes / 2);
        behind = cast.subList(nodes / 2, cast.size());
        await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
        write();
    }

    /** Only the witnesses are left with a seal, clicks, a void with no time, a revocation and a node's id. */
    void awaitTheWitnesses() {
        inspector.ask(ShardId.CONTROL, new TokenRequests.Create("edge", Role.INGEST, null, "hash", "test"));
        int day = world.spec().firstPeriod();
        Runnable putBack = takeImage();
        Seal first = seal(day);
        write();
        writers.sendVerdicts(
                List.of(new FraudVerdict("v", "c" + (clicks - 1), FraudVerdict.Action.VOID, null, null, "t")));
        await(writers::allAnswered);
        inspector.ask(ShardId.CONTROL, new TokenRequests.Revoke("edge", "test", "admin's"));
        int added = world.enlist(() -> inspector.ask(ShardId.CONTROL, new RosterChange.Add("new:1", "", null)))
                .id();
        putBack.run();

        demandRefusal();
        world.skipWallClocks(25 * HOUR_MS);
        demandRefusal();
        witnesses.getFirst().start();
        scheduler.runFor(scheduler.random().nextInt(5000));
        witnesses.forEach(SimulatedNode::start);
        await(writers::allAnswered);

        assertThat(seal(day)).isEqualTo(first);
        assertThat(first.clicks() + seal(day + 1).clicks()).isEqualTo(clicks - 1);
        assertThat(inspector.ask(ShardId.CONTROL, new RosterChange.Read()).lastId())
                .isEqualTo(added);
        assertThat(inspector
                        .ask(ShardId.CONTROL, new TokenRequests.ListTokens("", 10))
                        .tokens())
                .anyMatch(token -> token.name().equals("edge") && token.revoked() != null);
    }

    void trustTheOldDisk() {
        Runnable putBack = takeImage();
        write();
        putBack.run();
        demandRefusal();
        world.nodes().stream().filter(SimulatedNode::isInDoubt).forEach(SimulatedNode::trust);
        write();
    }

    /** A copy from the node's second host starts on its first. */
    void startALaterCopyOnAnEarlierHost() {
        Runnable moveBack = rebooted.moveToAnotherHost();
        rebooted.start();
        await(rebooted::ready);
        write();
        Runnable putBack = takeImage();
        write();
        putBack.run();
        moveBack.run();
        rebooted.start();
        demandRefusalUntilTheWitnessesReturn();
    }

    /** The first host still has the disks as the node left them, and their boot marks. */
    void undoAMove(long afterMs) {
        Runnable putBack = takeImage();
        Runnable moveBack = rebooted.moveToAnotherHost();
        rebooted.start();
        demandRefusal();
        for (int words = 0; words < 40 && rebooted.isInDoubt(); words++) {
            rebooted.trust();
            scheduler.runFor(10_000);
        }
        write();
        scheduler.runFor(afterMs);
        putBack.run();
        moveBack.run();
        world.network().isolate(rebooted);
        rebooted.start();
        scheduler.runFor(3000);
        assertThat(rebooted.isInDoubt())
                .as("doubt of the disk that was left behind")
                .isTrue();
        world.network().heal();
        demandRefusalUntilTheWitnessesReturn();
    }

    /** The same at once and with no word. A leader could prove it on the second host, where those behind can't reach it. */
    void undoAMoveThatOnlyTheWitnessesSaw() {
        Group group = world.group(ShardId.click(0));
        SimulatedMember leader = group.on(witnesses.getFirst().id());
        if (!leader.believesItLeads()) {
            group.passLeadTo(leader);
            await(leader::believesItLeads);
        }
        write();
        Runnable moveBack = rebooted.moveToAnotherHost();
        SimulatedDisk oldData = rebooted.dataDisk().copy();
        SimulatedDisk oldConfig = rebooted.configDisk().copy();
        for (SimulatedNode far : behind) {
            world.network().cut(rebooted.id(), far.id());
            world.network().cut(far.id(), rebooted.id());
        }
        rebooted.start();
        scheduler.runFor(3000);
        behind.forEach(world.network()::isolate);
        send();
        scheduler.runFor(3000);

        assertThat(rebooted.promises().putBackMachine(oldData, oldConfig, false))
                .isTrue();
        witnesses.forEach(SimulatedNode::crash);
        world.network().heal();
        rebooted.expectDamage();
        moveBack.run();
        rebooted.start();
        send();
        scheduler.runFor(10_000);
        witnesses.forEach(SimulatedNode::start);
        demandService();
    }

    /** All have heard of the move. But those behind are then replaced by machines that can't reach the second host. */
    void undoAMoveBesideNewMachines() {
        undoAMoveBesideNewMachines(true);
    }

    /** As when the voters change before any marks have been passed on. */
    void undoAMoveBesideUnawareMachines() {
        undoAMoveBesideNewMachines(false);
    }

    private void undoAMoveBesideNewMachines(boolean keepPassedMarks) {
        Runnable moveBack = rebooted.moveToAnotherHost();
        SimulatedDisk oldData = rebooted.dataDisk().copy();
        SimulatedDisk oldConfig = rebooted.configDisk().copy();
        rebooted.start();
        await(rebooted::ready);
        for (SimulatedNode far : behind) {
            far.mount(far.newDisk(), far.newDisk());
            world.network().cut(rebooted.id(), far.id());
            world.network().cut(far.id(), rebooted.id());
            far.start();
            awaitUnderAWitness(
                    () -> far.ready() && world.groups().stream().allMatch(group -> group.countsOnlyOnPresent(far)));
        }
        behind.forEach(SimulatedNode::kill);
        if (!keepPassedMarks) {
            behind.forEach(PutBackSchedule::forgetPeers);
        }
        write();

        assertThat(rebooted.promises().putBackMachine(oldData, oldConfig, false))
                .isTrue();
        witnesses.forEach(SimulatedNode::kill);
        world.network().heal();
        rebooted.expectDamage();
        moveBack.run();
        rebooted.start();
        behind.forEach(SimulatedNode::start);
        assertThat(scheduler.runUntil(() -> world.groups().stream().anyMatch(Group::hasElected), 10_000))
                .as("an election with the disk that was left behind")
                .isFalse();
        demandRefusalUntilTheWitnessesReturn();
    }

    private static void forgetPeers(SimulatedNode node) {
        try {
            SimulatedDisk config = node.configDisk().copy();
            assertThat(config.exists(MarkFile.PEERS)).isTrue();
            config.delete(MarkFile.PEERS);
            node.mount(node.dataDisk(), config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One of those behind knows of the move, but not what was confirmed after it. Only the other reaches both it and the first host. */
    void undoAMoveBehindAGoBetween() {
        SimulatedNode unaware = behind.getFirst();
        SimulatedNode aware = behind.getLast();
        world.network().isolate(unaware);
        Runnable moveBack = rebooted.moveToAnotherHost();
        SimulatedDisk oldData = rebooted.dataDisk().copy();
        SimulatedDisk oldConfig = rebooted.configDisk().copy();
        rebooted.start();
        await(rebooted::ready);
        aware.kill();
        write();

        assertThat(rebooted.promises().putBackMachine(oldData, oldConfig, false))
                .isTrue();
        witnesses.forEach(SimulatedNode::kill);
        world.network().heal();
        world.network().cut(rebooted.id(), aware.id());
        world.network().cut(aware.id(), rebooted.id());
        rebooted.expectDamage();
        moveBack.run();
        rebooted.start();
        scheduler.runFor(3000);
        aware.start();
        assertThat(scheduler.runUntil(() -> world.groups().stream().anyMatch(Group::hasElected), 10_000))
                .as("an election with the disk that was left behind")
                .isFalse();
        world.network().heal();
        demandRefusalUntilTheWitnessesReturn();
    }

    void deliverATrueWordToALaterRun() {
        Runnable putBack = takeImage();
        write();
        Runnable word = rebooted.delayedWord();
        scheduler.runFor(100);
        putBack.run();
        demandRefusal();
        word.run();
        behind.forEach(SimulatedNode::trust);
        demandRefusalUntilTheWitnessesReturn();
    }

    void runForLongAndRestartInABareMajority() {
        scheduler.runFor(6 * 60_000);
        killAllAndStartABareMajority();
    }

    void killAllAndStartABareMajority() {
        world.nodes().forEach(SimulatedNode::kill);
        rebooted.start();
        behind.forEach(SimulatedNode::start);
        demandService();
    }

    void rebootInABareMajority() {
        witnesses.forEach(SimulatedNode::crash);
        for (int reboots = 0; reboots < 2; reboots++) {
            rebooted.cutPower();
            rebooted.start();
            demandRefusal();
            rebooted.trust();
            write();
        }
        rebooted.kill();
        rebooted.start();
        demandService();
    }

    void cutAllPowerAndLoseOne() {
        cutAllPower();
        demandService();
    }

    void cutAllPowerAndEmptyOne() {
        cutAllPower();
        rebooted.mount(rebooted.newDisk(), rebooted.configDisk());
        rebooted.start();
        demandService();
    }

    void cutAllPowerAndReplaceOne() {
        cutAllPower();
        rebooted.mount(rebooted.newDisk(), rebooted.newDisk());
        rebooted.start();
        demandRefusal();
        witnesses.forEach(SimulatedNode::trust);
        behind.forEach(SimulatedNode::trust);
        demandService();
    }

    void electWithAFastClock() {
        Group group = world.group(ShardId.ledger(0));
        SimulatedNode fast = world.node(group.leaders().getFirst().node().id() % 3 + 1);
        fast.skewClock(365 * 24 * HOUR_MS);
        scheduler.runFor(1000);
        group.passLeadTo(group.on(fast.id()));
        await(group.on(fast.id())::believesItLeads);

        assertThat(group.on(fast.id()).term().orElseThrow()).isLessThan(world.wallClockMs() + 5000);
    }

    /** All but one start again. */
    private void cutAllPower() {
        send();
        scheduler.runFor(scheduler.random().nextInt(20));
        world.nodes().forEach(SimulatedNode::cutPower);
        world.nodes().stream()
                .filter(node -> !node.equals(rebooted))
                .forEach(node -> scheduler.after(scheduler.random().nextInt(600), node::start));
    }

    /** Those behind hear nothing from now on. Gives what puts the machine back, and leaves it alone with them. */
    private Runnable takeImage() {
        behind.forEach(world.network()::isolate);
        SimulatedDisk oldData = rebooted.dataDisk().copy();
        SimulatedDisk oldConfig = rebooted.configDisk().copy();
        return () -> {
            assertThat(rebooted.promises().putBackMachine(oldData, oldConfig, false))
                    .isTrue();
            witnesses.forEach(SimulatedNode::crash);
            behind.stream().filter(_ -> scheduler.chance(0.5)).forEach(SimulatedNode::crash);
            world.network().heal();
            rebooted.expectDamage();
            rebooted.start();
            behind.forEach(SimulatedNode::start);
        };
    }

    /** Has a witness lead every shard meanwhile. */
    private void awaitUnderAWitness(BooleanSupplier condition) {
        long endMs = scheduler.nowMs() + Inspector.PATIENCE_MS;
        while (scheduler.nowMs() < endMs && !scheduler.runUntil(condition, 500)) {
            world.groups()
                    .forEach(group ->
                            group.passLeadTo(group.on(witnesses.getFirst().id())));
        }
        await(condition);
    }

    private void demandRefusal() {
        send();
        scheduler.runFor(1000);
        assertThat(scheduler.runUntil(
                        () -> writers.allAnswered()
                                || !world.group(ShardId.click(0)).leaders().isEmpty(),
                        10_000))
                .as(() -> "a shard serves: " + world.groups())
                .isFalse();
    }

    private void demandRefusalUntilTheWitnessesReturn() {
        demandRefusal();
        witnesses.forEach(SimulatedNode::start);
        demandService();
    }

    private void demandService() {
        write();
        assertThat(seal(world.spec().firstPeriod()).clicks()).isEqualTo(clicks);
    }

    private Seal seal(int period) {
        time.advanceTo(world.spec().calendar().cutMs(period));
        return inspector
                .await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null)
                .seal();
    }

    private void write() {
        for (int requests = 1 + scheduler.random().nextInt(12); requests > 0; requests--) {
            send();
            await(writers::allAnswered);
        }
    }

    private void send() {
        writers.sendAttempts(List.of(new Attempt("c" + clicks++, 1, 1, time.nowMs(), 1000, null)));
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                .as(() -> world.groups().toString())
                .isTrue();
    }
}
