package clickledger.storage.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import clickledger.core.ids.ClickFilter;
import clickledger.core.ids.Decision;
import clickledger.core.ids.KnownClick;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Verdict;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the rows that {@link RowWriter} packed, from the start of a group. */
final class RowCursor {
    private static final int VERDICT_TEXTS = 4;

    private final ByteReader reader;
    private final byte[] bytes;
    private int flags;
    private long stampMs;
    private int bodyStart;
    private long advertiserId;
    private long adId;
    private long eventTimeMs;
    private long costMicros;
    private int sourceNumberOrLength;
    private int sourceEnd;

    RowCursor(byte[] bytes, int offset, int end) {
        this.bytes = bytes;
        reader = new ByteReader(bytes, offset, end);
    }

    boolean next() {
        if (!reader.hasMore()) {
            return false;
        }
        flags = reader.readByte();
        if (has(RowWriter.HAS_STAMP)) {
            stampMs = reader.readUnsigned();
        }
        bodyStart = reader.position();
        if (isVerdict()) {
            skipVerdict();
        } else {
            readAttempt();
        }
        return true;
    }

    RowCursor skip(int rows) {
        for (int i = 0; i < rows; i++) {
            if (!next()) {
                throw new IllegalStateException("a row is missing from its group");
            }
        }
        return this;
    }

    /** Visits the rows that are left, of which the next has this position. */
    void scan(long firstPosition, byte[][] sources, RawSegment.Visitor visitor) {
        ByteWriter raw = new ByteWriter(1024);
        for (long position = firstPosition; next(); position++) {
            if (isVerdict()) {
                visitor.verdict(position, stampMs, toVerdict());
            } else {
                raw.truncate(0);
                copyAttempt(sources, raw);
                AttemptRows attempt = new AttemptRows(raw.array(), 0, raw.size());
                attempt.next();
                visitor.attempt(position, stampMs, attempt);
            }
        }
    }

    long stampMs() {
        return stampMs;
    }

    boolean isVerdict() {
        return kind() == RowWriter.VERDICT;
    }

    Decision decision() {
        return switch (kind()) {
            case RowWriter.CLICK -> Decision.CLICK;
            case RowWriter.DUPLICATE -> Decision.DUPLICATE;
            default -> Decision.INVALID;
        };
    }

    /** Compares the attempt's id with the packed id at {@code offset}, exactly. */
    boolean hasId(byte[] packed, int offset) {
        int length = ClickIds.packedLength(packed, offset);
        return bytes[bodyStart] == packed[offset]
                && Arrays.equals(bytes, bodyStart, bodyStart + length, packed, offset, offset + length);
    }

    /** Whether the filter wants this attempt. {@code source} is the filter's, as UTF-8. */
    boolean matches(ClickFilter filter, byte @Nullable [] source, byte[][] sources) {
        if (!filter.matchesTime(eventTimeMs) || !filter.matchesAdvertiser(advertiserId) || !filter.matchesAd(adId)) {
            return false;
        }
        if (source == null || has(RowWriter.NUMBERED_SOURCE)) {
            return source == null || Arrays.equals(source, sources[sourceNumberOrLength]);
        }
        return has(RowWriter.INLINE_SOURCE)
                && Arrays.equals(source, 0, source.length, bytes, sourceEnd - sourceNumberOrLength, sourceEnd);
    }

    /** The click that this valid attempt is, or repeats. */
    KnownClick click() {
        if (kind() == RowWriter.CLICK) {
            return new KnownClick(advertiserId, adId, eventTimeMs, costMicros, stampMs, stampMs);
        }
        ByteReader rest = new ByteReader(bytes, sourceEnd, bytes.length);
        long clickStampMs = stampMs - rest.readUnsigned();
        if (!has(RowWriter.HAS_CLICK_FIELDS)) {
            return new KnownClick(advertiserId, adId, eventTimeMs, costMicros, clickStampMs, stampMs);
        }
        rest.readUnsigned();
        return new KnownClick(
                rest.readUnsigned(),
                rest.readUnsigned(),
                stampMs - rest.readSigned(),
                rest.readUnsigned(),
                clickStampMs,
                stampMs);
    }

    /** Appends the attempt in the form of {@link AttemptRows}, as it arrived. */
    void copyAttempt(byte[][] sources, ByteWriter into) {
        into.write(bytes, bodyStart, ClickIds.packedLength(bytes, bodyStart));
        into.writeUnsigned(advertiserId);
        into.writeUnsigned(adId);
        into.writeUnsigned(eventTimeMs);
        into.writeUnsigned(costMicros);
        if (has(RowWriter.NUMBERED_SOURCE)) {
            byte[] source = sources[sourceNumberOrLength];
            into.writeUnsigned(source.length + 1L);
            into.write(source, 0, source.length);
        } else if (has(RowWriter.INLINE_SOURCE)) {
            into.writeUnsigned(sourceNumberOrLength + 1L);
            into.write(bytes, sourceEnd - sourceNumberOrLength, sourceNumberOrLength);
        } else {
            into.writeUnsigned(0);
        }
    }

    Attempt toAttempt(byte[][] sources) {
        ByteWriter packed = new ByteWriter(64);
        copyAttempt(sources, packed);
        AttemptRows row = new AttemptRows(packed.array(), 0, packed.size());
        row.next();
        return row.toAttempt();
    }

    Verdict toVerdict() {
        ByteReader body = new ByteReader(bytes, bodyStart, bytes.length);
        String verdictId = requireNonNull(text(body));
        String clickId = requireNonNull(text(body));
        String reason = text(body);
        String author = requireNonNull(text(body));
        Long eventTime = has(RowWriter.HAS_EVENT_TIME) ? stampMs - body.readSigned() : null;
        Verdict.Action action = has(RowWriter.RETRACTS) ? Verdict.Action.RETRACT : Verdict.Action.VOID;
        return new Verdict(verdictId, clickId, action, reason, eventTime, author);
    }

    private void readAttempt() {
        reader.seek(bodyStart + ClickIds.packedLength(bytes, bodyStart));
        advertiserId = reader.readUnsigned();
        adId = reader.readUnsigned();
        eventTimeMs = stampMs - reader.readSigned();
        costMicros = reader.readUnsigned();
        if (has(RowWriter.NUMBERED_SOURCE | RowWriter.INLINE_SOURCE)) {
            sourceNumberOrLength = (int) reader.readUnsigned();
            if (has(RowWriter.INLINE_SOURCE)) {
                reader.seek(reader.position() + sourceNumberOrLength);
            }
        }
        sourceEnd = reader.position();
        if (kind() == RowWriter.DUPLICATE) {
            for (int numbers = has(RowWriter.HAS_CLICK_FIELDS) ? 6 : 2; numbers > 0; numbers--) {
                reader.readUnsigned();
            }
        }
    }

    private void skipVerdict() {
        for (int i = 0; i < VERDICT_TEXTS; i++) {
            int length = Math.max(0, (int) reader.readUnsigned() - 1);
            reader.seek(reader.position() + length);
        }
        if (has(RowWriter.HAS_EVENT_TIME)) {
            reader.readUnsigned();
        }
    }

    private @Nullable String text(ByteReader body) {
        int length = (int) body.readUnsigned() - 1;
        if (length < 0) {
            return null;
        }
        body.seek(body.position() + length);
        return new String(bytes, body.position() - length, length, UTF_8);
    }

    private int kind() {
        return flags & RowWriter.KIND_MASK;
    }

    private boolean has(int flag) {
        return (flags & flag) != 0;
    }
}
