package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.budgets.ChangeBook;
import clickledger.core.ledger.budgets.SavedChanges;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.ledger.publish.PendingSums;
import clickledger.core.ledger.publish.Publisher;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.StateDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out, in log order and off the loop, what {@link Positions} has decided: it makes drafts into runs and chain
 * links, closes periods, and saves checkpoints. It may trail the log by a moment; see {@link #settled}.
 */
final class LedgerWriter {
    private static final int MAX_UNFINISHED_STEPS = 4;

    private final ReplicaContext context;
    private final RunStore store;
    private final RunSet runSet;
    private final Statements statements;
    private final ChangeBook changes;
    private final StepQueue publishing;
    private final StepQueue saving;

    /** Used off the loop, by one step of {@link #publishing} at a time. */
    private final PendingSums sums = new PendingSums();

    private Map<Integer, Chain> chains = new TreeMap<>();

    private long viewIndex = -1;
    private long drafts;

    private PendingSums.Load load = PendingSums.Load.NONE;
    private long lastCheckpointMs;

    LedgerWriter(ReplicaContext context, RunStore store, LedgerLimits limits, LedgerCheckpoint state) {
        this.context = context;
        this.store = store;
        publishing = new StepQueue(context.loop());
        saving = new StepQueue(context.loop());
        deleteOrphans(context, state);
        runSet = new RunSet(
                context,
                store,
                limits,
                state.runs(),
                Positions.lowestThroughMs(state.positions().sources()));
        changes = new ChangeBook(context, state.budgets());
        statements = new Statements(context, store, runSet, changes, limits);
        state.chains().forEach(chain -> chains.put(chain.period(), chain));
        state.statements().forEach(statements::restore);
        runSet.startMerges();
    }

    private static void deleteOrphans(ReplicaContext context, LedgerCheckpoint state) {
        Set<String> named =
                new HashSet<>(state.files().stream().map(FileRef::name).toList());
        context.files().list().stream().filter(name -> !named.contains(name)).forEach(context.files()::delete);
    }

    /** Sums deltas ahead of their publish, which spreads the work and frees their bytes. */
    void sum(List<byte[]> deltas) {
        long draftsBefore = drafts;
        publishing.add(() -> context.loop()
                .background(() -> {
                    deltas.forEach(sums::add);
                    return sums.load();
                })
                .thenAccept(summed -> load = drafts == draftsBefore ? summed : PendingSums.Load.NONE));
    }

    /** What has been summed for the next publish. It may trail. */
    PendingSums.Load load() {
        return load;
    }

    /** The drafts share a watermark, which holds only with all of them, so they become visible together. */
    void publish(long index, List<Draft> together) {
        load = PendingSums.Load.NONE;
        drafts++;
        publishing.add(() -> runSet.read(context.loop()::background, view -> publish(together, view.runs()))
                .thenAccept(made -> {
                    chains = new TreeMap<>(made.chains());
                    reportView(
                            index,
                            !together.getLast().adjustments().isEmpty(),
                            together.getLast().watermarkMs());
                    runSet.add(made.runs(), together.getLast().watermarkMs());
                }));
    }

    private record Published(List<SortedRun> runs, Map<Integer, Chain> chains) {}

    private Published publish(List<Draft> together, List<SortedRun> earlier) {
        List<SortedRun> runs = new ArrayList<>(earlier);
        Map<Integer, Chain> heads = chains;
        for (Draft draft : together) {
            Publisher.Result result = Publisher.publish(context, draft, sums, heads, runs, store);
            runs.add(result.run());
            heads = result.chains();
        }
        return new Published(runs.subList(earlier.size(), runs.size()), heads);
    }

    void moveWatermark(long index, long watermarkMs) {
        publishing.run(() -> {
            reportView(index, false, watermarkMs);
            runSet.show(watermarkMs);
        });
    }

    /**
     * A chain's head covers all of its period's entries so far, so a wrong one shows in every later view. The name follows from the
     * log alone, or a wrong replica would name its view otherwise and never be contradicted.
     */
    private void reportView(long index, boolean corrected, long watermarkMs) {
        viewIndex = index;
        context.report(StateDigest.ofOutput(
                index,
                Derived.LEDGER_RUN,
                (corrected ? "the corrected view" : "the view") + " at entry " + index,
                List.of(watermarkMs, List.copyOf(chains.values()))));
    }

    /** The log index that must be verified before the run set's present view is shown. */
    long viewIndex() {
        return viewIndex;
    }

    void close(int period, int edition, @Nullable CreditPostings credits) {
        publishing.run(() -> {
            statements.close(chains.getOrDefault(period, Chain.empty(period)), edition, credits);
            chains.remove(period);
        });
    }

    /** The chains of this period and the later ones go on from where they were closed. */
    void reopen(int period) {
        publishing.run(() -> statements.dropFrom(period).stream()
                .filter(chain -> chain.entries() > 0)
                .forEach(chain -> chains.put(chain.period(), chain)));
    }

    /** The head of the period's chain, which changes with any entry that is billed to it. Call it once {@link #settled}. */
    String headOf(int period) {
        return statements
                .chainOf(period)
                .orElseGet(() -> chains.getOrDefault(period, Chain.empty(period)))
                .head();
    }

    /** Saves the state after the log entry at {@code index}, once all earlier work is done. */
    void checkpoint(long index, Positions.Saved positions) {
        long startMs = context.loop().elapsedMs();
        Supplier<CompletableFuture<Optional<SavedChanges>>> fileChanges =
                changes.capture(context.spec().calendar().cutMs(positions.closedThrough()));
        publishing.run(() -> {
            List<Chain> chainsThen = List.copyOf(chains.values());
            Supplier<List<Statements.Saved>> statementsThen = statements.capture();
            saving.add(() -> runSet.flush(positions.publishes())
                    .thenCompose(runs -> fileChanges
                            .get()
                            .thenApply(filed -> new LedgerCheckpoint(
                                    positions, chainsThen, runs, statementsThen.get(), filed.orElse(null))))
                    .thenCompose(state -> context.loop()
                            .background(() -> new Checkpoint(index, Wire.encode(state), state.files()))
                            .thenCompose(context::save)
                            .thenRun(() -> lastCheckpointMs = context.loop().elapsedMs() - startMs)
                            .thenCompose(_ -> runSet.sweep(state.files())))
                    .thenCompose(_ -> changes.sweep()));
        });
    }

    /** Completes once the run set and the statements know of all that has been applied so far. */
    CompletableFuture<?> settled() {
        return publishing.settled();
    }

    /** Whether the leader should hold batches back, so that unfinished work stays bounded. */
    boolean lags() {
        return publishing.unfinished() >= MAX_UNFINISHED_STEPS || saving.unfinished() >= MAX_UNFINISHED_STEPS;
    }

    List<FileRef> filesThrough(int period) {
        Stream<FileRef> runs = runSet.saved().stream()
                .filter(run -> run.summary().lastPeriod() <= period)
                .map(RunSet.Saved::file);
        return Stream.concat(runs, statements.filesThrough(period)).toList();
    }

    /** Whether applying must pause. A leader holds batches back well before this, so only a replay gets here. */
    boolean isCongested() {
        return Math.max(publishing.unfinished(), saving.unfinished()) >= 2 * MAX_UNFINISHED_STEPS;
    }

    long lastCheckpointMs() {
        return lastCheckpointMs;
    }

    RunSet runSet() {
        return runSet;
    }

    ChangeBook changes() {
        return changes;
    }

    Statements statements() {
        return statements;
    }
}
