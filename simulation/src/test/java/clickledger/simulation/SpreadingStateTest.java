package clickledger.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.SavedShard;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.explain.Search;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wrong value that is copied before it is compared must not become the majority's. {@link WrongStateTest} meets that only by chance. */
class SpreadingStateTest {
    private static final long SEED = Long.getLong("wrong.seed", 0);
    private static final long HOUR_MS = 3_600_000;
    private static final int NEEDY = 3;

    /** The needy node finds its own checkpoints of these shards unusable, once each, and so copies another's. */
    private final Set<ShardId> unusable = new HashSet<>();

    /** While this is set, the needy node votes in the shard with the wrong value, but can't open its replica. */
    private boolean opensNothing;

    private ShardId wrongShard;

    @Test
    void aWrongEntryIsMendedThoughItWasCopiedWhileTheSoundReplicaWasAway() {
        assertMended(true);
    }

    @Test
    void soIsOneThatWasNot() {
        assertMended(false);
    }

    @Test
    void soIsOneWhoseReplicaRanAloneForLong() {
        assertMendedAfterRunningAlone(world -> world.scheduler().runFor(610_000));
    }

    @Test
    void soIsOneWhoseReplicaServedForLongBesideOneThatOnlyVoted() {
        assertMendedAfterRunningAlone(world -> serveBesideAVoter(world, 610_000, () -> {}));
    }

    @Test
    void soIsOneWhoseReplicaWasAskedForABackupMeanwhile() {
        assertMendedAfterRunningAlone(world -> serveBesideAVoter(world, 30_000, () -> {
            var _ = world.outside().callLeader(wrongShard, new SaveCheckpoint(), 5000);
        }));
    }

    @Test
    void soIsOneWhoseReplicaRanAloneOnlyBriefly() {
        assertMendedAfterRunningAlone(world -> world.scheduler().runFor(10_000));
    }

    @Test
    void aSoundReplicaThatServesAloneGivesItsBackupAndServesOn() {
        FaultSchedule schedule = new FaultSchedule(SEED, Setup.small(16, false, 200), this::needing);
        World world = schedule.world();
        send(schedule);
        wrongShard = ShardId.click(0);
        world.node(NEEDY).noteWrongState();
        world.node(NEEDY).crash();
        opensNothing = true;
        world.node(NEEDY).start();
        world.scheduler().runFor(15_000);
        world.node(2).crash();
        Inspector inspector = new Inspector(world);
        long index = inspector.ask(wrongShard, new SaveCheckpoint()).index();
        world.scheduler().runFor(30_000);

        assertThat(world.group(wrongShard).on(1).disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
        assertThat(inspector.ask(wrongShard, new SaveCheckpoint()).index()).isGreaterThan(index);
        assertThat(world.node(1).report().mends()).isEmpty();
    }

    private void serveBesideAVoter(World world, long durationMs, Runnable meanwhile) {
        opensNothing = true;
        world.node(NEEDY).start();
        world.scheduler().runFor(15_000);
        meanwhile.run();
        world.scheduler().runFor(durationMs);
        world.node(NEEDY).crash();
        opensNothing = false;
    }

    private void assertMendedAfterRunningAlone(Consumer<World> alone) {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        Set<Map.Entry<Integer, ShardId>> savers = new HashSet<>();
        FaultSchedule schedule = new FaultSchedule(
                SEED,
                Setup.small(16, false, 200),
                real -> needing(Interposer.around(
                        Replica.Factory.class, WrongValue.LEDGER_ENTRY.in(real, trigger), (method, arguments, call) -> {
                            if (method.equals("open") && arguments[0] instanceof ReplicaContext context) {
                                arguments[0] =
                                        Interposer.wrap(ReplicaContext.class, context, "save", (checkpoint, save) -> {
                                            savers.add(Map.entry(context.node(), context.shard()));
                                            return save.apply(checkpoint);
                                        });
                            }
                            return call.get();
                        })));
        World world = schedule.world();
        send(schedule);
        world.node(NEEDY).noteWrongState();
        world.node(NEEDY).crash();
        world.scheduler().runFor(10_000);
        trigger.arm(world);
        for (int step = 0; step < 40 && trigger.victim() == null; step++) {
            schedule.sendThenSkip(8, HOUR_MS / 4);
            world.scheduler().runUntil(() -> trigger.victim() != null, 1500);
        }
        assertThat(trigger.victim()).as("the replica with the wrong value").isNotNull();
        ShardId shard = trigger.victim().shard();
        wrongShard = shard;
        savers.clear();
        var _ = world.outside().callLeader(shard, new SaveCheckpoint(), 5000);
        assertThat(world.scheduler()
                        .runUntil(
                                () -> savers.contains(
                                        Map.entry(trigger.victim().node().id(), shard)),
                                5000))
                .as("it saves a checkpoint")
                .isTrue();

        soundBeside(trigger, world).crash();
        alone.accept(world);
        unusable.add(shard);
        world.node(NEEDY).start();
        world.scheduler().runFor(30_000);
        soundBeside(trigger, world).start();
        send(schedule);
        world.scheduler().runFor(30_000);

        assertThat(trigger.victim().node().report().mends())
                .as("the mends of the replica that ran alone")
                .anyMatch(mend -> mend.shard().equals(shard));
        schedule.auditEnd(schedule.sealAll());
    }

    @ParameterizedTest
    @CsvSource({"LEDGER_ENTRY, LEADER", "LEDGER_ENTRY, FOLLOWER", "VERDICT_RUN, LEADER", "VERDICT_RUN, FOLLOWER"})
    void twoReplicasSettleTheirDisputeWithoutTheThird(WrongValue value, Trigger.Role role) {
        Trigger trigger = new Trigger(role, SEED);
        FaultSchedule schedule = new FaultSchedule(SEED, Setup.small(16, false, 200), real -> value.in(real, trigger));
        World world = schedule.world();
        send(schedule);
        world.node(NEEDY).crash();
        world.scheduler().runFor(10_000);
        trigger.arm(world);
        send(schedule);
        world.scheduler().runFor(30_000);

        assertThat(trigger.victim().node().report().mends())
                .singleElement()
                .matches(mend -> mend.lastDetail().endsWith("differs from another replica's, so it replayed its log"));
        world.node(NEEDY).start();
        schedule.auditEnd(schedule.sealAll());
        new MendAudit(new Inspector(world)).runBeside(trigger.victim());
    }

    @Test
    void threeReplicasThatAreOutvotedAtOnceNeedNoCopy() {
        Map<Integer, ReplicaContext> runs = new TreeMap<>();
        FaultSchedule schedule = new FaultSchedule(SEED, Setup.small(16, false, 200), real -> (context, checkpoint) -> {
            if (context.shard().equals(ShardId.ledger(0))) {
                runs.put(context.node(), context);
            }
            return real.open(context, checkpoint);
        });
        World world = schedule.world();
        world.group(ShardId.ledger(0)).keepAllComputing();
        send(schedule);
        world.nodes().forEach(SimulatedNode::noteWrongState);
        runs.forEach((node, run) -> {
            runs.keySet()
                    .forEach(wrong -> run.report(
                            StateDigest.ofPart(Derived.LEDGER_RUN, "planted on " + wrong, wrong.equals(node) ? 1 : 0)));
        });
        // All three save at its entry, and so compare at the same moment.
        var _ = world.outside().callLeader(ShardId.ledger(0), new SaveCheckpoint(), 1000);
        world.scheduler().runFor(30_000);

        assertThat(world.nodes())
                .flatMap(node -> node.report().mends())
                .isNotEmpty()
                .allMatch(mend -> mend.lastDetail().endsWith("differs from a majority's, so it replayed its log"));
        schedule.audit(schedule.sealAll());
    }

    @Test
    void aWrongCheckpointIsNotStoredThoughTheNextMakesItsClaimAnew() {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        List<Checkpoint> wrong = new ArrayList<>();
        FaultSchedule schedule = new FaultSchedule(
                SEED,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) -> real.open(
                        Interposer.wrap(ReplicaContext.class, context, "save", (argument, save) -> {
                            Checkpoint right = (Checkpoint) argument;
                            if (!context.shard().equals(ShardId.click(0)) || !trigger.fires(context)) {
                                return save.apply(right);
                            }
                            wrong.add(withWrongListing(right, List::getLast));
                            // The second comes at once, at an entry of which the others know nothing.
                            return context.save(wrong.getFirst())
                                    .thenCompose(_ -> context.save(
                                            new Checkpoint(right.index() - 1, right.state(), right.files())));
                        }),
                        checkpoint));
        send(schedule);
        trigger.arm(schedule.world());
        schedule.clickAds(16);
        assertThat(schedule.world().scheduler().runUntil(() -> !wrong.isEmpty(), Inspector.PATIENCE_MS))
                .isTrue();
        schedule.world().scheduler().runFor(3000);

        assertThat(trigger.victim().disk().checkpoint().state())
                .isNotEqualTo(wrong.getFirst().state());
    }

    @Test
    void norThoughItsStoredCheckpointHasARightClaimOfThatName() {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        ShardId clicks = ShardId.click(0);
        List<Checkpoint> wrong = new ArrayList<>();
        FaultSchedule schedule = new FaultSchedule(
                SEED,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) -> real.open(
                        Interposer.wrap(ReplicaContext.class, context, "save", (argument, save) -> {
                            if (!context.shard().equals(clicks) || !trigger.fires(context)) {
                                return save.apply(argument);
                            }
                            wrong.add(withWrongListing((Checkpoint) argument, List::getFirst));
                            return save.apply(wrong.getFirst());
                        }),
                        checkpoint));
        World world = schedule.world();
        send(schedule);
        world.node(NEEDY).crash();
        world.scheduler().runFor(10_000);
        trigger.arm(world);
        var _ = world.outside().callLeader(clicks, new SaveCheckpoint(), 5000);
        assertThat(world.scheduler().runUntil(() -> !wrong.isEmpty(), 5000)).isTrue();
        BooleanSupplier isStored = () -> Arrays.equals(
                trigger.victim().disk().checkpoint().state(), wrong.getFirst().state());

        assertThat(world.scheduler().runUntil(isStored, 15_000))
                .as("the wrong checkpoint is stored")
                .isFalse();
        world.node(NEEDY).start();
        schedule.auditEnd(schedule.sealAll());
        new MendAudit(new Inspector(world)).runBeside(trigger.victim());
    }

    @Test
    void aWrongFileWithTheRightCrcIsMendedThoughTheOthersRestartedBeforeItWasWritten() {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        disguiseAfterTheOthersRestarted(trigger, _ -> {});

        assertThat(trigger.victim().node().report().mends())
                .as("the mends of the replica with the wrong file")
                .anyMatch(mend -> mend.kind().equals(Derived.VERDICT_RUN.label())
                        && mend.lastDetail().contains(" with digest "));
    }

    @Test
    void soIsOneWhoseWriterStopsWhileTheOthersReadTheirs() {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        Group group = disguiseAfterTheOthersRestarted(trigger, world -> {
            assertThat(world.scheduler().runUntil(() -> trigger.victim() != null, 1000))
                    .isTrue();
            SimulatedNode writer = trigger.victim().node();
            world.nodes().stream().filter(node -> node.id() != writer.id()).forEach(node -> node.stallDisk(3000));
            world.scheduler().runFor(2000);
            writer.crash();
            writer.start();
        });

        assertThat(group.members())
                .as("the bytes of each replica's verdict runs")
                .allMatch(member -> verdictRuns(member).equals(verdictRuns(trigger.victim())));
    }

    /** Those of its stored checkpoint. */
    private static List<ByteBuffer> verdictRuns(SimulatedMember member) {
        Checkpoint stored = member.disk().checkpoint();
        return (stored == null ? List.<FileRef>of() : stored.files())
                .stream()
                        .filter(file -> file.name().startsWith("histories-"))
                        .map(file -> ByteBuffer.wrap(
                                member.node().dataDisk().peek(member.shard() + "/files/" + file.name())))
                        .toList();
    }

    private static Group disguiseAfterTheOthersRestarted(Trigger trigger, Consumer<World> meanwhile) {
        ShardId clicks = ShardId.click(0);
        AtomicInteger lagging = new AtomicInteger();
        FaultSchedule schedule = new FaultSchedule(
                SEED,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) -> Interposer.wrap(
                        Replica.class,
                        WrongValue.DISGUISED_VERDICT_RUN.in(real, trigger).open(context, checkpoint),
                        "isCongested",
                        (_, congested) -> (context.node() == lagging.get()
                                        && context.shard().equals(clicks))
                                || (boolean) congested.apply(null)));
        World world = schedule.world();
        world.scheduler().runFor(60_000);
        Group group = world.group(clicks);
        SimulatedMember leader = group.leaders().getFirst();
        List<SimulatedMember> followers =
                group.members().stream().filter(each -> !each.equals(leader)).toList();
        lagging.set(followers.getFirst().node().id());
        schedule.sendVerdicts(8);
        world.scheduler().runFor(1000);
        schedule.clickAds(20);
        world.scheduler().runFor(3000);
        new Inspector(world).ask(clicks, new SaveCheckpoint());
        world.scheduler().runFor(10_000);
        for (SimulatedMember sound : List.of(followers.getLast(), leader)) {
            assertThat(verdictRuns(sound)).as("the runs that it restarts with").isNotEmpty();
            new Inspector(world).askAsLeader(sound.equals(leader) ? followers.getLast() : leader, new Search.ReadEnd());
            sound.node().crash();
            sound.node().start();
            world.scheduler().runUntil(sound.node()::ready, Inspector.PATIENCE_MS);
        }
        trigger.arm(world, followers.getFirst());
        lagging.set(0);
        meanwhile.accept(world);
        world.scheduler().runFor(30_000);

        assertThat(trigger.victim()).isEqualTo(followers.getFirst());
        return group;
    }

    private static Checkpoint withWrongListing(
            Checkpoint right, Function<List<ArchivedSegment>, ArchivedSegment> which) {
        String hash = which.apply(
                        Wire.decode(right.state(), SavedShard.class).archive().listed())
                .attempts()
                .sha256();
        byte[] state = right.state().clone();
        state[new String(state, ISO_8859_1).indexOf(hash)] ^= 1;
        return new Checkpoint(right.index(), state, right.files());
    }

    private void assertMended(boolean soundIsAway) {
        Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, SEED);
        FaultSchedule schedule = new FaultSchedule(
                SEED, Setup.small(16, false, 200), real -> needing(WrongValue.LEDGER_ENTRY.in(real, trigger)));
        World world = schedule.world();
        send(schedule);
        world.node(NEEDY).noteWrongState();
        world.node(NEEDY).crash();
        world.scheduler().runFor(10_000);
        trigger.arm(world);
        send(schedule);
        assertThat(trigger.victim()).as("the replica with the wrong value").isNotNull();
        ShardId shard = trigger.victim().shard();
        SimulatedNode sound = soundBeside(trigger, world);

        if (soundIsAway) {
            sound.crash();
            unusable.add(shard);
        }
        world.node(NEEDY).start();
        world.scheduler().runFor(30_000);
        if (soundIsAway) {
            sound.start();
        }
        send(schedule);
        world.scheduler().runFor(30_000);

        assertThat(trigger.victim().node().report().mends())
                .as("the mends of the replica with the wrong entry")
                .anyMatch(mend -> mend.shard().equals(shard));
        schedule.auditEnd(schedule.sealAll());
    }

    private static SimulatedNode soundBeside(Trigger trigger, World world) {
        return world.node(trigger.victim().node().id() == 1 ? 2 : 1);
    }

    private static void send(FaultSchedule schedule) {
        for (int step = 0; step < 10; step++) {
            schedule.sendVerdicts(2);
            schedule.sendThenSkip(8, HOUR_MS / 4);
            schedule.world().scheduler().runFor(1500);
        }
    }

    private Replica.Factory needing(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (opensNothing
                    && method.equals("open")
                    && arguments[0] instanceof ReplicaContext context
                    && context.node() == NEEDY
                    && context.shard().equals(wrongShard)) {
                throw new UncheckedIOException(new IOException("planted"));
            }
            if (method.equals("open")
                    && arguments[0] instanceof ReplicaContext context
                    && arguments[1] instanceof Checkpoint own
                    && context.node() == NEEDY
                    && unusable.remove(context.shard())) {
                arguments[1] = new Checkpoint(own.index(), new byte[] {1}, own.files());
            }
            return call.get();
        });
    }
}
