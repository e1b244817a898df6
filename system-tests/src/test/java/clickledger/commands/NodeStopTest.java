package clickledger.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cli.local.LocalCluster;
import clickledger.cluster.config.NodeConfig;
import clickledger.server.node.Node;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStopTest {
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    @Test
    void aStoppedNodeKeepsItsFoldersUntilItsLastWorkHasEnded(@TempDir Path folder) throws IOException {
        LocalCluster cluster = LocalCluster.create(
                folder,
                Ports.free(),
                new LocalCluster.Shape(1, null, Map.of("memory.heap", "512m", "memory.ids", "32m")));
        NodeConfig config = cluster.node(1).config();
        try (Node node = Node.start(config, withHangingWork())) {
            try {
                cluster.foundIfNew(() -> {});
                assertThat(begun).succeedsWithin(Duration.ofMinutes(1));

                CompletableFuture<Void> ended = node.stop();

                assertThatThrownBy(
                                () -> Node.start(config, Node.Environment.REAL).close())
                        .isInstanceOf(OverlappingFileLockException.class);
                assertThat(ended).isNotDone();
            } finally {
                released.complete(null);
            }
        }

        Node.start(config, Node.Environment.REAL).close();
    }

    private Node.Environment withHangingWork() {
        return new Node.Environment(InstantSource.system(), (config, shard) -> (context, checkpoint) -> {
            context.loop().blocking(() -> {
                begun.complete(null);
                return released.join();
            });
            return Node.Environment.REAL.replicas().apply(config, shard).open(context, checkpoint);
        });
    }
}
