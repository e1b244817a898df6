package clickledger.simulation;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.Seeds;
import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.explain.Search;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Checkpoint;
import clickledger.core.time.AdvanceClock;
import clickledger.simulation.world.SimulatedNode;

/** The histories in which a simpler hand-over goes wrong. */
final class HandOverStory {
    private HandOverStory() {}

    /** A click and a waiting void come after the last copy of the warming. */
    static void lastMomentWrites(HandOverScript script) {
        script.send(script.moving());
        script.skip(60_000);
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        Attempt last = script.send(script.moving());
        Attempt late = script.sendVoid(script.moving());
        fence.open();
        script.operator.awaitEnd();
        script.pass(2000);
        script.send(last);
        script.send(late);
        script.send(script.moving());
    }

    static void voidOfAnOldClick(HandOverScript script) {
        Attempt old = script.send(script.moving());
        script.skip(3 * DAY_MS);
        script.grow();
        script.sendVoid(old);
    }

    static void idIsUsedAgainDaysLater(HandOverScript script) {
        Attempt old = script.send(script.moving());
        script.skip(3 * DAY_MS);
        script.grow();
        script.send(new Attempt(old.clickId(), 1, 1, script.schedule.time().nowMs(), 1, null));
    }

    /** The fence's stamp is that of the cut, so the day is sealed without the child. */
    static void retryAcrossACut(HandOverScript script) {
        script.skipTo(script.nextCutMs() - 1);
        script.send(script.moving());
        script.grow();
    }

    /** The entry also has a click that stays, which must be sent again. */
    static void fenceOvertakesAnAdmittedClick(HandOverScript script) {
        script.overtakeNextClickBy(
                (HandOver.Fence) script.growUpTo(PARENT, HandOver.Fence.class).awaitRequest());
        script.post(script.moving(), script.staying());
        script.pass(1000);
    }

    /** The parent takes further checkpoints and every node restarts, all between fence and opening. */
    static void longWaitForTheOpening(HandOverScript script) {
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        script.sendVoid(script.send(script.moving()));
        HandOverScript.Gate open = script.hold(CHILD, HandOver.Open.class);
        fence.open();
        open.awaitRequest();
        script.churnParentsFiles();
        script.world.nodes().forEach(SimulatedNode::kill);
        script.world.nodes().forEach(SimulatedNode::start);
        script.post(script.moving());
        script.pass(5000);
    }

    /** A deposed leader's copy has rows that the parent stored after the fence, under numbers that the child will give its own. */
    static void warmingComesAfterTheFence(HandOverScript script) {
        script.send(script.moving());
        HandOverScript.Gate open = script.growUpTo(CHILD, HandOver.Open.class);
        script.churnParentsFiles();
        Checkpoint later = script.world.group(PARENT).on(1).disk().checkpoint();
        script.inspector.ask(
                CHILD, new HandOver.Warm(PARENT, Seeds.forecast(script.world.spec(), later, new DropInherited(0))));
        open.open();
        script.churnFiles(CHILD, script::moving);
    }

    /** Every node sets its empty log aside, after the founders are logged and before they are told. */
    static void readsFailDuringTheFounding(HandOverScript script) {
        script.tellsFounders = false;
        script.operator.want(1);
        script.await(
                "the founders are logged",
                () -> script.world.roster().growthOrNone().hasFounded(CHILD));
        for (SimulatedNode node : script.world.nodes()) {
            node.expectDamage();
            node.dataDisk().makeUnreadable(CHILD + "/log/raft-meta");
            node.kill();
            node.start();
        }
        script.pass(2000);
        script.world.nodes().forEach(node -> node.dataDisk().mendSectors());
        script.tellsFounders = true;
        script.await(
                "the logs were set aside",
                () -> script.world.nodes().stream()
                        .allMatch(node -> node.dataDisk().exists(CHILD + "/log.retired")));
    }

    /** The group that was founded for it serves the next plan. */
    static void fenceArrivesAfterTheCallOff(HandOverScript script) {
        HandOverScript.Gate gate = script.growUpTo(PARENT, HandOver.Fence.class);
        script.operator.want(0);
        script.operator.awaitEnd();
        gate.open();
        script.inspector.ask(PARENT, (HandOver.Fence) gate.awaitRequest());
        script.send(script.moving());
        script.grow();
    }

    /** Only the child's leader can copy the seed. Its disk is lost once the parent has had the time to drop its own copies. */
    static void onlyCopyIsLost(HandOverScript script) {
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        script.sendVoid(script.send(script.moving()));
        SimulatedNode leader = script.world.group(CHILD).leaders().getFirst().node();
        script.world.nodes().stream()
                .filter(node -> !node.equals(leader))
                .forEach(node -> script.unableToCopy.add(node.id()));
        letDelayedFencePass(script, fence);
        script.pass(3000);
        script.churnParentsFiles();
        // The others would rebuild the files that go with that disk, which can take hours at full size.
        assertThat(script.inspector.ask(CHILD, new HandOver.ReadBirths()).births())
                .as("opened on one copy")
                .isEmpty();
        leader.kill();
        leader.mount(leader.newDisk(), leader.configDisk());
        script.unableToCopy.clear();
        // Before it is back, since its replay of the parent's short log would make the files again.
        script.send(script.moving());
        leader.start();
    }

    /** It finds the opening in the log when nobody has the seed's files any more. */
    static void replicaSleepsThroughTheOpening(HandOverScript script) {
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        script.world.node(1).kill();
        script.sendVoid(script.send(script.moving()));
        letDelayedFencePass(script, fence);
        script.operator.awaitEnd();
        script.churnParentsFiles();
        script.churnFiles(CHILD, script::moving);
        script.world.node(1).start();
    }

    /** No new one is sent while a replica of the child can't copy. */
    private static void letDelayedFencePass(HandOverScript script, HandOverScript.Gate fence) {
        fence.open();
        assertThat(script.inspector
                        .ask(PARENT, (HandOver.Fence) fence.awaitRequest())
                        .of(CHILD))
                .isPresent();
    }

    static void parentLosesTheSeedsDerivedFiles(HandOverScript script) {
        fenceAfterAVoid(script);
        script.loseDerivedFiles();
    }

    /** The parent has merged the seed's run of verdicts away, so only the seed names it. */
    static void parentLosesFilesThatOnlyTheSeedNames(HandOverScript script) {
        fenceAfterAVoid(script);
        script.churnParentsFiles();
        script.loseDerivedFiles();
    }

    /** The opening is logged, and no replica has yet made its first checkpoint from it. */
    static void bothLoseTheDerivedFilesAtTheOpening(HandOverScript script) {
        HandOverScript.Gate open = fenceAfterAVoid(script);
        script.stopCopyingAtTheOpening();
        open.open();
        script.pass(2000);
        script.churnParentsFiles();
        script.loseDerivedFiles();
        script.unableToCopy.clear();
    }

    private static HandOverScript.Gate fenceAfterAVoid(HandOverScript script) {
        script.sendVoid(script.send(script.moving()));
        return script.growUpTo(CHILD, HandOver.Open.class);
    }

    static void childDeliversLate(HandOverScript script) {
        script.holdDeliveriesOf(CHILD);
        script.growUpTo(PARENT, HandOver.Release.class);
        script.send(script.moving());
        script.skip(60_000);
        script.pass(2000);
    }

    /** The child has the void of a click that the parent has yet to deliver. */
    static void parentDeliversLate(HandOverScript script) {
        HandOverScript.Gate fence = script.growUpTo(PARENT, HandOver.Fence.class);
        script.holdDeliveriesOf(PARENT);
        Attempt click = script.send(script.moving());
        HandOverScript.Gate release = script.hold(PARENT, HandOver.Release.class);
        fence.open();
        release.awaitRequest();
        // Otherwise the void waits a second for the fence's stamp, while ticks fill the tiny outboxes.
        script.schedule.time().advanceTo(script.schedule.time().nowMs() + 1);
        script.sendVoid(click);
        script.pass(5000);
    }

    /** The child has a click from before the cut, and no node's map has the child when the sealing begins. */
    static void sealingBeginsDuringIt(HandOverScript script) {
        script.hold(PARENT, Search.ReadEnd.class);
        HandOverScript.Gate time = script.hold(PARENT, AdvanceClock.class);
        script.growUpTo(PARENT, HandOver.Release.class);
        script.send(script.moving());
        script.skipTo(script.nextCutMs());
        time.open();
        script.pass(10_000);
    }

    /** The sealing has begun, but the parent's stamp is still before the cut. */
    static void sealingBeginsBeforeIt(HandOverScript script) {
        HandOverScript.Gate time = script.hold(PARENT, AdvanceClock.class);
        HandOverScript.Gate childsTime = script.hold(CHILD, AdvanceClock.class);
        Attempt click = script.moving();
        script.skipTo(script.nextCutMs());
        script.grow();
        script.send(click);
        time.open();
        childsTime.open();
        script.pass(10_000);
    }

    /** The rule has voided one click, and has yet to see another when the fence comes. */
    static void ruleLagsBehindTheFence(HandOverScript script) {
        script.send(script.movingAndFraudulent());
        script.pass(3000);
        HandOverScript.Gate searches = script.hold(PARENT, Search.ReadEnd.class);
        searches.awaitRequest();
        script.send(script.movingAndFraudulent());
        script.growUpTo(CHILD, HandOver.Open.class);
        searches.open();
        // Long enough for the rule to log its positions.
        script.pass(33_000);
    }
}
