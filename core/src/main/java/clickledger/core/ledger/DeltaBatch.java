package clickledger.core.ledger;

import clickledger.core.io.Since;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One ledger shard's part of a click shard's batch.
 *
 * @param number 1, 2, 3 and so on for each source, with no gaps
 * @param throughMs every change stamped before this time is in this batch or an earlier one
 * @param endPosition the position that the source's next attempt or verdict takes after this batch, by which a
 *     revision's causes are found in the archive
 * @param rows packed {@link DeltaRows} of turn 0
 * @param turns the rows of later turns, or null if there are none
 * @param check of the first three, from its sender to the replicas that apply it; 0 if it has none
 */
public record DeltaBatch(
        long number,
        long throughMs,
        long endPosition,
        byte[] rows,
        @Since(2) @Nullable List<Turn> turns,
        @Since(2) long check) {
    /** Bounds {@link #bytes}, since a batch must fit into one log entry. */
    public static final int MAX_ROW_BYTES = 12 << 20;

    private static final int TURN_OVERHEAD_BYTES = 32;

    /**
     * Voids and reinstatements that must be entered after those of all lower turns. Within one turn a click is at most
     * voided and then reinstated, which is the order of a publish's entries.
     */
    public record Turn(long number, byte[] rows) {}

    public DeltaBatch(long number, long throughMs, long endPosition, byte[] rows) {
        this(number, throughMs, endPosition, rows, null);
    }

    public DeltaBatch(long number, long throughMs, long endPosition, byte[] rows, @Nullable List<Turn> turns) {
        this(number, throughMs, endPosition, rows, turns, 0);
    }

    public DeltaBatch withTurns(List<Turn> later) {
        return new DeltaBatch(number, throughMs, endPosition, rows, later.isEmpty() ? null : later, check);
    }

    public DeltaBatch withCheck() {
        return new DeltaBatch(number, throughMs, endPosition, rows, turns, rightCheck());
    }

    public boolean failsItsCheck() {
        return check != 0 && check != rightCheck();
    }

    private long rightCheck() {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(number)
                .putLong(throughMs)
                .putLong(endPosition)
                .flip());
        return crc.getValue() + 1;
    }

    public List<Turn> laterTurns() {
        return turns == null ? List.of() : turns;
    }

    /** Of all its rows. */
    public long bytes() {
        long bytes = rows.length;
        for (Turn turn : laterTurns()) {
            bytes += TURN_OVERHEAD_BYTES + turn.rows().length;
        }
        return bytes;
    }
}
