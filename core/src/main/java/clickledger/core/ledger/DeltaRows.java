package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.Varints;

/**
 * A cursor over packed deltas: the form in which counted clicks travel from a click shard to a ledger shard. A row is
 * six variable-length integers. Rows stand alone and may come in any order, and a key may repeat, so a sum that would
 * pass 64 bits is sent as two rows.
 */
public final class DeltaRows {
    /** A click arrived in time. */
    public static final int ON_TIME = 0;
    /** A click arrived more than a minute after its window ended. */
    public static final int LATE = 1;
    /** A click turned void. */
    public static final int VOID = 2;
    /** A void click counts again. */
    public static final int REINSTATE = 3;

    public static final int MIN_ROW_BYTES = 9;

    private static final int KIND_BITS = 2;
    private static final int DAY_MINUTES = 1440;

    /** A minute of four bytes, a period and kind of one, and a count of one; and a bit for each byte that ends one. */
    private static final int USUAL_MIDDLE_BYTES = 6;

    private static final int USUAL_MIDDLE_ENDS = 0b111_000;

    private final ByteReader reader;
    private long advertiserId;
    private long adId;
    private int minute;
    private long periodAndKind;
    private long count;
    private long costMicros;

    public DeltaRows(byte[] rows) {
        reader = new ByteReader(rows);
    }

    /**
     * Packs one row.
     *
     * @param minute the window, in minutes since 1970
     * @param count how many clicks changed in this way; never negative, whatever the kind
     * @param costMicros their cost; never negative
     */
    public static void append(
            ByteWriter rows,
            long advertiserId,
            long adId,
            int minute,
            int billingPeriod,
            int kind,
            long count,
            long costMicros) {
        rows.writeUnsigned(advertiserId);
        rows.writeUnsigned(adId);
        long periodAndKind = (long) (billingPeriod - minute / DAY_MINUTES) << KIND_BITS | kind;
        if (minute >>> 21 != 0 && (minute >>> 28 | periodAndKind >>> 6 | count >>> 7) == 0) {
            // The usual lengths, of four bytes, one and one, for which no integer has to be measured.
            int at = rows.extend(USUAL_MIDDLE_BYTES);
            byte[] bytes = rows.array();
            bytes[at] = (byte) (minute | 0x80);
            bytes[at + 1] = (byte) (minute >>> 7 | 0x80);
            bytes[at + 2] = (byte) (minute >>> 14 | 0x80);
            bytes[at + 3] = (byte) (minute >>> 21);
            bytes[at + 4] = (byte) (periodAndKind << 1);
            bytes[at + 5] = (byte) count;
        } else {
            rows.writeUnsigned(minute);
            rows.writeSigned(periodAndKind);
            rows.writeUnsigned(count);
        }
        rows.writeUnsigned(costMicros);
    }

    /** Moves to the next row, if there is one. */
    public boolean next() {
        if (!reader.hasMore()) {
            return false;
        }
        int at = reader.position();
        if (at > reader.array().length - 2 * Varints.SCANNED_BYTES || !readAtOnce(reader.array(), at)) {
            readInTurn();
        }
        return true;
    }

    /** Finds where the integers end before it reads any, so that none waits for another. It takes the usual lengths only. */
    private boolean readAtOnce(byte[] bytes, int at) {
        int ends = Varints.endsFrom(bytes, at);
        int ad = Integer.numberOfTrailingZeros(ends) + 1;
        int window = Integer.numberOfTrailingZeros(ends & (ends - 1)) + 1;
        int cost = window + USUAL_MIDDLE_BYTES;
        if (((ad - 1) | (window - ad - 1)) >= Long.BYTES
                || (ends >>> window & ((1 << USUAL_MIDDLE_BYTES) - 1)) != USUAL_MIDDLE_ENDS) {
            return false;
        }
        advertiserId = Varints.valueAt(bytes, at);
        adId = Varints.valueAt(bytes, at + ad);
        minute = (int) Varints.valueAt(bytes, at + window);
        long zigzag = bytes[at + cost - 2];
        periodAndKind = (zigzag >>> 1) ^ -(zigzag & 1);
        count = bytes[at + cost - 1];
        reader.seek(at + cost);
        costMicros = reader.readUnsigned();
        return true;
    }

    private void readInTurn() {
        advertiserId = reader.readUnsigned();
        adId = reader.readUnsigned();
        minute = (int) reader.readUnsigned();
        periodAndKind = reader.readSigned();
        count = reader.readUnsigned();
        costMicros = reader.readUnsigned();
    }

    public long advertiserId() {
        return advertiserId;
    }

    public long adId() {
        return adId;
    }

    public int minute() {
        return minute;
    }

    public int billingPeriod() {
        return minute / DAY_MINUTES + (int) (periodAndKind >> KIND_BITS);
    }

    public int kind() {
        return (int) periodAndKind & ((1 << KIND_BITS) - 1);
    }

    public long count() {
        return count;
    }

    public long costMicros() {
        return costMicros;
    }
}
