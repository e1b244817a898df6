package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoverCheckTest {
    private static final long END = 1L << 32;
    private static final String FIRST = handOver(0, 1, 0, END / 2, END, 10);
    private static final String SECOND = handOver(1, 2, END / 2, END / 4 * 3, END, 20);
    private static final String BOTH = FIRST + "," + SECOND;

    @Test
    void takesAChainOfHandOvers() {
        assertThatNoException().isThrownBy(() -> check(List.of(FIRST, BOTH, BOTH)));
    }

    @Test
    void refusesIdsWithNoShardOrWithTwo() {
        String ofOtherKeys = FIRST + "," + handOver(1, 2, 0, END / 4, END, 20);
        String beforeItsParent = FIRST + "," + handOver(1, 2, END / 2, END / 4 * 3, END, 10);
        for (List<String> wrong : List.of(
                List.of(FIRST),
                List.of(FIRST, BOTH),
                List.of("", FIRST),
                List.of(FIRST, ""),
                List.of(FIRST, FIRST, BOTH),
                List.of(FIRST, handOver(0, 1, 0, END / 2, END, 11)),
                List.of(FIRST, ofOtherKeys, ofOtherKeys),
                List.of(FIRST, beforeItsParent, beforeItsParent))) {
            assertThatThrownBy(() -> check(wrong), "%s", wrong).hasMessageContaining("with no shard, or with two");
        }
    }

    private static void check(List<String> histories) {
        CoverCheck.run(SealedPeriod.parse("""
                {"format": 3, "start_ms": 0, "end_ms": 0, "cut_ms": 99, "currency_digits": 2, "clicks": 0, "click_shards": %s}""".formatted(histories.stream()
                        .map("{\"cut_position\": 0, \"files\": 0, \"hand_overs\": [%s]}"::formatted)
                        .toList())
                .getBytes(UTF_8)));
    }

    private static String handOver(int parent, int child, long from, long border, long end, long stampMs) {
        return """
                {"parent": %d, "child": %d, "from_key": %d, "border_key": %d, "end_key": %d, "stamp_ms": %d, "position": 0}""".formatted(parent, child, from, border, end, stampMs);
    }
}
