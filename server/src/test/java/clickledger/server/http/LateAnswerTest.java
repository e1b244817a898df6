package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It reads the log")
class LateAnswerTest {
    @Test
    void anAnswerThatComesAfterTheServerHasStoppedIsNoError() {
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        assertNoError(answer, answer, () -> answer.complete(new Reply(200, "text/plain", Map.of(), new byte[0], null)));
    }

    @Test
    void norIsTheNextPieceOfADownload() {
        CompletableFuture<Optional<byte[]>> piece = new CompletableFuture<>();
        Reply download = new Reply(200, "text/plain", Map.of(), new byte[1], () -> piece);
        assertNoError(CompletableFuture.completedFuture(download), piece, () -> piece.complete(Optional.empty()));
    }

    @Test
    void norIsADownloadWhoseClientHasGone() throws IOException {
        CompletableFuture<Optional<byte[]>> piece = new CompletableFuture<>();
        Reply download = new Reply(200, "text/plain", Map.of(), new byte[1], () -> piece);
        Route slow =
                Route.get("/v1/slow", "A download").to("text/plain", _ -> CompletableFuture.completedFuture(download));
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream real = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try (FakeCluster cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(slow))) {
            try (Socket client = new Socket(
                    InetAddress.getLoopbackAddress(), cluster.client().port())) {
                client.getOutputStream()
                        .write(("GET /v1/slow HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + FakeCluster.ADMIN
                                        + "\r\n\r\n")
                                .getBytes(UTF_8));
                await().until(() -> piece.getNumberOfDependents() > 0);
            }
            piece.completeExceptionally(Problem.abandoned());
        } finally {
            System.setErr(real);
        }

        assertThat(log.toString(UTF_8)).doesNotContain("nobody waits for", "ERROR");
    }

    private static void assertNoError(CompletableFuture<Reply> answer, CompletableFuture<?> awaited, Runnable late) {
        Route slow = Route.get("/v1/slow", "An answer, later").to("text/plain", _ -> answer);
        try (FakeCluster cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(slow))) {
            Thread.startVirtualThread(() -> {
                var _ = catchThrowable(() -> cluster.client().get("/v1/slow"));
            });
            await().until(() -> awaited.getNumberOfDependents() > 0);
        }
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream real = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            late.run();
        } finally {
            System.setErr(real);
        }

        assertThat(log.toString(UTF_8)).doesNotContain("RejectedExecutionException");
    }
}
