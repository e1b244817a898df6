package clickledger.server.http;

import clickledger.core.tokens.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One line of the route table, from which requests are served and the API description is made:
 *
 * <pre>
 * Route.get("/v1/periods/{period}", "Where a period stands").allow(Role.FINANCE).json(Period.class, this::period)
 * </pre>
 *
 * A route is for operators alone until it allows more. Where its path has an {@code {advertiser}}, a token that is
 * tied to another advertiser is refused; elsewhere the handler must call {@link Caller#requireAdvertiser}.
 *
 * @param roles who may call it; empty if it needs no token
 * @param audited whether each call is logged with its caller
 * @param costly whether it is a read, of any method, whose every call counts as a page of the largest size, so that a token runs few at once
 * @param rowBytes the room that a read reserves for each row of its page
 * @param mostRows how many rows a call can get, whatever its limit
 * @param admission refuses a write, by throwing a {@link Problem}, before its body is read; null on other routes
 */
public record Route(
        HttpMethod method,
        String path,
        String summary,
        Set<Role> roles,
        boolean audited,
        Purpose purpose,
        boolean costly,
        long rowBytes,
        ToLongFunction<Call> mostRows,
        List<Parameter> parameters,
        int maxBodyBytes,
        @Nullable Consumer<Caller> admission,
        @Nullable Content takes,
        Content answers,
        Handler handler) {

    /** A ledger entry as JSON, which is the widest usual row. */
    private static final long ROW_BYTES = 400;

    /** Decides how sure the node must be that a token was not revoked. */
    public enum Purpose {
        /** It says why a cluster doesn't serve, or ends that. */
        DIAGNOSIS,
        /** Clicks stop without it. */
        INGEST,
        /** It shows the nodes' own state, which an operator needs to bring the control shard back. */
        INSPECTION,
        OTHER
    }

    /** Answers a request. It is called on a network thread, and must not block. */
    public interface Handler {
        CompletableFuture<Reply> handle(Call call);
    }

    /**
     * What a body holds.
     *
     * @param view the record that its JSON is made from
     * @param optional whether a request may come without it
     */
    public record Content(String mediaType, @Nullable Class<?> view, boolean optional, boolean mayBePacked) {
        Content(String mediaType, @Nullable Class<?> view) {
            this(mediaType, view, false, false);
        }
    }

    public static Builder get(String path, String summary) {
        return new Builder(HttpMethod.GET, path, summary);
    }

    public static Builder post(String path, String summary) {
        return new Builder(HttpMethod.POST, path, summary);
    }

    public static Builder delete(String path, String summary) {
        return new Builder(HttpMethod.DELETE, path, summary);
    }

    public boolean isOpen() {
        return roles.isEmpty();
    }

    /** Whether it takes batches of items. Only such requests overlap when a client pipelines them. */
    public boolean takesBatches() {
        return admission != null;
    }

    /** The room to reserve for the answer to a read. */
    long answerBytes(Call call) {
        long rows = parameters.contains(Parameter.LIMIT) ? Math.min(call.limit(), mostRows.applyAsLong(call)) : 0;
        return AnswerBudget.SMALL_BYTES + rowBytes * (costly ? Call.MAX_LIMIT : rows);
    }

    /** Gathers a route's parts. {@link #json} or {@link #to} ends it. */
    public static final class Builder {
        private static final int SMALL_BODY_BYTES = 64 << 10;

        private final HttpMethod method;
        private final String path;
        private final String summary;
        private final Set<Role> roles = EnumSet.of(Role.OPERATOR);
        private final List<Parameter> parameters = new ArrayList<>();
        private boolean audited;
        private Purpose purpose = Purpose.OTHER;
        private boolean costly;
        private long rowBytes = ROW_BYTES;
        private ToLongFunction<Call> mostRows = _ -> Long.MAX_VALUE;
        private int maxBodyBytes = SMALL_BODY_BYTES;
        private @Nullable Consumer<Caller> admission;
        private @Nullable Content takes;

        private Builder(HttpMethod method, String path, String summary) {
            this.method = method;
            this.path = path;
            this.summary = summary;
        }

        public Builder allow(Role... more) {
            roles.addAll(List.of(more));
            return this;
        }

        /** Needs no token. */
        public Builder open() {
            roles.clear();
            return this;
        }

        public Builder audited() {
            audited = true;
            return this;
        }

        public Builder diagnoses() {
            purpose = Purpose.DIAGNOSIS;
            return this;
        }

        public Builder inspectsNodes() {
            purpose = Purpose.INSPECTION;
            return this;
        }

        public Builder keepsClicksComing() {
            purpose = Purpose.INGEST;
            return this;
        }

        public Builder rowsOfUpTo(long bytes) {
            rowBytes = bytes;
            return this;
        }

        /** The less room a read reserves, the more of a token's can be under way. */
        public Builder atMostRows(ToLongFunction<Call> rows) {
            mostRows = rows;
            return this;
        }

        public Builder costly() {
            costly = true;
            return this;
        }

        public Builder query(Parameter... more) {
            parameters.addAll(List.of(more));
            return this;
        }

        public Builder paged() {
            return query(Parameter.LIMIT, Parameter.CURSOR);
        }

        /** Like {@link #takes}, but the body may be left out. */
        public Builder mayTake(Class<?> view) {
            takes = new Content(Json.CONTENT_TYPE, view, true, false);
            return this;
        }

        /** A body with a field that this record lacks is refused. So is any field, on a route that declares no body. */
        public Builder takes(Class<?> view) {
            takes = new Content(Json.CONTENT_TYPE, view);
            return this;
        }

        public Builder takesBatchesOf(Class<?> item, int maxBytes, Consumer<Caller> admit) {
            maxBodyBytes = maxBytes;
            admission = admit;
            return takes(item);
        }

        /** The same for items that may also come packed. */
        public Builder takesPackableBatchesOf(Class<?> item, int maxBytes, Consumer<Caller> admit) {
            takesBatchesOf(item, maxBytes, admit);
            takes = new Content(Json.CONTENT_TYPE, item, false, true);
            return this;
        }

        /** Answers 200 with the view as JSON. */
        public <V> Route json(Class<V> view, Function<Call, CompletableFuture<V>> handler) {
            return to(view, call -> handler.apply(call).thenApply(Reply::json));
        }

        /** For a handler that chooses the status or headers of its JSON answer. */
        public Route to(Class<?> view, Handler handler) {
            return build(new Content(Json.CONTENT_TYPE, view), handler);
        }

        /** An answer that is not JSON is streamed in pages of the largest size, unless it is one of the node's own few files. */
        public Route to(String mediaType, Handler handler) {
            costly |= !roles.isEmpty() && !mediaType.equals(Json.CONTENT_TYPE);
            return build(new Content(mediaType, null), handler);
        }

        private Route build(Content answers, Handler handler) {
            return new Route(
                    method,
                    path,
                    summary,
                    EnumSet.copyOf(roles),
                    audited,
                    purpose,
                    costly,
                    rowBytes,
                    mostRows,
                    List.copyOf(parameters),
                    maxBodyBytes,
                    admission,
                    takes,
                    answers,
                    handler);
        }
    }
}
