package clickledger.cluster.group;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.LogLayout;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.PhysicalLog;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Testimony;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A member with its real log and network, on a loop that it shares with its fellows. It applies each entry at once. */
final class TestMember implements Transport, Fellows, PhysicalLog.MarkStore, StateMachine {
    static final long MEMORY_BYTES = 1 << 20;
    private static final int SHARDS = 25;

    final RaftMember raft;
    final List<byte[]> commands = new ArrayList<>();
    final Set<Integer> notVouchedForBy = new HashSet<>();
    final Set<Integer> sentTo = new HashSet<>();
    Runnable afterSync = () -> {};
    private final MemberId id;
    private final List<TestMember> group;
    private CompletableFuture<Void> diskMoves = CompletableFuture.completedFuture(null);
    private Handler<RaftBatch, ?> inbox;
    private long appliedIndex = -1;

    TestMember(MemberId id, List<MemberId> founders, NodeLoop loop, List<TestMember> group) throws IOException {
        this.id = id;
        this.group = group;
        SplittableRandom random = new SplittableRandom(id.node());
        LogFolder folder = new LogFolder(new SimulatedDisk(random.split()), "log");
        folder.create(id, Base.founding(founders));
        RecoveredLog recovered = folder.recover(Base.EMPTY);
        recovered.sync();
        NodeLoop stalling = (NodeLoop) Proxy.newProxyInstance(
                NodeLoop.class.getClassLoader(),
                new Class<?>[] {NodeLoop.class},
                (_, method, arguments) -> method.getName().equals("blocking")
                        ? diskMoves.thenCompose(_ -> loop.blocking((Callable<?>) arguments[0]))
                        : method.invoke(loop, arguments));
        Machine machine = (Machine) Proxy.newProxyInstance(
                Machine.class.getClassLoader(),
                new Class<?>[] {Machine.class},
                (_, method, _) -> method.getName().equals("loop") ? loop : random);
        PhysicalLog log = new PhysicalLog(recovered, true, 1, stalling, this, new LogLayout(1 << 16, true));
        raft = new RaftMember(
                ShardId.click(0),
                log,
                machine,
                new RaftNetwork(loop, this, this, SHARDS * MEMORY_BYTES, SHARDS),
                _ -> CompletableFuture.completedFuture(Done.DONE));
        raft.attach(this);
    }

    void stallDisk() {
        diskMoves = new CompletableFuture<>();
    }

    void resumeDisk() {
        diskMoves.complete(null);
    }

    @Override
    public int self() {
        return id.node();
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        throw new AssertionError("members only send letters");
    }

    @Override
    public void send(int node, Request<?> request) {
        sentTo.add(node);
        group.get(node - 1).inbox.handle(self(), (RaftBatch) request).join();
    }

    @Override
    public void reset(int node) {}

    @Override
    @SuppressWarnings("unchecked") // The type is checked.
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        if (type.equals(RaftBatch.class)) {
            inbox = (Handler<RaftBatch, ?>) handler;
        }
    }

    @Override
    public boolean isVouchedForBy(int node) {
        return !notVouchedForBy.contains(node);
    }

    @Override
    public void mark(Mark mark, boolean proven) {
        afterSync.run();
    }

    @Override
    public int inquire(RaftMember asker, long fence, Consumer<Testimony> answers) {
        throw new AssertionError(id + " is proven");
    }

    @Override
    public OptionalLong clusterTimeMs() {
        return OptionalLong.of(1);
    }

    @Override
    public long wallTimeMs() {
        return 1;
    }

    @Override
    public void heard(MemberId member, Mark mark) {}

    @Override
    public void disown() {
        throw new AssertionError(id + " forgot something");
    }

    @Override
    public void closed() {}

    @Override
    public void committed(long index, Entry entry) {
        appliedIndex = index;
        if (entry instanceof Entry.Command(long _, LogPayload payload)) {
            commands.add(payload.cached());
        }
    }

    @Override
    public long appliedIndex() {
        return appliedIndex;
    }

    @Override
    public void wake() {}

    @Override
    public void needsCheckpoint() {
        throw new AssertionError("nothing was trimmed");
    }
}
