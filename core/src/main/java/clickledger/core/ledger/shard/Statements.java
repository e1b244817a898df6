package clickledger.core.ledger.shard;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.Since;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.budgets.BudgetBasis;
import clickledger.core.ledger.budgets.BudgetCloser;
import clickledger.core.ledger.budgets.BudgetStatement;
import clickledger.core.ledger.budgets.ChangeBook;
import clickledger.core.ledger.budgets.ChangeView;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of closed periods. Each is written in the background, after the one before it, while publishing goes
 * on. It follows from entries that no longer change, so one that a checkpoint lacks is simply written again.
 */
final class Statements {

    private static final long FIRST_PAUSE_MS = 1000;
    private static final long LONGEST_PAUSE_MS = 600_000;
    private static final long ASK_TIMEOUT_MS = 5000;

    /** A held line is several objects, and takes as much memory as this many ads of a ranking. */
    private static final int ADS_PER_LINE = 4;

    private final ReplicaContext context;
    private final RunStore store;
    private final RunSet runSet;
    private final ChangeBook changes;
    private final StepQueue steps;
    private final int maxHeldLines;

    /** Why the statement that is being written was last thrown away. */
    private @Nullable String fault;
    /** From the cluster's first period on. */
    private final List<Closed> periods = new ArrayList<>();

    /**
     * A closed period. It has totals and a file once its statement is written.
     *
     * @param edition how often the shard had reopened periods before this close, so that no two statements share a name
     * @param credits null if it has none, or once the statement holds them
     * @param budgets the file of its {@link BudgetStatement}, if it has one
     */
    record Saved(
            Chain chain,
            @Nullable ClosedPeriod totals,
            @Nullable FileRef file,
            @Since(2) int edition,
            @Since(3) @Nullable CreditPostings credits,
            @Since(5) @Nullable FileRef budgets) {
        Stream<FileRef> files() {
            return Stream.of(file, budgets).filter(Objects::nonNull);
        }
    }

    record Written(
            ClosedPeriod totals,
            Statement statement,
            @Nullable BudgetStatement budgets) {}

    /**
     * It has either.
     *
     * @param isWrong whether a fault, if there is one, is in what was written
     */
    private record Attempt(@Nullable Written written, Optional<String> fault, boolean isWrong) {}

    /** {@code credits} is emptied once the statement is written. */
    private record Closed(
            Chain chain,
            int edition,
            AtomicReference<@Nullable CreditPostings> credits,
            CompletableFuture<Written> written) {
        Saved save() {
            if (written.state() != Future.State.SUCCESS) {
                return new Saved(chain, null, null, edition, credits.get(), null);
            }
            Written done = written.resultNow();
            return new Saved(
                    chain,
                    done.totals(),
                    done.statement().file(),
                    edition,
                    null,
                    done.budgets() == null ? null : done.budgets().file());
        }
    }

    Statements(ReplicaContext context, RunStore store, RunSet runSet, ChangeBook changes, LedgerLimits limits) {
        this.changes = changes;
        maxHeldLines = limits.heldAds() / ADS_PER_LINE;
        this.context = context;
        this.store = store;
        this.runSet = runSet;
        steps = new StepQueue(context.loop());
    }

    void restore(Saved saved) {
        if (saved.totals() == null || saved.file() == null) {
            close(saved.chain(), saved.edition(), saved.credits());
        } else {
            BudgetStatement budgets = saved.budgets() == null
                    ? null
                    : new BudgetStatement(
                            saved.chain().period(),
                            context.files(),
                            saved.budgets(),
                            Objects.requireNonNull(saved.totals().budgets()));
            Written written = new Written(saved.totals(), store.openStatement(saved.file()), budgets);
            periods.add(new Closed(
                    saved.chain(),
                    saved.edition(),
                    new AtomicReference<>(),
                    CompletableFuture.completedFuture(written)));
        }
    }

    /** Starts the next period's statement. The run set must show all of its entries. */
    void close(Chain chain, int edition, @Nullable CreditPostings credits) {
        Closed previous = periods.isEmpty() ? null : periods.getLast();
        Closed closed = new Closed(chain, edition, new AtomicReference<>(credits), new CompletableFuture<>());
        periods.add(closed);
        steps.add(() -> writeUntilRight(closed, previous, FIRST_PAUSE_MS));
    }

    /** Forgets the closes from this period on, and gives their chains. Their files are deleted at the next start. */
    List<Chain> dropFrom(int period) {
        List<Closed> tail = periods.subList(period - context.spec().firstPeriod(), periods.size());
        List<Closed> dropped = List.copyOf(tail);
        tail.clear();
        Refusal refusal = new Refusal(Refusal.Code.CONFLICT, context.shard() + " has opened the period again");
        dropped.forEach(closed -> closed.written().completeExceptionally(refusal));
        return dropped.stream().map(Closed::chain).toList();
    }

    /** Nothing if the period is not closed. */
    Optional<Chain> chainOf(int period) {
        int place = period - context.spec().firstPeriod();
        return place >= 0 && place < periods.size()
                ? Optional.of(periods.get(place).chain())
                : Optional.empty();
    }

    CompletableFuture<Written> of(int period) {
        CompletableFuture<Written> written =
                periods.get(period - context.spec().firstPeriod()).written();
        return written.isDone() || fault == null
                ? written
                : CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, fault));
    }

    /** Those up to a period whose own is written, oldest first. */
    List<Statement> through(int period) {
        return periods.subList(0, period - context.spec().firstPeriod() + 1).stream()
                .map(closed -> closed.written().resultNow().statement())
                .toList();
    }

    /** For the periods after the last whose statement is written. */
    BudgetBasis basis(View view, ChangeView ofChanges) {
        List<Written> written = periods.stream()
                .map(Closed::written)
                .takeWhile(each -> each.state() == Future.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .toList();
        int through = context.spec().firstPeriod() + written.size() - 1;
        return new BudgetBasis(
                context.spec().calendar(),
                view.runs(run -> run.lastPeriod() > through),
                ofChanges,
                through,
                written.stream().map(Written::budgets).filter(Objects::nonNull).toList(),
                maxHeldLines);
    }

    /** The periods that are closed now, with the statements that are written when the supplier is called. */
    Supplier<List<Saved>> capture() {
        List<Closed> now = List.copyOf(periods);
        return () -> now.stream().map(Closed::save).toList();
    }

    Stream<FileRef> filesThrough(int period) {
        return periods.stream()
                .filter(closed ->
                        closed.chain().period() <= period && closed.written().isDone())
                .flatMap(closed -> closed.save().files());
    }

    /** A wrong statement is never shown, and stops nothing but the seal. */
    private CompletableFuture<Done> writeUntilRight(Closed closed, @Nullable Closed previous, long pauseMs) {
        if (closed.written().isCompletedExceptionally()) {
            fault = null;
            return CompletableFuture.completedFuture(Done.DONE);
        }
        Chain chain = closed.chain();
        Written before = previous == null ? null : previous.written().resultNow();
        return runSet.lease()
                .withView(view -> changes.read(ofChanges -> {
                    BudgetBasis basis = basis(view, ofChanges);
                    return context.loop().longPass(() -> write(view, basis, closed, before));
                }))
                .exceptionally(Statements::lacksAFile)
                .thenCompose(attempt -> {
                    fault = attempt.fault()
                            .map(why -> "the statement of " + BillingCalendar.name(chain.period()) + " in "
                                    + context.shard() + " is being written again, since " + why)
                            .orElse(null);
                    if (fault == null) {
                        closed.written().complete(Objects.requireNonNull(attempt.written()));
                        closed.credits().set(null);
                        return CompletableFuture.completedFuture(Done.DONE);
                    }
                    if (attempt.isWrong()) {
                        context.mended(Derived.STATEMENT, fault);
                    }
                    if (attempt.isWrong() && pauseMs > FIRST_PAUSE_MS) {
                        stopIfAnotherHas(chain.period());
                    }
                    CompletableFuture<Done> paused = new CompletableFuture<>();
                    context.loop().schedule(pauseMs, () -> paused.complete(Done.DONE));
                    return paused.thenCompose(
                            _ -> writeUntilRight(closed, previous, Math.min(2 * pauseMs, LONGEST_PAUSE_MS)));
                });
    }

    /** Its cold disk may be away on every replica, so a restart would not help. The host hears of the file by itself. */
    private static Attempt lacksAFile(Throwable failure) {
        if (Refusal.unwrap(failure) instanceof DamagedFileException damage) {
            return new Attempt(null, Optional.of(String.valueOf(damage.getMessage())), false);
        }
        throw new CompletionException(Refusal.unwrap(failure));
    }

    /** Then the fault is this replica's alone. A stop passes on its lead, and repeated stops make it copy another's state. */
    private void stopIfAnotherHas(int period) {
        String day = BillingCalendar.name(period);
        for (int node : context.voters()) {
            if (node != context.node()) {
                context.loop()
                        .orStop(context.shards()
                                .callReplica(node, context.shard(), new ListSealedFiles(period), ASK_TIMEOUT_MS)
                                .handle((found, failure) -> {
                                    if (failure == null
                                            && fault != null
                                            && found.files().stream()
                                                    .anyMatch(
                                                            file -> file.name().startsWith(day))) {
                                        throw new IllegalStateException("it cannot write the statement of " + day
                                                + ", which node " + node + " has");
                                    }
                                    return Done.DONE;
                                }));
            }
        }
    }

    private Attempt write(View view, BudgetBasis basis, Closed closed, @Nullable Written before) {
        Chain chain = closed.chain();
        int edition = closed.edition();
        CreditPostings credits = closed.credits().get();
        Iterator<CreditPostings.Posting> postings = credits == null ? Collections.emptyIterator() : credits.postings();
        BillingCalendar calendar = context.spec().calendar();
        List<SortedRun> runs = view.runs(run -> run.mayBill(chain.period()));
        String name = BillingCalendar.name(chain.period()) + (edition == 0 ? "" : "-" + edition);
        try (Statement.Writer writer = store.writeStatement(name)) {
            BudgetStatement budgets = BudgetCloser.close(basis, chain.period(), name);
            ClosedPeriod totals = new Invoicer(
                            calendar, chain, runs, maxHeldLines, accountsOf(before), postings, budgets, writer)
                    .write();
            if (totals.entries() != chain.entries()) {
                return faulty("the period has " + totals.entries() + " stored entries, but " + chain.entries()
                        + " in its chain");
            }
            Statement statement = writer.finish();
            return new Attempt(
                    new Written(totals, statement, budgets),
                    StatementCheck.faultOf(statement, totals, calendar, runs, accountsOf(before)),
                    true);
        } catch (ArithmeticException
                | IllegalArgumentException
                | IllegalStateException
                | IndexOutOfBoundsException bug) {
            // The close is in the log, so a restart would meet this again, on every replica. A disk's failure does stop
            // this one.
            return faulty("writing it failed with " + bug);
        }
    }

    private static Attempt faulty(String why) {
        return new Attempt(null, Optional.of(why), true);
    }

    private static Iterator<Statement.Account> accountsOf(@Nullable Written written) {
        return written == null
                ? Collections.emptyIterator()
                : written.statement().accounts(0);
    }
}
