package clickledger.storage.runs;

import clickledger.core.io.FileStore;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.replica.Mends;
import java.util.function.Predicate;

/** Reaches the store's own seam for the simulation. */
public final class WrongRollUps {
    private WrongRollUps() {}

    /** A store whose roll-ups count an entry twice whenever {@code errs} says so. */
    public static RunStore store(FileStore files, Mends mends, Predicate<Row> errs) {
        return new PackedRunStore(files, mends, file -> new RollUps(file) {
            @Override
            void add(Row entry) {
                super.add(entry);
                if (errs.test(entry)) {
                    super.add(entry);
                }
            }
        });
    }
}
