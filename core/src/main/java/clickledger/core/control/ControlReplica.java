package clickledger.core.control;

import clickledger.core.backup.GapKeeper;
import clickledger.core.credits.CreditKeeper;
import clickledger.core.fraud.RuleTable;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.offload.OffloadKeeper;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.ControlContext.Entry;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.core.sealing.Periods;
import clickledger.core.time.ClusterClock;
import clickledger.core.tokens.TokenTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The control shard: several {@link Concern}s that share one log and one checkpoint. */
public final class ControlReplica implements Replica {

    @Format("control.checkpoint")
    private record Saved(SortedMap<String, byte[]> concerns) {}

    static final String PERIODS = "periods";
    static final String RULES = "rules";
    public static final String TOKENS = "tokens";

    /** Such an entry changes nothing, but a checkpoint follows it at once. */
    private static final String NO_CONCERN = "";

    private static final long CHECKPOINT_DELAY_MS = 10_000;
    private static final long AMPLE_HEAP_BYTES = 2L << 30;

    private final ReplicaContext context;
    private final SortedMap<String, Concern> concerns = new TreeMap<>();
    private long appliedIndex;
    private long savedIndex;
    private long askedIndex;
    private long plannedForMs = Long.MIN_VALUE;
    private boolean leading;
    private boolean saving;
    private boolean checkpointPlanned;

    /** Its reference is the shard's {@link Replica.Factory}. The concerns' names are stored, and never change. */
    public ControlReplica(ReplicaContext context, @Nullable Checkpoint checkpoint) {
        this(context, checkpoint, Map.of(), AMPLE_HEAP_BYTES, null);
    }

    private ControlReplica(
            ReplicaContext context,
            @Nullable Checkpoint checkpoint,
            Map<String, Concern.Factory<?>> more,
            long heapBytes,
            @Nullable String adminSha256) {
        this.context = context;
        Map<String, byte[]> saved = checkpoint == null ? Map.of() : load(checkpoint);
        ClusterClock clock = add("clock", saved, ClusterClock::new);
        GapKeeper gap =
                add(GapKeeper.NAME, saved, (control, state) -> new GapKeeper(control, state, clock::worldMsOrRefuse));
        CreditKeeper credits =
                add(CreditKeeper.NAME, saved, (control, state) -> new CreditKeeper(control, state, clock));
        add(PERIODS, saved, (control, state) -> new Periods(control, state, clock, gap, credits));
        add(RULES, saved, (control, state) -> new RuleTable(control, state, clock, heapBytes));
        add(
                TOKENS,
                saved,
                (control, state) -> new TokenTable(control, state, clock::nowMsOrRefuse, heapBytes, adminSha256));
        add(OffloadKeeper.NAME, saved, OffloadKeeper::new);
        new TreeMap<>(more).forEach((name, factory) -> add(name, saved, factory));
        saved.keySet().forEach(this::concern);
    }

    /** Builds replicas that have {@code more} concerns, which know of things outside the rules, such as addresses. */
    public static Factory factory(Map<String, Concern.Factory<?>> more) {
        return factory(more, AMPLE_HEAP_BYTES, null);
    }

    /** The same, for a node with this heap, whose configuration names this admin token. */
    public static Factory factory(Map<String, Concern.Factory<?>> more, long heapBytes, @Nullable String adminSha256) {
        return new Factory() {
            @Override
            public Replica open(ReplicaContext context, @Nullable Checkpoint checkpoint) {
                return new ControlReplica(context, checkpoint, more, heapBytes, adminSha256);
            }

            @Override
            public Checkpoint restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                CreditKeeper.rebuild(spec, files, load(checkpoint).get(CreditKeeper.NAME), lost);
                return checkpoint;
            }

            @Override
            public Optional<OrphanScanner> orphanScanner() {
                return Optional.of(new ControlOrphanScanner());
            }

            // Replicas take checkpoints at their own times, but all take one of the last entry before a pause.
            @Override
            public List<StateDigest> digests(ShardId shard, Checkpoint checkpoint) {
                SortedMap<String, byte[]> states = new TreeMap<>(load(checkpoint));
                // One that is translated from 0.2.0 has other bytes than a replay gives. The next is compared.
                boolean isTranslated = !Arrays.equals(checkpoint.state(), encode(states));
                return isTranslated ? List.of() : List.of(StateDigest.ofState(checkpoint, load(checkpoint)));
            }
        };
    }

    /** A checkpoint's state, after a change to what its concerns have saved. For a restore. */
    public static byte[] edit(Checkpoint checkpoint, Consumer<Map<String, byte[]>> change) {
        SortedMap<String, byte[]> states = new TreeMap<>(load(checkpoint));
        change.accept(states);
        return encode(states);
    }

    @Override
    public Object apply(long index, byte[] bytes) {
        Entry entry = Wire.decode(bytes, Entry.class);
        Object result = entry.concern().equals(NO_CONCERN)
                ? new SaveCheckpoint.Logged(index)
                : concern(entry.concern()).apply(entry.body());
        appliedIndex = index;
        if (entry.concern().equals(NO_CONCERN)) {
            askedIndex = index;
            checkpoint();
        }
        planCheckpoint();
        return result;
    }

    @Override
    public boolean isCongested() {
        return concerns.values().stream().anyMatch(Concern::isCongested);
    }

    @Override
    public void leadershipChanged(boolean leading) {
        this.leading = leading;
        concerns.values().forEach(concern -> concern.leadershipChanged(leading));
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        if (request instanceof SaveCheckpoint) {
            return context.log(new Entry(NO_CONCERN, Done.DONE));
        }
        for (Concern concern : concerns.values()) {
            CompletableFuture<?> answer = concern.handle(request);
            if (answer != null) {
                return answer;
            }
        }
        return CompletableFuture.failedFuture(new Refusal(
                Refusal.Code.INVALID,
                "the control shard doesn't answer " + request.getClass().getSimpleName()));
    }

    @Override
    public void close() {}

    private <C extends Concern> C add(String name, Map<String, byte[]> saved, Concern.Factory<C> factory) {
        C concern = factory.open(new ControlContext(name, context), saved.get(name));
        concerns.put(name, concern);
        return concern;
    }

    private Concern concern(String name) {
        Concern concern = concerns.get(name);
        if (concern == null) {
            throw new IllegalStateException("the control shard holds \"" + name + "\", which needs a newer release");
        }
        return concern;
    }

    static Map<String, byte[]> load(Checkpoint checkpoint) {
        return Wire.decode(checkpoint.state(), Saved.class).concerns();
    }

    /** Its header must show the newest version among the concerns' states, by which the host holds a checkpoint back. */
    private static byte[] encode(SortedMap<String, byte[]> states) {
        byte[] encoded = Wire.encode(new Saved(states));
        Header own = Header.read(encoded, 0);
        int version = states.values().stream()
                .mapToInt(state -> Header.read(state, 0).version())
                .reduce(own.version(), Math::max);
        return new Header(own.id(), version).before(Arrays.copyOfRange(encoded, own.sizeBytes(), encoded.length));
    }

    private void planCheckpoint() {
        if (!checkpointPlanned) {
            checkpointPlanned = true;
            boolean keepsChanging = context.loop().elapsedMs() < plannedForMs + CHECKPOINT_DELAY_MS;
            long firstIndex = appliedIndex;
            plannedForMs = context.loop().elapsedMs() + CHECKPOINT_DELAY_MS;
            context.loop().schedule(CHECKPOINT_DELAY_MS, () -> {
                checkpointPlanned = false;
                // While entries keep coming the timers meet different ones, and only equal checkpoints are stored.
                if (leading && keepsChanging && appliedIndex > firstIndex) {
                    Futures.mayBeRefused(context.log(new Entry(NO_CONCERN, Done.DONE)));
                } else {
                    checkpoint();
                }
            });
        }
    }

    private CompletableFuture<Checkpoint> capture(long index) {
        List<String> names = List.copyOf(concerns.keySet());
        return Futures.each(names, name -> concern(name).save()).thenApply(saved -> {
            SortedMap<String, byte[]> states = new TreeMap<>();
            for (int i = 0; i < names.size(); i++) {
                if (saved.get(i).state().length > 0) {
                    states.put(names.get(i), saved.get(i).state());
                }
            }
            return new Checkpoint(
                    index,
                    encode(states),
                    saved.stream().flatMap(each -> each.files().stream()).toList());
        });
    }

    private void checkpoint() {
        if (saving || savedIndex == appliedIndex) {
            return;
        }
        saving = true;
        long index = appliedIndex;
        CompletableFuture<Void> stored = capture(index)
                .thenCompose(checkpoint -> context.save(checkpoint)
                        .thenRun(() -> concerns.values().forEach(concern -> concern.checkpointed(checkpoint.files()))));
        context.loop().whenDone(stored, (_, failure) -> {
            saving = false;
            savedIndex = failure == null ? index : savedIndex;
            if (askedIndex > index) {
                checkpoint();
            } else if (appliedIndex > savedIndex) {
                planCheckpoint();
            }
        });
    }
}
