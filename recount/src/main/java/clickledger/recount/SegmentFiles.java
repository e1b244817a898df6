package clickledger.recount;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a click shard's manifest claims about a run of consecutive positions. The recount checks the claims.
 *
 * @param endPosition the next segment's first position
 * @param lastStampMs inclusive
 */
public record SegmentFiles(
        long number,
        long firstPosition,
        long endPosition,
        long firstStampMs,
        long lastStampMs,
        @Nullable File attempts,
        @Nullable File verdicts) {

    /**
     * One Parquet file, with its SHA-256 in lower-case hex.
     *
     * @param rowsDigest of its rows as they were in the log, if that is known
     */
    public record File(String name, String sha256, @Nullable Long rowsDigest) {
        public File(String name, String sha256) {
            this(name, sha256, null);
        }
    }

    /** The two kinds of file. */
    public enum Kind {
        ATTEMPTS(
                "0::BIGINT AS advertiser_id, 0::BIGINT AS ad_id, 0::BIGINT AS cost_micros, '' AS source, '' AS backfill"),
        VERDICTS("'' AS verdict_id, '' AS action, '' AS reason, '' AS author, "
                + "0::BIGINT AS advertiser_id, '' AS public_reason, 0::BIGINT AS rules_version");

        private final String ownColumns;

        Kind(String ownColumns) {
            this.ownColumns = ownColumns;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** The columns that the rules and the sums by source read. */
        public List<String> judgedColumns() {
            return List.of((this == ATTEMPTS
                            ? "position stamp_ms click_id advertiser_id ad_id event_time_ms cost_micros source backfill"
                            : "position stamp_ms verdict_id click_id action event_time_ms advertiser_id rules_version")
                    .split(" "));
        }

        /** SQL for the columns of a carried file. */
        public String carriedColumns(boolean withSource, boolean withBackfill) {
            return judgedColumns().stream()
                    .filter(column ->
                            (withSource || !column.equals("source")) && (withBackfill || !column.equals("backfill")))
                    .collect(Collectors.joining(", "));
        }

        /** SQL for an empty table with the columns of such a file. */
        public String noRows() {
            return "(SELECT 0::BIGINT AS position, 0::BIGINT AS stamp_ms, '' AS click_id, 0::BIGINT AS event_time_ms, "
                    + ownColumns + " LIMIT 0)";
        }
    }

    /** Checks that the segments leave no position out. */
    public static void requireConsecutive(List<SegmentFiles> segments) {
        for (int i = 1; i < segments.size(); i++) {
            SegmentFiles previous = segments.get(i - 1);
            SegmentFiles next = segments.get(i);
            if (next.firstPosition != previous.endPosition || next.firstStampMs < previous.lastStampMs) {
                throw next.broken("starts at position " + next.firstPosition + " and stamp " + next.firstStampMs
                        + ", but the archive before it ends at " + previous.endPosition + " and "
                        + previous.lastStampMs);
            }
        }
    }

    public @Nullable File file(Kind kind) {
        return kind == Kind.ATTEMPTS ? attempts : verdicts;
    }

    public List<File> files() {
        return Stream.of(attempts, verdicts).filter(Objects::nonNull).toList();
    }

    public BrokenArchiveException broken(String problem) {
        return new BrokenArchiveException(files().getFirst().name(), problem);
    }

    long rows() {
        return endPosition - firstPosition;
    }

    boolean overlaps(long firstMs, long lastMs) {
        return firstStampMs <= lastMs && lastStampMs >= firstMs;
    }
}
