package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class FarewellTest {
    private static final String ASK =
            "GET /v1/slow HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + FakeCluster.ADMIN + "\r\n\r\n";

    @Test
    void aRequestUnderWayGetsItsAnswerAsTheLastAndAnIdleConnectionIsClosed() throws Exception {
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        Route slow = Route.get("/v1/slow", "An answer, later").to("text/plain", _ -> answer);
        try (FakeCluster cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(slow));
                RawConnection idle = new RawConnection(cluster.api().address().getPort());
                RawConnection busy = new RawConnection(cluster.api().address().getPort())) {
            int port = cluster.api().address().getPort();
            busy.send(ASK);
            await().until(() -> answer.getNumberOfDependents() > 0);
            FutureTask<Boolean> drained = new FutureTask<>(() -> {
                cluster.api().drain();
                return true;
            });
            Thread.startVirtualThread(drained);

            assertThat(idle.rest()).isEmpty();
            assertThat(drained).isNotDone();
            assertThatThrownBy(() -> new RawConnection(port)).isInstanceOf(ConnectException.class);
            answer.complete(new Reply(200, "text/plain", Map.of(), new byte[0], null));

            RawConnection.Response last = busy.read();
            assertThat(last.status()).isEqualTo(200);
            assertThat(last.headers()).containsEntry("connection", "close");
            busy.endOutput();
            assertThat(drained.get()).isTrue();
        }
    }
}
