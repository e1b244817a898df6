package clickledger.simulation.world;

import clickledger.cluster.net.ReplicaReport;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Query;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import clickledger.core.replica.StoringReplica;
import clickledger.storage.runs.PackedRunStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Stands between a replica and its host. It makes each effect a step at which the node may crash, and checks what the host promises. */
class Observer implements Replica {
    private final Group group;
    private final Program program;
    private final Scheduler scheduler;
    final Replica replica;
    private long appliedIndex;
    private boolean saving;

    private Observer(
            Replica.Factory real, Group group, Program program, ReplicaContext context, Checkpoint checkpoint) {
        this.group = group;
        this.program = program;
        scheduler = program.scheduler();
        appliedIndex = checkpoint == null ? -1 : checkpoint.index();
        replica = real.open(observed(context), checkpoint);
        program.openReplicas().add(this);
    }

    private static final class OfStoring extends Observer implements StoringReplica {
        private final StoringReplica storing;
        private final SimulatedMember member;

        OfStoring(Opener real, Group group, Program program, ReplicaContext context, Checkpoint checkpoint) {
            super(real::open, group, program, context, checkpoint);
            storing = (StoringReplica) replica;
            member = group.on(program.node().id());
            count(World.StoringStep.BEGAN);
        }

        @Override
        public boolean fetches(FileRef file) {
            return storing.fetches(file);
        }

        @Override
        public boolean holds(FileRef file) {
            return storing.holds(file);
        }

        @Override
        public void stored(Checkpoint checkpoint) {
            count(World.StoringStep.TOOK_CHECKPOINT);
            storing.stored(checkpoint);
        }

        @Override
        public void close() {
            if (member.report().filter(ReplicaReport::warming).isPresent()) {
                boolean elected = member.raft()
                        .filter(raft -> raft.leadership().isElected())
                        .isPresent();
                count(elected ? World.StoringStep.WON_ELECTION : World.StoringStep.WARMED);
            }
            super.close();
        }

        private void count(World.StoringStep step) {
            member.node().world().storingSteps().merge(step, 1L, Long::sum);
        }
    }

    static Replica.Factory of(Replica.Factory real, Group group, Program program) {
        return new Replica.Factory() {
            @Override
            public Replica open(ReplicaContext context, Checkpoint checkpoint) {
                return new Observer(real, group, program, context, checkpoint);
            }

            @Override
            public List<StateDigest> digests(ShardId shard, Checkpoint checkpoint) {
                return real.digests(shard, checkpoint);
            }

            @Override
            public List<FileRef> oldFiles(ClusterSpec spec, ShardId shard, Checkpoint checkpoint) {
                return real.oldFiles(spec, shard, checkpoint);
            }

            @Override
            public Optional<StoringReplica.Opener> storing(ShardId shard) {
                return real.storing(shard)
                        .map(opener ->
                                (context, checkpoint) -> new OfStoring(opener, group, program, context, checkpoint));
            }

            @Override
            public Optional<OrphanScanner> orphanScanner() {
                return real.orphanScanner().flatMap(ofClicks -> switch (group.shard()
                        .kind()) {
                    case CLICK -> Optional.of(ofClicks);
                    case CONTROL -> ControlReplica.factory(Map.of()).orphanScanner();
                    case LEDGER ->
                        LedgerReplica.factory(PackedRunStore::new, LedgerLimits.TINY)
                                .orphanScanner();
                });
            }

            @Override
            public Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                return group.shard().kind() == ShardId.Kind.CLICK
                        ? real.restore(spec, files, checkpoint, lost)
                        : checkpoint;
            }
        };
    }

    @Override
    public Object apply(long index, byte[] entry) {
        step(() -> "applies " + index);
        group.applies(appliedIndex, index, entry);
        appliedIndex = index;
        Object result = replica.apply(index, entry);
        program.checkAlive();
        if (!(replica instanceof StoringReplica)
                && !program.node().decidesWrongly()
                && !group.mayDiffer(program.node().id())) {
            group.applied(index, result);
        }
        return result;
    }

    @Override
    public boolean canLead() {
        return replica.canLead();
    }

    @Override
    public boolean awaitsFiles() {
        return replica.awaitsFiles();
    }

    @Override
    public boolean isSlowToOpen() {
        return replica.isSlowToOpen();
    }

    @Override
    public List<String> overdueFiles() {
        return replica.overdueFiles();
    }

    @Override
    public boolean isCongested() {
        return replica.isCongested() || program.node().appliesLate();
    }

    @Override
    public void leadershipChanged(boolean leading) {
        program.host()
                .member(group.shard())
                .filter(member -> leading && member.status().leading())
                .ifPresent(member -> group.leads(member.status().term(), member.self()));
        replica.leadershipChanged(leading);
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return watched(request, replica.handle(request));
    }

    @Override
    public CompletableFuture<?> handleUnconfirmed(Query<?> query) {
        return watched(query, replica.handleUnconfirmed(query));
    }

    private CompletableFuture<?> watched(Request<?> request, CompletableFuture<?> answer) {
        return answer.whenComplete((_, failure) -> {
            if (failure != null) {
                program.expect(failure);
            }
            step(() -> "answers " + request.getClass().getSimpleName() + (failure == null ? "" : ": " + failure));
        });
    }

    @Override
    public void close() {
        if (program.openReplicas().remove(this)) {
            replica.close();
        }
    }

    private void step(Supplier<String> step) {
        program.step(() -> group.shard() + " " + step.get());
    }

    private ReplicaContext observed(ReplicaContext context) {
        Shards shards = Interposer.around(Shards.class, context.shards(), (method, arguments, call) -> {
            if (method.startsWith("call")) {
                step(() ->
                        "sends " + arguments[arguments.length - 2].getClass().getSimpleName() + " to " + arguments[0]);
            }
            return call.get();
        });
        return Interposer.around(ReplicaContext.class, context, (method, arguments, call) -> switch (method) {
            case "shards" -> shards;
            case "propose" -> propose(call);
            case "readBarrier" -> readBarrier(context);
            case "save" -> save(context, (Checkpoint) arguments[0]);
            case "fetch" -> fetch(context, (int) arguments[0], (FileRef) arguments[1], (BooleanSupplier) arguments[2]);
            default -> call.get();
        });
    }

    private Object propose(Supplier<Object> call) {
        step(() -> "proposes");
        Object result = call.get();
        step(() -> "proposed");
        return result;
    }

    private CompletableFuture<Done> readBarrier(ReplicaContext context) {
        step(() -> "asks for a read barrier");
        // While a schedule allows two histories, the last committed entry may be of the one that is lost.
        long committed = scheduler.demands(Invariant.READS_ARE_FRESH) ? group.lastCommittedCommand() : -1;
        return context.readBarrier().thenApply(done -> {
            scheduler.check(
                    appliedIndex >= committed,
                    Invariant.READS_ARE_FRESH,
                    () -> group.shard() + " passes a read at entry " + appliedIndex + ", which came after entry "
                            + committed);
            return done;
        });
    }

    private CompletableFuture<Done> save(ReplicaContext context, Checkpoint checkpoint) {
        scheduler.check(!saving, Invariant.CHECKPOINT_IS_WHOLE, () -> group.shard() + " saves two checkpoints at once");
        saving = true;
        step(() -> "saves a checkpoint at " + checkpoint.index());
        return context.save(checkpoint).whenComplete((_, _) -> {
            saving = false;
            step(() -> "saved a checkpoint");
        });
    }

    private CompletableFuture<Done> fetch(ReplicaContext context, int node, FileRef file, BooleanSupplier mayStore) {
        step(() -> "fetches " + file.name());
        return context.fetch(node, file, mayStore).thenApply(done -> {
            step(() -> "fetched " + file.name());
            return done;
        });
    }
}
