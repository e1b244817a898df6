package clickledger.cluster.compare;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.StateDigest;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestTableTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final Quorum THREE = new Quorum(NODES);
    private static final StateDigest STATE = StateDigest.ofState(new Checkpoint(1, new byte[0], List.of()), 7L);

    private final DigestTable own = new DigestTable(0, 0);

    @Test
    void anOutputWaitsForAServingReplicaHoweverLongItLags() {
        own.add(output(1, 7), THREE, 0);
        DigestTable lagging = new DigestTable(1, 0);

        ask(own, 1, lagging, THREE, 3_600_000);
        assertThat(verifies(1, 0, 1)).isFalse();

        lagging.add(output(1, 7), THREE, 0);
        ask(own, 1, lagging, THREE, 3_600_000);
        assertThat(verifies(1, 0, 1, 2)).isTrue();
    }

    @Test
    void butNotForOneThatHasStartedPastItOrDoesNotServe() {
        own.add(output(1, 7), THREE, 0);

        ask(own, 1, new DigestTable(1, 1), THREE, 0);

        assertThat(verifies(1, 0, 1, 2)).isFalse();
        assertThat(verifies(1, 0, 1)).isTrue();
        assertThat(own.open()).as("what the third is asked when it returns").containsExactly(output(1, 7));
    }

    @Test
    @KnownIssue(failsWith = "an output that no other replica has made")
    void anOutputIsNotShownUncomparedThoughAllOthersHaveStartedPastIt() {
        own.add(output(1, 7), THREE, 0);

        ask(own, 1, new DigestTable(1, 1), THREE, 0);
        ask(own, 2, new DigestTable(2, 1), THREE, 0);

        assertThat(verifies(1, 0, 1, 2))
                .as("an output that no other replica has made")
                .isFalse();
    }

    @Test
    void anOutputOfAReplicaThatServesAloneWaitsForASecond() {
        own.add(output(1, 7), THREE, 0);
        assertThat(verifies(1, 0)).isFalse();

        DigestTable returning = new DigestTable(2, 0);
        returning.add(output(1, 7), THREE, 0);
        ask(own, 2, returning, THREE, 3_600_000);
        assertThat(verifies(1, 0)).isTrue();
    }

    @Test
    void anOutputThatAServingReplicaContradictsWaitsThoughTheThirdHasStartedPastIt() {
        own.add(output(1, 7), THREE, 0);
        DigestTable opponent = new DigestTable(1, 0);
        opponent.add(output(1, 8), THREE, 0);

        ask(own, 1, opponent, THREE, 0);
        assertThat(verifies(1, 0, 1)).isFalse();
        ask(own, 2, new DigestTable(2, 1), THREE, 0);
        assertThat(verifies(1, 0, 1, 2)).isFalse();
    }

    @Test
    void aDisputeIsForgottenUntilItsOpponentMakesTheDigestAgain() {
        DigestTable opponent = new DigestTable(1, 0);
        own.add(output(1, 7), THREE, 0);
        opponent.add(output(1, 8), THREE, 0);
        ask(own, 1, opponent, THREE, 0);
        DigestTable.Dispute dispute = own.disputes().iterator().next();

        ask(own, 1, new DigestTable(1, 1), THREE, 100);
        ask(own, 1, new DigestTable(1, 1), THREE, 200);
        assertThat(own.isForgottenSince(dispute, 99)).isFalse();
        assertThat(own.isForgottenSince(dispute, 100)).isTrue();

        ask(own, 1, opponent, THREE, 300);
        assertThat(own.isForgottenSince(dispute, 300)).isFalse();
    }

    @Test
    void aSecondOutputOfAVerifiedEntryWaitsToo() {
        DigestTable other = new DigestTable(1, 0);
        own.add(output(1, 7), THREE, 0);
        other.add(output(1, 7), THREE, 0);
        ask(own, 1, other, THREE, 0);
        assertThat(verifies(1, 0, 1)).isTrue();

        own.add(StateDigest.ofOutput(1, Derived.BATCH, "the second", 8L), THREE, 0);
        ask(own, 1, other, THREE, 0);

        assertThat(verifies(1, 0, 1)).isFalse();
    }

    @Test
    void whatIsForgottenOrWithdrawnIsNotTakenForConfirmed() {
        own.add(STATE, THREE, 0);
        IntStream.rangeClosed(1, 3 * DigestTable.OUTPUTS_KEPT).forEach(index -> own.add(output(index, 7), THREE, 0));

        assertThat(verifies(1, 0, 1)).isFalse();
        assertThat(own.holdingUp(1)).hasSize(1);
        assertThat(own.open()).contains(STATE).hasSize(1 + DigestTable.OUTPUTS_KEPT);
        own.withdraw(STATE);
        assertThat(own.open()).doesNotContain(STATE);
        assertThat(own.isConfirmed(STATE)).isFalse();
    }

    @Test
    void anObjectionStandsUntilItsReplicaHasMadeTheDigestAgain() {
        own.add(STATE, THREE, 0);
        own.count(1, own.open(), new ReadDigests.Values(new TreeMap<>(Map.of(STATE.name(), -1L))), THREE, 5);
        DigestTable replaying = new DigestTable(1, 0);

        ask(own, 1, replaying, THREE, 9);
        assertThat(own.disputes()).containsExactly(new DigestTable.Dispute(STATE, List.of(1), 5, false));

        replaying.add(STATE, THREE, 0);
        ask(own, 1, replaying, THREE, 10);
        assertThat(own.disputes()).isEmpty();
        assertThat(own.isConfirmed(STATE)).isTrue();
    }

    /** A minority shares a wrong value from some entry on. All serve, and apply and ask in any order. */
    @Test
    void exactlyTheWrongAreOutvotedAndNoneOfThemVerifiesItsError() {
        int entries = 12;
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<Integer> nodes =
                    IntStream.range(0, 1 + random.nextInt(7)).boxed().toList();
            Quorum quorum = new Quorum(nodes);
            int wrongNodes = random.nextInt((nodes.size() + 1) / 2);
            int firstWrong = 1 + random.nextInt(entries);
            List<DigestTable> tables =
                    nodes.stream().map(node -> new DigestTable(node, 0)).toList();
            int[] applied = new int[nodes.size()];
            while (IntStream.of(applied).anyMatch(index -> index < entries)) {
                int node = random.nextInt(nodes.size());
                int other = random.nextInt(nodes.size());
                DigestTable table = tables.get(node);
                if (applied[node] < entries && random.nextBoolean()) {
                    int index = ++applied[node];
                    table.add(output(index, node < wrongNodes && index >= firstWrong ? -1 : index), quorum, 0);
                }
                ask(table, other, tables.get(other), quorum, 0);
                // As in the detector, a dispute waits for a quorum.
                if (table.disputes().isEmpty()) {
                    table.verify(applied[node], nodes, quorum);
                }
                table.verifyConfirmed(applied[node]);
            }
            for (int node : nodes) {
                DigestTable table = tables.get(node);
                nodes.forEach(other -> ask(table, other, tables.get(other), quorum, 0));
                table.verifyConfirmed(entries);
                int right = node < wrongNodes ? firstWrong - 1 : entries;

                assertThat(IntStream.rangeClosed(1, entries).filter(table::isVerified))
                        .as("seed %d, node %d", seed, node)
                        .hasSize(right);
                assertThat(table.disputes())
                        .as("seed %d, node %d", seed, node)
                        .hasSize(entries - right)
                        .allMatch(DigestTable.Dispute::outvoted);
            }
        }
    }

    private boolean verifies(long index, Integer... serving) {
        own.verify(index, List.of(serving), THREE);
        return own.isVerified(index);
    }

    private static void ask(DigestTable asker, int node, DigestTable asked, Quorum quorum, long nowMs) {
        SortedMap<String, Long> values = new TreeMap<>();
        asker.open().stream()
                .map(digest -> asked.named(digest.name()))
                .filter(Objects::nonNull)
                .forEach(digest -> values.put(digest.name(), digest.value()));
        asker.count(node, asker.open(), ReadDigests.Values.of(values, asked.passedIndex()), quorum, nowMs);
    }

    private static StateDigest output(long index, long content) {
        return StateDigest.ofOutput(index, Derived.BATCH, "batch " + index, content);
    }
}
