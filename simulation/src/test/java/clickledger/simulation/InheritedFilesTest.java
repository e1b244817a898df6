package clickledger.simulation;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.simulation.HandOverScript.BYSTANDER;
import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.files.ColdProgress;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.io.FileRef;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.storage.archive.ParquetArchive;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the files and decisions that a child has from its parent. */
class InheritedFilesTest {
    private static final int DAYS = 7;

    @Test
    void aChildDropsOldDaysAndALaterOneNeverGetsThem() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        FileRef carried = script.world
                .group(PARENT)
                .on(1)
                .disk()
                .put("attempts_carried-click-0-2027-11-04-0123456789abcdef.parquet", new byte[1]);
        for (int day = 0; day < DAYS; day++) {
            // A repeat of the request has each day name the file, also those that stay.
            script.inspector.ask(PARENT, new RecountEvidence.Keep(List.of(carried), 1));
            script.sendVoid(script.send(script.moving()));
            script.send(script.ofTheBystander());
            script.skip(DAY_MS);
        }
        script.grow();
        sealAfter(script, 250 - DAYS);
        assertThat(attemptFiles(script, CHILD)).containsOnly((long) DAYS);

        script.world.node(1).kill();
        sealAfter(script, 20);
        script.world.node(1).start();
        script.operator.want(2);
        script.operator.awaitEnd();
        sealAfter(script, 2);

        // The three days that its first export may need, and one before them.
        assertThat(attemptFiles(script, CHILD)).containsOnly(4L);
        assertThat(attemptFiles(script, ShardId.click(3))).containsOnly(1L);
        assertThat(attemptFiles(script, PARENT)).containsOnly((long) DAYS);
        assertThat(attemptFiles(script, BYSTANDER)).containsOnly((long) DAYS);
        script.send(script.moving());
        script.send(script.ofTheBystander());
        script.schedule.audit(script.schedule.sealAll());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ids-", "histories-", "attempts-", "manifest-"})
    void aFileThatAllItsReplicasLoseComesBack(String prefix) throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        Attempt old = script.send(script.moving());
        Attempt voided = script.sendVoid(script.send(script.moving()));
        script.skip(2 * DAY_MS);
        script.grow();
        script.pass(2000);
        List<SimulatedMember> members = script.world.group(CHILD).members();
        String lost = members.getFirst().disk().files().list().stream()
                .filter(name -> name.startsWith(prefix))
                .findFirst()
                .orElseThrow();

        script.world.nodes().forEach(SimulatedNode::expectDamagedFiles);
        for (SimulatedMember member : members) {
            member.node().dataDisk().delete(CHILD + "/files/" + lost);
        }
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);

        script.sendVoid(old);
        script.sendVoid(voided);
        script.end();
    }

    /** On a real node, the scrubber may take days to come to it. */
    @Test
    void aManifestThatAllRunningReplicasLoseIsMadeAgainAtOnceAndHoldsUpNoGrowth() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        for (int segment = 0; segment < 40; segment++) {
            script.send(script.moving());
            script.inspector.ask(PARENT, new SaveCheckpoint());
        }
        sealAfter(script, 3);
        script.world.nodes().forEach(node -> node.setScrubsSlowly(true));
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);
        script.pass(20_000);
        loseFirstOfParent(script, "manifest-");

        HandOverScript.Gate fence = script.hold(PARENT, HandOver.Fence.class);
        script.operator.want(1);
        script.pass(40_000);

        assertThat(fence.isReached()).as("the fence").isTrue();
        script.end();
    }

    @Test
    @KnownIssue(failsWith = "the fence after a manifest is lost for good")
    void norDoesOneThatCannotBeMadeAgain() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        sealAfter(script, 3);
        loseFirstOfParent(script, "attempts-");
        loseFirstOfParent(script, "manifest-");

        HandOverScript.Gate fence = script.hold(PARENT, HandOver.Fence.class);
        script.operator.want(1);
        script.world.scheduler().runFor(60_000);

        assertThat(fence.isReached())
                .as("the fence after a manifest is lost for good")
                .isTrue();
    }

    private static void loseFirstOfParent(HandOverScript script, String prefix) throws IOException {
        String path = script.world
                .node(1)
                .dataDisk()
                .paths(PARENT + "/files/" + prefix + ".*")
                .getFirst();
        for (SimulatedNode node : script.world.nodes()) {
            node.expectDamagedFiles();
            node.dataDisk().delete(path);
        }
    }

    /** A child's node has no index of that day, so its recount would need the file for any verdict. */
    @Test
    void aLostFileOfVerdictsHoldsTheFenceUpUntilItIsBack() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.sendVoid(script.send(script.moving()));
        sealAfter(script, 3);
        SimulatedNode first = script.world.node(1);
        String path = first.dataDisk().paths(PARENT + "/files/verdicts-.*").getFirst();
        byte[] content = first.dataDisk().peek(path);
        for (SimulatedNode node : script.world.nodes()) {
            node.expectDamagedFiles();
            node.dataDisk().delete(path);
        }

        HandOverScript.Gate fence = script.hold(PARENT, HandOver.Fence.class);
        script.operator.want(1);
        script.pass(120_000);
        assertThat(fence.isReached()).as("the fence").isFalse();

        first.dataDisk().replace(path, content);
        fence.awaitRequest();
        script.end();
    }

    @Test
    void aFileOfAClosedDayThatTheParentHasLostHoldsUpNeitherTheFenceNorTheOpening() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        sealAfter(script, 3);
        SimulatedNode first = script.world.node(1);
        String path = first.dataDisk().paths(PARENT + "/files/attempts-.*").getFirst();
        byte[] content = first.dataDisk().peek(path);
        for (SimulatedNode node : script.world.nodes()) {
            node.expectDamagedFiles();
            node.dataDisk().delete(path);
        }

        HandOverScript.Gate open = script.growUpTo(CHILD, HandOver.Open.class);
        script.world.nodes().forEach(node -> node.expectDamagedFilesAt(List.of(path, CHILD + "/")));
        script.world.node(3).kill();
        open.open();
        script.send(script.moving());
        script.await(
                "the child misses it",
                () -> first.report().damagedFiles().stream().anyMatch(name -> name.startsWith(CHILD + "/")));

        first.dataDisk().replace(path, content);
        script.world.node(3).start();
        script.await(
                "the child has it", () -> attemptFiles(script, CHILD).stream().allMatch(files -> files > 0));
        // The audit demands it of the parent too, whose replicas ask for it every 10 s.
        assertThat(script.world
                        .scheduler()
                        .runUntil(
                                () -> script.world.nodes().stream()
                                        .allMatch(node -> node.dataDisk().exists(path)),
                                11_000))
                .as("each replica of the parent has it")
                .isTrue();
        script.end();
    }

    @Test
    void theColdMoverHearsOfEachInheritedFile() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        sealAfter(script, 1);
        HandOverScript.Gate warm = script.growUpTo(CHILD, HandOver.Warm.class);
        ColdProgress progress = new ColdProgress(script.world.node(1).dataDisk(), CHILD);
        progress.write(new ColdProgress.Position(script.world.spec().firstPeriod() + 1, 1));

        warm.open();
        script.operator.awaitEnd();

        assertThat(progress.arrivals()).anyMatch(name -> name.startsWith("attempts-" + PARENT));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "FOLLOWER.*")
    void aWrongDecisionOfTheParentIsMendedInTheChildToo(WrongDecision fault) {
        AtomicBoolean strikes = new AtomicBoolean();
        HandOverScript script = new HandOverScript(real ->
                (context, checkpoint) -> (context.shard().equals(PARENT)
                                ? fault.in(Product.clicks(context.node(), new ParquetArchive()), _ -> strikes.get())
                                : real)
                        .open(context, checkpoint));
        script.world.nodes().forEach(SimulatedNode::noteWrongDecisions);
        script.world.nodes().forEach(SimulatedNode::noteWrongState);
        Attempt repeated = script.send(script.moving());
        Attempt voided = script.send(script.moving());
        script.inspector.ask(PARENT, new SaveCheckpoint());
        strikes.set(true);
        script.send(repeated);
        script.send(script.moving());
        script.sendVoid(voided);
        script.pass(1000);
        strikes.set(false);
        script.grow();

        long endMs = script.schedule.sealAll();
        script.pass(10_000);

        List<Truth> truths = script.schedule.truths(endMs);
        script.schedule.auditBills(endMs);
        new StoryAudit(script.inspector).run(truths, endMs, Integer.MAX_VALUE);
        assertThat(script.world.nodes().stream()
                        .flatMap(node -> node.report().mends().stream())
                        .map(Object::toString))
                .anyMatch(mend -> mend.contains(CHILD.toString()))
                .noneMatch(mend -> mend.contains("not all could be mended"));
    }

    private static void sealAfter(HandOverScript script, int days) {
        BillingCalendar calendar = script.world.spec().calendar();
        int first = calendar.firstUncutPeriod(script.schedule.time().nowMs());
        script.skip(days * DAY_MS);
        for (int period = first; period < first + days; period++) {
            script.inspector.await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null);
        }
        script.pass(25_000);
    }

    /** How many each replica has. */
    private static List<Long> attemptFiles(HandOverScript script, ShardId shard) {
        return script.world.group(shard).members().stream()
                .map(member -> member.disk().files().list().stream()
                        .filter(name -> name.startsWith("attempts-"))
                        .count())
                .toList();
    }
}
