package clickledger.server.ingest;

import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import clickledger.core.clicks.archive.EntryDigest;
import java.util.Arrays;

/** One request's sound clicks, by their positions in it, from when they are read until each shard's part is packed into a message. */
final class ParsedClicks {
    private static final int ADVERTISER = 0;
    private static final int AD = 1;
    private static final int EVENT_TIME = 2;
    private static final int COST = 3;
    private static final int DIGEST = 4;

    /** Where the packed id starts, above the length of the source, which follows it. */
    private static final int TEXTS = 5;

    private static final int CLICK_LONGS = 6;

    private final ByteWriter texts;
    private long[] fields;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    ParsedClicks(int expected, int textBytesEach) {
        fields = new long[expected * CLICK_LONGS];
        texts = new ByteWriter(expected * textBytesEach);
    }

    int room() {
        return fields.length / CLICK_LONGS;
    }

    /** The source's length may be {@link clickledger.core.model.AttemptRows#NO_SOURCE}. Tells the size of the click's texts. */
    int put(
            int index,
            Text id,
            long advertiserId,
            long adId,
            long eventTimeMs,
            long costMicros,
            Text source,
            long digest) {
        int at = index * CLICK_LONGS;
        if (at >= fields.length) {
            fields = Arrays.copyOf(fields, 2 * at);
        }
        int start = texts.size();
        ClickIds.pack(id.array(), id.offset(), id.length(), texts);
        texts.writeFew(source.array(), source.offset(), Math.max(0, source.length()));
        long[] into = fields;
        into[at + ADVERTISER] = advertiserId;
        into[at + AD] = adId;
        into[at + EVENT_TIME] = eventTimeMs;
        into[at + COST] = costMicros;
        into[at + DIGEST] = digest;
        into[at + TEXTS] = (long) start << Integer.SIZE | Integer.toUnsignedLong(source.length());
        return texts.size() - start;
    }

    /** Packs the part's clicks, and returns their digest. */
    EntryDigest packInto(AttemptPacker packer, Part part) {
        touch(part);
        long sum = 0;
        long indexedSum = 0;
        for (int item = 0, items = part.items(); item < items; item++) {
            int at = part.indexOf(item) * CLICK_LONGS;
            int start = (int) (fields[at + TEXTS] >>> Integer.SIZE);
            packer.add(
                    texts.array(),
                    start,
                    fields[at + ADVERTISER],
                    fields[at + AD],
                    fields[at + EVENT_TIME],
                    fields[at + COST],
                    start + ClickIds.packedLength(texts.array(), start),
                    (int) fields[at + TEXTS]);
            sum += fields[at + DIGEST];
            indexedSum += item * fields[at + DIGEST];
        }
        return new EntryDigest(sum, indexedSum);
    }

    /** The clicks may have left the cache while the round went on. In so short a loop their misses overlap. */
    private void touch(Part part) {
        long sum = 0;
        for (int item = 0, items = part.items(); item < items; item++) {
            int at = part.indexOf(item) * CLICK_LONGS;
            sum += fields[at] + texts.array()[(int) (fields[at + TEXTS] >>> Integer.SIZE)];
        }
        touched = sum;
    }
}
