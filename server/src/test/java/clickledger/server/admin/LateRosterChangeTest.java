package clickledger.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Refusal;
import clickledger.server.http.FakeCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a gateway has sent may reach the control shard once more, at any later time. */
class LateRosterChangeTest {
    private static final String DRAIN = "{\"duty\": \"drained\"}";
    private static final String DRAIN_HEADERS = "POST /v1/nodes/5/duty HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "
            + FakeCluster.ADMIN + "\r\nContent-Type: application/json\r\nContent-Length: " + DRAIN.length() + "\r\n";

    private final FakeCluster cluster = new FakeCluster();
    private volatile Roster roster = founded();

    @BeforeEach
    void keepTheRoster() {
        for (Class<?> type : RosterChange.class.getPermittedSubclasses()) {
            cluster.on(type.asSubclass(RosterChange.class), (_, change) -> make(change));
        }
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void noLateTryUndoesALaterChange() {
        setDuty("leaving");
        setDuty("active");
        setDuty("drained");
        setDuty("active");
        post("/v1/nodes/remove", "{\"nodes\": [4]}");
        post("/v1/nodes/4/duty", "{\"duty\": \"active\"}");
        post("/v1/nodes/2/address", "{\"peer_address\": \"a:1\", \"url\": \"https://a\"}");
        post("/v1/nodes/2/address", "{\"peer_address\": \"b:1\", \"url\": \"https://b\"}");
        post("/v1/replicas", "{\"replicas\": 3}");
        post("/v1/replicas", "{\"replicas\": 5}");

        assertThat(roster.replicas()).isEqualTo(5);
        assertThatLateTriesChangeNothing();
    }

    @Test
    void aChangeThatIsCalledOffBeforeItArrivesIsNotMade() {
        Roster before = roster;
        setDuty("leaving");
        roster = before;

        setDuty("active");

        assertThatLateTriesChangeNothing();
    }

    @Test
    void aChangeWithNoVersionThatIsHeldUpOnItsWayUndoesNothing() throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), cluster.client().port())) {
            socket.getOutputStream().write((DRAIN_HEADERS + "Connection: close\r\n\r\n").getBytes(UTF_8));
            setDuty("drained");
            setDuty("active");

            socket.getOutputStream().write(DRAIN.getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 400")
                    .contains("version is required");
        }
        assertThat(roster.seat(5).duty())
                .as("the duty after the held-up change")
                .isEqualTo(Roster.Duty.ACTIVE);
    }

    @Test
    void aRequestThatNamesItsVersionCanBeRepeatedButUndoesNothing() {
        String drain = "{\"duty\": \"drained\", \"version\": 0}";
        post("/v1/nodes/5/duty", drain);
        post("/v1/nodes/5/duty", drain);
        setDuty("active");
        Roster resumed = roster;

        Map.of(
                        "/v1/nodes/5/duty", "\"duty\": \"drained\"",
                        "/v1/nodes", "\"peer_address\": \"a:1\", \"url\": \"https://a\"",
                        "/v1/nodes/2/address", "\"peer_address\": \"a:1\", \"url\": \"https://a\"",
                        "/v1/nodes/remove", "\"nodes\": [4]",
                        "/v1/replicas", "\"replicas\": 5")
                .forEach((path, fields) -> {
                    assertThat(cluster.client()
                                    .post(path, "{\"version\": 0, " + fields + "}")
                                    .status())
                            .as(path)
                            .isEqualTo(409);
                    assertThat(cluster.client().post(path, "{" + fields + "}").status())
                            .as(path)
                            .isEqualTo(400);
                });
        assertThat(roster).isEqualTo(resumed);
    }

    private void assertThatLateTriesChangeNothing() {
        for (RosterChange late : cluster.asked(RosterChange.class)) {
            try {
                assertThat(late.applyTo(roster)).as(late.toString()).isEqualTo(roster);
            } catch (Refusal refusal) {
                assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT);
            }
        }
    }

    private Roster make(RosterChange change) {
        Roster next = change.applyTo(roster);
        roster = next;
        return next;
    }

    private void setDuty(String duty) {
        post("/v1/nodes/5/duty", "{\"duty\": \"" + duty + "\"}");
    }

    private void post(String path, String body) {
        String versioned =
                body.contains("version") ? body : "{\"version\": " + roster.version() + ", " + body.substring(1);
        assertThat(cluster.client().post(path, versioned).status()).isEqualTo(200);
    }

    private static Roster founded() {
        return new Roster(
                0,
                3,
                5,
                IntStream.rangeClosed(1, 5)
                        .mapToObj(id -> new Member(id, "host" + id + ":1", "https://host" + id, "zone-" + id))
                        .map(member -> new Roster.Seat(member, Roster.Duty.ACTIVE))
                        .toList(),
                FakeCluster.SPEC.initialMap().allShards().stream()
                        .map(shard -> new Roster.Target(shard, List.of(1, 2, 3)))
                        .toList(),
                FormatVersion.newest(),
                null);
    }
}
