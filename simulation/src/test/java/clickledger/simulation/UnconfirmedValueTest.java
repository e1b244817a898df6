package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A ledger leader makes a wrong value, while its followers serve and some of their work waits. */
class UnconfirmedValueTest {
    private static final Setup SETUP = Setup.small(16, false, 200);
    private static final ShardId LEDGER = SETUP.spec().initialMap().ledgerShardOf(1);

    private final Trigger trigger = new Trigger(Trigger.Role.LEADER, 0);
    private final Set<Integer> lagging = new HashSet<>();
    private World world;
    private Inspector inspector;
    private SimulatedMember leader;

    /** The leader's wrong checkpoint has this earlier state. */
    private Checkpoint stale;

    @Test
    void anEntryThatIsShownWhileTheFollowersLagStays() {
        start(real -> WrongValue.LEDGER_ENTRY.in(real, trigger), this::withLatePublishes);
        holdFollowersBack();
        trigger.arm(world);
        click();
        awaitFault();
        world.scheduler().runFor(4000);
        List<LedgerEntry> shown = entries();
        lagging.clear();
        world.scheduler().runFor(30_000);

        assertThat(entries())
                .hasSize(1)
                .as("the entries that were read before the mend")
                .containsAll(shown);
    }

    @Test
    void aWrongCheckpointIsNotStoredWhileTheFollowersServeAndConfirmNothing() {
        assertNoWrongCheckpointIsStored(true);
    }

    @Test
    void norWhileTheyKeepUp() {
        assertNoWrongCheckpointIsStored(false);
    }

    /** A copy of that checkpoint would give the statement a second vote. */
    @Test
    void aCheckpointIsNotStoredWithAStatementThatOnlyItsReplicaHasWritten() {
        start(real -> real, this::withLateStatements);
        click();
        holdFollowersBack();
        new Timekeeper(world)
                .advanceTo(SETUP.spec().calendar().cutMs(SETUP.spec().firstPeriod()));
        assertThat(world.scheduler().runUntil(() -> hasStatement(leader), Inspector.PATIENCE_MS))
                .isTrue();
        world.scheduler().runFor(2000);

        inspector.ask(LEDGER, new SaveCheckpoint());
        boolean storesIt = world.scheduler().runUntil(this::leaderHasStoredAStatement, 15_000);

        assertThat(world.group(LEDGER).members())
                .allMatch(SimulatedMember::serving)
                .filteredOn(UnconfirmedValueTest::hasStatement)
                .containsExactly(leader);
        assertThat(storesIt).as("whether the leader stores it alone").isFalse();
        lagging.clear();
        assertThat(world.scheduler().runUntil(this::leaderHasStoredAStatement, Inspector.PATIENCE_MS))
                .as("whether it does once a follower has written the same")
                .isTrue();
    }

    private static boolean hasStatement(SimulatedMember replica) {
        return replica.disk().files().list().stream().anyMatch(name -> name.endsWith("statement"));
    }

    private boolean leaderHasStoredAStatement() {
        return leader.disk().checkpointedFiles().anyMatch(file -> file.name().endsWith("statement"));
    }

    @Test
    void norIsOneThatOnlyTheReplayGetsWrong() {
        Deque<Boolean> errs = new ArrayDeque<>();
        start(
                real -> real,
                context -> Interposer.wrap(ReplicaContext.class, context, "save", (right, save) -> {
                    if (errs.isEmpty() || context.node() != leader.node().id()) {
                        return onceCaughtUp(context, () -> save.apply(right));
                    }
                    return save.apply(
                            errs.remove()
                                    ? new Checkpoint(((Checkpoint) right).index(), stale.state(), stale.files())
                                    : right);
                }));
        saveAndClick();
        holdFollowersBack();
        errs.addAll(List.of(false, true));
        long index = inspector.ask(LEDGER, new SaveCheckpoint()).index();
        assertThat(world.scheduler().runUntil(errs::isEmpty, 60_000))
                .as("it replays")
                .isTrue();
        leader.node().noteWrongState();

        assertThat(storesTheStaleState(index))
                .as("whether it stores what the replay made")
                .isFalse();
        lagging.clear();
        world.scheduler().runFor(30_000);
        assertThat(leader.disk().checkpoint().index()).isGreaterThanOrEqualTo(index);
        assertThat(leader.disk().checkpoint().state()).isNotEqualTo(stale.state());
    }

    @Test
    void aReplicaReplacesAFileOfItsStoredCheckpointOnlyWithTheSameBytes() {
        Map<Integer, FileStore> stores = new HashMap<>();
        start(real -> real, context -> {
            stores.put(context.node(), context.files());
            return context;
        });
        click();
        world.scheduler().runFor(5000);
        inspector.ask(LEDGER, new SaveCheckpoint());
        world.scheduler().runFor(5000);
        FileStore files = stores.get(leader.node().id());
        FileRef stored = leader.disk().checkpoint().files().getFirst();
        byte[] bytes = new byte[(int) stored.sizeBytes()];
        files.read(stored.name(), 0, bytes, 0, bytes.length);

        assertThat(write(files, stored.name(), bytes)).isEqualTo(stored);
        bytes[0] ^= 1;
        assertThatThrownBy(() -> write(files, stored.name(), bytes)).hasMessageContaining("other bytes");
        assertThat(files.holds(stored)).isTrue();
    }

    private static FileRef write(FileStore files, String name, byte[] bytes) {
        try (FileStore.Sink sink = files.create(name)) {
            sink.write(bytes);
            return sink.finish();
        }
    }

    private void assertNoWrongCheckpointIsStored(boolean followersLag) {
        start(real -> real, this::withLateCheckpoints);
        saveAndClick();
        if (followersLag) {
            holdFollowersBack();
        }
        trigger.arm(world);
        long index = inspector.ask(LEDGER, new SaveCheckpoint()).index();
        awaitFault();
        boolean storesIt = storesTheStaleState(index);

        assertThat(world.group(LEDGER).members()).allMatch(SimulatedMember::serving);
        assertThat(storesIt)
                .as("whether the leader stores its wrong checkpoint")
                .isFalse();
    }

    private void saveAndClick() {
        inspector.ask(LEDGER, new SaveCheckpoint());
        world.scheduler().runFor(5000);
        stale = leader.disk().checkpoint();
        click();
        world.scheduler().runFor(5000);
    }

    private boolean storesTheStaleState(long index) {
        return world.scheduler()
                .runUntil(
                        () -> {
                            Checkpoint stored = leader.disk().checkpoint();
                            return stored != null
                                    && stored.index() >= index
                                    && Arrays.equals(stored.state(), stale.state());
                        },
                        30_000);
    }

    private void start(UnaryOperator<Replica.Factory> fault, UnaryOperator<ReplicaContext> late) {
        UnaryOperator<Replica.Factory> tamper =
                real -> Interposer.around(Replica.Factory.class, fault.apply(real), (method, arguments, call) -> {
                    if (method.equals("open")
                            && arguments[0] instanceof ReplicaContext context
                            && context.shard().equals(LEDGER)) {
                        arguments[0] = late.apply(context);
                    }
                    return call.get();
                });
        world = new FaultSchedule(0, SETUP, tamper).world();
        inspector = new Inspector(world);
        inspector.ask(ShardId.click(0), new ReadClickStatus());
        world.scheduler().runFor(60_000);
        leader = world.group(LEDGER).leaders().getFirst();
    }

    private void holdFollowersBack() {
        world.nodes().stream().filter(node -> !node.equals(leader.node())).forEach(node -> lagging.add(node.id()));
    }

    private void click() {
        Attempt click = new Attempt("c", 1, 1, SETUP.spec().createdAtMs(), 250_000, null);
        inspector.ask(ShardId.click(0), new StoreAttempts(AttemptRows.pack(List.of(click)), 1));
    }

    private void awaitFault() {
        world.scheduler().runUntil(() -> trigger.victim() != null, Inspector.PATIENCE_MS);
        assertThat(trigger.victim()).isEqualTo(leader);
    }

    private ReplicaContext withLatePublishes(ReplicaContext context) {
        return withLateWork(context, () -> true);
    }

    private ReplicaContext withLateStatements(ReplicaContext context) {
        return withLateWork(
                context,
                () -> StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("writeUntilRight"))));
    }

    private ReplicaContext withLateWork(ReplicaContext context, BooleanSupplier isMeant) {
        Loop late = Interposer.wrapBackground(
                context.loop(),
                (work, background) -> isMeant.getAsBoolean()
                        ? onceCaughtUp(context, () -> background.apply(work))
                        : background.apply(work));
        return Interposer.wrap(ReplicaContext.class, context, "loop", (_, _) -> late);
    }

    private ReplicaContext withLateCheckpoints(ReplicaContext context) {
        return Interposer.wrap(
                ReplicaContext.class,
                context,
                "save",
                (checkpoint, save) -> trigger.fires(context)
                        ? save.apply(new Checkpoint(((Checkpoint) checkpoint).index(), stale.state(), stale.files()))
                        : onceCaughtUp(context, () -> save.apply(checkpoint)));
    }

    private CompletableFuture<?> onceCaughtUp(ReplicaContext context, Supplier<Object> work) {
        if (!lagging.contains(context.node())) {
            return (CompletableFuture<?>) work.get();
        }
        CompletableFuture<Object> later = new CompletableFuture<>();
        context.loop().schedule(100, () -> later.complete(null));
        return later.thenCompose(_ -> onceCaughtUp(context, work));
    }

    private List<LedgerEntry> entries() {
        return inspector
                .ask(LEDGER, new ReadEntries(1, null, TimeRange.ALL, null, Readers.EVERYTHING))
                .entries();
    }
}
