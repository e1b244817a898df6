package clickledger.simulation;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.backup.ForgedSnapshots;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.backup.Gap;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.HandOverTampering;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.explain.ReadStory;
import clickledger.core.explain.Search;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.time.AdvanceClock;
import clickledger.core.time.GetClusterTime;
import clickledger.core.tokens.TokenRequests;
import clickledger.simulation.world.Violation;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story must end well with the real rules, and badly with each simpler one that it was written for. */
class HandOverTest {
    private record Story(String name, Consumer<HandOverScript> steps, List<Bug> bugs) {
        World play(UnaryOperator<Replica.Factory> tamper) {
            HandOverScript script = new HandOverScript(tamper);
            steps.accept(script);
            script.end();
            return script.world;
        }
    }

    /** {@code symptom} is in the text of the failure. */
    private record Bug(String name, UnaryOperator<Replica.Factory> tamper, String symptom) {}

    private static final List<Story> STORIES = List.of(
            new Story(
                    "last moment writes",
                    HandOverStory::lastMomentWrites,
                    List.of(
                            new Bug(
                                    "seed from a lagging replica",
                                    HandOverBugs::seedFromALaggingReplica,
                                    "ARCHIVE_IS_WHOLE"),
                            new Bug("inherit no verdicts", HandOverBugs::inheritNoVerdicts, "COUNTED_EXACTLY_ONCE"),
                            new Bug("child uses its own clock", HandOverBugs::childUsesItsOwnClock, "ARCHIVE_IS_WHOLE"),
                            new Bug("fence shares a stamp", HandOverBugs::fenceSharesAStamp, "COUNTED_EXACTLY_ONCE"),
                            new Bug(
                                    "recount without inherited rows",
                                    HandOverBugs::recountWithoutInheritedRows,
                                    "COUNTED_EXACTLY_ONCE"),
                            new Bug(
                                    "recount counts inherited rows",
                                    HandOverBugs::recountCountsInheritedRows,
                                    "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "void of an old click",
                    HandOverStory::voidOfAnOldClick,
                    List.of(new Bug(
                            "inherit only the horizon", HandOverBugs::inheritOnlyTheHorizon, "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "id is used again days later",
                    HandOverStory::idIsUsedAgainDaysLater,
                    List.of(new Bug("positions from zero", HandOverBugs::positionsFromZero, "ARCHIVE_IS_WHOLE"))),
            new Story(
                    "retry across a cut",
                    HandOverStory::retryAcrossACut,
                    List.of(new Bug(
                            "empty child at the cut", HandOverBugs::emptyChildAtTheCut, "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "fence overtakes an admitted click",
                    HandOverStory::fenceOvertakesAnAdmittedClick,
                    List.of(new Bug(
                            "range checked only on arrival",
                            HandOverBugs::rangeCheckedOnlyOnArrival,
                            "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "long wait for the opening",
                    HandOverStory::longWaitForTheOpening,
                    List.of(
                            new Bug(
                                    "parent takes range back",
                                    HandOverBugs::parentTakesRangeBack,
                                    "LIVE_AFTER_HEALING"),
                            new Bug("seed not kept", HandOverBugs::seedNotKept, "LIVE_AFTER_HEALING"))),
            new Story(
                    "fence arrives after the call off",
                    HandOverStory::fenceArrivesAfterTheCallOff,
                    List.of(new Bug(
                            "control calls off alone", HandOverBugs::controlCallsOffAlone, "LIVE_AFTER_HEALING"))),
            new Story("warming comes after the fence", HandOverStory::warmingComesAfterTheFence, List.of()),
            new Story("reads fail during the founding", HandOverStory::readsFailDuringTheFounding, List.of()),
            new Story(
                    "only copy is lost",
                    HandOverStory::onlyCopyIsLost,
                    List.of(new Bug("open on one copy", HandOverBugs::openOnOneCopy, "opened on one copy"))),
            new Story("replica sleeps through the opening", HandOverStory::replicaSleepsThroughTheOpening, List.of()),
            new Story(
                    "parent loses the seed's derived files", HandOverStory::parentLosesTheSeedsDerivedFiles, List.of()),
            new Story(
                    "parent loses files that only the seed names",
                    HandOverStory::parentLosesFilesThatOnlyTheSeedNames,
                    List.of()),
            new Story(
                    "both lose the derived files at the opening",
                    HandOverStory::bothLoseTheDerivedFilesAtTheOpening,
                    List.of()),
            new Story(
                    "child delivers late",
                    HandOverStory::childDeliversLate,
                    List.of(new Bug(
                            "source added by its first batch",
                            HandOverBugs::sourceAddedByItsFirstBatch,
                            "WATERMARK_IS_TRUE"))),
            new Story(
                    "parent delivers late",
                    HandOverStory::parentDeliversLate,
                    List.of(
                            new Bug(
                                    "source added early",
                                    HandOverBugs::sourceAddedEarly,
                                    "REVISIONS_ARE_ONLY_APPENDED"),
                            new Bug(
                                    "child keeps the outbox",
                                    HandOverBugs::childKeepsTheOutbox,
                                    "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "sealing begins during it",
                    HandOverStory::sealingBeginsDuringIt,
                    List.of(new Bug(
                            "sealer trusts its map", HandOverBugs::sealerTrustsItsMap, "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "sealing begins before it",
                    HandOverStory::sealingBeginsBeforeIt,
                    List.of(new Bug(
                            "sealer trusts its map", HandOverBugs::sealerTrustsItsMap, "COUNTED_EXACTLY_ONCE"))),
            new Story(
                    "rule lags behind the fence",
                    HandOverStory::ruleLagsBehindTheFence,
                    List.of(
                            new Bug("search names no range", HandOverBugs::searchNamesNoRange, "the voids of"),
                            new Bug("rule starts at the fence", HandOverBugs::ruleStartsAtTheFence, "the voids of"),
                            new Bug(
                                    "rule starts at zero",
                                    HandOverBugs::ruleStartsAtZero,
                                    "Expected size: 3 but was: 2"))));

    @Test
    void theRealRulesKeepEveryInvariant() {
        assertThat(Runs.all(
                        STORIES,
                        Story::name,
                        story -> story.play(UnaryOperator.identity()).shardMap().version()))
                .containsOnly(1);
    }

    @Test
    void eachSimplerRuleIsCaught() {
        record Planted(Story story, Bug bug) {}
        Runs.all(
                STORIES.stream()
                        .flatMap(story -> story.bugs().stream().map(bug -> new Planted(story, bug)))
                        .toList(),
                planted -> planted.bug().name(),
                planted -> assertThatThrownBy(
                                () -> planted.story().play(planted.bug().tamper()))
                        .isInstanceOf(AssertionError.class)
                        .hasMessageContaining(planted.bug().symptom()));
    }

    @Test
    void aChildCopiesBeforeItsTurnAndKeepsOnlyTheFilesOfItsParent() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.churnParentsFiles();
        script.churnFiles(HandOverScript.BYSTANDER, script::ofTheBystander);
        HandOverScript.Gate fence = script.hold(PARENT, HandOver.Fence.class);
        script.operator.want(2);
        fence.awaitRequest();

        script.operator.want(4);
        awaitFilesOf(script, 4, Set.of(HandOverScript.BYSTANDER));
        awaitFilesOf(script, 5, Set.of(PARENT));
        script.world.nodes().forEach(node -> {
            node.kill();
            node.start();
        });
        script.operator.want(3);
        awaitFilesOf(script, 4, Set.of(PARENT));
        awaitFilesOf(script, 5, Set.of());

        script.end();
        assertThat(script.world.shardMap().version()).isEqualTo(3);
    }

    private static void awaitFilesOf(HandOverScript script, int child, Set<ShardId> storers) {
        script.await(
                "click-" + child + " has the files of " + storers,
                () -> script.world.nodes().stream()
                        .allMatch(node ->
                                script.world.group(ShardId.click(child)).on(node.id()).disk().files().list().stream()
                                        .flatMap(name -> ArchiveNames.storerOf(name).stream())
                                        .collect(Collectors.toSet())
                                        .equals(storers)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRowIsStampedAheadOfAManualClockThatStandsStill(boolean moved) {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        script.grow();
        Attempt next = moved ? script.moving() : script.staying();
        script.schedule.writers().sent.add(next);

        Stored stored = script.askThroughANode(PARENT, new StoreAttempts(AttemptRows.pack(List.of(next)), 1))
                .resultNow();

        assertThat(stored.stampMs())
                .isEqualTo(script.inspector
                        .ask(ShardId.CONTROL, new GetClusterTime())
                        .nowMs());
        script.end();
    }

    @Test
    void aLateRequestDeletesNoFileOfASeed() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        script.send(script.moving());
        HandOver.Open open =
                (HandOver.Open) script.growUpTo(CHILD, HandOver.Open.class).awaitRequest();
        script.inspector.ask(CHILD, new HandOver.Inherit(PARENT, open.seed(), true));

        for (Request<?> late : List.of(
                new HandOver.Disinherit(), new HandOver.Inherit(HandOverScript.BYSTANDER, open.seed(), false))) {
            assertThat(script.askThroughANode(CHILD, late).exceptionNow()).hasMessageContaining("is taking over");
        }
        assertThat(open.seed().files())
                .allMatch(script.world.group(CHILD).leaders().getFirst().disk()::has);
        script.end();
    }

    @Test
    void aNodeWithAStaleMapPassesEachItemToItsOwner() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        Attempt moved = script.send(script.moving());
        Attempt stayed = script.send(script.staying());
        script.hold(PARENT, Search.ReadEnd.class);
        HandOverScript.Gate open = script.growUpTo(CHILD, HandOver.Open.class);
        Attempt first = script.moving();
        List<Attempt> mixed = List.of(first, stayed, moved, script.staying(), first);
        StoreAttempts write = new StoreAttempts(AttemptRows.pack(mixed), mixed.size());
        script.schedule.writers().sent.addAll(mixed);

        assertThat(Refusal.of(script.askThroughANode(PARENT, write).exceptionNow())
                        .code())
                .as("while only the parent stores its part")
                .isEqualTo(Refusal.Code.UNKNOWN);
        open.open();
        Stored stored = script.askThroughANode(PARENT, write).resultNow();

        assertThat(IntStream.range(0, mixed.size()).mapToObj(stored::status))
                .containsExactly(ACCEPTED, DUPLICATE, DUPLICATE, DUPLICATE, DUPLICATE);
        script.end();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aParentThatHasLostItsFenceRefusesTheChildsIdsAndHoldsTheSeal(boolean mapWasLogged) {
        PeriodStatus status = firstPeriodAfterALostFence(mapWasLogged);

        assertThat(status.seal()).isNull();
        assertThat(status.toString()).contains("click-0 has another record of a hand-over");
    }

    @Test
    @KnownIssue(failsWith = "the seal after a lost fence")
    void daysSealAfterAParentHasLostItsFence() {
        assertThat(firstPeriodAfterALostFence(true).seal())
                .as("the seal after a lost fence")
                .isNotNull();
    }

    private static PeriodStatus firstPeriodAfterALostFence(boolean mapWasLogged) {
        List<Replica> parents = new ArrayList<>();
        HandOverScript script = new HandOverScript(real -> (context, checkpoint) -> {
            Replica replica = real.open(context, checkpoint);
            if (context.shard().equals(PARENT)) {
                parents.add(replica);
            }
            return replica;
        });
        HandOverScript.Gate release = script.growUpTo(PARENT, HandOver.Release.class);
        if (mapWasLogged) {
            release.open();
            script.operator.awaitEnd();
        }
        Attempt moved = script.send(script.moving());
        parents.forEach(HandOverTampering::forgetHandOvers);
        // The step that was under way fails meanwhile, and the next begins by asking the parent.
        script.pass(6000);
        release.open();
        script.operator.awaitEnd();

        script.send(script.staying());
        for (Request<?> request :
                List.of(new StoreAttempts(AttemptRows.pack(List.of(moved)), 1), new ReadStory(moved.clickId(), null))) {
            assertThat(script.askThroughANode(PARENT, request).exceptionNow())
                    .hasMessageContaining("has no record here of handing over");
        }
        script.schedule.time().advanceTo(script.nextCutMs());
        script.inspector.ask(PARENT, new AdvanceClock(script.schedule.time().nowMs()));
        script.pass(10_000);

        return script.inspector.ask(
                ShardId.CONTROL, new GetPeriod(script.world.spec().firstPeriod()));
    }

    @Test
    void aBackupWaitsForTheMapAndAnyOtherChoiceOfCheckpointsIsCaught() throws IOException {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        BackupFolder folder = new BackupFolder(new SimulatedDisk(new SplittableRandom(0)));
        BackupSource source = new SimulatedBackupSource(script.schedule, () -> script.pass(1));
        script.send(script.moving());
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        Snapshot planned =
                folder.read(new Backup(source, folder, _ -> {}).take(9, false).snapshot());
        FaultSchedule.Confirmed beforeFence = script.schedule.confirmed();
        script.send(script.staying());
        HandOverScript.Gate release = script.hold(PARENT, HandOver.Release.class);
        fence.open();
        release.awaitRequest();
        script.send(script.moving());
        List<String> progress = new ArrayList<>();
        Snapshot grown = folder.read(new Backup(source, folder, line -> {
                    progress.add(line);
                    if (line.contains("again")) {
                        release.open();
                    }
                })
                .take(9, false)
                .snapshot());

        assertThat(progress)
                .contains("starting the last round again: click-0 is handing click ids over to a new shard");
        assertThat(List.of(planned.shardMap().version(), grown.shardMap().version()))
                .containsExactly(0, 1);
        runRestored(script, folder, planned, beforeFence);
        runRestored(script, folder, grown, script.schedule.confirmed());

        Snapshot noOwner = new Snapshot(
                planned.spec(),
                planned.shardMap().allShards().stream().map(grown::of).toList(),
                0,
                0);
        Snapshot twoOwners = new Snapshot(
                grown.spec(),
                grown.shardMap().allShards().stream()
                        .map(shard -> (shard.equals(PARENT) ? planned : grown).of(shard))
                        .toList(),
                0,
                0);
        for (Snapshot wrong : List.of(noOwner, twoOwners)) {
            assertThat(wrong.misfit()).contains("click-0 is handing click ids over to a new shard");
            assertThatThrownBy(() -> runRestored(script, folder, wrong, script.schedule.confirmed()))
                    .isInstanceOf(Violation.class);
        }
    }

    private static void runRestored(
            HandOverScript old, BackupFolder folder, Snapshot snapshot, FaultSchedule.Confirmed before)
            throws IOException {
        FaultSchedule restored =
                new FaultSchedule(0, HandOverScript.setup().withSpec(snapshot.spec()), UnaryOperator.identity());
        restored.world().restore(Restore.of(folder, ForgedSnapshots.add(folder, snapshot), Map.of()));
        restored.continueFrom(old.schedule, snapshot.completeThroughMs(), before);
        RestoreTest.accept(restored.world(), new Gap.Accept(snapshot.completeThroughMs(), "test"));
        RestoreTest.accept(restored.world(), new TokenRequests.AcceptRestored("test"));
        restored.work(40, 1);
        new WatchingRule(restored, 1).sealAndAudit();
        assertThat(restored.world().shardMap().births())
                .as("a restore drops the plan")
                .isEqualTo(snapshot.shardMap().births());
    }

    @Test
    void rowsThatTheParentHadSetAsideAreSentToTheirNewOwner() {
        HandOverScript script = new HandOverScript(UnaryOperator.identity());
        List<Attempt> dropped = List.of(script.moving(), script.staying(), script.moving());
        script.grow();
        script.send(dropped.getLast());
        script.schedule.writers().sent.addAll(dropped);

        long[] stampsMs = dropped.stream().mapToLong(Attempt::eventTimeMs).toArray();
        Stored stored = script.askThroughANode(
                        PARENT, new ResendStories(ResendStories.rowsOf(RescuedAttempts.of(dropped, stampsMs, true))))
                .resultNow();

        assertThat(IntStream.range(0, dropped.size()).mapToObj(stored::status))
                .containsExactly(ACCEPTED, ACCEPTED, DUPLICATE);
        script.end();
    }
}
