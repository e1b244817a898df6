package clickledger.core.credits;

import clickledger.core.credits.CreditRequests.Entries;
import clickledger.core.credits.CreditRequests.ListEntries;
import clickledger.core.credits.CreditRequests.Store;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.OrphanScanner.Presence;
import clickledger.core.replica.Query;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive credits in a history that a control replica has dropped, less the repeats that it had reversed, and their reversals.
 *
 * @param entries at least one
 * @param isCommitted whether they are from a checkpoint. A log's entry may have been cut short, or have come too late to count
 */
public record DroppedCredits(List<CreditEntry> entries, boolean isCommitted) implements OrphanScanner.Span {
    /** For the body of a log's entry, or a record of {@link #inState}. */
    public static Optional<DroppedCredits> in(Object change) {
        if (change instanceof Entries saved) {
            return Optional.of(new DroppedCredits(saved.unpack(), true));
        }
        List<CreditEntry> entries = new ArrayList<>();
        if (change instanceof CreditKeeper.Enter(long firstNumber, long stampMs, List<CreditKeeper.Batch> batches)) {
            for (CreditKeeper.Batch batch : batches) {
                GivenCredit.unpack(batch.credits())
                        .forEach(credit -> entries.add(
                                new CreditEntry(firstNumber + entries.size(), stampMs, batch.author(), credit)));
            }
        }
        return entries.isEmpty() ? Optional.empty() : Optional.of(new DroppedCredits(entries, false));
    }

    /** A record for each volume, and one for the rest. It leaves out what the state {@code kept} shows without its files. */
    public static List<Function<FileStore, List<byte[]>>> inState(byte @Nullable [] dropped, byte @Nullable [] kept) {
        CreditBook own = CreditBook.decode(dropped);
        CreditBook other = CreditBook.decode(kept);
        Set<CreditVolume> keptVolumes = Set.copyOf(other.filed().volumes());
        Set<CreditEntry> keptEntries = Set.copyOf(other.unfiled());
        Function<List<CreditEntry>, List<byte[]>> asRecord = all -> {
            List<CreditEntry> rest = all.stream()
                    .dropWhile(keptEntries::contains)
                    .filter(entry -> !own.unbilled().contains(entry.number()))
                    .toList();
            return rest.isEmpty() ? List.of() : List.of(Wire.encode(new Entries(CreditEntry.pack(rest), false)));
        };
        List<Function<FileStore, List<byte[]>>> groups = new ArrayList<>();
        for (CreditVolume volume : own.filed().volumes()) {
            if (!keptVolumes.contains(volume)) {
                groups.add(files -> asRecord.apply(volume.read(files, volume.firstNumber(), volume.endNumber())));
            }
        }
        groups.add(_ -> asRecord.apply(own.unfiled()));
        return groups;
    }

    @Override
    public long rows() {
        return entries.size();
    }

    @Override
    public boolean isProvenByLaterSpans() {
        return false;
    }

    /** An entry with the same number and stamp is of the same history. */
    @Override
    public CompletableFuture<Presence> findIn(OrphanScanner.Leader leader) {
        CreditEntry last = entries.getLast();
        return leader.ask(new ListEntries(Query.CLUSTER, null, null, last.number() - 1, 1))
                .thenApply(there -> there.unpack().contains(last) ? Presence.SAME_HERE : Presence.OTHER);
    }

    /** Each keeps its id and its author. */
    @Override
    public List<Request<?>> requests(FileStore files, boolean committed) {
        List<Request<?>> requests = new ArrayList<>();
        for (int from = 0, to = 1; to <= entries.size(); to++) {
            String author = entries.get(from).author();
            if (to == entries.size() || !entries.get(to).author().equals(author)) {
                List<GivenCredit> credits = entries.subList(from, to).stream()
                        .map(CreditEntry::credit)
                        .toList();
                requests.add(Store.of(author, credits, false));
                from = to;
            }
        }
        return requests;
    }
}
