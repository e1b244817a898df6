package clickledger.storage.ids;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.LongStream;

/** The segments that a fingerprint table has taken in: from number {@code first} on, each by a digest of its locator's identity. */
record Coverage(long first, long[] digests) {
    /** Their locators must be written. */
    static Coverage of(LiveSegments live) {
        return new Coverage(
                live.first(),
                live.segments().stream().mapToLong(Coverage::digestOf).toArray());
    }

    long end() {
        return first + digests.length;
    }

    /**
     * Whether the table can be brought to those segments. It can't go back at either end, since it has dropped what expired or moved, and
     * one of another history would miss duplicates. journal/experiments/saved-table has the model.
     */
    boolean leadsTo(LiveSegments next) {
        return next.first() >= first
                && next.end() >= end()
                && LongStream.range(next.first(), end())
                        .allMatch(number -> digests[(int) (number - first)] == digestOf(next.get(number)));
    }

    /** A locator's checksum is short, so its rows' positions and stamps count too. */
    private static long digestOf(Segment segment) {
        FileRef locator = segment.writeLocator();
        SegmentInfo info = segment.info();
        return LongStream.of(
                        Formats.mendsOf(locator.name()),
                        locator.sizeBytes(),
                        locator.crc32c(),
                        info.firstPosition(),
                        info.endPosition(),
                        info.firstStampMs(),
                        info.lastStampMs(),
                        segment.newIds())
                .reduce(info.number(), (digest, field) -> HashCommon.murmurHash3(digest) + field);
    }
}
