package clickledger.raft.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches small cases whole. {@code -Draft.search="..."} searches another, as {@link Bounds#parse} reads it. */
@Tag("slow")
class RaftSearchTest {
    static List<String> cases() {
        String asked = System.getProperty("raft.search");
        // voters, terms, candidates, crashing, slow, commands, reads
        return asked != null
                ? List.of(asked)
                : List.of(
                        "ABC>A 2 AB B B 0 0",
                        "A>BC 2 AB - - 0 0",
                        "ABC>ABD 1 - ABCD ABCD 0 0",
                        "ABC 2 B B B 1 0 TRANSFERS",
                        "ABC 2 B C C 1 0",
                        "ABC 1 AB C C 0 0 FIRST_ELECTION",
                        "ABC 2 B - - 0 2",
                        "ABC 2 B - - 0 0 CHECKPOINTS");
    }

    @ParameterizedTest
    @MethodSource("cases")
    void noStateBreaksAGuarantee(String line) {
        Bounds bounds = Bounds.parse(line);

        StateSearch.Result result = new StateSearch(bounds).run();

        System.out.println(line + ": " + result);
        // Each term has a first entry, and each change has two, so a search that commits fewer has been cut short.
        assertThat(result.deepestCommit() + 1)
                .isGreaterThanOrEqualTo(bounds.terms() + 2L * (bounds.voters().size() - 1) + bounds.commands());
    }
}
