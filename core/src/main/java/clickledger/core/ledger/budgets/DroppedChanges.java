package clickledger.core.ledger.budgets;

import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Budget changes in a history that a ledger replica has dropped.
 *
 * @param changes at least one, in order of number
 * @param isCommitted whether they are from a checkpoint. A log's entry may have been cut short, or have come too late to count
 */
public record DroppedChanges(List<BudgetChange> changes, boolean isCommitted) implements OrphanScanner.Span {
    private static final int CHANGES_A_RECORD = 10_000;

    public static DroppedChanges in(ChangeBook.Entry entry) {
        List<BudgetChange> changes = new ArrayList<>();
        BudgetChange.unpack(entry.changes())
                .forEach(change ->
                        changes.add(change.entered(entry.firstNumber() + changes.size(), 0, 0, change.author())));
        return new DroppedChanges(changes, false);
    }

    /** For a record of {@link #inState}. */
    public static DroppedChanges in(BudgetRequests.Changes saved) {
        return new DroppedChanges(
                saved.unpack().stream()
                        .sorted(Comparator.comparingLong(BudgetChange::number))
                        .toList(),
                true);
    }

    /** Records of the runs that the state {@code kept} doesn't have, in groups that are read on demand. */
    public static List<Function<FileStore, List<byte[]>>> inState(SavedChanges dropped, @Nullable SavedChanges kept) {
        List<Function<FileStore, List<byte[]>>> groups = new ArrayList<>();
        for (ChangeRun run : dropped.runs()) {
            int parts =
                    kept != null && kept.runs().contains(run) ? 0 : (int) Math.ceilDiv(run.changes(), CHANGES_A_RECORD);
            for (Kind kind : Kind.values()) {
                // A key's older changes come later in its table, and must be sent first.
                for (int part = parts - 1; part >= 0; part--) {
                    int number = part;
                    groups.add(files -> asRecords(run.open(files, kind).part(number, parts, BudgetChange::at)));
                }
            }
        }
        return groups;
    }

    private static List<byte[]> asRecords(List<BudgetChange> changes) {
        return changes.isEmpty()
                ? List.of()
                : List.of(Wire.encode(new BudgetRequests.Changes(BudgetChange.pack(changes))));
    }

    @Override
    public long rows() {
        return changes.size();
    }

    @Override
    public boolean isProvenByLaterSpans() {
        return false;
    }

    /** A change with the same number and stamp is of the same history. A log's entry doesn't know its stamp. */
    @Override
    public CompletableFuture<OrphanScanner.Presence> findIn(OrphanScanner.Leader leader) {
        BudgetChange last = changes.getLast();
        return leader.ask(new BudgetRequests.ListChanges(last.kind(), last.advertiserId(), last.id(), last.number(), 1))
                .thenApply(there -> there.unpack().stream()
                                .map(found -> isCommitted ? found : found.entered(found.number(), 0, 0, found.author()))
                                .anyMatch(last::equals)
                        ? OrphanScanner.Presence.SAME_HERE
                        : OrphanScanner.Presence.OTHER);
    }

    /** Each keeps its version and its author, and gets a new stamp. */
    @Override
    public List<Request<?>> requests(FileStore files, boolean committed) {
        List<Request<?>> requests = new ArrayList<>();
        for (int from = 0, to = 1; to <= changes.size(); to++) {
            String author = changes.get(from).author();
            if (to == changes.size() || !changes.get(to).author().equals(author)) {
                requests.add(BudgetRequests.Store.of(author, changes.subList(from, to), false));
                from = to;
            }
        }
        return requests;
    }
}
