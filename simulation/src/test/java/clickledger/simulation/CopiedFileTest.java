package clickledger.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica merges verdict runs wrongly, and a second copies the result before the third has made that file too. */
class CopiedFileTest {
    private static final Setup SETUP = Setup.small(16, false, 200);
    private static final ShardId SHARD = ShardId.click(0);
    private static final String INPUT = "histories-0-0.run";
    private static final String MERGED = "histories-0-3.run";
    private static final String FIRST_CLICK = "click-0";

    /** From that id to the middle of its verdict's key. */
    private static final int KEY_OFFSET = 31;

    /** The node that misreads in its next merge. */
    private int misreading;

    /** The node that can't decode its next checkpoint, and so copies another's. */
    private int undecoding;

    /** The nodes on which no merge ends. */
    private Set<Integer> slow = Set.of(2, 3);

    private final FaultSchedule schedule = new FaultSchedule(
            Long.getLong("wrong.seed", 0), SETUP, real -> (context, checkpoint) -> open(real, context, checkpoint));
    private final World world = schedule.world();
    private final Group group = world.group(SHARD);
    private final Inspector inspector = new Inspector(world);
    private final SimulatedNode maker = world.node(1);
    private final SimulatedNode copier = world.node(2);
    private final SimulatedNode third = world.node(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSoundReplicaIsNotOutvotedAndTheOthersGetItsFile(boolean copierRestarts) {
        misreading = maker.id();
        letTheMakerAloneMergeAndBeCopied();
        String wrong = merged(maker);
        assertThat(merged(copier)).isEqualTo(wrong);
        if (copierRestarts) {
            restart(copier);
        }

        letTheThirdMerge();

        assertThat(third.report().mends()).as("the sound replica's mends").isEmpty();
        assertThat(maker.report().mends()).anyMatch(mend -> mend.kind().equals(Derived.VERDICT_RUN.label()));
        assertThat(merged(third)).isNotEqualTo(wrong);
        assertAllHave(merged(third));
    }

    @Test
    void norDoesACopyOfASoundFileLetAWrongOneStay() {
        letTheMakerAloneMergeAndBeCopied();
        String right = merged(maker);
        misreading = third.id();

        letTheThirdMerge();

        assertThat(maker.report().mends()).as("the sound replica's mends").isEmpty();
        assertThat(third.report().mends()).anyMatch(mend -> mend.kind().equals(Derived.VERDICT_RUN.label()));
        assertAllHave(right);
    }

    @Test
    @KnownIssue(failsWith = "has the right file")
    void aWrongFileIsMendedThoughTheSoundReplicaHadStoredItsOwnUnconfirmed() {
        slow = Set.of(maker.id(), copier.id());
        storeFourRuns();
        String right = merged(third);
        third.kill();
        slow = Set.of(copier.id());
        misreading = maker.id();
        restart(maker);
        checkpoint();
        checkpoint();
        letTheMakerBeCopied();

        letTheThirdMerge();

        assertThat(third.report().mends()).as("the sound replica's mends").isEmpty();
        assertAllHave(right);
    }

    private void letTheMakerAloneMergeAndBeCopied() {
        storeFourRuns();
        assertThat(world.nodes()).filteredOn(this::listsMerged).containsExactly(maker);
        third.kill();
        letTheMakerBeCopied();
    }

    private void storeFourRuns() {
        group.keepAllComputing();
        world.nodes().forEach(SimulatedNode::noteWrongState);
        for (int run = 0; run < 4; run++) {
            long nowMs = SETUP.spec().createdAtMs();
            schedule.writers()
                    .sendVerdicts(List.of(new FraudVerdict(
                            "verdict-" + run, "click-" + run, FraudVerdict.Action.VOID, null, nowMs, "test")));
            world.scheduler().runUntil(schedule.writers()::allAnswered, Inspector.PATIENCE_MS);
            checkpoint();
        }
        checkpoint();
    }

    private void letTheMakerBeCopied() {
        slow = Set.of();
        undecoding = copier.id();
        restart(copier);
        assertThat(listsMerged(copier)).isTrue();
    }

    private void letTheThirdMerge() {
        third.start();
        for (int round = 0; round < 12; round++) {
            checkpoint();
        }
    }

    private void assertAllHave(String right) {
        assertThat(world.nodes())
                .allMatch(this::listsMerged)
                .allMatch(node -> merged(node).equals(right), "has the right file");
        schedule.auditEnd(schedule.sealAll());
    }

    private void checkpoint() {
        inspector.ask(SHARD, new SaveCheckpoint());
        world.scheduler().runFor(8000);
    }

    private void restart(SimulatedNode node) {
        node.kill();
        node.start();
        assertThat(world.scheduler().runUntil(group.on(node.id())::serving, Inspector.PATIENCE_MS))
                .isTrue();
    }

    private boolean listsMerged(SimulatedNode node) {
        return group.on(node.id()).disk().checkpoint().files().stream()
                .anyMatch(file -> file.name().equals(MERGED));
    }

    private static String merged(SimulatedNode node) {
        return new String(node.dataDisk().peek(SHARD + "/files/" + MERGED), ISO_8859_1);
    }

    private Replica open(Replica.Factory real, ReplicaContext context, Checkpoint checkpoint) {
        if (!context.shard().equals(SHARD)) {
            return real.open(context, checkpoint);
        }
        if (context.node() == undecoding) {
            undecoding = 0;
            return real.open(context, new Checkpoint(checkpoint.index(), new byte[] {1}, checkpoint.files()));
        }
        FileStore files = new MisreadingFiles(context);
        Loop loop = endingNoMerge(context.loop());
        return real.open(
                Interposer.around(ReplicaContext.class, context, (method, _, call) -> switch (method) {
                    case "files" -> files;
                    case "loop" -> loop;
                    default -> call.get();
                }),
                checkpoint);
    }

    private static final class SlowMerge extends RuntimeException {}

    /** Work that throws {@link SlowMerge} never ends. */
    private static Loop endingNoMerge(Loop real) {
        return Interposer.wrapBackground(
                real,
                (work, background) -> ((CompletableFuture<?>) background.apply(work))
                        .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof SlowMerge
                                ? new CompletableFuture<>()
                                : CompletableFuture.failedFuture(failure)));
    }

    /** A bit of the merge's input flips behind its checksum, so that both of the merge's passes read it. */
    private final class MisreadingFiles implements FileStore {
        private final ReplicaContext context;
        private final MemoryFileStore misread = new MemoryFileStore();

        MisreadingFiles(ReplicaContext context) {
            this.context = context;
        }

        @Override
        public Sink create(String name) {
            if (name.equals(MERGED) && slow.contains(context.node())) {
                throw new SlowMerge();
            }
            if (name.equals(MERGED) && context.node() == misreading) {
                misreading = 0;
                flipABit();
            }
            return context.files().create(name);
        }

        private void flipABit() {
            MemoryFileStore sound = new MemoryFileStore();
            FileRef input;
            try (Sink copy = sound.create(INPUT)) {
                copy.write(world.node(context.node()).dataDisk().peek(SHARD + "/files/" + INPUT));
                input = copy.finish();
            }
            CheckedFile file = new CheckedFile(sound, input);
            byte[] content = file.read(0, (int) file.length());
            content[new String(content, ISO_8859_1).indexOf(FIRST_CLICK) + KEY_OFFSET] ^= 1;
            try (Sink wrong = new CheckedFile.Writer(misread, INPUT)) {
                wrong.write(content);
                var _ = wrong.finish();
            }
        }

        @Override
        public void read(String name, long position, byte[] into, int offset, int length) {
            (misread.list().contains(name) ? misread : context.files()).read(name, position, into, offset, length);
        }

        @Override
        public List<String> list() {
            return context.files().list();
        }

        @Override
        public void delete(String name) {
            context.files().delete(name);
        }
    }
}
