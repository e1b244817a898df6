package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import clickledger.core.tokens.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A token is revoked after the head of its request has been accepted. */
class RevocationTest {
    private static final String WRITE = "POST /act HTTP/1.1\r\nAuthorization: Bearer ops\r\nContent-Length: 2\r\n";

    private final AtomicInteger effects = new AtomicInteger();
    private final CompletableFuture<Done> reading = new CompletableFuture<>();
    private final CompletableFuture<Done> firstStep = new CompletableFuture<>();
    private volatile boolean revoked;

    private final HttpServer server = new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            HttpLimits.forHeap(1L << 30),
            new HttpServer.Service(
                    List.of(
                            Route.post("/act", "A write").json(String.class, _ -> act()),
                            Route.get("/file", "A download").to("text/plain", _ -> completedFuture(download())),
                            Route.get("/steps", "A read of two steps").json(String.class, call -> {
                                reading.complete(Done.DONE);
                                return firstStep.thenCompose(_ -> call.whileWanted(this::act));
                            })),
                    token -> revoked ? null : new Caller(token, Role.OPERATOR, List.of()),
                    (_, _, _) -> {},
                    () -> Tempo.of(3, 3, 3)));

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aBodyThatComesLaterHasNoEffect() throws IOException {
        try (RawConnection connection = connect()) {
            connection.send(WRITE + "Expect: 100-continue\r\n\r\n");
            assertThat(connection.readHead().status()).isEqualTo(100);

            revoked = true;

            assertThat(connection.send("{}").read().status()).isEqualTo(401);
            assertThat(effects).hasValue(0);
        }
    }

    @Test
    void aReadStopsAtItsNextStepAndAPipelinedWriteNeverStarts() throws IOException {
        try (RawConnection connection = connect()) {
            connection.send("GET /steps HTTP/1.1\r\nAuthorization: Bearer ops\r\n\r\n" + WRITE + "\r\n{}");
            reading.join();

            revoked = true;
            firstStep.complete(Done.DONE);

            assertThat(connection.read().status()).isEqualTo(401);
            assertThat(connection.read().status()).isEqualTo(401);
            assertThat(effects).hasValue(0);
        }
    }

    @Test
    void aDownloadIsCutOff() throws IOException {
        try (RawConnection connection = connect()) {
            connection.send("GET /file HTTP/1.1\r\nAuthorization: Bearer ops\r\nConnection: close\r\n\r\n");
            reading.join();

            revoked = true;
            firstStep.complete(Done.DONE);

            assertThat(connection.rest()).doesNotContain("piece 2");
            assertThat(effects).hasValue(1);
        }
    }

    private Reply download() {
        return new Reply(200, "text/plain", Map.of(), new byte[0], () -> {
            int piece = effects.incrementAndGet();
            reading.complete(Done.DONE);
            return firstStep.thenApply(
                    _ -> Optional.of(("piece " + piece).getBytes(UTF_8)).filter(_ -> piece < 4));
        });
    }

    private CompletableFuture<String> act() {
        return completedFuture("effect " + effects.incrementAndGet());
    }

    private RawConnection connect() throws IOException {
        return new RawConnection(server.address().getPort());
    }
}
