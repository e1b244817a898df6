package clickledger.core.ledger.shard;

import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.ChangeBook;
import clickledger.core.ledger.budgets.DroppedChanges;
import clickledger.core.ledger.budgets.SavedChanges;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a ledger replica has dropped. Its only rows are budget changes, since the recount mends all else. */
final class LedgerOrphanScanner implements OrphanScanner {
    private static final Set<String> WITH_ROWS = Stream.of(
                    LedgerCommand.EnterChanges.class, BudgetRequests.Changes.class)
            .map(type -> type.getAnnotation(Format.class).value())
            .collect(Collectors.toUnmodifiableSet());

    @Override
    public Optional<Span> decode(byte[] record) {
        if (!WITH_ROWS.contains(Header.read(record, 0).id())) {
            return Optional.empty();
        }
        Object decoded = Wire.decode(record, Object.class);
        return Optional.of(
                decoded instanceof LedgerCommand.EnterChanges(ChangeBook.Entry entry)
                        ? DroppedChanges.in(entry)
                        : DroppedChanges.in((BudgetRequests.Changes) decoded));
    }

    @Override
    public List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next) {
        SavedChanges own = LedgerReplica.budgetChanges(dropped);
        return own == null
                ? List.of()
                : DroppedChanges.inState(own, next == null ? null : LedgerReplica.budgetChanges(next));
    }
}
