package clickledger.server.recount;

import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.machine.Waits;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.recount.IndexLenders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Lends the indexes that this node's recounts have made, and borrows those of others. An index is named after the hashes of its day's
 * files, so a parent's serves its children.
 */
public final class IndexLoans {
    /** Fails with {@code NOT_FOUND} unless the node has made that index itself. */
    @Format(value = "recount.read-index", since = 4)
    public record Read(String name, long offset) implements Request<ArchiveFiles.Piece> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    private static final Pattern NAME = Pattern.compile("[\\w-]+\\.index");
    private static final long TIMEOUT_MS = 10_000;

    private final Transport transport;
    private final Supplier<List<Peers.NodeView>> nodes;

    /**
     * Starts lending.
     *
     * @param scratch the {@link RecountService#folderOf recounts' folder}
     * @param nodes those that may be asked
     */
    public IndexLoans(Transport transport, Path scratch, Supplier<List<Peers.NodeView>> nodes) {
        this.transport = transport;
        this.nodes = nodes;
        Path folder = scratch.resolve(ShardRecount.INDEXES);
        Executor reads = NodeThreads.own(Executors.newVirtualThreadPerTaskExecutor());
        transport.serve(Read.class, (_, request) -> CompletableFuture.supplyAsync(() -> read(folder, request), reads));
    }

    /** A node that has a replica of the shard is no lender. It can recount that itself, and its second opinion would share the index. */
    public List<IndexLenders.Lender> lendersOf(ShardId shard, String name) {
        return nodes.get().stream()
                .filter(node -> node.state() != Peers.State.DOWN
                        && node.replicas().stream()
                                .noneMatch(replica -> replica.shard().equals(shard)))
                .<IndexLenders.Lender>map(node -> offset -> ask(node.member().id(), new Read(name, offset)))
                .toList();
    }

    private byte[] ask(int node, Read request) throws IOException {
        try {
            return Waits.result(transport.call(node, request, TIMEOUT_MS)).bytes();
        } catch (CompletionException e) {
            throw new IOException(
                    "node " + node + " lends no index: " + Refusal.of(e).getMessage());
        }
    }

    private static ArchiveFiles.Piece read(Path folder, Read request) {
        if (!NAME.matcher(request.name()).matches()) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "that is not the name of an index");
        }
        return ArchiveFiles.pieceOf(folder.resolve(request.name()), request.offset(), "this node");
    }
}
