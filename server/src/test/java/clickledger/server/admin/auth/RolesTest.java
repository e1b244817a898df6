package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.Route;
import clickledger.server.http.TestClient;
import clickledger.server.http.Values;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every route with every role. A new route fails this test until the table says who may call it. */
class RolesTest {
    private static final String EXPECTED = """
            POST /v1/clicks: ingest operator
            POST /v1/verdicts: fraud operator
            GET /v1/advertisers/{advertiser}/ads/{ad}/counts: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/counts: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/ads: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/ledger: advertiser fraud finance operator
            GET /v1/clicks: fraud finance operator
            GET /v1/verdicts: fraud finance operator
            POST /v1/verdicts/lookup: fraud finance operator
            POST /v1/clicks/lookup: fraud finance operator
            GET /v1/periods/{period}/running: fraud finance operator
            GET /v1/advertisers/{advertiser}/periods/{period}/changes: advertiser fraud finance operator
            GET /v1/periods: fraud finance backup operator
            GET /v1/periods/{period}: fraud finance operator
            GET /v1/periods/{period}/invoices: finance operator
            GET /v1/periods/{period}/invoices/{advertiser}: advertiser finance operator
            GET /v1/advertisers/{advertiser}/invoices: advertiser finance operator
            GET /v1/periods/{period}/invoices/{advertiser}/print: advertiser finance operator
            GET /v1/advertisers/{advertiser}/statements/{month}: advertiser finance operator
            GET /v1/months/{month}/statements.csv: finance operator
            GET /v1/periods/{period}/journal.csv: finance operator
            GET /v1/periods/{period}/invoices.csv: finance operator
            GET /v1/periods/{period}/invoices.ndjson: finance operator
            GET /v1/periods/{period}/lines.csv: finance operator
            GET /v1/periods/{period}/lines.ndjson: finance operator
            GET /v1/advertisers/{advertiser}/ads/{ad}/counts.csv: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/counts.csv: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/ads.csv: advertiser fraud finance operator
            GET /v1/feed: finance operator
            GET /v1/feed/columns: finance operator
            GET /v1/feed/{shard}/columns: finance operator
            GET /v1/spend: finance spend operator
            GET /v1/spend/columns: finance spend operator
            GET /v1/periods/{period}/invoices/{advertiser}/lines/{ad}/{service_period}: advertiser finance operator
            GET /v1/advertisers/{advertiser}/ledger/{entry_id}: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/ledger/{entry_id}/causes.csv: advertiser fraud finance operator
            GET /v1/explain: fraud finance operator
            GET /v1/status: ingest advertiser fraud finance spend credits backup budgets operator
            GET /v1/routes: ingest fraud finance spend credits backup budgets operator
            GET /v1/zone: ingest advertiser fraud finance spend credits backup budgets operator
            GET /v1/whoami: ingest advertiser fraud finance spend credits backup budgets operator
            GET /v1/periods/{period}/credits.csv: finance operator
            GET /v1/periods/{period}/credits.ndjson: finance operator
            POST /v1/backfill: ingest operator
            POST /v1/backfill/preview: ingest operator
            POST /v1/credits: credits operator
            POST /v1/credits/preview: finance credits operator
            GET /v1/credits: finance credits operator
            GET /v1/advertisers/{advertiser}/credits: advertiser finance credits operator
            GET /v1/advertisers/{advertiser}/campaign-ads/{ad}/changes: advertiser finance budgets operator
            GET /v1/advertisers/{advertiser}/campaigns: advertiser finance budgets operator
            GET /v1/advertisers/{advertiser}/campaigns/{campaign}/changes: advertiser finance budgets operator
            GET /v1/advertisers/{advertiser}/campaigns/{campaign}/days: advertiser finance budgets operator
            GET /v1/periods/{period}/overdelivery.csv: finance operator
            GET /v1/periods/{period}/overdelivery.ndjson: finance operator
            GET /v1/spend/campaigns: finance spend budgets operator
            POST /v1/campaign-ads/preview: budgets operator
            POST /v1/campaign-ads: budgets operator
            POST /v1/campaigns/preview: budgets operator
            POST /v1/campaigns: budgets operator
            POST /v1/clock: operator
            GET /v1/clock: backup operator
            POST /v1/clock/confirm: operator
            GET /v1/set-aside: operator
            POST /v1/set-aside/resend: operator
            POST /v1/set-aside/discard: operator
            GET /v1/founding: operator
            POST /v1/founding: operator
            GET /v1/nodes/{node}/trust: operator
            POST /v1/nodes/{node}/trust: operator
            GET /v1/health: operator
            GET /v1/upgrade: operator
            POST /v1/upgrade/finish: operator
            GET /v1/periods/{period}/seal: finance operator
            GET /v1/periods/{period}/conflicts: fraud finance operator
            GET /v1/periods/{period}/unmatched: fraud finance operator
            GET /v1/advertisers/{advertiser}/ads/{ad}/clicks: advertiser fraud finance operator
            GET /v1/advertisers/{advertiser}/ads/{ad}/clicks/columns: advertiser fraud finance operator
            POST /v1/rules/preview: fraud operator
            POST /v1/rules: fraud operator
            GET /v1/rules: fraud finance operator
            GET /v1/rules/{rule}: fraud finance operator
            POST /v1/rules/{rule}/retract: fraud operator
            GET /v1/periods/{period}/archive/{shard}: finance operator
            GET /v1/archive: fraud finance operator
            GET /v1/archive/{shard}/{name}: fraud finance operator
            GET /v1/periods/{period}/ledger/{shard}/{table}: finance operator
            GET /v1/periods/{period}/ledger/{shard}/{table}/columns: finance operator
            GET /v1/nodes: operator
            POST /v1/nodes: operator
            POST /v1/nodes/{node}/address: operator
            POST /v1/nodes/{node}/duty: operator
            POST /v1/nodes/add: operator
            POST /v1/nodes/remove: operator
            POST /v1/replicas: operator
            POST /v1/shards: operator
            GET /v1/backup/spec: backup operator
            POST /v1/backup/hold: backup operator
            GET /v1/backup/shards/{shard}: backup operator
            POST /v1/backup/shards/{shard}/checkpoint: backup operator
            GET /v1/backup/shards/{shard}/checkpoint: backup operator
            POST /v1/backup/shards/{shard}/lease: backup operator
            GET /v1/backup/shards/{shard}/files/{name}: backup operator
            GET /v1/gap: operator
            POST /v1/gap: operator
            POST /v1/tokens: operator
            POST /v1/expiring-tokens: operator
            GET /v1/tokens: operator
            DELETE /v1/tokens/{name}: operator
            POST /v1/restored-tokens/accept: operator
            GET /health/ready: anyone
            GET /health/live: anyone
            GET /metrics: anyone
            GET /openapi.json: anyone
            """;
    private static final long OWN_ADVERTISER = 17;
    private static final Map<Role, String> secrets = new EnumMap<>(Role.class);

    private static FakeCluster cluster;

    @BeforeAll
    static void start() {
        List<Token> tokens = new ArrayList<>();
        for (Role role : Role.values()) {
            secrets.put(role, Secrets.create());
            String hash = HexFormat.of().formatHex(Secrets.sha256(secrets.get(role)));
            Long advertiser = role == Role.ADVERTISER ? OWN_ADVERTISER : null;
            tokens.add(new Token(Values.nameOf(role), role, advertiser, hash, new Token.Act(0, "admin"), null));
        }
        cluster = new FakeCluster();
        cluster.on(TokenRequests.ReadChanges.class, (_, _) -> new TokenRequests.Changes(tokens, tokens.size(), false));
        await().until(() -> cluster.client()
                        .as(secrets.get(Role.OPERATOR))
                        .get("/v1/whoami")
                        .status()
                == 200);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static int call(Route route, String token, long advertiser) {
        String path = route.path()
                .replace("{advertiser}", Long.toString(advertiser))
                .replace("{period}", "2027-01-05")
                .replaceAll("\\{[^}]+}", "1");
        TestClient client = cluster.client().as(token);
        return client.send(route.method().name(), path, new byte[0]).join().status();
    }

    @Test
    void eachRouteLetsInExactlyItsRoles() {
        List<String> found = new ArrayList<>();
        for (Route route : cluster.api().routes()) {
            StringJoiner allowed = new StringJoiner(" ");
            if (call(route, null, OWN_ADVERTISER) != 401) {
                allowed.add("anyone");
                assertThat(route.path()).doesNotStartWith("/v1");
            } else {
                assertThat(call(route, Secrets.create(), OWN_ADVERTISER)).isEqualTo(401);
                secrets.forEach((role, secret) -> {
                    int status = call(route, secret, OWN_ADVERTISER);
                    assertThat(status).as(route.path()).isNotIn(401, 500);
                    if (status != 403) {
                        allowed.add(Values.nameOf(role));
                    }
                });
            }
            found.add(route.method() + " " + route.path() + ": " + allowed);
        }
        assertThat(found).containsExactlyInAnyOrderElementsOf(EXPECTED.lines().toList());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, OWN_ADVERTISER - 1, OWN_ADVERTISER + 1, OWN_ADVERTISER + (1L << 32)})
    void anAdvertiserIsRefusedEveryOtherAdvertiser(long other) {
        assertThat(cluster.api().routes())
                .filteredOn(route -> route.path().contains("{advertiser}"))
                .isNotEmpty()
                .allSatisfy(route -> assertThat(call(route, secrets.get(Role.ADVERTISER), other))
                        .isEqualTo(403));
    }

    @Test
    void aTokenInTheUrlCountsForNothing() {
        String query = "?token=" + FakeCluster.ADMIN + "&access_token=" + FakeCluster.ADMIN;
        TestClient.Answer answer = cluster.client().as(null).get("/v1/status" + query);
        assertThat(answer.status()).isEqualTo(401);
        assertThat(answer.text()).doesNotContain(FakeCluster.ADMIN);
    }
}
