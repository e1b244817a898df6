package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.store.Row;

/**
 * A cursor over the packed entries of one billing period, as they leave a ledger shard for export. They come in order
 * of advertiser, UTC hour, ad, minute, publish and reason, so those of one publish are in the order that was hashed.
 */
public final class ExportedRows {
    private final ByteReader reader;
    private final Row row = new Row();

    public ExportedRows(byte[] rows) {
        reader = new ByteReader(rows);
    }

    public static void append(ByteWriter rows, Row entry) {
        rows.writeUnsigned(entry.advertiserId);
        rows.writeUnsigned(entry.adId);
        rows.writeUnsigned(entry.minute);
        rows.writeUnsigned(entry.period);
        rows.writeUnsigned(entry.publish);
        rows.writeByte(entry.reason);
        rows.writeSigned(entry.clicks);
        rows.writeSigned(entry.voided);
        rows.writeSigned(entry.costHigh);
        rows.writeSigned(entry.costLow);
    }

    /** Moves to the next entry, if there is one. */
    public boolean next() {
        if (!reader.hasMore()) {
            return false;
        }
        row.setWindow(reader.readUnsigned(), reader.readUnsigned(), (int) reader.readUnsigned());
        row.period = (int) reader.readUnsigned();
        row.publish = reader.readUnsigned();
        row.reason = reader.readByte();
        row.clicks = reader.readSigned();
        row.voided = reader.readSigned();
        row.costHigh = reader.readSigned();
        row.costLow = reader.readSigned();
        row.entries = 1;
        return true;
    }

    /** The entry, valid until {@link #next}. */
    public Row row() {
        return row;
    }
}
