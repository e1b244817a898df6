package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntSupplier;

/** Writes a log as Parquet files with the archive's columns. */
final class TestArchive {
    static final Limits LIMITS = new Limits(1, 256 << 20, 256 << 20);
    static final ShardShare ONLY_SHARD = new ShardShare(0, 1);

    private TestArchive() {}

    static List<SegmentFiles> write(List<LogRow> log, Path folder, IntSupplier segmentRows) {
        return write(List.of(), "", log, folder, segmentRows);
    }

    /** Goes on behind the segments that hold the log's start. The new files' names end with the tag. */
    static List<SegmentFiles> write(
            List<SegmentFiles> before, String tag, List<LogRow> log, Path folder, IntSupplier segmentRows) {
        List<SegmentFiles> segments = new ArrayList<>(before);
        try (Database database = new Database(LIMITS, folder.resolve("spill"))) {
            for (int first = before.isEmpty() ? 0 : (int) before.getLast().endPosition(), end;
                    first < log.size();
                    first = end) {
                end = Math.min(log.size(), first + segmentRows.getAsInt());
                List<String> attempts = new ArrayList<>();
                List<String> verdicts = new ArrayList<>();
                // The release that had the first rules wrote fewer columns.
                boolean isOld = log.subList(first, end).stream()
                        .noneMatch(row -> row instanceof LogRow.Verdict verdict && verdict.version() > 1);
                boolean backfills = log.subList(first, end).stream()
                        .anyMatch(row -> row instanceof LogRow.Attempt attempt && attempt.backfill() != null);
                for (int position = first; position < end; position++) {
                    LogRow row = log.get(position);
                    (row instanceof LogRow.Attempt ? attempts : verdicts).add(values(position, row, isOld, backfills));
                }
                int number = segments.size();
                segments.add(new SegmentFiles(
                        number,
                        first,
                        end,
                        log.get(first).stampMs(),
                        log.get(end - 1).stampMs(),
                        file(
                                database,
                                folder.resolve("attempts-" + number + tag + ".parquet"),
                                "advertiser_id, ad_id, event_time_ms, cost_micros, source"
                                        + (backfills ? ", backfill" : ""),
                                attempts),
                        file(
                                database,
                                folder.resolve("verdicts-" + number + tag + ".parquet"),
                                "verdict_id, action, event_time_ms" + (isOld ? "" : ", advertiser_id, rules_version"),
                                verdicts)));
            }
        }
        return segments;
    }

    private static String values(long position, LogRow row, boolean isOld, boolean backfills) {
        String rest = switch (row) {
            case LogRow.Attempt a ->
                "%d::BIGINT, %d::BIGINT, %d::BIGINT, %d::BIGINT, %s"
                                .formatted(
                                        a.advertiserId(),
                                        a.adId(),
                                        a.eventTimeMs(),
                                        a.costMicros(),
                                        a.source() == null ? "NULL::VARCHAR" : text(a.source()))
                        + (!backfills ? "" : a.backfill() == null ? ", NULL" : ", " + text(a.backfill()));
            case LogRow.Verdict v ->
                "%s, '%s', %d::BIGINT".formatted(text(v.verdictId()), v.isVoid() ? "void" : "retract", v.eventTimeMs())
                        + (isOld ? "" : ", %d::BIGINT, %d::BIGINT".formatted(v.advertiserId(), v.version()));
        };
        return "(%d::BIGINT, %d::BIGINT, %s, %s)".formatted(position, row.stampMs(), text(row.clickId()), rest);
    }

    private static String text(String text) {
        return "decode(from_hex('" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'))";
    }

    private static SegmentFiles.File file(Database database, Path path, String columns, List<String> rows) {
        if (rows.isEmpty()) {
            return null;
        }
        database.set("path", Database.literal(path));
        database.execute("COPY (FROM (VALUES %s) t (position, stamp_ms, click_id, %s)) TO ${path} (FORMAT parquet)"
                .formatted(rows.stream().collect(joining(", ")), columns));
        return new SegmentFiles.File(path.getFileName().toString(), Hashing.of(path));
    }
}
