package clickledger.recount;

import clickledger.core.replica.ShardId;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Writes 2027-01-05 of one shard, in segments of a million rows, and the manifest that RecountRace reads. The ids are short, so that 432
 * segments fit a small disk. 3% are retries, a tenth of them after up to six hours, and 1% are voids after up to twelve.
 * Arguments: the files' folder, the working folder, and the number of segments.
 */
public record LargeDay(long number, int segments) implements RawSegment {
    static final int ROWS = 1_000_000;
    static final long START_MS = 1_799_107_200_000L;

    public static void main(String[] args) throws Exception {
        int segments = Integer.parseInt(args[2]);
        try (DiskFileStore store = new DiskFileStore(Path.of(args[0]))) {
            Files.write(Files.createDirectories(Path.of(args[1])).resolve("manifest.txt"), LongStream.range(0, segments).parallel()
                    .mapToObj(number -> new ParquetArchive().write(store, ShardId.click(0), new LargeDay(number, segments), null))
                    .flatMap(s -> s.files().stream().map(f -> f.ref().name() + " " + f.sha256() + " " + s.firstPosition() + " " + s.endPosition() + " " + s.firstStampMs() + " " + s.lastStampMs()))
                    .toList());
        }
    }

    public SegmentInfo info() {
        return new SegmentInfo(number, number * ROWS, ROWS - ROWS / 100, ROWS / 100, stampMs(number * ROWS), stampMs(number * ROWS + ROWS - 1));
    }

    public void scan(Visitor visitor) {
        SplittableRandom random = new SplittableRandom(~number);
        long anHour = (long) ROWS * segments / 24;
        for (long position = number * ROWS; position < (number + 1) * ROWS; position++) {
            if (position % 100 == 0) {
                Attempt click = click(position - random.nextLong(12 * anHour));
                visitor.verdict(position, stampMs(position), new FraudVerdict("v" + position, click.clickId(), FraudVerdict.Action.VOID, "click farm", click.eventTimeMs(), "fraud"));
            } else {
                int kind = random.nextInt(1000);
                AttemptRows row = new AttemptRows(AttemptRows.pack(List.of(click(position - (kind < 30 ? 1 + random.nextLong(kind < 3 ? 6 * anHour : 1000) : 0)))));
                row.next();
                visitor.attempt(position, stampMs(position), row);
            }
        }
    }

    Attempt click(long position) {
        SplittableRandom random = new SplittableRandom(position);
        long ad = 1 + random.nextInt(30_000);
        return new Attempt(Long.toString(random.nextLong(1L << 50), 32), 1 + ad % 4000, ad, stampMs(position) - random.nextInt(2000), 10_000L + random.nextInt(200), "pub-" + random.nextInt(1000));
    }

    long stampMs(long position) {
        return START_MS + position * 86_400 / (ROWS / 1000L * segments);
    }
}
