package clickledger.server.audit;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.server.recount.ArchiveFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one archive file piece by piece, from the first replica that gives its start. One piece at a time. */
final class ArchiveDownload {
    private static final long PIECE_TIMEOUT_MS = 30_000;

    /** While there is another replica to ask. */
    private static final long FIRST_TIMEOUT_MS = 10_000;

    private final Shards shards;
    private final ShardId shard;
    private final String name;
    private volatile int source;
    private volatile long offset;

    ArchiveDownload(Shards shards, ShardId shard, String name) {
        this.shards = shards;
        this.shard = shard;
        this.name = name;
    }

    /** A copy's number means the same replica on every node, since a client's tries may go to any. */
    CompletableFuture<byte[]> first(int copy) {
        List<Integer> nodes = new ArrayList<>(shards.servingNodesInTurn(shard, name.hashCode()));
        if (nodes.isEmpty()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "no replica of " + shard + " serves");
        }
        Collections.rotate(nodes, -copy);
        return first(nodes, null);
    }

    /** Empty at the end of the file. */
    CompletableFuture<byte[]> next() {
        return read(PIECE_TIMEOUT_MS);
    }

    /** The file is not found only if every replica says so. */
    private CompletableFuture<byte[]> first(List<Integer> nodes, @Nullable Refusal earlier) {
        source = nodes.getFirst();
        return read(nodes.size() == 1 ? PIECE_TIMEOUT_MS : FIRST_TIMEOUT_MS).exceptionallyCompose(failure -> {
            Refusal told = earlier == null || earlier.code() == Refusal.Code.NOT_FOUND ? Refusal.of(failure) : earlier;
            return nodes.size() == 1
                    ? CompletableFuture.failedFuture(told)
                    : first(nodes.subList(1, nodes.size()), told);
        });
    }

    private CompletableFuture<byte[]> read(long timeoutMs) {
        long from = offset;
        return shards.callNode(source, new ArchiveFiles.ReadPiece(shard, name, from), timeoutMs)
                .thenApply(piece -> {
                    offset = from + piece.bytes().length;
                    return piece.bytes();
                });
    }
}
