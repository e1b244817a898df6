package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.tokens.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The real routes, on a node that has been cut off from the control shard for over a minute and under an hour. */
class CutOffRoutesTest {
    private static final class CutOff implements Authenticator {
        @Override
        public Caller identify(String token) {
            throw Problem.unavailable("cut off");
        }

        @Override
        public Caller identifyToIngest(String token) {
            return new Caller(token, Role.OPERATOR, List.of());
        }

        @Override
        public Caller identifyToDiagnose(String token) {
            return identifyToIngest(token);
        }
    }

    private final FakeCluster cluster = new FakeCluster();
    private final HttpServer server = new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            HttpLimits.forHeap(1L << 30),
            new HttpServer.Service(cluster.api().routes(), new CutOff(), (_, _, _) -> {}, () -> Tempo.of(3, 3, 3)));
    private final TestClient client = new TestClient(server.address().getPort(), "ops");

    @AfterEach
    void stop() {
        server.close();
        cluster.close();
    }

    @Test
    void clicksGoOnAndVoidsDoNot() {
        assertThat(client.post("/v1/clicks", TestClient.click("a")).status()).isEqualTo(200);
        assertThat(client.get("/v1/routes").status()).isEqualTo(200);

        assertThat(client.post("/v1/verdicts", "[]").detail()).isEqualTo("cut off");
        assertThat(client.get("/v1/periods").detail()).isEqualTo("cut off");
    }

    @Test
    void onlyWhatClicksNeedIsOpenToARevokedTokenForAnHour() {
        assertThat(cluster.api().routes())
                .filteredOn(route -> route.purpose() == Route.Purpose.INGEST)
                .extracting(Route::path)
                .containsExactlyInAnyOrder("/v1/clicks", "/v1/routes", "/v1/whoami", "/v1/clock", "/v1/clock/confirm");
    }

    @Test
    void anOperatorCanStillInspectTheNodesButNotChangeThem() {
        assertThat(List.of("/v1/set-aside", "/v1/upgrade"))
                .allSatisfy(path -> assertThat(client.get(path).status()).isEqualTo(200));

        assertThat(client.post("/v1/set-aside/resend", "{}").detail()).isEqualTo("cut off");
    }
}
