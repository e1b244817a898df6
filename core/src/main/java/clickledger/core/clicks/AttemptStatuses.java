package clickledger.core.clicks;

import clickledger.blocks.ByteWriter;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import java.util.function.IntPredicate;

/** Gives an entry's attempts their statuses, a run at a time. As a predicate it tells the latest run's clicks. */
final class AttemptStatuses implements IntPredicate {
    private final byte[] run = new byte[AttemptColumns.CAPACITY];
    private final ByteWriter all = new ByteWriter(64);

    /** Starts an entry. */
    void start() {
        all.truncate(0);
    }

    void judge(AttemptColumns rows, int[] duplicates, long stampMs, Tally tally) {
        for (int row = 0; row < rows.size(); row++) {
            ItemStatus validity = ClickRules.validity(rows.eventTimeMs(row), rows.isBackfilled(row), stampMs);
            run[row] = validity.code();
            tally.invalid += validity == ItemStatus.ACCEPTED ? 0 : 1;
        }
        for (int row : duplicates) {
            run[row] = ItemStatus.DUPLICATE.code();
        }
        tally.duplicates += duplicates.length;
        all.write(run, 0, rows.size());
    }

    @Override
    public boolean test(int row) {
        return run[row] == ItemStatus.ACCEPTED.code();
    }

    /** Of a row of the latest run. */
    ItemStatus of(int row) {
        return ItemStatus.of(run[row]);
    }

    byte[] all() {
        return all.toArray();
    }
}
