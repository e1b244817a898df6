package clickledger.simulation;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.Statement;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId.Kind;
import clickledger.core.replica.Shards;
import clickledger.simulation.world.Interposer;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.runs.PackedRunStore;
import clickledger.storage.runs.WrongRollUps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** One wrong value in each kind of derived state. It gets there before any checksum is taken, as a bug's or a flipped bit's would. */
enum WrongValue {
    /** A replica takes a click for a dearer one, in its segment and in its sums. */
    CLICK_IN_MEMORY(Kind.CLICK),
    DELIVERED_BATCH(Kind.CLICK),
    ARCHIVE_FILE(Kind.CLICK, Derived.ARCHIVE_FILE),
    MANIFEST_PART(Kind.CLICK, Derived.MANIFEST),
    LOCATOR(Kind.CLICK, Derived.ID_INDEX),
    /** Its size and its CRC-32C are those of the right file. */
    DISGUISED_LOCATOR(Kind.CLICK, Derived.ID_INDEX),
    VERDICT_RUN(Kind.CLICK, Derived.VERDICT_RUN),
    /** Unlike a locator it is not read back, so only its second checksum tells. */
    DISGUISED_VERDICT_RUN(Kind.CLICK, Derived.VERDICT_RUN),
    CLICK_CHECKPOINT(Kind.CLICK),
    /** A replica applies other bytes than the log has, which spoils its sums or its positions. */
    APPLIED_BATCH(Kind.LEDGER),
    LEDGER_ENTRY(Kind.LEDGER, Derived.LEDGER_RUN),
    LEDGER_RUN_FILE(Kind.LEDGER, Derived.LEDGER_RUN),
    ROLL_UP(Kind.LEDGER, Derived.ROLL_UP),
    INVOICE_LINE(Kind.LEDGER, Derived.STATEMENT),
    STATEMENT_FILE(Kind.LEDGER, Derived.STATEMENT),
    LEDGER_CHECKPOINT(Kind.LEDGER),
    CONTROL_CHECKPOINT(Kind.CONTROL);

    /** Only {@link FaultSchedule#clickAds} reaches it. */
    static final int ROLLED_UP_AD = 300;

    private final Kind shards;

    /** What the status calls it. Empty if that depends on the bit, which may also be one that nothing reads. */
    final Optional<Derived> toldAs;

    WrongValue(Kind shards) {
        this(shards, null);
    }

    WrongValue(Kind shards, Derived toldAs) {
        this.shards = shards;
        this.toldAs = Optional.ofNullable(toldAs);
    }

    /** A leader may make a batch from a wrong verdict run, which is contradicted before the run is compared. */
    boolean spoilsBatches() {
        return this == VERDICT_RUN || this == DISGUISED_VERDICT_RUN;
    }

    /** Followers deliver no batch and write no archive file while their leader can. */
    boolean strikes(Trigger.Role role) {
        return role == Trigger.Role.LEADER || (this != DELIVERED_BATCH && this != ARCHIVE_FILE);
    }

    Replica.Factory in(Replica.Factory real, Trigger trigger) {
        return new Replica.Factory() {
            @Override
            public Replica open(ReplicaContext context, Checkpoint checkpoint) {
                return context.shard().kind() == shards
                        ? faulty(real, context, trigger).open(faulty(context, trigger), checkpoint)
                        : real.open(context, checkpoint);
            }

            @Override
            public Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                return real.restore(spec, files, checkpoint, lost);
            }
        };
    }

    private Replica.Factory faulty(Replica.Factory real, ReplicaContext context, Trigger trigger) {
        BooleanSupplier fires = () -> trigger.fires(context);
        return switch (this) {
            case CLICK_IN_MEMORY -> withDearerClick(context.node(), fires);
            case APPLIED_BATCH ->
                (own, checkpoint) ->
                        Interposer.around(Replica.class, real.open(own, checkpoint), (method, arguments, call) -> {
                            if (method.equals("apply")
                                    && arguments[1] instanceof byte[] entry
                                    && fires.getAsBoolean()) {
                                arguments[1] = trigger.flipBit(entry);
                            }
                            return call.get();
                        });
            case LEDGER_ENTRY ->
                ledger((files, mends) -> wrapResult(
                        RunStore.class,
                        new PackedRunStore(files, mends),
                        "pack",
                        (RunStore.Packer packer) -> withDearerEntry(packer, fires)));
            case ROLL_UP ->
                ledger((files, mends) ->
                        WrongRollUps.store(files, mends, entry -> entry.adId == ROLLED_UP_AD && fires.getAsBoolean()));
            case INVOICE_LINE ->
                ledger((files, mends) -> wrapResult(
                        RunStore.class,
                        new PackedRunStore(files, mends),
                        "writeStatement",
                        (Statement.Writer writer) -> Interposer.wrap(
                                Statement.Writer.class,
                                writer,
                                "add",
                                (row, add) -> row instanceof InvoiceReads.Line && fires.getAsBoolean()
                                        ? null
                                        : add.apply(row))));
            default -> real;
        };
    }

    private ReplicaContext faulty(ReplicaContext context, Trigger trigger) {
        return switch (this) {
            case DELIVERED_BATCH -> withWrongDelivery(context, trigger);
            case ARCHIVE_FILE -> withWrongFile(context, "attempts-.*", trigger);
            case MANIFEST_PART -> withWrongFile(context, "manifest-.*", trigger);
            case LOCATOR, DISGUISED_LOCATOR -> withWrongFile(context, "ids-.*locator", trigger);
            case VERDICT_RUN, DISGUISED_VERDICT_RUN -> withWrongFile(context, "histories-.*\\.run", trigger);
            case LEDGER_RUN_FILE -> withWrongFile(context, "publishes-.*", trigger);
            case STATEMENT_FILE -> withWrongFile(context, ".*statement", trigger);
            case CLICK_CHECKPOINT, LEDGER_CHECKPOINT, CONTROL_CHECKPOINT -> withWrongCheckpoint(context, trigger);
            default -> context;
        };
    }

    private static Replica.Factory ledger(RunStore.Factory stores) {
        return LedgerReplica.factory(stores, LedgerLimits.TINY);
    }

    private static RunStore.Packer withDearerEntry(RunStore.Packer packer, BooleanSupplier fires) {
        return Interposer.wrap(RunStore.Packer.class, packer, "add", (entry, add) -> {
            if (fires.getAsBoolean()) {
                ((Row) entry).costLow ^= 2;
            }
            return add.apply(entry);
        });
    }

    private static Replica.Factory withDearerClick(int node, BooleanSupplier fires) {
        ClickShard.Builder clicks = Product.clicks(node, new ParquetArchive());
        IdIndex.Factory ids = wrapResult(
                IdIndex.Factory.class,
                clicks.ids(),
                "open",
                (IdIndex index) -> Interposer.wrap(IdIndex.class, index, "appendAttempts", (argument, append) -> {
                    List<Attempt> attempts = new ArrayList<>();
                    for (AttemptRows rows = (AttemptRows) argument; rows.next(); ) {
                        Attempt is = rows.toAttempt();
                        attempts.add(
                                fires.getAsBoolean()
                                        ? new Attempt(
                                                is.clickId(),
                                                is.advertiserId(),
                                                is.adId(),
                                                is.eventTimeMs(),
                                                is.costMicros() ^ 2,
                                                is.source())
                                        : is);
                    }
                    return append.apply(new AttemptRows(AttemptRows.pack(attempts)));
                }));
        return new ClickShard.Builder(ids, clicks.verdicts(), clicks.archive(), clicks.maxOutboxBytes());
    }

    private static ReplicaContext withWrongDelivery(ReplicaContext context, Trigger trigger) {
        return wrapResult(
                ReplicaContext.class,
                context,
                "shards",
                (Shards shards) -> Interposer.around(Shards.class, shards, (method, arguments, call) -> {
                    if (method.equals("callLeader")
                            && arguments[1] instanceof DeliverBatches(int source, List<DeltaBatch> batches, var _)) {
                        arguments[1] = new DeliverBatches(
                                source,
                                batches.stream()
                                        .map(batch -> batch.rows().length > 0 && trigger.fires(context)
                                                ? new DeltaBatch(
                                                        batch.number(),
                                                        batch.throughMs(),
                                                        batch.endPosition(),
                                                        trigger.flipBit(batch.rows()),
                                                        batch.turns())
                                                : batch)
                                        .toList());
                    }
                    return call.get();
                }));
    }

    /** The node restarts from that checkpoint, or the next would replace it unread. */
    private static ReplicaContext withWrongCheckpoint(ReplicaContext context, Trigger trigger) {
        return Interposer.wrap(ReplicaContext.class, context, "save", (argument, save) -> {
            if (!trigger.fires(context)) {
                return save.apply(argument);
            }
            Checkpoint right = (Checkpoint) argument;
            CompletableFuture<?> saved = (CompletableFuture<?>)
                    save.apply(new Checkpoint(right.index(), trigger.flipBit(right.state()), right.files()));
            return saved.whenComplete((_, failure) -> {
                if (failure == null) {
                    trigger.restartVictim();
                }
            });
        });
    }

    private ReplicaContext withWrongFile(ReplicaContext context, String names, Trigger trigger) {
        return wrapResult(
                ReplicaContext.class,
                context,
                "files",
                (FileStore files) -> Interposer.around(
                        FileStore.class,
                        files,
                        (method, arguments, call) -> method.startsWith("create")
                                        && arguments[0] instanceof String name
                                        && name.matches(names)
                                        && (this == ARCHIVE_FILE
                                                ? trigger.firesAtEachWrite(context, name)
                                                : trigger.fires(context))
                                ? flippingSink(files, name, trigger)
                                : call.get()));
    }

    private FileStore.Sink flippingSink(FileStore files, String name, Trigger trigger) {
        MemoryFileStore draft = new MemoryFileStore();
        FileStore.Sink drafted = draft.create(name);
        return new FileStore.Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                drafted.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                CheckedFile right = new CheckedFile(draft, drafted.finish());
                boolean hasBlocks = !name.endsWith(FileStore.ARCHIVE_SUFFIX);
                try (FileStore.Sink wrong = hasBlocks ? new CheckedFile.Writer(files, name) : files.create(name)) {
                    byte[] content = hasBlocks ? right.read(0, (int) right.length()) : draft.bytes(name);
                    wrong.write(
                            WrongValue.this == DISGUISED_LOCATOR || WrongValue.this == DISGUISED_VERDICT_RUN
                                    ? disguised(content, right.ref(), trigger)
                                    : trigger.flipBit(content));
                    return wrong.finish();
                }
            }

            @Override
            public void close() {}
        };
    }

    /** Other content for the same {@link FileRef}. About one change of a block in 65,536 is such. */
    private static byte[] disguised(byte[] content, FileRef right, Trigger trigger) {
        byte[] wrong = content.clone();
        int at = trigger.random.nextInt(content.length / Integer.BYTES) * Integer.BYTES;
        for (int change = 1; ; change++) {
            ByteBuffer.wrap(wrong).putInt(at, ByteBuffer.wrap(content).getInt(at) ^ change);
            try (FileStore.Sink trial = new CheckedFile.Writer(new MemoryFileStore(), right.name())) {
                trial.write(wrong);
                if (trial.finish().equals(right)) {
                    return wrong;
                }
            }
        }
    }

    @SuppressWarnings("unchecked") // The caller names the method's type.
    private static <T, R> T wrapResult(Class<T> type, T real, String method, UnaryOperator<R> wrap) {
        return Interposer.wrap(type, real, method, (argument, call) -> wrap.apply((R) call.apply(argument)));
    }
}
