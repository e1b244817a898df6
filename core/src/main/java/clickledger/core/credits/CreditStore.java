package clickledger.core.credits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Concern;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds one replica's {@link CreditBook}, and moves its full volumes to files, one step at a time and off the loop. A step that
 * fails stops only credits and checkpoints, and each of those tries it again.
 */
final class CreditStore {
    /** With so many full volumes in memory the leader waits, and with twice as many any replica does. */
    private static final int MAX_FULL_VOLUMES = 8;

    private final ReplicaContext context;
    private final List<CreditFiles> beingRead = new ArrayList<>();
    private CreditBook book;
    private CompletableFuture<?> lastStep = completedFuture(Done.DONE);

    CreditStore(ReplicaContext context, CreditBook book) {
        this.context = context;
        this.book = book;
    }

    CreditBook book() {
        return book;
    }

    void add(long stampMs, String author, List<GivenCredit> credits) {
        growTo(book.plus(stampMs, author, credits));
    }

    void reverse(long stampMs, List<CreditEntry> repeats) {
        growTo(book.reversing(stampMs, repeats));
    }

    private void growTo(CreditBook longer) {
        int before = volumes();
        book = longer;
        if (volumes() > before) {
            Futures.mayBeRefused(fileThrough(volumes()));
        }
    }

    void raiseFloor(long stampMs) {
        book = book.withFloor(stampMs);
    }

    /** Reads the book as it is now, where {@code runner} puts the work. Its files stay until that has ended. */
    <T> CompletableFuture<T> read(Function<Callable<T>, CompletableFuture<T>> runner, Function<BookReader, T> read) {
        CreditBook now = book;
        FileStore files = context.files();
        ClusterSpec spec = context.spec();
        CompletableFuture<T> result = runner.apply(() -> read.apply(new BookReader(now, files, spec)));
        beingRead.add(now.filed());
        context.loop().whenDone(result, (_, _) -> context.loop().execute(() -> beingRead.remove(now.filed())));
        return result;
    }

    /** Completes once more credits may be added. */
    CompletableFuture<?> room() {
        return book.full().size() < MAX_FULL_VOLUMES ? completedFuture(Done.DONE) : fileThrough(volumes());
    }

    boolean isCongested() {
        return book.full().size() >= 2 * MAX_FULL_VOLUMES && !lastStep.isDone();
    }

    /** The book as it is now, with all its full volumes in files. So the result follows from the log alone. */
    CompletableFuture<Concern.Saved> save() {
        CreditBook now = book;
        return fileThrough(volumes())
                .thenApply(filed -> new Concern.Saved(
                        new CreditBook(filed, List.of(), now.open(), now.floorMs(), now.unbilled()).encode(),
                        filed.refs()));
    }

    /** Deletes the runs that have been merged, unless a reader or the newest checkpoint needs them. */
    void sweep(List<FileRef> checkpointed) {
        if (book.filed().runs().isEmpty()) {
            return;
        }
        FileStore files = context.files();
        Futures.mayBeRefused(inTurn(() -> {
            Set<String> needed = Stream.concat(
                            checkpointed.stream(),
                            Stream.concat(Stream.of(book.filed()), beingRead.stream())
                                    .flatMap(filed -> filed.runs().stream())
                                    .map(IndexRun::file))
                    .map(FileRef::name)
                    .collect(Collectors.toSet());
            return onDisk(() -> {
                files.listWorkingFiles(IndexRun.PREFIX).stream()
                        .filter(name -> !needed.contains(name))
                        .forEach(files::delete);
                return Done.DONE;
            });
        }));
    }

    private int volumes() {
        return book.filed().volumes().size() + book.full().size();
    }

    private CompletableFuture<CreditFiles> fileThrough(int volumes) {
        return inTurn(() -> fileNext(volumes));
    }

    private CompletableFuture<CreditFiles> fileNext(int volumes) {
        CreditBook now = book;
        if (now.filed().volumes().size() == volumes) {
            return completedFuture(now.filed());
        }
        FileStore files = context.files();
        long hashKey = context.spec().hashKey();
        return onDisk(() -> now.filed().plus(files, hashKey, now.full().getFirst()))
                .thenCompose(filed -> {
                    book = book.afterFiling(filed);
                    return fileNext(volumes);
                });
    }

    private <T> CompletableFuture<T> onDisk(Supplier<T> work) {
        return context.loop().blocking(() -> {
            try {
                return work.get();
            } catch (UncheckedIOException | DamagedFileException e) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "the files of credits can't be written: " + e.getMessage());
            }
        });
    }

    private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result = lastStep.thenCompose(_ -> step.get());
        lastStep = result.handle((_, _) -> Done.DONE);
        return result;
    }
}
