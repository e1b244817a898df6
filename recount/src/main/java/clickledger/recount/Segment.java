package clickledger.recount;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a click shard's manifest claims about a run of consecutive positions. The recount checks the claims.
 *
 * @param endPosition the next segment's first position
 * @param lastStampMs inclusive
 */
public record Segment(
        long number,
        long firstPosition,
        long endPosition,
        long firstStampMs,
        long lastStampMs,
        @Nullable File attempts,
        @Nullable File verdicts) {

    /** One Parquet file, with its SHA-256 in lower-case hex. */
    public record File(String name, String sha256) {}

    /** The two kinds of file. */
    public enum Kind {
        ATTEMPTS,
        VERDICTS
    }

    public @Nullable File file(Kind kind) {
        return kind == Kind.ATTEMPTS ? attempts : verdicts;
    }

    public List<File> files() {
        return Stream.of(attempts, verdicts).filter(Objects::nonNull).toList();
    }

    long rows() {
        return endPosition - firstPosition;
    }

    boolean overlaps(long firstMs, long lastMs) {
        return firstStampMs <= lastMs && lastStampMs >= firstMs;
    }
}
