package clickledger.core.credits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.credits.CreditRequests.Entries;
import clickledger.core.credits.CreditRequests.Find;
import clickledger.core.credits.CreditRequests.ListEntries;
import clickledger.core.credits.CreditRequests.Recount;
import clickledger.core.credits.CreditRequests.Recounted;
import clickledger.core.credits.CreditRequests.Store;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.time.ClusterClock;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The control shard's ledger of credits and charges. One log orders them all, so an id is unique among all advertisers. */
public final class CreditKeeper implements Concern {
    public static final String NAME = "credits";

    private static final FairQueue.Limits TURNS = new FairQueue.Limits(4, 2, 1024, 3500);

    /** So many of the longest credits take under 1 MiB. */
    private static final int REVERSALS_AN_ENTRY = 100;

    sealed interface Entry {}

    /** Credits that the leader found to be new. It does nothing unless they were judged against all entries before {@code firstNumber}, and no more have come. */
    @Format(value = "credits.log.enter", since = 3)
    record Enter(long firstNumber, long stampMs, List<Batch> batches) implements Entry {}

    record Batch(String author, byte[] credits) {}

    /** No later entry is stamped before this, whatever its leader's clock says. */
    @Format(value = "credits.log.cut", since = 3)
    record Cut(long cutMs) implements Entry {}

    /** Entries that repeat an id, as a quorum's recount has found. Each gets one reversal, and neither is billed. */
    @Format(value = "credits.log.reverse", since = 4)
    record Reverse(long stampMs, byte[] repeats) implements Entry {}

    private record Recounting(Recount request, int unbilled, CompletableFuture<Recounted> result) {}

    private final ControlContext control;
    private final ReplicaContext context;
    private final ClusterClock clock;
    private final CreditStore store;
    private final CreditIntake intake;
    private final FairQueue queries;
    private @Nullable Recounting lastRecount;

    /** The latest cut that this replica has passed as leader. Those from before format version 3 are not in the log. */
    private long passedCutMs = Long.MIN_VALUE;

    public CreditKeeper(ControlContext control, byte @Nullable [] saved, ClusterClock clock) {
        this.control = control;
        this.context = control.replica();
        this.clock = clock;
        store = new CreditStore(context, CreditBook.decode(saved));
        intake = new CreditIntake(control, store, this::nextStampMs);
        queries = new FairQueue(context.loop(), TURNS);
    }

    /** Writes those of the lost files again that are runs of a saved state's index. */
    public static void rebuild(ClusterSpec spec, FileStore files, byte @Nullable [] saved, List<FileRef> lost) {
        CreditFiles filed = CreditBook.decode(saved).filed();
        for (IndexRun run : filed.runs()) {
            List<CreditVolume> sources = filed.volumes().subList(run.firstVolume(), run.firstVolume() + run.volumes());
            if (lost.contains(run.file()) && sources.stream().noneMatch(volume -> lost.contains(volume.file()))) {
                filed.rebuild(files, spec.hashKey(), run);
            }
        }
    }

    /** This leader bills nothing more to the period, or to earlier ones. */
    public void pass(int period) {
        passedCutMs = Math.max(passedCutMs, context.spec().calendar().cutMs(period));
    }

    /** Completes once no leader can bill more to the period. Says whether there has ever been a credit. */
    public CompletableFuture<Boolean> cut(int period) {
        pass(period);
        long cutMs = context.spec().calendar().cutMs(period);
        boolean needsEntry = store.book().isUnused() || store.book().floorMs() < cutMs;
        CompletableFuture<?> logged = needsEntry ? control.propose(new Cut(cutMs)) : completedFuture(Done.DONE);
        return logged.thenApply(_ -> store.book().endNumber() > 1);
    }

    /** What each ledger shard is to bill for a period that has been {@link #cut}. */
    public CompletableFuture<ByShard<CreditPostings>> postings(int period) {
        ShardMap map = context.shardMap();
        return store.read(context.loop()::blocking, book -> book.postings(period, map));
    }

    /** Reverses the entries of these numbers, which repeat an id. That is safe to repeat. */
    public CompletableFuture<?> reverse(List<Long> numbers) {
        CompletableFuture<?> logged = completedFuture(Done.DONE);
        for (List<Long> some : numbers.stream()
                .gather(Gatherers.windowFixed(REVERSALS_AN_ENTRY))
                .toList()) {
            logged = logged.thenCompose(_ -> store.room())
                    .thenCompose(_ -> store.read(
                            context.loop()::blocking,
                            book -> CreditEntry.pack(
                                    some.stream().map(book::entry).toList())))
                    .thenCompose(repeats -> control.propose(new Reverse(nextStampMs(), repeats)));
        }
        return logged;
    }

    @Override
    public Object apply(Object entry) {
        switch ((Entry) entry) {
            case Cut(long cutMs) -> store.raiseFloor(cutMs);
            case Reverse reverse -> store.reverse(reverse.stampMs(), CreditEntry.unpack(reverse.repeats()));
            case Enter enter -> {
                if (enter.firstNumber() != store.book().endNumber()) {
                    return false;
                }
                enter.batches()
                        .forEach(batch ->
                                store.add(enter.stampMs(), batch.author(), GivenCredit.unpack(batch.credits())));
            }
        }
        return true;
    }

    @Override
    public byte[] state() {
        return store.book().encode();
    }

    @Override
    public CompletableFuture<Saved> save() {
        return store.save();
    }

    @Override
    public void checkpointed(List<FileRef> files) {
        store.sweep(files);
    }

    @Override
    public boolean isCongested() {
        return store.isCongested();
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Store write ->
                clock.lagMs() == 0
                        ? judge(write)
                        : control.read(() -> requireTimely(write)).thenCompose(this::judge);
            case Find(String caller, String creditId) ->
                context.readBarrier()
                        .thenCompose(_ -> query(
                                caller,
                                book -> new Entries(
                                        CreditEntry.pack(
                                                book.find(Set.of(creditId)).toList()),
                                        false)));
            case ListEntries list ->
                context.readBarrier().thenCompose(_ -> query(list.caller(), book -> book.list(list)));
            case Recount recount -> recount(recount);
            default -> null;
        };
    }

    private CompletableFuture<CreditRequests.Outcomes> judge(Store write) {
        return write.preview() ? preview(write) : intake.add(write);
    }

    /** A day that has begun by the wall clock alone may well be right, so it is not rejected for good. Its request waits whole. */
    private Store requireTimely(Store write) {
        BillingCalendar calendar = context.spec().calendar();
        int today = calendar.periodOf(nextStampMs());
        int worldDay = calendar.periodOf(clock.worldMsOrRefuse());
        if (worldDay > today
                && GivenCredit.unpack(write.credits()).stream()
                        .map(GivenCredit::servicePeriod)
                        .anyMatch(day -> day != null && day > today && day <= worldDay)) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "a service_period is ahead of the cluster time, which is behind the machines' clocks;"
                            + " send it again, and have an operator run: clickledger clock");
        }
        return write;
    }

    private long nextStampMs() {
        return Math.max(
                clock.nowMsOrRefuse(), Math.max(passedCutMs, store.book().floorMs()));
    }

    private CompletableFuture<CreditRequests.Outcomes> preview(Store request) {
        BillingCalendar calendar = context.spec().calendar();
        return control.read(this::nextStampMs)
                .thenCompose(stampMs -> query(
                        request.author(),
                        book -> CreditJudge.judge(
                                        book, calendar, stampMs, List.of(GivenCredit.unpack(request.credits())))
                                .getFirst()
                                .outcomes()));
    }

    private <T> CompletableFuture<T> query(String caller, Function<BookReader, T> read) {
        return store.read(work -> queries.query(caller, work), read);
    }

    private CompletableFuture<Recounted> recount(Recount request) {
        BillingCalendar calendar = context.spec().calendar();
        if (store.book().floorMs() < calendar.cutMs(request.period())) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "it has not reached the cut of " + BillingCalendar.name(request.period())));
        }
        int unbilled = store.book().unbilled().size();
        if (lastRecount == null
                || lastRecount.unbilled() != unbilled
                || !lastRecount.request().equals(request)
                || lastRecount.result().isCompletedExceptionally()) {
            ShardMap map = context.shardMap();
            lastRecount = new Recounting(
                    request,
                    unbilled,
                    store.read(context.loop()::blocking, book -> CreditRecount.of(book, calendar, map, request)));
        }
        return lastRecount.result();
    }
}
