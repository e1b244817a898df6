package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.tokens.Role;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private static final Caller BOOKS = new Caller("books", Role.FINANCE, List.of());

    private final List<String> lines = new ArrayList<>();
    private long nowNs = TimeUnit.DAYS.toNanos(1);
    private final AuditLog log = new AuditLog(lines::add, () -> nowNs);

    @Test
    void aRefusalIsLoggedOnAnyRouteAndAFloodOfThemIsCounted() {
        Route.Builder plain = Route.post("/v1/clicks", "");
        answer(plain, BOOKS, 200);
        answer(plain, BOOKS, 403);
        for (int i = 0; i < 1000; i++) {
            answer(plain, null, 401);
        }
        nowNs += TimeUnit.SECONDS.toNanos(10);
        answer(plain, null, 401);

        assertThat(lines)
                .containsExactly(
                        "POST /v1/clicks by books answered 403",
                        "POST /v1/clicks by a client with no token answered 401",
                        "POST /v1/clicks by a client with no token answered 401 (and 999 more since the last such line)");
    }

    @Test
    void aReadNamesWhatWasReadOnlyOnceAHandlerHasAcceptedIt() {
        Route.Builder export = Route.get("/v1/periods/{period}/lines.csv", "").audited();
        answer(export, BOOKS, 400);
        answer(export, BOOKS, 200);

        assertThat(lines)
                .containsExactly(
                        "GET /v1/periods/{period}/lines.csv by books answered 400",
                        "GET /v1/periods/{period}/lines.csv by books answered 200: period 2027-01-05");
    }

    @Test
    void everyPrivilegedWriteHasItsOwnLine() {
        answer(Route.post("/v1/gap", "").audited(), BOOKS, 200);
        answer(Route.post("/v1/gap", "").audited(), BOOKS, 200);

        assertThat(lines).hasSize(2);
    }

    private void answer(Route.Builder builder, Caller caller, int status) {
        Route route = builder.to("text/plain", _ -> new CompletableFuture<>());
        Exchange exchange = new Exchange(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, route.method(), "/"), new MemoryBudget(1, 1).new Lease());
        exchange.route = route;
        exchange.caller = caller;
        exchange.variables = Map.of("period", "2027-01-05");
        log.record(exchange, status);
    }
}
