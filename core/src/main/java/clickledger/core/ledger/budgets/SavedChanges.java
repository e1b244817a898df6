package clickledger.core.ledger.budgets;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.function.Function;

/**
 * A ledger shard's budget changes in its checkpoint. They are all in files then, and no recount could rebuild them.
 *
 * @param last the newest change, packed
 */
public record SavedChanges(List<ChangeRun> runs, List<Zone> zones, byte[] last) {
    public List<FileRef> files() {
        return runs.stream().map(ChangeRun::file).toList();
    }

    BudgetChange lastChange() {
        return BudgetChange.unpack(last).getFirst();
    }

    /** Changes are only appended, so a later state has all of a history if it has its last. {@code holding} is asked for one file at most. */
    public boolean has(byte[] earlierLast, Function<FileRef, FileStore> holding) {
        BudgetChange change = BudgetChange.unpack(earlierLast).getFirst();
        for (ChangeRun run : runs) {
            if (change.number() <= run.lastNumber()) {
                KeyedCursor rows = run.open(holding.apply(run.file()), change.kind());
                return rows.seek(change.advertiserId(), change.id(), -change.number())
                        && BudgetChange.at(rows).equals(change);
            }
        }
        return false;
    }
}
