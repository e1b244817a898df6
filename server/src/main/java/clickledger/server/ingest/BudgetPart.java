package clickledger.server.ingest;

import clickledger.core.ledger.budgets.BudgetChange;
import java.util.ArrayList;
import java.util.List;

/** A request's budget changes, which may be for any ledger shards. */
final class BudgetPart extends ItemGroup {
    private static final int MOST_BYTES_AN_ITEM = 128;

    private final List<BudgetChange> changes = new ArrayList<>();

    BudgetPart() {
        super(0);
    }

    void add(int index, BudgetChange change) {
        addIndex(index);
        changes.add(change);
    }

    BudgetChange change(int item) {
        return changes.get(item);
    }

    @Override
    int bytes() {
        return changes.size() * MOST_BYTES_AN_ITEM;
    }
}
