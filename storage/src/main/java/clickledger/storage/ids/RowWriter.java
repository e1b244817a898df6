package clickledger.storage.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.ids.Decision;
import clickledger.core.ids.KnownClick;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Verdict;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Packs a segment's rows, in the form that they have both in memory and in the rows file. {@link RowCursor} reads them,
 * and docs/internals/id-index.md describes them.
 */
final class RowWriter {
    /** A group's first row states its stamp, so reading can start at any group. */
    static final int GROUP_ROWS = 16;

    static final int KIND_MASK = 3;
    static final int INVALID = 0;
    static final int CLICK = 1;
    static final int DUPLICATE = 2;
    static final int VERDICT = 3;
    static final int HAS_STAMP = 4;
    static final int HAS_CLICK_FIELDS = 8;
    static final int NUMBERED_SOURCE = 16;
    static final int INLINE_SOURCE = 32;
    static final int RETRACTS = 8;
    static final int HAS_EVENT_TIME = 16;

    private final ByteWriter bytes;
    private final SourceDictionary sources = new SourceDictionary();
    private final int[] sourceNumbers = new int[AttemptColumns.CAPACITY];
    private int[] groupOffsets = new int[4];
    private int rows;
    private long lastStampMs;
    private @Nullable RowCursor lastRead;
    private int lastReadRow;

    RowWriter(int expectedBytes) {
        bytes = new ByteWriter(expectedBytes);
    }

    /** Numbers the sources of the attempts that are written next. */
    void numberSources(AttemptColumns attempts) {
        for (int row = 0; row < attempts.size(); row++) {
            int end = attempts.end(row);
            sourceNumbers[row] = attempts.sourceLength(row) == AttemptRows.NO_SOURCE
                    ? SourceDictionary.ABSENT
                    : sources.numberOf(attempts.array(), end - attempts.sourceLength(row), end);
        }
    }

    /**
     * @param click the click that a duplicate repeats
     * @param segmentsBack how far back a duplicate's previous valid attempt lies
     */
    void attempt(
            AttemptColumns attempts,
            int row,
            long stampMs,
            Decision decision,
            @Nullable KnownClick click,
            int segmentsBack) {
        byte[] packed = attempts.array();
        int sourceLength = attempts.sourceLength(row);
        int flags = kindOf(decision);
        if (sourceLength != AttemptRows.NO_SOURCE) {
            flags |= sourceNumbers[row] == SourceDictionary.ABSENT ? INLINE_SOURCE : NUMBERED_SOURCE;
        }
        boolean differs = click != null && differs(attempts, row, click);
        startRow(differs ? flags | HAS_CLICK_FIELDS : flags, stampMs);
        bytes.write(packed, attempts.start(row), ClickIds.packedLength(packed, attempts.start(row)));
        fields(
                attempts.advertiserId(row),
                attempts.adId(row),
                stampMs - attempts.eventTimeMs(row),
                attempts.costMicros(row));
        if ((flags & NUMBERED_SOURCE) != 0) {
            bytes.writeUnsigned(sourceNumbers[row]);
        } else if ((flags & INLINE_SOURCE) != 0) {
            bytes.writeUnsigned(sourceLength);
            bytes.write(packed, attempts.end(row) - sourceLength, sourceLength);
        }
        if (click != null) {
            bytes.writeUnsigned(stampMs - click.stampMs());
            bytes.writeUnsigned(segmentsBack);
            if (differs) {
                fields(click.advertiserId(), click.adId(), stampMs - click.eventTimeMs(), click.costMicros());
            }
        }
    }

    void verdict(Verdict verdict, long stampMs) {
        Long eventTimeMs = verdict.eventTimeMs();
        int action = verdict.action() == Verdict.Action.RETRACT ? RETRACTS : 0;
        startRow(VERDICT | action | (eventTimeMs == null ? 0 : HAS_EVENT_TIME), stampMs);
        text(verdict.verdictId());
        text(verdict.clickId());
        text(verdict.reason());
        text(verdict.author());
        if (eventTimeMs != null) {
            bytes.writeSigned(stampMs - eventTimeMs);
        }
    }

    int rows() {
        return rows;
    }

    int sizeBytes() {
        return bytes.size();
    }

    long memoryBytes() {
        return bytes.array().length + (long) Integer.BYTES * groupOffsets.length;
    }

    /** A cursor that stands on the row; don't move it. A duplicate asks for its row twice, so the last is kept. */
    RowCursor read(int row) {
        if (lastRead == null || row != lastReadRow) {
            lastRead = view().read(row);
            lastReadRow = row;
        }
        return lastRead;
    }

    /** The rows so far. Rows are only appended, so another thread may read the view while more are written. */
    PackedRows view() {
        return new PackedRows(bytes.array(), bytes.size(), groupOffsets, rows, sources.packed());
    }

    static int kindOf(Decision decision) {
        return switch (decision) {
            case INVALID -> INVALID;
            case CLICK -> CLICK;
            case DUPLICATE -> DUPLICATE;
        };
    }

    private static boolean differs(AttemptColumns attempts, int row, KnownClick click) {
        return attempts.advertiserId(row) != click.advertiserId()
                || attempts.adId(row) != click.adId()
                || attempts.eventTimeMs(row) != click.eventTimeMs()
                || attempts.costMicros(row) != click.costMicros();
    }

    private void startRow(int flags, long stampMs) {
        boolean startsGroup = rows % GROUP_ROWS == 0;
        if (startsGroup) {
            int group = rows / GROUP_ROWS;
            if (group == groupOffsets.length) {
                groupOffsets = Arrays.copyOf(groupOffsets, 2 * group);
            }
            groupOffsets[group] = bytes.size();
        }
        if (startsGroup || stampMs != lastStampMs) {
            bytes.writeByte(flags | HAS_STAMP);
            bytes.writeUnsigned(stampMs);
        } else {
            bytes.writeByte(flags);
        }
        lastStampMs = stampMs;
        rows++;
    }

    private void fields(long advertiserId, long adId, long ageMs, long costMicros) {
        bytes.writeUnsigned(advertiserId);
        bytes.writeUnsigned(adId);
        bytes.writeSigned(ageMs);
        bytes.writeUnsigned(costMicros);
    }

    private void text(@Nullable String text) {
        byte[] utf8 = text == null ? new byte[0] : text.getBytes(UTF_8);
        bytes.writeUnsigned(text == null ? 0 : utf8.length + 1);
        bytes.write(utf8, 0, utf8.length);
    }
}
