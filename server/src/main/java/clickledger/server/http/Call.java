package clickledger.server.http;

import clickledger.core.io.Cursors;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request, as a handler sees it. A getter throws a {@link Problem} if the client's value is missing or bad. */
public final class Call {
    private static final int DEFAULT_LIMIT = 1_000;
    public static final int MAX_LIMIT = 10_000;
    /** A plus sign that the client didn't escape arrives as a space. */
    private static final Pattern SPACE_BEFORE_OFFSET = Pattern.compile("(:\\d\\d(?:\\.\\d+)?) (?=\\d\\d:\\d\\d$)");

    private static final Pattern PREFERRED_WAIT = Pattern.compile("(?i)(?:^|,) *wait *= *([0-9]{1,9}) *(?:$|[,;])");
    private static final long MAX_PATIENCE_MS = 60_000;

    private final Exchange exchange;
    private final RequestHead head;
    private final Bytes body;
    private final NetworkLoop loop;
    private final long writeMs;
    private final Runnable tokenCheck;

    /** @param tokenCheck throws a {@link Problem} once the caller's token no longer holds */
    Call(Exchange exchange, Bytes body, NetworkLoop loop, long writeMs, Runnable tokenCheck) {
        head = Objects.requireNonNull(exchange.head);
        exchange.head = null;
        this.exchange = exchange;
        this.body = body;
        this.loop = loop;
        this.writeMs = writeMs;
        this.tokenCheck = tokenCheck;
    }

    /** Says in an audited route's log line what was asked. It must be checked text, and never a secret. */
    public void noteForAudit(String note) {
        exchange.auditNote = note;
    }

    public Caller caller() {
        return Objects.requireNonNull(exchange.caller, "an open route has no caller");
    }

    /** Whether the client has gone. For any thread. */
    boolean isAbandoned() {
        return exchange.isAbandoned();
    }

    void requireToken() {
        tokenCheck.run();
    }

    /** Takes a read's next step, unless the client has gone or its token has been revoked. For any thread. */
    <R> CompletableFuture<R> whileWanted(Supplier<CompletableFuture<R>> step) {
        try {
            requireWanted();
        } catch (Problem problem) {
            return CompletableFuture.failedFuture(problem);
        }
        return step.get();
    }

    /** The same test, for work that has a thread of its own. */
    public void requireWanted() {
        requireToken();
        if (isAbandoned()) {
            throw Problem.abandoned();
        }
    }

    public @Nullable String header(CharSequence name) {
        return head.headers().get(name);
    }

    /** How long the client would wait for a shard's slow work, by {@code Prefer: wait=SECONDS}; 0 if it doesn't say. */
    long patienceMs() {
        Matcher wait = PREFERRED_WAIT.matcher(Objects.requireNonNullElse(header("prefer"), ""));
        return wait.find() ? Math.min(1000 * Long.parseLong(wait.group(1)), MAX_PATIENCE_MS) : 0;
    }

    /** What is left of {@link HttpLimits#writeMs}. It may be negative. */
    public long leftMs() {
        return writeMs - exchange.msSinceLastByte();
    }

    /** The connection's network thread. Short work that continues there costs no hand-off. */
    public NetworkLoop loop() {
        return loop;
    }

    /** The body, unpacked. A batch's array is reused once its handler has returned. */
    public Bytes body() {
        return body;
    }

    public <T> T json(Class<T> type) {
        return Json.read(body.copy(), type);
    }

    /** A variable of the path, or else a query parameter. */
    public @Nullable String optionalText(String name) {
        String variable = exchange.variables.get(name);
        if (variable != null) {
            return variable;
        }
        List<String> values = head.uri().parameters().getOrDefault(name, List.of());
        return values.isEmpty() || values.getFirst().isEmpty() ? null : values.getFirst();
    }

    public String text(String name) {
        return Values.required(name, optionalText(name));
    }

    public long id(String name) {
        return Values.id(name, text(name));
    }

    public @Nullable Long optionalId(String name) {
        return optionalText(name) == null ? null : id(name);
    }

    public int period(String name) {
        return Values.period(name, text(name));
    }

    public @Nullable Integer optionalPeriod(String name) {
        return optionalText(name) == null ? null : period(name);
    }

    public long timeMs(String name) {
        String text = text(name);
        // Zero is the same instant in every unit.
        return text.equals("0")
                ? 0
                : Values.timeMs(name, SPACE_BEFORE_OFFSET.matcher(text).replaceFirst("$1+"));
    }

    public @Nullable Long optionalTimeMs(String name) {
        return optionalText(name) == null ? null : timeMs(name);
    }

    public <E extends Enum<E>> E choice(String name, E byDefault) {
        String text = optionalText(name);
        return text == null ? byDefault : Values.choice(name, text, byDefault.getDeclaringClass());
    }

    /** The memory that is reserved for a read's answer. */
    public long roomBytes() {
        return Objects.requireNonNull(exchange.room, "only a read has room").bytes();
    }

    /**
     * Has a write hold so many bytes in place of its body's, if they are more. It holds no more than for the largest body, so any
     * request fits a node that is idle. For any thread.
     */
    public void takeRoom(long bytes) {
        long more = Math.min(bytes, Objects.requireNonNull(exchange.route).maxBodyBytes()) - body.length();
        if (more > 0) {
            exchange.lease.take(more);
        }
    }

    /** The size of the page. */
    public int limit() {
        Long limit = optionalId(Parameter.LIMIT.name());
        if (limit != null && limit > MAX_LIMIT) {
            throw Problem.invalid("limit is " + limit + "; it may be at most " + MAX_LIMIT);
        }
        return limit == null ? DEFAULT_LIMIT : limit.intValue();
    }

    /** Where the page starts, as it was given to {@link Cursors#encode}; null for the first page. */
    public <T extends Record> @Nullable T cursor(Class<T> type) {
        String text = optionalText(Parameter.CURSOR.name());
        return text == null ? null : decodeCursor(text, type);
    }

    public static <T extends Record> T decodeCursor(String text, Class<T> type) {
        return Cursors.decode(type.getSimpleName(), text, type)
                .orElseThrow(() -> Problem.invalid("cursor is not a next_cursor of this list"));
    }
}
