package clickledger.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.CopySegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.EntryReads.Entries;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.StoringReplica;
import clickledger.simulation.world.Interposer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Mistakes that such a system might have, put around the real replicas. The simulation must notice each. */
public enum PlantedBug {
    /** A deposed leader confirms what it was about to store. */
    UNKNOWN_TAKEN_FOR_STORED,

    /** A deposed leader claims that nothing was stored. */
    UNKNOWN_TAKEN_FOR_REFUSED,

    /** Every third batch counts its clicks twice. */
    DELTAS_COUNT_TWICE,

    /** Batches claim to be complete for a millisecond more than they are. */
    WATERMARK_RUNS_AHEAD,

    /** A leader reads without asking whether it still leads. */
    READS_SKIP_THE_BARRIER,

    /** A checkpoint counts as saved before it is on disk. */
    CHECKPOINT_IS_NOT_AWAITED,

    /** A restarted replica applies its checkpoint's last entry again. */
    LAST_ENTRY_IS_REPLAYED,

    /** A manifest leaves out its first segment. */
    MANIFEST_LOSES_A_SEGMENT,

    /** An entry shows the watermark of the read, not its own. */
    ENTRIES_ARE_REDATED,

    /** A replica that has started from a checkpoint never learns that it leads. */
    NEW_LEADERS_ARE_NOT_TOLD,

    /** A replica that only stores says that it has copied each archive file, and that it holds it. */
    STORING_REPLICA_FEIGNS_ITS_FILES,

    /** A replica that only stores never learns of a newer checkpoint, and so of no cut. */
    STORING_REPLICA_MISSES_CHECKPOINTS,

    /** Invoice numbers start one too high. */
    INVOICE_NUMBERS_SKIP;

    public Replica.Factory in(Replica.Factory real) {
        return switch (this) {
            case UNKNOWN_TAKEN_FOR_STORED ->
                onRequests(
                        real,
                        (request, handle) -> request instanceof StoreAttempts store
                                ? future(handle.apply(store))
                                        .exceptionallyCompose(failure -> isUnknown(failure)
                                                ? completedFuture(new Stored(0, new byte[store.count()]))
                                                : CompletableFuture.failedFuture(failure))
                                : handle.apply(request));
            case UNKNOWN_TAKEN_FOR_REFUSED ->
                onContext(
                        real,
                        "propose",
                        (entry, propose) -> future(propose.apply(entry)).exceptionally(_ -> {
                            throw new Refusal(Refusal.Code.OVERLOADED, "planted");
                        }));
            case DELTAS_COUNT_TWICE -> onBatches(real, batch -> batch.number() % 3 == 0 ? doubled(batch) : batch);
            case WATERMARK_RUNS_AHEAD ->
                onBatches(
                        real,
                        batch -> new DeltaBatch(
                                batch.number(),
                                batch.throughMs() + 1,
                                batch.endPosition(),
                                batch.rows(),
                                batch.turns()));
            case READS_SKIP_THE_BARRIER -> onContext(real, "readBarrier", (_, _) -> completedFuture(Done.DONE));
            case CHECKPOINT_IS_NOT_AWAITED ->
                onContext(real, "save", (checkpoint, save) -> {
                    var _ = save.apply(checkpoint);
                    return completedFuture(Done.DONE);
                });
            case LAST_ENTRY_IS_REPLAYED ->
                onContext(real, "save", (argument, save) -> {
                    Checkpoint checkpoint = (Checkpoint) argument;
                    return save.apply(new Checkpoint(checkpoint.index() - 1, checkpoint.state(), checkpoint.files()));
                });
            case MANIFEST_LOSES_A_SEGMENT ->
                onRequests(
                        real,
                        (request, handle) -> handle.apply(
                                request instanceof ReadManifest read
                                        ? new ReadManifest(read.fromMs(), read.toMs(), 1)
                                        : request));
            case ENTRIES_ARE_REDATED ->
                onRequests(
                        real,
                        (request, handle) -> future(handle.apply(request))
                                .thenApply(answer -> answer instanceof Entries entries ? redated(entries) : answer));
            case NEW_LEADERS_ARE_NOT_TOLD ->
                (context, checkpoint) -> Interposer.wrap(
                        Replica.class,
                        real.open(context, checkpoint),
                        "leadershipChanged",
                        (leading, tell) -> checkpoint == null ? tell.apply(leading) : null);
            case STORING_REPLICA_FEIGNS_ITS_FILES ->
                onStoring(real, (method, arguments, call) -> switch (method) {
                    case "holds" -> true;
                    case "handle" -> arguments[0] instanceof CopySegment ? completedFuture(Done.DONE) : call.get();
                    default -> call.get();
                });
            case STORING_REPLICA_MISSES_CHECKPOINTS ->
                onStoring(real, (method, _, call) -> method.equals("stored") ? null : call.get());
            case INVOICE_NUMBERS_SKIP ->
                onRequests(
                        real,
                        (request, handle) -> handle.apply(
                                request instanceof InvoiceReads.ListInvoices list
                                        ? new InvoiceReads.ListInvoices(
                                                list.period(), list.firstNumber() + 1, list.page())
                                        : request));
        };
    }

    private static Replica.Factory onContext(Replica.Factory real, String method, Interposer.Behaviour behaviour) {
        return (context, checkpoint) ->
                real.open(Interposer.wrap(ReplicaContext.class, context, method, behaviour), checkpoint);
    }

    private static Replica.Factory onStoring(Replica.Factory real, Interposer.Advice advice) {
        return Product.withStoring(real, (_, storing) -> Interposer.around(StoringReplica.class, storing, advice));
    }

    private static Replica.Factory onRequests(Replica.Factory real, Interposer.Behaviour behaviour) {
        return (context, checkpoint) ->
                Interposer.wrap(Replica.class, real.open(context, checkpoint), "handle", behaviour);
    }

    private static Replica.Factory onBatches(Replica.Factory real, UnaryOperator<DeltaBatch> change) {
        return onRequests(
                real,
                (request, handle) -> handle.apply(
                        request instanceof DeliverBatches delivery
                                ? new DeliverBatches(
                                        delivery.source(),
                                        delivery.batches().stream().map(change).toList(),
                                        delivery.children())
                                : request));
    }

    static DeltaBatch doubled(DeltaBatch batch) {
        ByteWriter rows = new ByteWriter(batch.rows().length);
        for (DeltaRows row = new DeltaRows(batch.rows()); row.next(); ) {
            int times = row.kind() == DeltaRows.ON_TIME || row.kind() == DeltaRows.LATE ? 2 : 1;
            DeltaRows.append(
                    rows,
                    row.advertiserId(),
                    row.adId(),
                    row.minute(),
                    row.billingPeriod(),
                    row.kind(),
                    times * row.count(),
                    times * row.costMicros());
        }
        return new DeltaBatch(batch.number(), batch.throughMs(), batch.endPosition(), rows.toArray(), batch.turns());
    }

    private static Entries redated(Entries real) {
        List<LedgerEntry> entries = real.entries().stream()
                .map(entry -> new LedgerEntry(
                        entry.advertiserId(),
                        entry.adId(),
                        entry.windowStartMs(),
                        entry.revision(),
                        entry.reason(),
                        entry.delta(),
                        entry.total(),
                        entry.billingPeriod(),
                        entry.publish(),
                        real.watermarkMs(),
                        entry.recordedAtMs()))
                .toList();
        return new Entries(real.watermarkMs(), entries, real.nextCursor());
    }

    private static boolean isUnknown(Throwable failure) {
        return Refusal.of(failure).code() == Refusal.Code.UNKNOWN;
    }

    @SuppressWarnings("unchecked") // It is only completed with the answer type of its request.
    private static CompletableFuture<Object> future(Object returned) {
        return (CompletableFuture<Object>) returned;
    }
}
