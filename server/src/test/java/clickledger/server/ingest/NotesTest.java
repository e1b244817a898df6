package clickledger.server.ingest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A request can have a million unknown fields, and a network thread reads them. What it allocates shows its work. */
class NotesTest {
    private static final int ITEMS = 2000;
    private static final int NOTES = 40;

    @Test
    void aDeclaredFieldCostsLittle() {
        DeclaredNames declared = DeclaredNames.of(notes(0).replaceAll("\"|: 1", ""), List.of());
        assertThat(bytesForEachNote(declared, verdict(0).repeat(ITEMS), 0)).isLessThan(1000);
    }

    @Test
    void soDoRefusedOnesWhoseNamesAllDiffer() {
        String lines = IntStream.range(0, ITEMS).mapToObj(NotesTest::verdict).collect(joining());
        assertThat(bytesForEachNote(DeclaredNames.NONE, lines, ITEMS)).isLessThan(1000);
    }

    private static long bytesForEachNote(DeclaredNames declared, String lines, int invalid) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(ItemFaults.parse(new VerdictReader("test", declared), lines).invalid())
                .hasSize(invalid);
        return (threads.getCurrentThreadAllocatedBytes() - before) / (ITEMS * NOTES);
    }

    private static String verdict(int item) {
        return "{\"verdict_id\": \"v\", \"click_id\": \"c\", \"action\": \"void\", " + notes(item) + "}\n";
    }

    private static String notes(int item) {
        return IntStream.range(0, NOTES)
                .mapToObj(note -> "\"feature_" + item + "_" + note + "_score\": 1")
                .collect(joining(","));
    }
}
