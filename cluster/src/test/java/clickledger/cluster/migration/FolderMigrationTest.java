package clickledger.cluster.migration;

import static clickledger.cluster.identity.Rig.SHARD;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.identity.Rig;
import clickledger.cluster.identity.Rig.Node;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On the folders of clusters of 0.2.0 that were killed. The system tests' {@code FixtureTest} runs whole nodes on them. */
class FolderMigrationTest {
    private static final Path FIXTURES = Path.of("../system-tests/src/test/resources/fixtures");

    @TempDir
    Path scratch;

    private Rig rig;

    @ParameterizedTest
    @ValueSource(strings = {"joint", "tails"})
    void eachReplicaKeepsItsIncarnationVoteAndEntriesAndItsPeersVouchForIt(String fixture) throws IOException {
        load(fixture, 1, 2);
        List<ShardId> shards = rig.a.settings().spec().initialMap().allShards();
        for (Node node : List.of(rig.a, rig.b)) {
            SimulatedDisk old = node.data.copy();
            ByteBuffer oldMarks = ByteBuffer.wrap(node.config.peek("progress.marks"));
            migrate(node).start();
            for (ShardId shard : shards) {
                DurableState stored = node.open(shard).stored;

                assertThat(node.self()).isEqualTo(identity(old, shard));
                assertThat(new String(old.peek(only(old, shard + "/log/.*/raft-meta")), US_ASCII))
                        .isEqualTo("term=%d\nvotedFor=%s\n"
                                .formatted(
                                        stored.ballot().term(),
                                        stored.ballot().vote() == null
                                                ? ""
                                                : stored.ballot().vote()));
                assertThat(stored.base().index() + stored.entries().size())
                        .isEqualTo(oldMarks.getLong(32 * shards.indexOf(shard) + 24));
            }
            assertThat(node.data.paths(".*(identity|current|log\\.).*")).isEmpty();
        }
        for (ShardId shard : shards) {
            rig.a.open(shard);
            rig.b.open(shard);
            rig.runUntil(() -> rig.a.log.isVouchedForBy(2) && rig.b.log.isVouchedForBy(1));
        }
    }

    @Test
    void jointVotersStayJoint() throws IOException {
        load("joint", 1, 2, 3);
        MemberId newcomer = identity(rig.c.data, SHARD);

        List<Entry.Change> changes = List.of(migrate(rig.a), migrate(rig.b)).stream()
                .flatMap(node -> node.start().open().stored.entries().stream())
                .filter(entry -> entry instanceof Entry.Change change
                        && change.voters().current().contains(newcomer))
                .map(Entry.Change.class::cast)
                .toList();

        assertThat(changes).isNotEmpty().allSatisfy(change -> {
            assertThat(change.voters().current()).containsExactlyInAnyOrder(rig.a.self(), rig.b.self(), newcomer);
            assertThat(change.voters().outgoing())
                    .hasSize(3)
                    .contains(rig.a.self(), rig.b.self())
                    .doesNotContain(newcomer);
        });
        assertThat(migrate(rig.c).restart()).isEqualTo(newcomer);
    }

    @Test
    void aProposalOfSeveralFragmentsIsWholeInItsLastEntry() throws IOException {
        load("large", 1);

        List<Integer> sizes = migrate(rig.a).start().open().stored.entries().stream()
                .filter(Entry.Command.class::isInstance)
                .map(entry -> ((LogPayload) ((Entry.Command) entry).payload()).sizeBytes())
                .toList();

        assertThat(Collections.frequency(sizes, 0)).isEqualTo(11);
        for (int i = 0; i < sizes.size(); i++) {
            assertThat(sizes.get(i) > 4 << 20).isEqualTo(i > 0 && sizes.get(i - 1) == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPowerCutAtAnyStepChangesNothingOfTheOutcome(boolean onData) throws IOException {
        load("tails", 2);
        Node node = rig.b;
        node.data.delete("ledger-0/log");
        node.data.flipBit("ledger-1/identity");
        SimulatedDisk data = node.data.copy();
        SimulatedDisk config = node.config.copy();
        Map<String, Integer> expected = contents(migrate(node));
        assertThat(contents(migrate(node))).isEqualTo(expected);
        SimulatedDisk failing = onData ? node.data : node.config;
        int step = 0;
        for (boolean cut = true; cut; ) {
            node.data.putBack(data);
            node.config.putBack(config);
            failing.cutPowerAtStep(++step);
            try {
                migrate(node);
                cut = false;
            } catch (SimulatedDisk.PowerCut _) {
                node.data.cutPower();
                node.config.cutPower();
            }
            failing.powerOn();

            assertThat(contents(migrate(node))).as("step %d", step).isEqualTo(expected);
        }
        assertThat(step).isGreaterThan(onData ? 100 : 8);
    }

    enum Loss {
        SHORTENED_LOG,
        FLIPPED_BIT,
        OLD_VOTE,
        SUCCEEDED
    }

    @ParameterizedTest
    @EnumSource
    void aLogThatWouldNotHaveBeenBelievedIsKeptAndStillIsNot(Loss loss) throws IOException {
        load("joint", 1);
        Node node = rig.a;
        String segment = only(node.data, SHARD + "/log/.*/log_inprogress_.*");
        switch (loss) {
            case SHORTENED_LOG -> shortenLog(node);
            case FLIPPED_BIT -> node.data.flipBit(segment, 30, 1);
            case OLD_VOTE ->
                node.data.replace(
                        only(node.data, SHARD + "/log/.*/raft-meta"), "term=0\nvotedFor=\n".getBytes(US_ASCII));
            case SUCCEEDED -> SmallFile.write(node.data, SHARD + "/identity", 1, new MemberId(1, 77));
        }
        MemberId old = identity(node.data, SHARD);
        byte[] content = node.data.peek(segment);

        assertThat(migrate(node).restart()).isNotEqualTo(old);
        assertThat(node.stored.base()).isEqualTo(Base.EMPTY);
        assertThat(node.data.peek(only(node.data, SHARD + "/log.retired/.*/log_inprogress_.*")))
                .isEqualTo(content);
    }

    @Test
    void anEmptiedVoteFileCostsNoVoteAndFreesNoPromise() throws IOException {
        load("joint", 1);
        MemberId old = identity(rig.a.data, SHARD);
        rig.a.data.replace(only(rig.a.data, SHARD + "/log/.*/raft-meta"), new byte[0]);

        assertThat(migrate(rig.a).restart()).isEqualTo(old);
        assertThat(rig.a.stored.ballot().term()).isPositive();
        assertThat(rig.a.stored.ballot().vote()).isEqualTo(new MemberId(0, 0));
    }

    @Test
    void aPeersOldMarkStillRevealsAMachineThatWentBackWithItsOwnMarks() throws IOException {
        load("joint", 1, 2);
        MemberId old = identity(rig.a.data, SHARD);
        shortenLog(rig.a);
        rig.a.config.delete("progress.marks");
        assertThat(migrate(rig.a).restart()).isEqualTo(old);

        migrate(rig.b).start();
        rig.runUntil(() -> rig.a.failure != null);

        assertThat(rig.a.open().self()).isNotEqualTo(old);
    }

    @Test
    void alsoIfThatMachineHasVotedInALaterTermSince() throws IOException {
        load("joint", 1, 2);
        MemberId old = identity(rig.a.data, SHARD);
        shortenLog(rig.a);
        voteInALaterTerm(rig.a);
        rig.a.config.delete("progress.marks");
        assertThat(migrate(rig.a).restart()).isEqualTo(old);

        migrate(rig.b).start();
        rig.runUntil(() -> rig.a.failure != null);

        assertThat(rig.a.open().self()).isNotEqualTo(old);
    }

    @Test
    void aLaterVoteAloneCostsALogNothing() throws IOException {
        load("joint", 1, 2);
        MemberId old = identity(rig.a.data, SHARD);
        voteInALaterTerm(rig.a);
        assertThat(migrate(rig.a).restart()).isEqualTo(old);

        migrate(rig.b).start();
        rig.runUntil(() -> rig.a.log.isVouchedForBy(2));

        assertThat(rig.a.failure).isNull();
        assertThat(rig.a.restart()).isEqualTo(old);
    }

    @Test
    void aVolumeThatMissedTheFirstStartIsJudgedWhenItIsMounted() throws IOException {
        load("joint", 1);
        Node node = rig.a;
        MemberId old = identity(node.data, SHARD);
        SimulatedDisk volume = node.data.copy();
        node.data.empty();
        assertThat(rig.await(migrate(node).start().identity.shards())).hasSize(3);
        assertThat(node.open().stored.base()).isEqualTo(Base.EMPTY);

        node.data.putBack(volume);
        shortenLog(node);
        assertThat(migrate(node).restart()).isNotEqualTo(old);

        node.data.putBack(volume);
        assertThat(migrate(node).restart()).isEqualTo(old);

        node.append();
        node.data.putBack(volume);
        assertThat(migrate(node).restart()).isNotEqualTo(old);
    }

    @Test
    void aFreshMachineFoundsNothingBesideMigratedNodes() throws IOException {
        load("joint", 1);
        migrate(rig.a).start();

        assertThat(rig.await(rig.b.start().identity.shards())).isEmpty();
    }

    @Test
    void aDiskThatFillsUpIsLeftAsTheOldReleaseHadIt() throws IOException {
        load("joint", 1);
        Map<String, Integer> before = contents(rig.a);
        rig.a.data.onStep(step -> rig.a.data.setFull(step.contains("ledger-0")));

        assertThatThrownBy(() -> migrate(rig.a)).hasMessageContaining("No space");

        assertThat(contents(rig.a)).isEqualTo(before);
    }

    /** Leaves out the immutable files, which the migration doesn't touch. */
    private void load(String fixture, int... nodes) throws IOException {
        try (ZipFile zip =
                new ZipFile(FIXTURES.resolve("0.2.0-" + fixture + ".zip").toFile())) {
            Files.copy(zip.getInputStream(zip.getEntry("node-1/config/cluster.def")), scratch.resolve("cluster.def"));
            rig = new Rig(1, ClusterDefinition.read(scratch));
            for (ZipEntry entry : Collections.list(zip.entries())) {
                String[] parts = entry.getName().split("/", 3);
                boolean wanted = Arrays.stream(nodes).anyMatch(node -> parts[0].equals("node-" + node));
                if (wanted && !entry.isDirectory() && !entry.getName().contains("/files/")) {
                    Node node = rig.nodes.get(Integer.parseInt(parts[0].substring("node-".length())) - 1);
                    (parts[1].equals("data") ? node.data : node.config)
                            .replace(parts[2], zip.getInputStream(entry).readAllBytes());
                }
            }
        }
    }

    private static Node migrate(Node node) throws IOException {
        FolderMigration.run(node.settings(), node.config, node.data);
        return node;
    }

    private static void shortenLog(Node node) throws IOException {
        String segment = only(node.data, SHARD + "/log/.*/log_inprogress_.*");
        node.data.replace(segment, Arrays.copyOf(node.data.peek(segment), 200));
    }

    private static void voteInALaterTerm(Node node) throws IOException {
        node.data.replace(only(node.data, SHARD + "/log/.*/raft-meta"), "term=99\nvotedFor=n3-1\n".getBytes(US_ASCII));
    }

    private static MemberId identity(SimulatedDisk data, ShardId shard) throws IOException {
        return SmallFile.read(data, shard + "/identity", 1, MemberId.class).orElseThrow();
    }

    private static String only(SimulatedDisk disk, String pattern) {
        assertThat(disk.paths(pattern)).hasSize(1);
        return disk.paths(pattern).getFirst();
    }

    private static Map<String, Integer> contents(Node node) {
        Map<String, Integer> hashes = new TreeMap<>();
        for (SimulatedDisk disk : List.of(node.data, node.config)) {
            disk.paths(".*").forEach(path -> hashes.put(path, Arrays.hashCode(disk.peek(path))));
        }
        return hashes;
    }
}
