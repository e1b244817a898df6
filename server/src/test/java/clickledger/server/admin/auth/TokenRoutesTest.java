package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.Peers;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Refusal;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.TokenRequests;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import clickledger.server.http.TestClient.Answer;
import clickledger.testkit.LoneControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A token's life over HTTP, with the real table behind the routes and the cache. */
@Tag("slow")
class TokenRoutesTest {
    private static final long END_MS = FakeCluster.NOW_MS + 3_600_000;
    private static final String CLICK = """
            [{"click_id": "c", "advertiser_id": 1, "ad_id": 1, "event_time": %d, "cost_micros": 5}]""".formatted(FakeCluster.NOW_MS);

    private final LoneControl control = new LoneControl(FakeCluster.SPEC) {
        @Override
        public int formatVersion() {
            return FormatVersion.newest();
        }
    };
    private final FakeCluster cluster = new FakeCluster();
    private final TestClient admin = cluster.client();

    @BeforeEach
    void serveTheTable() {
        cluster.on(TokenRequests.Create.class, (_, request) -> control.ask(request));
        cluster.on(TokenRequests.Revoke.class, (_, request) -> control.ask(request));
        cluster.on(TokenRequests.ListTokens.class, (_, request) -> control.ask(request));
        cluster.on(TokenRequests.ReadChanges.class, (_, request) -> control.ask(request));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aTokenWorksAsItsAdvertiserUntilItIsRevoked() {
        JsonNode created = admin.post("/v1/tokens", """
                {"name": "acme", "role": "advertiser", "advertiser_id": "17"}""").json();
        TestClient acme = admin.as(created.get("token").asString());

        assertThat(acme.token()).matches("cl_[\\w-]{32}");
        assertThat(created.hasNonNull("revoked_at")).isFalse();
        assertThat(acme.get("/v1/whoami").json()).isEqualTo(TestClient.parse("""
                {"name": "acme", "role": "advertiser", "advertiser_ids": ["17"], "advertiser_id": "17"}"""));
        assertThat(acme.get("/v1/advertisers/16/ledger").status()).isEqualTo(403);

        JsonNode revoked = revoke(admin, "acme").json();

        assertThat(revoked.get("revoked_by").asString()).isEqualTo("admin");
        assertThat(revoked.get("revoked_at")).isEqualTo(revoked.get("created_at"));
        assertThat(acme.get("/v1/whoami").status()).isEqualTo(401);
        assertThat(revoke(admin, "acme").json()).isEqualTo(revoked);
        assertThat(create("acme", "finance").status()).isEqualTo(409);
    }

    @Test
    void aTokenWorksUntilEitherClockShowsItsEndAndIsCalledExpiredOnceBothDo() {
        TestClient edge = expiring("edge", "operator");
        control.restart();

        assertThat(statusAt(END_MS - 1, END_MS - 1, edge)).isEqualTo(200);
        assertThat(admin.get("/v1/tokens").json().at("/tokens/0/expired").asBoolean())
                .isFalse();
        assertThat(statusAt(END_MS - 1, END_MS, edge))
                .as("a bad time server, or a long stop")
                .isEqualTo(503);
        assertThat(statusAt(END_MS, END_MS - 1, edge))
                .as("clocks that were set back")
                .isEqualTo(503);
        assertThat(statusAt(null, END_MS, edge)).as("a node that starts alone").isEqualTo(503);
        assertThat(statusAt(END_MS, END_MS, edge)).isEqualTo(401);

        assertThat(edge.get("/v1/health").detail()).contains("expired at 2027-01-05T13:00:00Z");
        JsonNode listed = admin.get("/v1/tokens").json().at("/tokens/0");
        assertThat(listed.get("expires_at").asString()).startsWith("2027-01-05T13:00:00");
        assertThat(listed.get("expired").asBoolean()).isTrue();
    }

    @Test
    void aProgramsTokenIsToldOfFromNearItsEndUntilItIsRevoked() {
        expiring("edge", "ingest");
        expiring("visitor", "operator");

        assertThat(metricsAt(END_MS - 30 * 60_000)).contains("clickledger_tokens_ending 0");
        assertThat(metricsAt(END_MS - 10 * 60_000)).contains("clickledger_tokens_ending 1");
        assertThat(metricsAt(END_MS + 25 * 3_600_000)).contains("clickledger_tokens_ending 0");
        assertThat(metricsAt(END_MS + 3_600_000)).contains("clickledger_tokens_ending 1");
        revoke(admin, "edge");
        assertThat(metricsAt(END_MS + 3_600_000)).contains("clickledger_tokens_ending 0");
    }

    private String metricsAt(long wallMs) {
        cluster.clock = new ClockStatus(wallMs, wallMs, 0);
        return admin.get("/metrics").text();
    }

    @Test
    void anOperatorTokenThatExpiresIsNoHeirOfTheLastOneAndCanBeRevokedEarly() {
        TestClient visitor = expiring("visitor", "operator");

        assertThat(revoke(visitor, "admin").detail()).contains("the last operator token that never expires");
        assertThat(revoke(admin, "visitor").json().hasNonNull("expires_at")).isTrue();
        assertThat(visitor.get("/v1/whoami").detail()).contains("revoked");
    }

    @Test
    void noTokenIsMadeWithoutTheEndThatWasAskedFor() {
        assertThat(admin.post("/v1/tokens", ending("a", "ingest", END_MS)).status())
                .isEqualTo(400);
        for (Object wrong : List.of("null", "\"\"", "\"2027-06-01\"", END_MS / 1000, FakeCluster.NOW_MS)) {
            assertThat(admin.post("/v1/expiring-tokens", ending("a", "ingest", wrong))
                            .detail())
                    .startsWith("expires_at ");
        }

        assertThat(control.entries()).isZero();
    }

    private int statusAt(Long clusterMs, long wallMs, TestClient client) {
        cluster.clock = new ClockStatus(clusterMs, wallMs, 0);
        return client.get("/v1/whoami").status();
    }

    private TestClient expiring(String name, String role) {
        return admin.as(admin.post("/v1/expiring-tokens", ending(name, role, END_MS))
                .json()
                .get("token")
                .asString());
    }

    private static String ending(String name, String role, Object end) {
        return "{\"name\": \"%s\", \"role\": \"%s\", \"expires_at\": %s}".formatted(name, role, end);
    }

    @Test
    void noTwoTokensShareASecret() {
        assertThat(secretOf("a", "ingest")).isNotEqualTo(secretOf("b", "ingest"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"name": "a", "role": "advertiser"}                                 | 400 | advertiser_id is needed
            {"name": "a", "role": "finance", "advertiser_id": "17"}             | 400 | allowed for no other
            {"name": "admin", "role": "ingest"}                                 | 409 | that creation made
            {"name": "rule:1", "role": "fraud"}                                 | 400 | name must be
            {"name": "cl_aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", "role": "ingest"}   | 400 | looks like a token's secret
            """)
    void refusesATokenThatWouldMislead(String body, int status, String detail) {
        Answer answer = admin.post("/v1/tokens", body);

        assertThat(answer.status()).isEqualTo(status);
        assertThat(answer.detail()).contains(detail);
        assertThat(control.entries()).isZero();
    }

    @Test
    void theLastOperatorStaysAndItsRefusalIsNotLogged() {
        secretOf("edge", "ingest");
        assertThat(revoke(admin, "admin").detail()).contains("the last operator token");
        assertThat(control.entries()).isOne();
        assertThat(revoke(admin, "nobody").status()).isEqualTo(404);

        secretOf("former", "operator");
        TestClient ops = admin.as(secretOf("ops", "operator"));
        assertThat(revoke(ops, "former").status()).isEqualTo(200);
        assertThat(revoke(ops, "admin").status()).isEqualTo(200);
        control.restart();

        assertThat(admin.get("/v1/whoami").status()).isEqualTo(401);
        assertThat(revoke(ops, "ops").status()).isEqualTo(409);
        assertThat(names(ops.get("/v1/tokens"))).containsExactly("admin", "edge", "former", "ops");
    }

    @Test
    void theAdminTokenOfARestoredClustersPastIsNeitherListedNorTakenForThisOne() {
        secretOf("ops", "operator");
        control.ask(new TokenRequests.Revoke("admin", "ops", "00"));

        assertThat(names(admin.get("/v1/tokens"))).containsExactly("ops");
        assertThat(revoke(admin, "ops").status()).isEqualTo(200);
    }

    @Test
    void listsPageByPage() {
        assertThat(names(admin.get("/v1/tokens"))).isEmpty();
        List.of("d", "b", "c", "a").forEach(name -> secretOf(name, "ingest"));

        Answer first = admin.get("/v1/tokens?limit=2");
        Answer second = admin.get(
                "/v1/tokens?limit=2&cursor=" + first.json().get("next_cursor").asString());

        assertThat(names(first)).containsExactly("a", "b");
        assertThat(names(second)).containsExactly("c", "d");
        assertThat(second.json().hasNonNull("next_cursor")).isFalse();
    }

    @Test
    void namesTheNodesThatHaveNotHeardOfAChange() {
        cluster.nodes =
                List.of(FakeCluster.node(1, Peers.State.READY, true), FakeCluster.node(2, Peers.State.DOWN, false));

        assertThat(create("edge", "ingest").json().get("unreached_nodes").values())
                .map(JsonNode::asInt)
                .containsExactly(2);
    }

    @Test
    void aRevocationNamesANodeThatWasJustRemoved() {
        secretOf("edge", "ingest");
        List<Peers.NodeView> staying = cluster.nodes;
        cluster.nodes = List.of(staying.getFirst(), FakeCluster.node(4, Peers.State.DOWN, false));
        revoke(admin, "edge");

        cluster.nodes = staying;

        assertThat(revoke(admin, "edge").json().get("unreached_nodes").values())
                .map(JsonNode::asInt)
                .containsExactly(4);
    }

    @Test
    void aNodeThatHasNotHeardOfANewTokenDoesNotCallItWrong(@TempDir Path configDir) throws IOException {
        cluster.nodes =
                List.of(FakeCluster.node(1, Peers.State.READY, true), FakeCluster.node(2, Peers.State.DOWN, false));
        try (TokenCache cutOff =
                new TokenCache(cluster, List::of, cluster.tokenConfig(configDir, FakeCluster.ADMIN, false))) {
            cutOff.refresh().join();

            String secret = secretOf("edge", "ingest");
            cluster.on(TokenRequests.ReadChanges.class, (_, _) -> {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "control-0 has no leader in reach");
            });

            assertThat(cutOff.needsCheck(secret)).isTrue();
            assertThatThrownBy(() -> cutOff.check(secret, () -> false).join())
                    .hasMessageContaining("can't reach the control shard");
        }
    }

    /** It stands for a node that was removed, replaced or added, and so is not in the teller's roster. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatNobodyTellsOfANewTokenAsksBeforeItCallsItWrong(boolean isShutOut) {
        try (FakeCluster untold = new FakeCluster()) {
            AtomicBoolean hears = new AtomicBoolean();
            untold.on(TokenRequests.ReadChanges.class, (_, read) -> {
                if (!hears.get()) {
                    throw new Refusal(Refusal.Code.UNAVAILABLE, "node 4 has been removed from the cluster");
                }
                return control.ask(read);
            });
            TestClient edge = untold.client().as(secretOf("edge", "ingest"));
            hears.set(!isShutOut);

            assertThat(edge.post("/v1/clicks", CLICK).status()).isIn(isShutOut ? List.of(503) : List.of(200, 503));
            assertThat(edge.post("/v1/clicks", CLICK).status()).isEqualTo(isShutOut ? 503 : 200);
            assertThat(edge.as(Secrets.create()).post("/v1/clicks", CLICK).status())
                    .isEqualTo(isShutOut ? 503 : 401);
        }
    }

    @Test
    void aReplacedAdminTokenEndsOnANodeThatMissedTheNewDefinition(@TempDir Path renewed, @TempDir Path missed)
            throws IOException {
        String next = Secrets.create();
        ReplacedAdmins.add(new LocalDisk(renewed), Secrets.sha256(FakeCluster.ADMIN));
        try (TokenCache old = new TokenCache(cluster, List::of, cluster.tokenConfig(missed, FakeCluster.ADMIN, false));
                TokenCache fresh = new TokenCache(cluster, List::of, cluster.tokenConfig(renewed, next, false))) {
            old.refresh().join();
            assertThat(old.identify(FakeCluster.ADMIN)).isNotNull();

            fresh.poll();

            await().until(() -> old.refresh()
                            .thenApply(_ -> old.identify(FakeCluster.ADMIN))
                            .join()
                    == null);
            fresh.refresh().join();
            assertThat(fresh.identify(FakeCluster.ADMIN)).isNull();
            assertThat(fresh.identify(next)).isNotNull();
        }
        try (TokenCache restarted =
                new TokenCache(cluster, List::of, cluster.tokenConfig(missed, FakeCluster.ADMIN, false))) {
            assertThat(restarted.identifyToDiagnose(FakeCluster.ADMIN)).isNull();
        }
    }

    @Test
    void aRevocationBehindAWholePageOfChangesIsReadToo() {
        TestClient edge = admin.as(secretOf("edge", "ingest"));
        for (int i = 0; i < 5000; i++) {
            control.ask(new TokenRequests.Create("t" + i, Role.INGEST, null, "%064x".formatted(i), "admin"));
        }
        assertThat(control.ask(new TokenRequests.ReadChanges(0, true)).more()).isTrue();

        revoke(admin, "edge");

        assertThat(edge.get("/v1/whoami").status()).isEqualTo(401);
    }

    private Answer create(String name, String role) {
        return admin.post("/v1/tokens", "{\"name\": \"%s\", \"role\": \"%s\"}".formatted(name, role));
    }

    private String secretOf(String name, String role) {
        return create(name, role).json().get("token").asString();
    }

    private static Answer revoke(TestClient by, String name) {
        return by.send("DELETE", "/v1/tokens/" + name, new byte[0]).join();
    }

    private static List<String> names(Answer page) {
        return page.json()
                .get("tokens")
                .valueStream()
                .map(token -> token.get("name").asString())
                .toList();
    }
}
