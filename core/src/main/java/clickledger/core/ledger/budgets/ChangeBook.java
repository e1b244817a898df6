package clickledger.core.ledger.budgets;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MergeTiers;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All budget changes of one ledger replica. Each checkpoint files the new ones and does the merges that are then due, so the files
 * follow from the log alone. Used on the loop.
 */
public final class ChangeBook {
    private static final MergeTiers<ChangeRun> TIERS = new MergeTiers<>(ChangeRun::firstFlush, ChangeRun::flushes);

    /** A checkpoint waits for its merges, so none may take more than seconds. */
    private static final long MAX_MERGED = 8_000_000;

    private final ReplicaContext context;
    private final List<UnfiledChanges> unfiled = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<List<ChangeRun>> beingRead = new ArrayList<>();
    private final List<FileRef> replaced = new ArrayList<>();
    private Map<String, BillingCalendar> calendars = Map.of();
    private List<ChangeRun> runs = List.of();
    private @Nullable BudgetChange last;
    private long checkpointed;

    /** What the leader found to be new. It does nothing unless they were judged against all changes before {@code firstNumber}, and no more have come. */
    public record Entry(long firstNumber, long stampMs, List<Zone> zones, byte[] changes) {}

    /** The stamp that an entry's changes got. */
    record Entered(long stampMs) {}

    public ChangeBook(ReplicaContext context, @Nullable SavedChanges saved) {
        this.context = context;
        if (saved != null) {
            runs = saved.runs();
            last = saved.lastChange();
            checkpointed = count();
            saved.zones().forEach(this::learn);
        }
    }

    /** No change is stamped before the watermark, so none reaches a period that may have been closed. */
    public Object apply(Entry entry, long watermarkMs) {
        if (entry.firstNumber() != count() + 1) {
            return Done.DONE;
        }
        entry.zones().forEach(this::learn);
        long stampMs = Math.max(entry.stampMs(), Math.max(watermarkMs, last == null ? 0 : last.stampMs()));
        for (BudgetChange judged : BudgetChange.unpack(entry.changes())) {
            long firstStampMs = judged.firstStampMs() == 0 ? stampMs : judged.firstStampMs();
            BudgetChange change = judged.entered(count() + 1, stampMs, firstStampMs, judged.author());
            if (count() == checkpointed) {
                unfiled.add(new UnfiledChanges(change));
            } else {
                unfiled.getLast().add(change);
            }
            last = change;
        }
        return new Entered(stampMs);
    }

    long count() {
        return last == null ? 0 : last.number();
    }

    public long sinceCheckpoint() {
        return count() - checkpointed;
    }

    /** Whether more changes must wait, so that memory stays bounded and checkpoints don't hold up the counts. */
    boolean lags() {
        return unfiled.size() > 2;
    }

    /** Starts a read of the changes as they are now. Their files stay until it has ended. */
    public <T> CompletableFuture<T> read(Function<ChangeView, CompletableFuture<T>> read) {
        List<ChangeRun> held = runs;
        CompletableFuture<T> result = read.apply(
                new ChangeView(context.files(), held, List.copyOf(unfiled), calendars, count(), Long.MAX_VALUE));
        if (!held.isEmpty()) {
            beingRead.add(held);
            context.loop().whenDone(result, (_, _) -> context.loop().execute(() -> beingRead.remove(held)));
        }
        return result;
    }

    /**
     * Notes the state for a checkpoint. The step files it, and gives nothing if there has never been a change. Steps must run in turn.
     *
     * @param closedMs the cut of the last closed period
     */
    public Supplier<CompletableFuture<Optional<SavedChanges>>> capture(long closedMs) {
        if (last == null) {
            return () -> completedFuture(Optional.empty());
        }
        byte[] lastThen = BudgetChange.pack(List.of(last));
        List<Zone> zonesThen = List.copyOf(zones);
        UnfiledChanges fresh = sinceCheckpoint() == 0 ? null : unfiled.getLast();
        checkpointed = count();
        return () ->
                file(fresh, closedMs).thenApply(filed -> Optional.of(new SavedChanges(filed, zonesThen, lastThen)));
    }

    /** Deletes the merged files that no read needs. Call it once the checkpoint of the last step is saved. */
    public CompletableFuture<?> sweep() {
        List<FileRef> unused = replaced.stream()
                .filter(file -> beingRead.stream()
                        .flatMap(List::stream)
                        .noneMatch(run -> run.file().equals(file)))
                .toList();
        replaced.removeAll(unused);
        return unused.isEmpty()
                ? completedFuture(Done.DONE)
                : context.loop().background(() -> {
                    unused.forEach(file -> context.files().delete(file.name()));
                    return Done.DONE;
                });
    }

    private record Filed(List<ChangeRun> runs, List<FileRef> replaced) {}

    private CompletableFuture<List<ChangeRun>> file(@Nullable UnfiledChanges fresh, long closedMs) {
        List<ChangeRun> before = runs;
        if (fresh == null && dueMerge(before, closedMs).isEmpty()) {
            return completedFuture(before);
        }
        return context.loop()
                .background(() -> file(context.files(), before, fresh, closedMs))
                .thenApply(filed -> {
                    runs = filed.runs();
                    replaced.addAll(filed.replaced());
                    unfiled.remove(fresh);
                    return runs;
                });
    }

    private static Filed file(FileStore store, List<ChangeRun> before, @Nullable UnfiledChanges fresh, long closedMs) {
        List<ChangeRun> all = new ArrayList<>(before);
        List<FileRef> merged = new ArrayList<>();
        if (fresh != null) {
            all.add(ChangeRun.write(
                    store,
                    fresh,
                    all.isEmpty()
                            ? 0
                            : all.getLast().firstFlush() + all.getLast().flushes()));
        }
        for (List<ChangeRun> group = dueMerge(all, closedMs); !group.isEmpty(); group = dueMerge(all, closedMs)) {
            int at = all.indexOf(group.getFirst());
            all.removeAll(group);
            all.add(at, ChangeRun.merge(store, group));
            group.forEach(run -> merged.add(run.file()));
        }
        return new Filed(List.copyOf(all), merged);
    }

    /** A close scans the runs that have its period's changes, so those never join older ones before it. */
    private static List<ChangeRun> dueMerge(List<ChangeRun> runs, long closedMs) {
        return TIERS.groups(runs).stream()
                .filter(group -> group.stream().mapToLong(ChangeRun::changes).sum() <= MAX_MERGED)
                .filter(group -> group.getFirst().firstStampMs() >= closedMs
                        || group.getLast().lastStampMs() < closedMs)
                .findFirst()
                .orElse(List.of());
    }

    private void learn(Zone zone) {
        if (!calendars.containsKey(zone.name())) {
            zones.add(zone);
            Map<String, BillingCalendar> more = new HashMap<>(calendars);
            more.put(zone.name(), zone.calendar());
            calendars = more;
        }
    }
}
