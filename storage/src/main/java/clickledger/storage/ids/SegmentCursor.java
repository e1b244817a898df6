package clickledger.storage.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Verdict;
import org.jspecify.annotations.Nullable;

/** Reads the rows that release 0.1.0 packed into a {@link RowsFile}. */
final class SegmentCursor {
    // The flags of any row, beside its kind; of an attempt; and of a verdict.
    private static final int HAS_STAMP = 4;

    private static final int HAS_CLICK_FIELDS = 8;
    private static final int NUMBERED_SOURCE = 16;
    private static final int INLINE_SOURCE = 32;

    private static final int RETRACTS = 8;
    private static final int HAS_EVENT_TIME = 16;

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

    SegmentCursor(byte[] bytes, int offset, int end) {
        this.bytes = bytes;
        reader = new ByteReader(bytes, offset, end);
    }

    boolean next() {
        if (!reader.hasMore()) {
            return false;
        }
        flags = reader.readByte();
        if (has(HAS_STAMP)) {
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

    boolean isVerdict() {
        return kind() == RowMarks.VERDICT;
    }

    /** Appends the attempt in the form of {@link AttemptRows}, as it arrived. */
    void copyAttempt(byte[][] sources, ByteWriter into) {
        into.write(bytes, bodyStart, ClickIds.packedLength(bytes, bodyStart));
        into.writeUnsigned(advertiserId);
        into.writeUnsigned(adId);
        into.writeUnsigned(eventTimeMs);
        into.writeUnsigned(costMicros);
        if (has(NUMBERED_SOURCE)) {
            byte[] source = sources[sourceNumberOrLength];
            into.writeUnsigned(source.length + 1L);
            into.write(source, 0, source.length);
        } else if (has(INLINE_SOURCE)) {
            into.writeUnsigned(sourceNumberOrLength + 1L);
            into.write(bytes, sourceEnd - sourceNumberOrLength, sourceNumberOrLength);
        } else {
            into.writeUnsigned(0);
        }
    }

    Verdict toVerdict() {
        ByteReader body = new ByteReader(bytes, bodyStart, bytes.length);
        String verdictId = requireNonNull(text(body));
        String clickId = requireNonNull(text(body));
        String reason = text(body);
        String author = requireNonNull(text(body));
        Long eventTime = has(HAS_EVENT_TIME) ? stampMs - body.readSigned() : null;
        Verdict.Action action = has(RETRACTS) ? Verdict.Action.RETRACT : Verdict.Action.VOID;
        return new Verdict(verdictId, clickId, action, reason, eventTime, author);
    }

    private void readAttempt() {
        reader.seek(bodyStart + ClickIds.packedLength(bytes, bodyStart));
        advertiserId = reader.readUnsigned();
        adId = reader.readUnsigned();
        eventTimeMs = stampMs - reader.readSigned();
        costMicros = reader.readUnsigned();
        if (has(NUMBERED_SOURCE | INLINE_SOURCE)) {
            sourceNumberOrLength = (int) reader.readUnsigned();
            if (has(INLINE_SOURCE)) {
                reader.seek(reader.position() + sourceNumberOrLength);
            }
        }
        sourceEnd = reader.position();
        if (kind() == RowMarks.DUPLICATE) {
            for (int numbers = has(HAS_CLICK_FIELDS) ? 6 : 2; numbers > 0; numbers--) {
                reader.readUnsigned();
            }
        }
    }

    private void skipVerdict() {
        for (int i = 0; i < VERDICT_TEXTS; i++) {
            int length = Math.max(0, (int) reader.readUnsigned() - 1);
            reader.seek(reader.position() + length);
        }
        if (has(HAS_EVENT_TIME)) {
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
        return RowMarks.kindOf(flags);
    }

    private boolean has(int flag) {
        return (flags & flag) != 0;
    }
}
