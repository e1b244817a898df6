package clickledger.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Peers;
import clickledger.server.http.FakeCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRoutesTest {
    private static final String SHARD = "/v1/backup/shards/click-0";

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    /** A client repeats a 503 for minutes, with the same node named. */
    @ParameterizedTest
    @ValueSource(strings = {"/checkpoint?node=2", "/files/some.run?node=2&size=1&piece=1"})
    void aNodeIsWorthWaitingForOnlyUntilItIsKnownToBeDown(String path) {
        cluster.nodes = List.of(FakeCluster.node(2, Peers.State.READY, false));
        assertThat(cluster.client().get(SHARD + path).status()).isEqualTo(503);

        cluster.nodes = List.of(FakeCluster.node(2, Peers.State.DOWN, false));
        assertThat(cluster.client().get(SHARD + path).status()).isEqualTo(409);
    }
}
