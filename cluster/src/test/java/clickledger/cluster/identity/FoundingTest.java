package clickledger.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.identity.Rig.Node;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FoundingTest {
    private final Rig rig = new Rig(1);
    private final Node a = rig.a;
    private final Node b = rig.b;
    private final Node c = rig.c;

    @Test
    void theFirstDisksAreTheVotersAndAMajorityOfThemFoundsNothing() {
        a.start();
        b.start();
        rig.runFor(5000);
        assertThat(a.identity.shards()).isNotDone();
        assertThat(b.identity.shards()).isNotDone();

        c.start();

        assertAllFounded(rig);
    }

    @Test
    void blankDisksFoundOnlyOnceAnOperatorHasNamedThem() {
        rig.needsConsent = true;
        a.start();
        b.start();
        rig.runFor(2000);
        assertThat(a.ask(new FoundingState.Read())).isEqualTo(new FoundingState(false, List.of(), List.of(3)));

        c.start();
        rig.runFor(10_000);
        assertThat(rig.nodes).noneMatch(node -> node.identity.shards().isDone());

        List<String> disks = a.ask(new FoundingState.Read()).disks();
        a.ask(new FoundingState.Consent(disks));
        assertAllFounded(rig);
        assertThat(c.ask(new FoundingState.Consent(disks))).isEqualTo(new FoundingState(true, disks, List.of()));
    }

    @Test
    void aRestoredClusterIsFoundedOnlyOnceMostReplicasOfEachShardAreRestored() throws IOException {
        ClusterDefinition fresh = a.settings().definition();
        Rig restored =
                new Rig(1, fresh.continuing(fresh.spec(), new ClusterDefinition.Origin("old", "000001", null, null)));
        restored.needsConsent = true;
        for (ShardId shard : fresh.spec().initialMap().allShards()) {
            restored.a.data.replace(shard + "/checkpoint", new byte[1]);
            if (!shard.equals(ShardId.CONTROL)) {
                restored.b.data.replace(shard + "/checkpoint", new byte[1]);
            }
        }
        for (Node node : restored.nodes) {
            new DiskLabel(fresh.spec().clusterId(), node.id, 0, true).write(node.data);
            node.start();
        }
        restored.runFor(2000);
        FoundingState.Consent consent = new FoundingState.Consent(
                restored.a.ask(new FoundingState.Read()).disks());

        assertThatThrownBy(() -> restored.a.ask(consent))
                .hasMessageContaining("control-0 is not restored on node 2, node 3");

        restored.c.data.replace("control-0/checkpoint", new byte[1]);
        restored.c.start();
        restored.runFor(2000);
        restored.a.ask(consent);
        restored.runUntil(() -> restored.a.ask(new FoundingState.Read()).founded());
    }

    @Test
    void aConsentThatArrivesLateFoundsNoOtherDisks() {
        rig.needsConsent = true;
        rig.nodes.forEach(Node::start);
        rig.runFor(2000);
        FoundingState.Consent late =
                new FoundingState.Consent(a.ask(new FoundingState.Read()).disks());
        assertThat(late.disks()).hasSize(3);
        c.data.empty();
        c.start();
        rig.runFor(2000);

        assertThatThrownBy(() -> a.ask(late)).hasCauseInstanceOf(Refusal.class);
        rig.runFor(10_000);
        assertThat(rig.nodes).noneMatch(node -> node.identity.shards().isDone());
    }

    /** With ids derived from the cluster's, the disks of the two foundings would take each other for one group. */
    @Test
    void aSecondFoundingFromFreshFoldersHasOtherVoters() {
        rig.nodes.forEach(Node::start);
        List<MemberId> first = a.open().stored.base().voters().all();
        for (Node node : rig.nodes) {
            node.data.empty();
            node.config.empty();
            node.start();
        }

        assertAllFounded(rig);
        assertThat(a.stored.base().voters().all()).doesNotContainAnyElementsOf(first);
    }

    /** If being blank now were enough, a second disk of B would found with C while the first has a majority with A. */
    @Test
    void aSecondDiskFoundsNothingThoughItsFellowIsStillBlank() {
        rig.cut(c, a);
        rig.cut(c, b);
        rig.nodes.forEach(Node::start);
        rig.runFor(1000);
        b.data.empty();

        assertThat(b.start().open().stored.base()).isEqualTo(Base.EMPTY);
    }

    /** Format version 1 let each of A and B record another machine of C. */
    @Test
    void nodesThatRecordedDifferentFirstDisksFoundNothing() throws IOException {
        rig.isolate(a);
        rig.nodes.forEach(Node::start);
        rig.runFor(500);
        List<MemberId> own = rig.nodes.stream()
                .map(node -> node.identity.firstDisks().disks().getFirst())
                .toList();
        rig.nodes.forEach(Node::kill);
        new FirstDisks(List.of(own.get(0), own.get(1), new MemberId(3, 77)), false).write(a.config);
        new FirstDisks(own, false).write(b.config);
        rig.heal();

        rig.nodes.forEach(Node::start);
        rig.runFor(10_000);

        assertThat(rig.nodes).allMatch(node -> node.data.paths(".*/log/.*").isEmpty());
    }

    @Test
    void aClusterIsFoundedThoughAFounderLostItsFoldersBeforeTheAgreement() {
        a.start();
        c.start();
        rig.runFor(500);
        c.data.empty();
        c.config.empty();

        c.start();
        b.start();

        assertAllFounded(rig);
    }

    @Test
    void alsoIfTwoFoundersGetOtherDataFoldersBeforeTheThirdHasRun() {
        a.start();
        b.start();
        rig.runFor(500);
        a.data.empty();
        b.data.empty();

        rig.nodes.forEach(Node::start);

        assertThat(rig.nodes.stream()
                        .filter(node -> !rig.await(node.identity.shards()).isEmpty())
                        .count())
                .as("the founders that got a shard")
                .isGreaterThan(1);
    }

    /** If the list names the lost disk, the others found with it, and the new one joins them. */
    @Test
    void alsoIfAnyFounderLosesThemAtAnyMoment() {
        for (int run = 0; run < 3 * 80; run++) {
            Rig each = new Rig(run);
            Node lost = each.nodes.get(run % 3);
            each.nodes.forEach(Node::start);
            each.runFor(run / 3 * 5L);
            lost.data.empty();
            lost.config.empty();
            lost.start();

            assertThat(each.nodes.stream()
                            .filter(node -> !each.await(node.identity.shards()).isEmpty())
                            .map(node -> node.open().stored.base())
                            .toList())
                    .as("the logs that run %d founds", run)
                    .hasSizeGreaterThanOrEqualTo(2)
                    .satisfies(bases -> assertThat(Set.copyOf(bases)).hasSize(1));
        }
    }

    @Test
    void aFreshMachineJoinsOnTheWordOfOneNodeAndPassesItOn() {
        rig.nodes.forEach(Node::start);
        assertAllFounded(rig);
        c.kill();
        for (Node node : List.of(b, a)) {
            node.data.empty();
            node.config.empty();

            assertThat(rig.await(node.start().identity.shards())).isEmpty();
            assertThat(node.open().stored.base()).isEqualTo(Base.EMPTY);
        }
    }

    /** A has heard both others agree. Without its word B would wait for a machine that is gone. */
    @Test
    void aFounderTakesTheWordOfOneThatHasFounded() {
        b.start();
        c.start();
        rig.runFor(500);
        rig.cut(b, c);
        rig.cut(c, b);
        a.start();
        List<MemberId> voters = a.open().stored.base().voters().all();
        c.kill();

        assertThat(b.open().stored.base().voters().all()).isEqualTo(voters).contains(b.self());
    }

    @Test
    void aFirstDiskThatGoesBackToBlankIsAnOldCopyLikeAnyOther() {
        SimulatedDisk blank = b.start().data.copy();
        a.start();
        c.start();
        MemberId founder = b.open().append().self();
        rig.isolate(b);
        b.data.putBack(blank);

        assertThat(b.restart()).isNotEqualTo(founder);
    }

    @Test
    void foundingOutlivesAPowerCutAtAnyStep() {
        for (boolean onData : List.of(true, false)) {
            for (int step = 1; step <= 16; step++) {
                Rig each = new Rig(step);
                (onData ? each.b.data : each.b.config).cutPowerAtStep(step);
                each.nodes.forEach(Node::start);
                each.runFor(1000);
                each.b.cutPower();
                each.b.start();

                assertAllFounded(each);
            }
        }
    }

    private static void assertAllFounded(Rig rig) {
        for (Node node : rig.nodes) {
            assertThat(rig.await(node.identity.shards())).hasSize(3);
            node.open();
        }
        List<MemberId> voters = rig.a.settings().definition().placement().nodes(Rig.SHARD).stream()
                .map(node -> rig.nodes.get(node - 1).self())
                .toList();
        assertThat(rig.nodes).allMatch(node -> node.stored.base().equals(Base.founding(voters)));
    }
}
