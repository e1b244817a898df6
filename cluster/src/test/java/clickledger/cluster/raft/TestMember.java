package clickledger.cluster.raft;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** A member on a real disk, with no host and no sockets. Holding the lock of its mark stalls its log as a disk would. */
final class TestMember implements Transport, AutoCloseable {
    private static final ShardId SHARD = ShardId.click(0);

    final PeerId id;
    final MarkFile.Slot mark;
    volatile RaftMember raft;

    private final Map<Class<?>, BiFunction<Integer, Object, CompletableFuture<?>>> handlers = new ConcurrentHashMap<>();
    private final List<PeerId> founders;
    private final Wires wires;
    private final MarkFile marks;
    private final LogFolder folder;
    private final RaftNetwork network;

    /** Carries a request to {@link #receive} of another member, or doesn't. */
    interface Wires {
        CompletableFuture<?> send(int fromNode, int toNode, Request<?> request);
    }

    TestMember(PeerId id, List<PeerId> founders, Path root, Wires wires, Executor threads) throws IOException {
        this.id = id;
        this.founders = founders.contains(id) ? founders : List.of();
        this.wires = wires;
        Path home = Files.createDirectory(root.resolve(id.toString()));
        marks = new MarkFile(home, List.of(SHARD));
        mark = marks.slot(SHARD);
        mark.reset(new Mark(id.incarnation(), 0, -1));
        folder = new LogFolder(home.resolve("log"), SHARD);
        network = new RaftNetwork(this, threads);
    }

    void start(RaftOwner owner) throws IOException {
        var origin = new RaftMember.Origin(id, founders, folder, folder.recover(null, mark), null, mark);
        raft = new RaftMember(network, SHARD, origin, owner);
        raft.start();
    }

    CompletableFuture<?> receive(int fromNode, Request<?> request) {
        return handlers.get(request.getClass()).apply(fromNode, request);
    }

    @Override
    public int self() {
        return id.node();
    }

    @Override
    @SuppressWarnings("unchecked") // A handler is registered with its request's answer type.
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return (CompletableFuture<R>) wires.send(self(), node, request).orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        handlers.put(type, (from, request) -> handler.handle(from, type.cast(request)));
    }

    @Override
    public void close() throws IOException {
        try (marks;
                network) {
            raft.close();
        }
    }
}
