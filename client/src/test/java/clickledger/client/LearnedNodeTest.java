package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.StubNode.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The routes name a leader whose URL the user did not give. Every request has the token, a health check too. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LearnedNodeTest {
    private static final String LOOPBACK = "san=ip:127.0.0.1";
    private static final int ENOUGH_ROUTES = 4;

    private static TestCertificate ours;

    private final AtomicInteger requests = new AtomicInteger();

    @BeforeAll
    static void makeTheAuthority(@TempDir Path directory) throws Exception {
        ours = new TestCertificate(directory, LOOPBACK);
    }

    @Test
    void itIsUsedIfTheUsersAuthorityVouchesForIt() throws IOException {
        try (StubNode leader = new StubNode(ours.newServer(), _ -> count())) {
            assertThat(requestsTo(leader.url(), Integer.MAX_VALUE)).isPositive();
        }
    }

    @Test
    void itGetsNothingWithAnotherAuthoritysCertificate(@TempDir Path directory) throws Exception {
        try (StubNode leader = new StubNode(new TestCertificate(directory, LOOPBACK).newServer(), _ -> count())) {
            assertGetsNothing(leader, leader.url());
        }
    }

    @Test
    void norWithACertificateForAnotherName() throws IOException {
        try (StubNode leader = new StubNode(ours.newServer(), _ -> count())) {
            assertGetsNothing(leader, "https://localhost:" + leader.port());
        }
    }

    @Test
    void norWithoutTls() throws IOException {
        try (StubNode leader = new StubNode(_ -> count())) {
            assertGetsNothing(leader, leader.url());
        }
    }

    private void assertGetsNothing(StubNode leader, String url) throws IOException {
        leader.health = this::count;
        leader.routes = this::count;
        assertThat(requestsTo(url, ENOUGH_ROUTES)).isZero();
    }

    private Answer count() {
        requests.incrementAndGet();
        return ALL_ACCEPTED;
    }

    /** The given node fails its checks, so the client has every reason to try the other. */
    private int requestsTo(String leader, int mostRoutes) throws IOException {
        AtomicInteger routesGiven = new AtomicInteger();
        try (StubNode given = new StubNode(ours.newServer(), _ -> ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(given.url())
                        .token("secret")
                        .caFile(ours.caFile)
                        .open()) {
            given.health = () -> new Answer(503, "{}");
            given.routes = () -> {
                routesGiven.incrementAndGet();
                return new Answer(200, """
                        {"node": 1, "clicks": [{"from": 0, "node": 2}], "advertisers": [],
                         "nodes": [{"id": 1, "url": "%s", "state": "slow"}, {"id": 2, "url": "%s", "state": "ready"}]}
                        """.formatted(given.url(), leader));
            };
            for (int id = 0; requests.get() == 0 && routesGiven.get() < mostRoutes; id++) {
                assertThat(client.submit(new Click("c" + id, 17, 4211, Instant.EPOCH, 1, null))
                                .join())
                        .matches(Outcome::confirmed);
            }
        }
        return requests.get();
    }
}
