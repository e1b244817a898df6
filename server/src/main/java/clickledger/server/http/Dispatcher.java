package clickledger.server.http;

import clickledger.cluster.machine.Elapsed;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides about a request from its head alone (route, token, role, room), and later runs its handler. The token may be
 * revoked in between, so it is checked again then.
 */
final class Dispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

    /** A network thread serves many connections, so more than a millisecond or two of parsing is done elsewhere. */
    private static final int INLINE_BODY_BYTES = 512 << 10;

    private static final int WRITE_OVERHEAD_BYTES = 1 << 10;
    /** The longest head. */
    private static final int READ_OVERHEAD_BYTES = 16 << 10;

    /** With the time for the read itself, a client has its answer or a refusal within ten seconds. */
    private static final long MAX_WAIT_FOR_ROOM_MS = 5000;

    private final RouteTable router;
    private final AuditLog audit = new AuditLog();
    private final TokenShares shares = new TokenShares(Elapsed.nowMs());
    private final Authenticator authenticator;
    private final HttpServer.Observer observer;
    private final LargeBodies largeBodies;
    private final long writeMs;
    private final MemoryBudget bodies;
    private final MemoryBudget reads;
    private final AnswerBudget answers;
    /**
     * One for each route that needs no token, by its path. Answers can outgrow their room, so in a shared budget a flood of one
     * route would fail the check of readiness, or the reads of tokens.
     */
    private final Map<String, AnswerBudget> openAnswers = new ConcurrentHashMap<>();

    private final long openAnswerBytes;

    private volatile @Nullable String refusal;

    Dispatcher(HttpServer.Service service, HttpLimits limits, Executor largeBodies) {
        router = new RouteTable(service.routes());
        authenticator = service.authenticator();
        observer = service.observer();
        this.largeBodies = new LargeBodies(largeBodies);
        writeMs = limits.writeMs();
        bodies = new MemoryBudget(limits.bodyBytes(), 4);
        reads = new MemoryBudget(limits.answerBytes() / 2, 1);
        answers = new AnswerBudget(limits.answerBytes());
        openAnswerBytes = limits.answerBytes() / 8;
    }

    void refuseAll(String why) {
        refusal = why;
    }

    long heldBytes() {
        return bodies.usedBytes()
                + reads.usedBytes()
                + answers.usedBytes()
                + openAnswers.values().stream()
                        .mapToLong(AnswerBudget::usedBytes)
                        .sum();
    }

    /** An exchange that is ready for its body, or already answered with a refusal. */
    Exchange open(HttpRequest head, NetworkLoop loop) {
        boolean write = head.method().equals(HttpMethod.POST);
        Exchange exchange = new Exchange(head, (write ? bodies : reads).new Lease());
        try {
            if (head.decoderResult().isSuccess()) {
                route(exchange, KnownHead.contentLength(head), loop);
            }
        } catch (RuntimeException e) {
            exchange.answer(replyTo(exchange, e));
        }
        exchange.modest = exchange.caller == null
                ? shares.countRequest(Caller.NOBODY, Elapsed.nowMs())
                : exchange.caller.modest();
        return exchange;
    }

    /** Runs the handler. The future never fails, and may complete on any thread. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    CompletableFuture<Reply> run(Exchange exchange, NetworkLoop loop) {
        if (exchange.checksTokenFirst) {
            return checkAndRun(exchange, loop).exceptionally(failure -> replyTo(exchange, failure));
        }
        Body body = Objects.requireNonNull(exchange.body);
        exchange.body = null;
        CompletableFuture<Reply> reply;
        try {
            Bytes small = body.unpack(INLINE_BODY_BYTES);
            if (small != null) {
                reply = handle(exchange, small, loop);
                body.recycle();
            } else {
                // The other half of a write's time is for reading the body, and for its shards.
                reply = largeBodies
                        .inTurn(
                                Objects.requireNonNull(exchange.caller).name(),
                                () -> handleLarge(exchange, body, loop),
                                loop,
                                writeMs / 2 - exchange.msSinceLastByte())
                        .thenCompose(Function.identity());
            }
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        return reply.exceptionally(failure -> replyTo(exchange, failure));
    }

    /** A connection runs one such request at a time, so connections take turns, and a flood on one holds up no other. */
    private CompletableFuture<Reply> checkAndRun(Exchange exchange, NetworkLoop loop) {
        String token =
                Objects.requireNonNull(Objects.requireNonNull(exchange.head).token());
        return authenticator
                .check(token, exchange::isAbandoned)
                .thenComposeAsync(
                        _ -> {
                            admit(exchange);
                            return handle(exchange, Bytes.of(new byte[0]), loop);
                        },
                        loop);
    }

    /** Counts an answer, and logs it if an auditor needs it. */
    void record(Exchange exchange, int status) {
        Route route = exchange.route;
        shares.countBody(exchange.caller == null ? Caller.NOBODY : exchange.caller.name(), exchange.receivedBytes);
        observer.answered(route, status, System.nanoTime() - exchange.startNs);
        audit.record(exchange, status);
    }

    private void route(Exchange exchange, long declaredBytes, NetworkLoop loop) {
        String why = refusal;
        if (why != null) {
            throw new Problem(503, "shut_out", why);
        }
        RequestHead head = Objects.requireNonNull(exchange.head);
        String path = pathOf(head.uri());
        RouteTable.Match match = router.match(path);
        if (match == null) {
            throw Problem.notFound("there is nothing at this path; /openapi.json lists the routes");
        }
        HttpMethod method = head.method();
        Route route = match.routes().get(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method);
        if (route == null) {
            List<String> methods = match.routes().keySet().stream()
                    .map(HttpMethod::name)
                    .sorted()
                    .toList();
            Problem problem = new Problem(405, "method_not_allowed", "use " + String.join(" or ", methods));
            exchange.answer(problem.reply().withHeader("allow", String.join(", ", methods)));
            return;
        }
        exchange.route = route;
        exchange.variables = match.variables();
        if (!route.isOpen()) {
            String token = head.token();
            exchange.checksTokenFirst = token != null && authenticator.needsCheck(token);
            if (exchange.checksTokenFirst) {
                return;
            }
            admit(exchange);
        }
        exchange.body = new Body(
                head.encoding(),
                declaredBytes,
                route.isOpen() ? 0 : route.maxBodyBytes(),
                exchange.lease,
                route.takesBatches() ? loop.spareBody : null);
    }

    private void admit(Exchange exchange) {
        RequestHead head = Objects.requireNonNull(exchange.head);
        Route route = Objects.requireNonNull(exchange.route);
        Caller known = identify(exchange, route, head.token());
        Caller caller = shares.countRequest(known.name(), Elapsed.nowMs()) ? known.asModest() : known;
        exchange.caller = caller;
        authorize(caller, route, exchange.variables.get("advertiser"));
        RequestCheck.checkQuery(head.uri(), route.parameters());
        exchange.lease.assignTo(caller);
        exchange.lease.take(head.method().equals(HttpMethod.POST) ? WRITE_OVERHEAD_BYTES : READ_OVERHEAD_BYTES);
        if (route.admission() != null) {
            route.admission().accept(caller);
        }
    }

    private Caller identify(Exchange exchange, Route route, @Nullable String token) {
        if (token == null) {
            throw new Problem(401, "unauthorized", "send a token in the header Authorization: Bearer TOKEN");
        }

        Caller caller = switch (route.purpose()) {
            case DIAGNOSIS -> authenticator.identifyToDiagnose(token);
            case INGEST, INSPECTION -> authenticator.identifyToIngest(token);
            case OTHER -> authenticator.identify(token);
        };
        if (caller == null) {
            Authenticator.Expiry expiry = authenticator.expiry(token);
            if (expiry != null) {
                exchange.stranger = "the expired token " + expiry.name();
                throw new Problem(401, "unauthorized", "the token expired at " + expiry.at() + "; ask for a new one");
            }
            String name = authenticator.revokedName(token);
            exchange.stranger = name == null ? "an unknown token" : "the revoked token " + name;
            throw new Problem(401, "unauthorized", "the token is unknown or revoked");
        }
        return caller;
    }

    private static void authorize(Caller caller, Route route, @Nullable String advertiser) {
        if (!route.roles().contains(caller.role())) {
            String roles = route.roles().stream().map(Values::nameOf).collect(Collectors.joining(" or "));
            throw Problem.forbidden("this needs the role " + roles + "; the token has " + Values.nameOf(caller.role()));
        }
        if (advertiser != null) {
            caller.requireAdvertiser(Values.id("advertiser", advertiser));
        }
    }

    private CompletableFuture<Reply> handle(Exchange exchange, Bytes body, NetworkLoop loop) {
        Route route = Objects.requireNonNull(exchange.route);
        String token = Objects.requireNonNull(exchange.head).token();
        RequestCheck.checkBody(body, route);
        Call call = new Call(
                exchange, body, loop, writeMs, route.isOpen() ? () -> {} : () -> identify(exchange, route, token));
        if (!route.method().equals(HttpMethod.GET) && !route.costly()) {
            call.requireToken();
            return route.handler().handle(call);
        }
        AnswerBudget.Room room = exchange.caller == null
                ? openAnswers.computeIfAbsent(route.path(), _ -> new AnswerBudget(openAnswerBytes))
                .new Room(route.path(), route.answerBytes(call))
                : answers.new Room(exchange.caller.name(), route.answerBytes(call));
        exchange.room = room;
        CompletableFuture<Done> reserved = room.reserve();
        if (reserved.isDone()) {
            return reserved.thenCompose(_ -> read(route, call));
        }
        Future<?> timer = loop.schedule(room::giveUp, MAX_WAIT_FOR_ROOM_MS, TimeUnit.MILLISECONDS);
        return reserved.thenComposeAsync(
                _ -> {
                    timer.cancel(false);
                    return read(route, call);
                },
                loop);
    }

    private static CompletableFuture<Reply> read(Route route, Call call) {
        return call.whileWanted(() -> route.handler().handle(call)).thenApply(reply -> reply.whileWanted(call));
    }

    private CompletableFuture<Reply> handleLarge(Exchange exchange, Body body, NetworkLoop loop) {
        return handle(exchange, Objects.requireNonNull(body.unpack(Integer.MAX_VALUE)), loop);
    }

    private static String pathOf(QueryStringDecoder uri) {
        try {
            return uri.path();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("the path has a bad percent escape");
        }
    }

    private static Reply replyTo(Exchange exchange, Throwable failure) {
        Problem problem = switch (Refusal.unwrap(failure)) {
            case Problem known -> known;
            case Refusal refusal -> Problem.of(refusal);
            case RejectedExecutionException _ ->
                Problem.overloaded("too many large requests are waiting; send it again");
            case Throwable bug -> {
                LOG.error("{} failed", exchange.route == null ? "A request" : exchange.route.path(), bug);
                yield new Problem(500, "internal", "the node failed; its log has the cause");
            }
        };
        return problem.reply();
    }
}
