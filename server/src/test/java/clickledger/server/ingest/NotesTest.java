package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Judging a name allocates kilobytes, so that shows how often it is done. */
class NotesTest {
    private static final int ITEMS = 2000;
    private static final int NOTES = 40;
    private static final String VERDICT = """
            "verdict_id": "v", "click_id": "c", "action": "void"\
            """;

    @Test
    void aVerdictsNotesAreNotJudgedAgainForEachItem() {
        assertThat(bytesForEachNote(new VerdictReader("test"), VERDICT)).isLessThan(1000);
    }

    @Test
    void norAreACredits() {
        assertThat(bytesForEachNote(new CreditReader("USD"), """
                "credit_id": "a", "advertiser_id": 17, "amount_micros": 5, "kind": "pricing", "reason": "why"\
                """)).isLessThan(1000);
    }

    @Test
    void aFieldIsJudgedAlikeAfterMoreNamesThanAreRemembered() {
        String lines = IntStream.range(0, 2 * ITEMS)
                .mapToObj(item -> "{" + VERDICT + ", \"" + (item % 2 == 0 ? "score" : "cost") + item + "\": 1}\n")
                .collect(Collectors.joining());

        assertThat(parse(new VerdictReader("test"), lines).invalid())
                .hasSize(ITEMS)
                .allMatch(result -> result.index() % 2 == 1);
    }

    /** A request can have a million. */
    @Test
    void notesWhoseNamesAllDifferCostNoMore() {
        String lines = IntStream.range(0, ITEMS)
                .mapToObj(item -> "{" + VERDICT + notes("feature_" + item) + "}\n")
                .collect(Collectors.joining());

        assertThat(bytesForEachNote(() -> parse(new VerdictReader("test"), lines)))
                .as("the bytes for each of many different names")
                .isLessThan(1000);
    }

    private static long bytesForEachNote(ItemReader<?> reader, String fields) {
        String lines = ("{" + fields + notes("feature") + "}\n").repeat(ITEMS);
        return bytesForEachNote(() -> assertThat(parse(reader, lines).invalid()).isEmpty());
    }

    private static long bytesForEachNote(Runnable parsing) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        parsing.run();
        return (threads.getCurrentThreadAllocatedBytes() - before) / (ITEMS * NOTES);
    }

    private static String notes(String prefix) {
        return IntStream.range(0, NOTES)
                .mapToObj(note -> ", \"" + prefix + "_" + note + "_score\": 1")
                .collect(Collectors.joining());
    }

    private static ParsedBatch<?> parse(ItemReader<?> reader, String lines) {
        ParsedBatch<?> batch = new ParsedBatch<>(reader, ShardMap.initial(1, 1), 0);
        BatchParser.parse(Bytes.of(lines.getBytes(UTF_8)), BodyFormat.NDJSON, batch);
        return batch;
    }
}
