package clickledger.cluster.members;

import clickledger.cluster.files.RemoteReplica;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.Seeds;
import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.io.Wire;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.model.Birth;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.TermScope;
import clickledger.core.sealing.GetNextSeal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a parent and a founded child through the steps of a {@link HandOver}. It asks their logs how far they are, so it may fail anywhere. */
final class HandOverDriver {
    private static final Logger LOG = LoggerFactory.getLogger(HandOverDriver.class);
    private static final long TIMEOUT_MS = 5000;

    /** A checkpoint that no other replica confirms is stored after 20 s and a replay. */
    private static final long CHECKPOINT_PATIENCE_MS = 30_000;

    private static final long SEED_PATIENCE_MS = 3000;

    /** The pause after the fence takes about as long as the last round of warming did. */
    private static final long SHORT_ROUND_MS = 50;

    private static final long LONG_ROUND_MS = 400;
    private static final double SHRINKING = 0.7;
    private static final int MAX_ROUNDS = 6;

    /** A checkpoint goes in one message of at most 128 MiB, and the seed doubles the parent's. */
    private static final int MAX_CHECKPOINT_BYTES = 48 << 20;

    private final ReplicaContext context;
    private final TermScope term;
    private final Supplier<Roster> rosters;

    /** Of warming, since the last fence. A failure doesn't reset it, or frequent ones would put the fence off for ever. */
    private int rounds;

    /** For each parent, the index of a checkpoint that is known to lack the next seed. */
    private final Map<ShardId, Long> beforeFence = new HashMap<>();

    HandOverDriver(ReplicaContext context, TermScope term, Supplier<Roster> rosters) {
        this.rosters = rosters;
        this.context = context;
        this.term = term;
    }

    /** Gives the birth once only the map is left to log, or nothing once the parent has logged that the plan is called off. */
    CompletableFuture<Optional<Birth>> drive(Growth.Plan plan, ShardMap map, BooleanSupplier isWanted) {
        return birthsKnownOf(plan)
                .thenCompose(known -> {
                    if (known.of(plan.child()).isPresent()) {
                        return CompletableFuture.completedFuture(known);
                    }
                    return isWanted.getAsBoolean()
                            ? tooOld().thenCompose(tooOld -> warmAndFence(plan, map, tooOld, isWanted))
                            : callOff(plan);
                })
                .thenCompose(decided -> {
                    rounds = 0;
                    Optional<Birth> birth = decided.of(plan.child());
                    return birth.isEmpty()
                            ? CompletableFuture.completedFuture(birth)
                            : finish(birth.get(), map).thenApply(_ -> birth);
                });
    }

    /** Has each child begin to copy its parent's latest checkpoint. It doesn't wait for long, and forces none. */
    CompletableFuture<?> warm(List<Growth.Plan> plans) {
        if (plans.isEmpty()) {
            return Steps.done();
        }
        List<ShardId> parents =
                plans.stream().map(Growth.Plan::parent).distinct().toList();
        return tooOld().thenCompose(tooOld -> Futures.each(
                parents,
                parent -> anyCheckpoint(parent)
                        .thenCompose(stored -> Futures.each(
                                plans.stream()
                                        .filter(plan -> plan.parent().equals(parent))
                                        .toList(),
                                plan -> warm(plan, stored.orElseThrow(), tooOld)))));
    }

    /** An earlier leader's fence may have come meanwhile. The child would keep the parent's later files, which nothing names there. */
    private CompletableFuture<Done> warm(Growth.Plan plan, Checkpoint ofParent, DropInherited tooOld) {
        return Seeds.in(ofParent, plan.child()).isPresent()
                ? Steps.done()
                : ask(plan.child(), new HandOver.Warm(plan.parent(), Seeds.forecast(context.spec(), ofParent, tooOld)));
    }

    private CompletableFuture<DropInherited> tooOld() {
        return ask(ShardId.CONTROL, new GetNextSeal()).thenApply(next -> new DropInherited(next.period()));
    }

    /** Only a child whose parent has lost its history knows more than that. One that can't answer must not keep its plan from being called off. */
    private CompletableFuture<HandOver.Births> birthsKnownOf(Growth.Plan plan) {
        return ask(plan.parent(), new HandOver.ReadBirths())
                .thenCompose(known -> known.of(plan.child()).isPresent()
                        ? CompletableFuture.completedFuture(known)
                        : ask(plan.child(), new HandOver.ReadBirths()).exceptionally(_ -> known));
    }

    /** The first copy may take hours, and is asked for again and again, so it forces no checkpoint unless there is none. */
    private CompletableFuture<HandOver.Births> warmAndFence(
            Growth.Plan plan, ShardMap map, DropInherited tooOld, BooleanSupplier isWanted) {
        Function<Checkpoint, CompletableFuture<Done>> warm = stored -> warm(plan, stored, tooOld);
        long notBeforeMs = map.version() == 0 ? 0 : map.births().getLast().stampMs();
        return anyCheckpoint(plan.parent())
                .thenCompose(stored -> stored.isPresent()
                        ? warm.apply(smallEnough(plan.parent(), stored.get())).exceptionally(failure -> {
                            throw new Refusal(
                                    Refusal.Code.UNAVAILABLE,
                                    plan.child() + " is copying the files of " + plan.parent() + " ("
                                            + Refusal.of(failure).getMessage() + ")");
                        })
                        : ask(plan.child(), new HandOver.ReadBirths()).thenApply(_ -> Done.DONE))
                .thenRun(() -> requireSpareNodes(plan.child()))
                .thenCompose(_ -> warmUntilShort(plan, warm, Long.MAX_VALUE))
                .thenRun(() -> requireSpareNodes(plan.child()))
                .thenCompose(_ -> isWanted.getAsBoolean()
                        ? ask(
                                plan.parent(),
                                new HandOver.Fence(plan.number(), plan.child(), plan.border(), notBeforeMs, tooOld))
                        : callOff(plan));
    }

    private CompletableFuture<HandOver.Births> callOff(Growth.Plan plan) {
        return ask(plan.parent(), new HandOver.CallOff(plan.number()));
    }

    static Checkpoint smallEnough(ShardId parent, Checkpoint stored) {
        int sizeBytes = Wire.pack(stored).length;
        if (sizeBytes > MAX_CHECKPOINT_BYTES) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "the checkpoint of " + parent + " has " + (sizeBytes >> 20) + " MiB, and a hand-over takes at most "
                            + (MAX_CHECKPOINT_BYTES >> 20) + "; it shrinks with a longer backup.interval");
        }
        return stored;
    }

    /** The fence is never undone, so the opening must not need any one node, nor a replica that has yet to come. */
    private void requireSpareNodes(ShardId child) {
        Shards shards = context.shards();
        List<Integer> target = rosters.get().nodesOf(child);
        if (!Set.copyOf(shards.votingNodes(child)).equals(Set.copyOf(target))) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, child + " is moving to nodes " + target);
        }
        List<Integer> voters = shards.votingNodes(ShardId.CONTROL);
        long serving = voters.stream()
                .filter(shards.servingNodes(ShardId.CONTROL)::contains)
                .count();
        if (serving < voters.size() && serving - 1 <= voters.size() / 2) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE, ShardId.CONTROL + " has no replica to spare among nodes " + voters);
        }
    }

    private CompletableFuture<Done> warmUntilShort(
            Growth.Plan plan, Function<Checkpoint, CompletableFuture<Done>> warm, long lastTookMs) {
        long startMs = context.loop().elapsedMs();
        return forcedCheckpoint(plan.parent())
                .thenCompose(stored -> {
                    if (Seeds.in(stored, plan.child()).isEmpty()) {
                        beforeFence.put(plan.parent(), stored.index());
                    }
                    return warm.apply(stored);
                })
                .thenCompose(_ -> {
                    long tookMs = context.loop().elapsedMs() - startMs;
                    // A round takes the rows that came during the one before, so each is shorter until only its fixed
                    // cost is left.
                    boolean mayShrink =
                            tookMs > SHORT_ROUND_MS && (tookMs > LONG_ROUND_MS || tookMs < SHRINKING * lastTookMs);
                    return mayShrink && ++rounds < MAX_ROUNDS ? warmUntilShort(plan, warm, tookMs) : Steps.done();
                });
    }

    private CompletableFuture<?> finish(Birth birth, ShardMap map) {
        // A ledger shard refuses even an empty delivery until it has the source.
        DeliverBatches empty = new DeliverBatches(birth.child().index(), List.of());
        return ask(birth.child(), new HandOver.ReadBirths())
                .thenCompose(known -> known.births().isEmpty() ? open(birth) : Steps.done())
                .thenCompose(_ -> ask(birth.parent(), new HandOver.Release(birth.child())))
                .thenCompose(known -> {
                    // A parent that has lost its fence will never tell them. By the map it refuses the ids, and sealing
                    // waits.
                    List<ShardId> told = known.births().contains(birth) ? map.ledgerShards() : List.of();
                    return Futures.each(told, ledger -> ask(ledger, empty));
                });
    }

    /** A checkpoint is stored only once other replicas have made the same. If the fence's never is, each later one has the seed too. */
    private CompletableFuture<Done> open(Birth birth) {
        long startMs = context.loop().elapsedMs();
        long tooEarlyIndex = beforeFence.getOrDefault(birth.parent(), -1L);
        return await(
                        birth.parent(),
                        tooEarlyIndex,
                        stored -> Seeds.in(stored, birth.child()).isPresent(),
                        SEED_PATIENCE_MS)
                .exceptionallyCompose(_ -> forcedCheckpoint(birth.parent()))
                .thenCompose(stored -> ask(
                        birth.child(),
                        new HandOver.Open(
                                birth.parent(),
                                Seeds.in(stored, birth.child())
                                        .orElseThrow(() -> new Refusal(
                                                Refusal.Code.CONFLICT,
                                                birth.parent() + " keeps no seed for " + birth.child())))))
                .thenApply(done -> {
                    LOG.info(
                            "opening {} took {} ms",
                            birth.child(),
                            context.loop().elapsedMs() - startMs);
                    return done;
                });
    }

    private CompletableFuture<Checkpoint> forcedCheckpoint(ShardId shard) {
        return ask(shard, new SaveCheckpoint())
                .thenCompose(logged -> await(shard, logged.index() - 1, _ -> true, CHECKPOINT_PATIENCE_MS));
    }

    private CompletableFuture<Checkpoint> await(
            ShardId shard, long tooEarlyIndex, Predicate<Checkpoint> wanted, long patienceMs) {
        CheckpointPoll.Replicas replicas = new CheckpointPoll.OfShard(context.shards(), shard);
        return new CheckpointPoll(context.loop(), term, replicas, tooEarlyIndex, wanted)
                .await(patienceMs)
                .thenApply(found -> found.orElseThrow(
                        () -> new Refusal(Refusal.Code.UNAVAILABLE, shard + " stores no checkpoint")));
    }

    /** The first that a node gives. */
    private CompletableFuture<Optional<Checkpoint>> anyCheckpoint(ShardId shard) {
        CompletableFuture<Optional<Checkpoint>> first = new CompletableFuture<>();
        CompletableFuture<?> all = Futures.each(
                context.shards().servingNodes(shard),
                node -> new RemoteReplica(context.shards(), shard, node)
                        .checkpoint()
                        .thenApply(stored -> first.complete(Optional.of(stored))));
        context.loop().whenDone(all, (_, _) -> first.complete(Optional.empty()));
        return first;
    }

    private <R> CompletableFuture<R> ask(ShardId shard, Request<R> request) {
        term.requireOpen();
        return context.shards().callLeader(shard, request, TIMEOUT_MS);
    }
}
