package clickledger.core.model;

import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ByteReader;
import clickledger.blocks.ClickIds;

/**
 * Reads attempts in their form up to format version 2. A row is the {@link ClickIds packed id}; then advertiser, ad,
 * event time and cost as variable-length integers; then the source's length plus one (0 for none) and its UTF-8.
 */
public final class VarintRows {
    private VarintRows() {}

    /** The rows from {@code offset} on, as {@link AttemptRows} reads them. */
    public static byte[] toBlocks(byte[] rows, int offset) {
        AttemptPacker packer = new AttemptPacker(rows.length - offset);
        for (ByteReader in = new ByteReader(rows, offset, rows.length); in.hasMore(); ) {
            int idStart = in.position();
            in.seek(idStart + ClickIds.packedLength(rows, idStart));
            long advertiserId = in.readUnsigned();
            long adId = in.readUnsigned();
            long eventTimeMs = in.readUnsigned();
            long costMicros = in.readUnsigned();
            int sourceLength = (int) in.readUnsigned() - 1;
            packer.add(rows, idStart, advertiserId, adId, eventTimeMs, costMicros, in.position(), sourceLength);
            in.seek(in.position() + Math.max(0, sourceLength));
        }
        return packer.finish();
    }
}
