package clickledger.core.clicks.archive;

import static clickledger.blocks.Digests.code;
import static clickledger.blocks.Digests.ofValue;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import clickledger.blocks.Digests;
import clickledger.core.model.AttemptRows;

/**
 * The digest of one log entry's attempts, before they have positions and a stamp. With those, a few multiplications make
 * it a part of a {@link RowsDigest}.
 *
 * @param sum of the rows' digests
 * @param indexedSum of each row's digest times its index in the entry
 */
public record EntryDigest(long sum, long indexedSum) {
    private static final long BACKFILL = code("backfill");

    public static final EntryDigest NONE = new EntryDigest(0, 0);

    /** For rows that come with no digest, or with one in doubt. A gateway makes it while it has the texts. */
    public static EntryDigest of(AttemptRows row) {
        byte[] id = new byte[ClickIds.MAX_LENGTH];
        ByteWriter source = new ByteWriter(ClickIds.MAX_LENGTH);
        int[] sourceLength = new int[1];
        long sum = 0;
        long indexedSum = 0;
        for (long index = 0; row.next(); index++) {
            source.truncate(0);
            row.readSources(source, sourceLength);
            String backfill = row.backfill();
            long digest = (backfill == null ? 0 : ofValue(BACKFILL, code(backfill)))
                    + Digests.ofId(id, 0, ClickIds.unpack(row.array(), row.start(), id, 0))
                    + Digests.ofNumbers(row.advertiserId(), row.adId(), row.eventTimeMs(), row.costMicros())
                    + Digests.ofSource(source.array(), 0, sourceLength[0]);
            sum += digest;
            indexedSum += index * digest;
        }
        return new EntryDigest(sum, indexedSum);
    }

    /** Of these attempts, which are {@code rows} many, and then the others. */
    public EntryDigest followedBy(EntryDigest others, int rows) {
        return new EntryDigest(sum + others.sum, indexedSum + others.indexedSum + rows * others.sum);
    }
}
