package clickledger.server.http;

import clickledger.blocks.ColumnPage;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An answer.
 *
 * @param body the whole body, or the start of a streamed one
 * @param rest the remainder of a streamed body
 */
public record Reply(
        int status,
        String contentType,
        Map<String, String> headers,
        byte[] body,
        @Nullable Chunks rest) {

    /**
     * A long body, a piece at a time. The next piece is asked for once the client has taken the last, so memory stays
     * bounded. A failure cuts the connection, which tells the client that the body is incomplete.
     */
    public interface Chunks {
        /** The next piece, which may be empty, or none at the end. It is called on a network thread, and must not block. */
        CompletableFuture<Optional<byte[]>> next();

        /** Called once, however the answer ended. */
        default void close() {}
    }

    public static Reply of(int status, String contentType, byte[] body) {
        return new Reply(status, contentType, Map.of(), body, null);
    }

    public static Reply json(Object view) {
        return json(200, view);
    }

    public static Reply json(int status, Object view) {
        return of(status, Json.CONTENT_TYPE, Json.write(view));
    }

    public static Reply columns(byte[] page) {
        return of(200, ColumnPage.CONTENT_TYPE, page);
    }

    /** Each further piece is a step of the read. */
    Reply whileWanted(Call call) {
        Chunks all = rest;
        return all == null
                ? this
                : new Reply(status, contentType, headers, body, new Chunks() {
                    @Override
                    public CompletableFuture<Optional<byte[]>> next() {
                        return call.whileWanted(all::next);
                    }

                    @Override
                    public void close() {
                        all.close();
                    }
                });
    }

    public Reply withHeader(String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return new Reply(status, contentType, more, body, rest);
    }
}
