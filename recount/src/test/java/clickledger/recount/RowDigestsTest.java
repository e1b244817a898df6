package clickledger.recount;

import static clickledger.recount.Model.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.testkit.KnownIssue;
import clickledger.testkit.SenderTexts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recount's digest of a file must be the one that the product's other code gives. */
class RowDigestsTest {
    private static final long START_MS = 21_000 * DAY_MS;
    private static final int IDS = 4000;

    @TempDir
    Path folder;

    @Test
    void takesASoundFileWhoseTextsNearlyMatch() {
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            database.execute("CREATE TABLE texts (text VARCHAR)");
            database.append(
                    "texts",
                    rows -> IntStream.range(0, 2000).forEach(i -> rows.accept(new Object[] {SenderTexts.text(i)})));
            assertThat(database.number("SELECT count(DISTINCT hash(text)) FROM texts"))
                    .as("some of the texts have the same hash")
                    .isLessThan(database.number("SELECT count(DISTINCT text) FROM texts"));
        }

        List<Totals> partitions = recount(write());

        assertThat(partitions).singleElement().matches(sum -> sum.clicks() == IDS / 2 && sum.voided() == IDS / 2);
    }

    @Test
    void refusesAFileWithAnotherDigest() {
        SegmentFiles sound = write();
        SegmentFiles.File file = sound.attempts();
        SegmentFiles other = new SegmentFiles(
                0,
                0,
                sound.endPosition(),
                START_MS,
                START_MS,
                new SegmentFiles.File(file.name(), file.sha256(), file.rowsDigest() + 1),
                sound.verdicts());

        assertThatThrownBy(() -> recount(other)).hasMessage(file.name() + " doesn't hold the rows that the log had");
    }

    private SegmentFiles write() {
        List<LogRow> log = new ArrayList<>();
        for (int i = 0; i < IDS; i++) {
            log.add(new LogRow.Attempt(START_MS, SenderTexts.id(i), 1, 1, START_MS, 5));
        }
        for (int i = 0; i < IDS / 2; i++) {
            log.add(new LogRow.Verdict(START_MS, SenderTexts.id(i), SenderTexts.text(i), true, START_MS));
        }
        return StoredArchive.write(log, folder, log::size).getFirst();
    }

    private List<Totals> recount(SegmentFiles segment) {
        PeriodBorders borders = new PeriodBorders(START_MS, START_MS + DAY_MS, 0);
        try (PeriodRecount recount =
                new PeriodRecount(borders, TestArchive.ONLY_SHARD, folder::resolve, TestArchive.LIMITS, folder)) {
            recount.advance(_ -> List.of(segment), Long.MAX_VALUE);
            return List.copyOf(recount.partitions().values());
        }
    }

    @Test
    @KnownIssue(failsWith = "files whose digest misses the flip")
    void aTopBitThatIsFlippedInAWholeColumnChangesTheDigest() {
        long column = RowDigests.code("ad_id");
        SplittableRandom random = new SplittableRandom(1);
        int missed = 0;
        for (int file = 0; file < 100; file++) {
            long change = 0;
            for (long position = 0; position < 4; position++) {
                long value = column + random.nextLong(1, Long.MAX_VALUE);
                change += (RowDigests.mix(value ^ Long.MIN_VALUE) - RowDigests.mix(value)) * (2 * position + 1);
            }
            missed += change == 0 ? 1 : 0;
        }
        assertThat(missed).as("files whose digest misses the flip").isZero();
    }
}
