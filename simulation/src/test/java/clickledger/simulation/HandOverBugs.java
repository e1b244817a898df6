package clickledger.simulation;

import static clickledger.simulation.HandOverScript.BYSTANDER;
import static clickledger.simulation.HandOverScript.CHILD;
import static clickledger.simulation.HandOverScript.PARENT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ClickProgress;
import clickledger.core.clicks.HandOverTampering;
import clickledger.core.clicks.SavedShard;
import clickledger.core.clicks.Seeds;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.growth.Seed;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.explain.Search;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StoringReplica;
import clickledger.simulation.world.Interposer;
import clickledger.storage.archive.ParquetArchive;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Simpler rules for a hand-over, put around the real replicas of a {@link HandOverScript}. Each call makes one for one run. */
final class HandOverBugs {
    private interface Hook {
        Object instead(Replica replica, Object request, Function<Object, Object> handle);
    }

    private static final IdIndex.Factory IDS =
            Product.clicks(0, new ParquetArchive()).ids();

    private HandOverBugs() {}

    static Replica.Factory rangeCheckedOnlyOnArrival(Replica.Factory real) {
        return (context, checkpoint) -> {
            Replica replica = real.open(context, checkpoint);
            return Interposer.around(
                    Replica.class,
                    replica,
                    (method, arguments, call) -> context.shard().equals(PARENT)
                                    && method.equals("apply")
                                    && HandOverTampering.holdsAttempts((byte[]) arguments[1])
                            ? HandOverTampering.whileOwningAll(replica, call)
                            : call.get());
        };
    }

    /** Once it has restarted without seeing the child open. */
    static Replica.Factory parentTakesRangeBack(Replica.Factory real) {
        return (context, checkpoint) -> {
            Replica replica =
                    real.open(context.shard().equals(PARENT) ? withFirstMap(context, () -> true) : context, checkpoint);
            if (context.shard().equals(PARENT)
                    && checkpoint != null
                    && Seeds.in(checkpoint, CHILD).isPresent()) {
                HandOverTampering.forgetHandOvers(replica);
                HandOver.Births told =
                        new HandOver.Births(ClickProgress.of(checkpoint).births());
                return Interposer.wrap(
                        Replica.class,
                        replica,
                        "handle",
                        (request, handle) ->
                                request instanceof HandOver.ReadBirths ? completedFuture(told) : handle.apply(request));
            }
            return replica;
        };
    }

    static Replica.Factory controlCallsOffAlone(Replica.Factory real) {
        return on(
                PARENT::equals,
                real,
                (_, request, handle) -> request instanceof HandOver.CallOff
                        ? handle.apply(new HandOver.ReadBirths())
                        : handle.apply(request));
    }

    static Replica.Factory seedFromALaggingReplica(Replica.Factory real) {
        AtomicReference<Seed> warmed = new AtomicReference<>();
        return onRequests(CHILD::equals, real, request -> {
            if (request instanceof HandOver.Warm warm) {
                warmed.set(warm.seed());
            }
            if (!(request instanceof HandOver.Open open)) {
                return request;
            }
            SavedShard old = HandOverTampering.decode(warmed.get().state());
            SavedShard child = HandOverTampering.withRows(
                    HandOverTampering.decode(open.seed().state()), old.ids(), old.verdicts(), old.archive());
            return new HandOver.Open(
                    PARENT, new Seed(Wire.encode(child), warmed.get().files()));
        });
    }

    /** Only the checkpoint of the fence has it. */
    static Replica.Factory seedNotKept(Replica.Factory real) {
        AtomicLong fenceIndex = new AtomicLong(Long.MAX_VALUE);
        return onParentsSaves(real, saved -> {
            if (saved.index() == fenceIndex.accumulateAndGet(saved.index(), Math::min)) {
                return saved;
            }
            SavedShard own = HandOverTampering.decode(saved.state());
            return new Checkpoint(
                    saved.index(),
                    Wire.encode(HandOverTampering.withRows(own, own.ids(), own.verdicts(), own.archive())),
                    saved.files());
        });
    }

    static Replica.Factory openOnOneCopy(Replica.Factory real) {
        return on(
                CHILD::equals,
                real,
                (_, request, handle) -> request instanceof HandOver.Inherit copy && copy.urgent()
                        ? completedFuture(Done.DONE)
                        : handle.apply(request));
    }

    /** In a story whose clicks are all older, so that it takes none of the index. */
    static Replica.Factory inheritOnlyTheHorizon(Replica.Factory real) {
        return onSeed(
                real,
                child -> HandOverTampering.withRows(
                        child, emptyIndex(child, IDS.nextPosition(child.ids())), child.verdicts(), child.archive()));
    }

    static Replica.Factory inheritNoVerdicts(Replica.Factory real) {
        return onSeed(real, child -> HandOverTampering.withRows(child, child.ids(), null, child.archive()));
    }

    static Replica.Factory emptyChildAtTheCut(Replica.Factory real) {
        return inheritNoVerdicts(inheritOnlyTheHorizon(real));
    }

    static Replica.Factory childUsesItsOwnClock(Replica.Factory real) {
        return onSeed(
                real,
                child -> HandOverTampering.withStamp(
                        child, HandOverScript.setup().spec().createdAtMs()));
    }

    static Replica.Factory positionsFromZero(Replica.Factory real) {
        return onSeed(
                real,
                child -> HandOverTampering.withRows(child, emptyIndex(child, 0), child.verdicts(), child.archive()));
    }

    static Replica.Factory childKeepsTheOutbox(Replica.Factory real) {
        AtomicReference<SavedShard> parent = new AtomicReference<>();
        return onSeed(
                onParentsSaves(real, saved -> {
                    parent.compareAndSet(null, HandOverTampering.decode(saved.state()));
                    return saved;
                }),
                child -> HandOverTampering.withOutboxOf(parent.get(), child));
    }

    static Replica.Factory sourceAddedByItsFirstBatch(Replica.Factory real) {
        return toldOnceChildDelivers(real, PARENT);
    }

    static Replica.Factory sourceAddedEarly(Replica.Factory real) {
        return toldOnceChildDelivers(real, BYSTANDER);
    }

    static Replica.Factory fenceSharesAStamp(Replica.Factory real) {
        return onBirths(real, stampMs -> stampMs - 1);
    }

    static Replica.Factory recountCountsInheritedRows(Replica.Factory real) {
        return onBirths(real, _ -> 0);
    }

    static Replica.Factory recountWithoutInheritedRows(Replica.Factory real) {
        return onAnswers(
                CHILD::equals,
                real,
                (request, answer) -> answer instanceof ArchiveManifest all && isForRecount(request)
                        ? new ArchiveManifest(
                                all.segments().stream()
                                        .filter(segment -> segment.firstPosition()
                                                >= all.ancestryOf(CHILD).firstPosition())
                                        .toList(),
                                all.missing(),
                                all.archivedThroughMs(),
                                all.more(),
                                all.births())
                        : answer);
    }

    /** Recounts name no births, and the sealer keeps the map with which it began. */
    static Replica.Factory sealerTrustsItsMap(Replica.Factory real) {
        Replica.Factory silent = onAnswers(
                _ -> true,
                real,
                (request, answer) -> answer instanceof ArchiveManifest all && isForRecount(request)
                        ? withBirths(all, null)
                        : answer);
        BooleanSupplier isSealer = () -> StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".Sealer")));
        return (context, checkpoint) -> silent.open(
                context.shard().equals(ShardId.CONTROL) ? withFirstMap(context, isSealer) : context, checkpoint);
    }

    static Replica.Factory searchNamesNoRange(Replica.Factory real) {
        return on(PARENT::equals, real, (replica, request, handle) -> {
            List<Birth> births = request.getClass().getEnclosingClass() == Search.class ? birthsOf(replica) : List.of();
            return handle.apply(
                    !births.isEmpty() ? new OfKeys<>(births.getLast().keysOf(PARENT), (Request<?>) request) : request);
        });
    }

    static Replica.Factory ruleStartsAtTheFence(Replica.Factory real) {
        return onChildsFirstSearch(real, Birth::position);
    }

    static Replica.Factory ruleStartsAtZero(Replica.Factory real) {
        return onChildsFirstSearch(real, _ -> 0);
    }

    private static Replica.Factory onChildsFirstSearch(Replica.Factory real, ToLongFunction<Birth> start) {
        AtomicBoolean begun = new AtomicBoolean();
        return on(
                CHILD::equals,
                real,
                (replica, request, handle) -> handle.apply(
                        request instanceof OfKeys<?>(KeyRange keys, Search.SelectClicks select)
                                        && !begun.getAndSet(true)
                                ? new OfKeys<>(
                                        keys,
                                        new Search.SelectClicks(
                                                select.filter(),
                                                select.buckets(),
                                                start.applyAsLong(
                                                        birthsOf(replica).getLast()),
                                                select.endPosition(),
                                                select.limit()))
                                : request));
    }

    /** The ledger shards hear of the birth only once the child has sent a batch, with the next delivery of {@code bearer}. */
    private static Replica.Factory toldOnceChildDelivers(Replica.Factory real, ShardId bearer) {
        AtomicReference<Birth> born = new AtomicReference<>();
        AtomicBoolean delivers = new AtomicBoolean();
        Replica.Factory watched = onParentsSaves(real, saved -> {
            born.set(ClickProgress.of(saved).births().getLast());
            return saved;
        });
        return onRequests(_ -> true, watched, request -> {
            if (!(request instanceof DeliverBatches(int source, List<DeltaBatch> batches, List<Birth> _))
                    || batches.isEmpty()) {
                return request;
            }
            delivers.compareAndSet(false, source == CHILD.index());
            boolean tells = delivers.get() && source == bearer.index();
            return new DeliverBatches(
                    source,
                    batches,
                    tells
                            ? List.of(altered(
                                    born.get(),
                                    born.get().stampMs(),
                                    batches.getLast().number()))
                            : null);
        });
    }

    /** Changes the stamp of the birth wherever a click shard tells of it, but for the ledger. */
    private static Replica.Factory onBirths(Replica.Factory real, LongUnaryOperator stampMs) {
        UnaryOperator<List<Birth>> change = births -> births.stream()
                .map(birth -> altered(birth, stampMs.applyAsLong(birth.stampMs()), birth.batch()))
                .toList();
        return onAnswers(_ -> true, real, (_, answer) -> switch (answer) {
            case HandOver.Births(List<Birth> births) -> new HandOver.Births(change.apply(births));
            case ArchiveManifest manifest
            when manifest.births() != null -> withBirths(manifest, change.apply(manifest.births()));
            default -> answer;
        });
    }

    private static Replica.Factory onSeed(Replica.Factory real, UnaryOperator<SavedShard> change) {
        return onRequests(
                CHILD::equals,
                real,
                request -> request instanceof HandOver.Open(ShardId parent, Seed(byte[] state, List<FileRef> files))
                        ? new HandOver.Open(
                                parent, new Seed(Wire.encode(change.apply(HandOverTampering.decode(state))), files))
                        : request);
    }

    /** Those that have a seed. */
    private static Replica.Factory onParentsSaves(Replica.Factory real, UnaryOperator<Checkpoint> change) {
        return (context, checkpoint) -> real.open(
                Interposer.wrap(
                        ReplicaContext.class,
                        context,
                        "save",
                        (saved, save) -> save.apply(
                                context.shard().equals(PARENT)
                                                && Seeds.in((Checkpoint) saved, CHILD)
                                                        .isPresent()
                                        ? change.apply((Checkpoint) saved)
                                        : saved)),
                checkpoint);
    }

    private static Replica.Factory onRequests(
            Predicate<ShardId> shards, Replica.Factory real, UnaryOperator<Object> change) {
        return on(shards, real, (_, request, handle) -> handle.apply(change.apply(request)));
    }

    private static Replica.Factory onAnswers(
            Predicate<ShardId> shards, Replica.Factory real, BinaryOperator<Object> change) {
        return on(
                shards,
                real,
                (_, request, handle) -> ((CompletableFuture<?>) handle.apply(request))
                        .thenApply(answer -> change.apply(request, answer)));
    }

    private static Replica.Factory on(Predicate<ShardId> shards, Replica.Factory real, Hook hook) {
        Replica.Factory computing = (context, checkpoint) -> {
            Replica replica = real.open(context, checkpoint);
            return shards.test(context.shard())
                    ? Interposer.wrap(
                            Replica.class,
                            replica,
                            "handle",
                            (request, handle) -> hook.instead(replica, request, handle))
                    : replica;
        };
        return Product.withStoring(
                computing,
                (shard, storing) -> Interposer.wrap(
                        StoringReplica.class,
                        storing,
                        "handle",
                        (request, handle) -> shards.test(shard) && request instanceof ReadManifest
                                ? hook.instead(storing, request, handle)
                                : handle.apply(request)));
    }

    private static ReplicaContext withFirstMap(ReplicaContext context, BooleanSupplier when) {
        return Interposer.wrap(
                ReplicaContext.class,
                context,
                "shardMap",
                (none, heard) -> when.getAsBoolean() ? context.spec().initialMap() : heard.apply(none));
    }

    private static List<Birth> birthsOf(Replica replica) {
        return ((HandOver.Births) replica.handle(new HandOver.ReadBirths()).join()).births();
    }

    private static boolean isForRecount(Object request) {
        return request instanceof ReadManifest read && read.fromMs() == Long.MIN_VALUE && read.toMs() != Long.MAX_VALUE;
    }

    private static byte[] emptyIndex(SavedShard child, long position) {
        ArchiveState archive = child.archive();
        return IDS.stateBefore(
                (archive.days().isEmpty() ? 0 : archive.days().getLast().endSegment())
                        + archive.listed().size(),
                position);
    }

    private static ArchiveManifest withBirths(ArchiveManifest manifest, List<Birth> births) {
        return new ArchiveManifest(
                manifest.segments(), manifest.missing(), manifest.archivedThroughMs(), manifest.more(), births);
    }

    private static Birth altered(Birth birth, long stampMs, long batch) {
        return new Birth(birth.parent(), birth.child(), birth.keys(), birth.border(), stampMs, birth.position(), batch);
    }
}
