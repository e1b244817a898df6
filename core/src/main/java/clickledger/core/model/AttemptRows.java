package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.Varints;
import java.util.List;

/**
 * A cursor over packed attempts: the form in which they leave the gateway and lie in the log. A row is the {@link
 * ClickIds packed id}; then advertiser, ad, event time and cost as variable-length integers; then the source's length
 * plus one (0 for none) and its UTF-8. Rows stand alone, so batches are joined by concatenation.
 */
public final class AttemptRows {
    /** The source length of a row that has no source. */
    public static final int NO_SOURCE = -1;

    private final ByteReader reader;
    private int start;
    private long advertiserId;
    private long adId;
    private long eventTimeMs;
    private long costMicros;
    private int sourceLength;

    public AttemptRows(byte[] rows) {
        this(rows, 0, rows.length);
    }

    public AttemptRows(byte[] rows, int offset, int end) {
        reader = new ByteReader(rows, offset, end);
    }

    public static void append(
            ByteWriter rows,
            byte[] clickId,
            int clickIdLength,
            long advertiserId,
            long adId,
            long eventTimeMs,
            long costMicros,
            byte[] source,
            int sourceLength) {
        ClickIds.pack(clickId, 0, clickIdLength, rows);
        appendAfterId(rows, advertiserId, adId, eventTimeMs, costMicros, source, 0, sourceLength);
    }

    /** Ends the row whose packed id was written last. */
    public static void appendAfterId(
            ByteWriter rows,
            long advertiserId,
            long adId,
            long eventTimeMs,
            long costMicros,
            byte[] source,
            int sourceOffset,
            int sourceLength) {
        rows.writeUnsigned(advertiserId);
        rows.writeUnsigned(adId);
        rows.writeUnsigned(eventTimeMs);
        rows.writeUnsigned(costMicros);
        rows.writeUnsigned(sourceLength + 1L);
        rows.write(source, sourceOffset, Math.max(0, sourceLength));
    }

    public static byte[] pack(List<Attempt> attempts) {
        ByteWriter rows = new ByteWriter(64);
        for (Attempt attempt : attempts) {
            String text = attempt.source();
            byte[] source = text == null ? new byte[0] : text.getBytes(UTF_8);
            append(
                    rows,
                    attempt.clickId().getBytes(US_ASCII),
                    attempt.clickId().length(),
                    attempt.advertiserId(),
                    attempt.adId(),
                    attempt.eventTimeMs(),
                    attempt.costMicros(),
                    source,
                    text == null ? NO_SOURCE : source.length);
        }
        return rows.toArray();
    }

    /** Moves to the next row, if there is one. */
    public boolean next() {
        if (!reader.hasMore()) {
            return false;
        }
        start = reader.position();
        int fields = start + idLength();
        if (fields > array().length - Varints.SCANNED_BYTES - Long.BYTES || !readAtOnce(fields)) {
            readInTurn(fields);
        }
        return true;
    }

    /**
     * Finds where the integers end before it reads any, so that the next row need not wait for each. It
     * gives up if one of them is long.
     */
    private boolean readAtOnce(int at) {
        byte[] bytes = array();
        int ends = Varints.endsFrom(bytes, at);
        int ad = Integer.numberOfTrailingZeros(ends) + 1;
        ends &= ends - 1;
        int time = Integer.numberOfTrailingZeros(ends) + 1;
        ends &= ends - 1;
        int cost = Integer.numberOfTrailingZeros(ends) + 1;
        ends &= ends - 1;
        int source = Integer.numberOfTrailingZeros(ends) + 1;
        int longest = (ad - 1) | (time - ad - 1) | (cost - time - 1) | (source - cost - 1);
        if (source > Varints.SCANNED_BYTES || longest >= Long.BYTES || bytes[at + source] < 0) {
            return false;
        }
        advertiserId = Varints.valueAt(bytes, at);
        adId = Varints.valueAt(bytes, at + ad);
        eventTimeMs = Varints.valueAt(bytes, at + time);
        costMicros = Varints.valueAt(bytes, at + cost);
        sourceLength = bytes[at + source] - 1;
        reader.seek(at + source + 1 + Math.max(0, sourceLength));
        return true;
    }

    private void readInTurn(int at) {
        reader.seek(at);
        advertiserId = reader.readUnsigned();
        adId = reader.readUnsigned();
        eventTimeMs = reader.readUnsigned();
        costMicros = reader.readUnsigned();
        sourceLength = (int) reader.readUnsigned() - 1;
        reader.seek(reader.position() + Math.max(0, sourceLength));
    }

    /** Makes {@link #next} read the row that starts at {@code offset}. */
    public void seek(int offset) {
        reader.seek(offset);
    }

    /** The size of the rows that {@link #next} has not read yet. */
    public int remainingBytes() {
        return reader.remaining();
    }

    public byte[] array() {
        return reader.array();
    }

    /** Where the row, and so its packed id, starts. */
    public int start() {
        return start;
    }

    public int end() {
        return reader.position();
    }

    public int idLength() {
        return ClickIds.packedLength(array(), start);
    }

    public long advertiserId() {
        return advertiserId;
    }

    public long adId() {
        return adId;
    }

    public long eventTimeMs() {
        return eventTimeMs;
    }

    public long costMicros() {
        return costMicros;
    }

    /** The source is the last bytes of the row. */
    public int sourceLength() {
        return sourceLength;
    }

    public Attempt toAttempt() {
        String source =
                sourceLength == NO_SOURCE ? null : new String(array(), end() - sourceLength, sourceLength, UTF_8);
        return new Attempt(ClickIds.unpack(array(), start), advertiserId, adId, eventTimeMs, costMicros, source);
    }
}
