package clickledger.server.recount;

import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/** Hands out pieces of this node's archive files, for export. The receiver checks the whole file's hash. */
public final class ArchiveFiles {
    /** Fails with {@code NOT_FOUND} if the node doesn't hold the file. */
    @Format("archive-files.read-piece")
    public record ReadPiece(ShardId shard, String name, long offset) implements Request<Piece> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** Empty at the end of the file. */
    @Format("archive-files.piece")
    public record Piece(byte[] bytes) {}

    private static final Pattern NAME = Pattern.compile("[\\w-]+\\.parquet");
    private static final int PIECE_BYTES = 1 << 20;

    private ArchiveFiles() {}

    static void serve(Transport transport, LocalArchives archives) {
        Executor reads = NodeThreads.own(Executors.newVirtualThreadPerTaskExecutor());
        transport.serve(
                ReadPiece.class, (_, request) -> CompletableFuture.supplyAsync(() -> read(archives, request), reads));
    }

    private static Piece read(LocalArchives archives, ReadPiece request) {
        if (!NAME.matcher(request.name()).matches()) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "that is not the name of an archive file");
        }
        return archives.offloadedPiece(request.shard(), request.name(), request.offset(), PIECE_BYTES)
                .map(Piece::new)
                .orElseGet(() -> pieceOf(
                        archives.file(request.shard(), request.name()),
                        request.offset(),
                        "this replica of " + request.shard()));
    }

    static Piece pieceOf(Path file, long offset, String holder) {
        ColdCalls.Call<Piece> read = () -> {
            try (InputStream in = Files.newInputStream(file)) {
                in.skipNBytes(offset);
                return new Piece(in.readNBytes(PIECE_BYTES));
            }
        };
        try {
            // A virtual thread that waits for a file holds one of the few threads that carry them all.
            return Files.isSymbolicLink(file) ? ColdCalls.impatiently(() -> ColdCalls.call(read)) : read.call();
        } catch (NoSuchFileException _) {
            throw new Refusal(Refusal.Code.NOT_FOUND, holder + " has no such file");
        } catch (IOException e) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "can't read " + file.getFileName() + ": " + e.getMessage());
        }
    }
}
