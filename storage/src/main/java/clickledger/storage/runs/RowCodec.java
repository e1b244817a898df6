package clickledger.storage.runs;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.store.Row;

/**
 * Packs a row as its difference from the row before it. A head byte says which part of the key changes first, the
 * reason, whether the period changes, and the shape of the figures. A block starts from a row of zeros.
 */
final class RowCodec {
    private static final int NEW_AD = 1;
    private static final int NEW_HOUR = 2;
    private static final int NEW_ADVERTISER = 3;
    private static final int KEY_MASK = 3;

    private static final int REASON_SHIFT = 2;
    private static final int REASON_MASK = 7;
    private static final int NEW_PERIOD = 1 << 5;

    private static final int SHAPE_SHIFT = 6;
    private static final int ONE_CLICK_SAME_COST = 0;
    private static final int ONE_CLICK = 1;
    private static final int CLICKS = 2;
    private static final int ANY_SUM = 3;
    private static final int ONE_BYTE_VALUES = 128;

    private RowCodec() {}

    static void reset(Row row) {
        row.setKey(0, 0, 0, 0);
        row.period = 0;
        row.clear();
    }

    /** Appends the row, and makes {@code previous} ready for the next. */
    static void write(ByteWriter into, Row previous, Row row) {
        int key = row.advertiserId != previous.advertiserId
                ? NEW_ADVERTISER
                : row.hour != previous.hour ? NEW_HOUR : row.adId != previous.adId ? NEW_AD : 0;
        int shape = shapeOf(previous, row);
        int newPeriod = row.period == previous.period ? 0 : NEW_PERIOD;
        into.writeByte(key | row.reason << REASON_SHIFT | newPeriod | shape << SHAPE_SHIFT);
        if (key == NEW_ADVERTISER) {
            into.writeUnsigned(row.advertiserId - previous.advertiserId);
        }
        if (key >= NEW_HOUR) {
            writeSmall(into, row.hour - previous.hour);
        }
        if (key >= NEW_AD) {
            into.writeSigned(row.adId - previous.adId);
        }
        writeSmall(into, row.minute - row.hour * Row.HOUR_MINUTES);
        writeSmall(into, row.publish - previous.publish);
        if (newPeriod != 0) {
            into.writeSigned(row.period - previous.period);
        }
        writeFigures(into, row, shape);
        previous.setKey(row.advertiserId, row.hour, row.adId, row.minute);
        previous.period = row.period;
        previous.publish = row.publish;
        previous.costLow = row.costLow;
    }

    private static int shapeOf(Row previous, Row row) {
        if (row.entries != 1 || row.voided != 0 || row.costHigh != 0) {
            return ANY_SUM;
        }
        return row.clicks != 1 ? CLICKS : row.costLow == previous.costLow ? ONE_CLICK_SAME_COST : ONE_CLICK;
    }

    private static void writeFigures(ByteWriter into, Row row, int shape) {
        if (shape == ANY_SUM) {
            into.writeSigned(row.clicks);
            writeSmall(into, row.voided);
            into.writeSigned(row.costLow);
            // A cost that fits 64 bits has no high part.
            into.writeUnsigned(row.entries << 1 | (row.costFitsLong() ? 0 : 1));
            if (!row.costFitsLong()) {
                into.writeSigned(row.costHigh);
            }
            return;
        }
        if (shape == CLICKS) {
            into.writeUnsigned(row.clicks);
        }
        if (shape != ONE_CLICK_SAME_COST) {
            into.writeUnsigned(row.costLow);
        }
    }

    /** Changes {@code row} from the previous row into the next. */
    static void read(ByteReader from, Row row) {
        int head = from.readByte();
        int key = head & KEY_MASK;
        if (key == NEW_ADVERTISER) {
            row.advertiserId += from.readUnsigned();
        }
        if (key >= NEW_HOUR) {
            row.hour += (int) readSmall(from);
        }
        if (key >= NEW_AD) {
            row.adId += from.readSigned();
        }
        row.minute = row.hour * Row.HOUR_MINUTES + (int) readSmall(from);
        row.publish += readSmall(from);
        if ((head & NEW_PERIOD) != 0) {
            row.period += (int) from.readSigned();
        }
        row.reason = head >> REASON_SHIFT & REASON_MASK;
        readFigures(from, row, head >> SHAPE_SHIFT);
    }

    private static void readFigures(ByteReader from, Row row, int shape) {
        if (shape == ANY_SUM) {
            row.clicks = from.readSigned();
            row.voided = readSmall(from);
            row.costLow = from.readSigned();
            long entriesAndWide = from.readUnsigned();
            row.entries = entriesAndWide >>> 1;
            row.costHigh = (entriesAndWide & 1) == 0 ? row.costLow >> 63 : from.readSigned();
            return;
        }
        row.clicks = shape == CLICKS ? from.readUnsigned() : 1;
        if (shape != ONE_CLICK_SAME_COST) {
            row.costLow = from.readUnsigned();
        }
        row.voided = 0;
        row.costHigh = 0;
        row.entries = 1;
    }

    /** A signed number that nearly always takes one byte. The branch is predicted, so the next field need not wait. */
    private static long readSmall(ByteReader from) {
        long first = from.readByte();
        if (first < ONE_BYTE_VALUES) {
            return (first >>> 1) ^ -(first & 1);
        }
        from.seek(from.position() - 1);
        return from.readSigned();
    }

    private static void writeSmall(ByteWriter into, long value) {
        long zigzag = (value << 1) ^ (value >> (Long.SIZE - 1));
        if (Long.compareUnsigned(zigzag, ONE_BYTE_VALUES) < 0) {
            into.writeByte((int) zigzag);
        } else {
            into.writeUnsigned(zigzag);
        }
    }
}
