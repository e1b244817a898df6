package clickledger.server.http;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One streamed body, made of fixed parts and paged lists in turn. It holds one page at a time. */
public final class Download implements Reply.Chunks {
    private final Deque<Part> parts = new ArrayDeque<>();
    private @Nullable String cursor;

    private interface Part {
        CompletableFuture<Piece> read(@Nullable String cursor);
    }

    private record Piece(byte[] bytes, @Nullable String nextCursor, boolean ofList) {}

    /** Adds bytes that are made when their turn comes, such as a header, or a total of what went before. */
    public Download add(Supplier<byte[]> bytes) {
        parts.add(_ -> CompletableFuture.completedFuture(new Piece(bytes.get(), null, false)));
        return this;
    }

    /** Adds a list. Its pages are rendered one after another, off the network threads, each before it is asked for its cursor. */
    public <P> Download add(
            Function<@Nullable String, CompletableFuture<P>> read,
            Function<P, @Nullable String> nextCursor,
            Function<P, byte[]> render) {
        parts.add(at -> read.apply(at)
                .thenApplyAsync(
                        page -> new Piece(render.apply(page), nextCursor.apply(page), true), RenderPool.EXECUTOR));
        return this;
    }

    /** Reads as far as the first list's first page before answering, so that a refusal still has its status. */
    public CompletableFuture<Reply> reply(String contentType) {
        ByteArrayOutputStream start = new ByteArrayOutputStream();
        return readStart(start).thenApply(_ -> new Reply(200, contentType, Map.of(), start.toByteArray(), this));
    }

    /** The same, as a file to save. The name must be plain ASCII with no quotes. */
    public CompletableFuture<Reply> attachment(String contentType, String fileName) {
        return reply(contentType)
                .thenApply(
                        reply -> reply.withHeader("content-disposition", "attachment; filename=\"" + fileName + "\""));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> next() {
        if (parts.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return readPiece().thenApply(piece -> Optional.of(piece.bytes()));
    }

    private CompletableFuture<Piece> readStart(ByteArrayOutputStream start) {
        return readPiece().thenCompose(piece -> {
            start.writeBytes(piece.bytes());
            return piece.ofList() || parts.isEmpty() ? CompletableFuture.completedFuture(piece) : readStart(start);
        });
    }

    private CompletableFuture<Piece> readPiece() {
        return parts.getFirst().read(cursor).thenApply(piece -> {
            cursor = piece.nextCursor();
            if (cursor == null) {
                parts.removeFirst();
            }
            return piece;
        });
    }
}
