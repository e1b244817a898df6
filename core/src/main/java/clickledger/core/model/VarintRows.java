package clickledger.core.model;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;

/**
 * Translates attempts from and to their form up to format version 2. A row is the {@link ClickIds packed id}; then advertiser, ad,
 * event time and cost as variable-length integers; then the source's length plus one (0 for none) and its UTF-8.
 */
public final class VarintRows {
    private VarintRows() {}

    public static byte[] of(AttemptRows row) {
        ByteWriter out = new ByteWriter(row.plainBytes());
        ByteWriter source = new ByteWriter(ClickIds.MAX_LENGTH);
        int[] sourceLength = new int[1];
        while (row.next()) {
            out.write(row.array(), row.start(), row.idLength());
            out.writeUnsigned(row.advertiserId());
            out.writeUnsigned(row.adId());
            out.writeUnsigned(row.eventTimeMs());
            out.writeUnsigned(row.costMicros());
            source.truncate(0);
            row.readSources(source, sourceLength);
            out.writeUnsigned(sourceLength[0] + 1L);
            out.write(source.array(), 0, source.size());
        }
        return out.toArray();
    }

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
