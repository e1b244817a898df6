package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenSharesTest {
    private final TokenShares shares = new TokenShares(0);
    private long nowMs;

    @Test
    void noTokenIsModestAloneOrAmongItsEquals() {
        assertThat(modestAfter(1000, Map.of("a", 20_000))).isEmpty();
        assertThat(modestAfter(9000, Map.of("a", 20_000, "b", 18_000, "c", 22_000)))
                .isEmpty();
    }

    @Test
    void aThirdOfTheLoadIsModestBesideTheRest() {
        assertThat(modestAfter(1000, Map.of("flood", 2_000_000, "edge", 1_000_000)))
                .containsExactly("edge");
    }

    @Test
    void thousandsOfReadersMakeNoSenderAFlood() {
        Map<String, Integer> bytes = new HashMap<>(Map.of("flood", 30_000_000, "edge", 300_000));
        IntStream.range(0, 2000).forEach(reader -> bytes.put("reader" + reader, 0));

        assertThat(modestAfter(1000, bytes)).hasSize(2001).doesNotContain("flood");
    }

    @Test
    void aFloodIsKnownSoonAndStillWhenItReturnsFromItsLongestWait() {
        Map<String, Integer> calm = Map.of("edge", 3000);
        Map<String, Integer> flooded = Map.of("edge", 3000, "flood", 10_000_000);
        assertThat(modestAfter(5000, calm)).isEmpty();

        assertThat(modestAfter(120, flooded)).containsExactly("edge");
        assertThat(modestAfter(2000, flooded)).containsExactly("edge");
        assertThat(modestAfter(RetryAfter.LONGEST_SECONDS * 1000, calm)).containsExactly("edge");
        assertThat(modestAfter(10, flooded)).containsExactly("edge");
        assertThat(modestAfter(30_000, calm)).isEmpty();
    }

    /** Each token sends a body of its size every 10 ms. */
    private Set<String> modestAfter(int forMs, Map<String, Integer> bodyBytes) {
        Set<String> modest = new TreeSet<>();
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += 10) {
            modest.clear();
            bodyBytes.forEach((token, bytes) -> {
                if (shares.countRequest(token, nowMs)) {
                    modest.add(token);
                }
                shares.countBody(token, bytes);
            });
        }
        return modest;
    }
}
