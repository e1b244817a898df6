package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;

import clickledger.recount.SegmentFiles.Kind;
import java.util.List;
import java.util.Objects;

/**
 * The rows of one kind that were stamped on one UTC day, and the keys of their index. A row's <i>slot</i> is its number
 * in its file, plus the positions of the day's segments before that. Its key is the start of its id's hash, and then its slot.
 *
 * @param number of days since 1970
 * @param segments all that have a file of the kind and overlap the day
 */
record ArchiveDay(Kind kind, long number, List<SegmentFiles> segments) {
    /** One lookup in a thousand then meets another id's row. Every judged id is looked up among each day's verdicts, so those get all bits. */
    private static final int SPARE_HASH_BITS = 10;

    private static final int KEY_BITS = Long.SIZE - 1;

    static ArchiveDay of(ProvenArchive archive, Kind kind, long number) {
        return new ArchiveDay(kind, number, archive.overlapping(kind, number * DAY_MS, (number + 1) * DAY_MS - 1));
    }

    /** SQL that tells whether a row of the segments belongs to the day. An invalid attempt never matters to another row. */
    String test() {
        return "stamp_ms // day_ms() = " + number
                + (kind == Kind.ATTEMPTS ? " AND is_valid(stamp_ms, event_time_ms, backfill)" : "");
    }

    long firstSlot(SegmentFiles segment) {
        return segment.firstPosition() - segments.getFirst().firstPosition();
    }

    long slots() {
        return firstSlot(segments.getLast()) + segments.getLast().rows();
    }

    SegmentFiles segmentOf(long slot) {
        int low = 0;
        for (int high = segments.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (firstSlot(segments.get(middle)) <= slot) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return segments.get(low);
    }

    SegmentFiles.File file(SegmentFiles segment) {
        return Objects.requireNonNull(segment.file(kind));
    }

    int slotBits() {
        return Long.SIZE - Long.numberOfLeadingZeros(slots());
    }

    /** How many of a hash's last bits a key leaves out. */
    int droppedBits() {
        return kind == Kind.VERDICTS ? slotBits() : Math.max(slotBits(), KEY_BITS - slotBits() - SPARE_HASH_BITS);
    }
}
