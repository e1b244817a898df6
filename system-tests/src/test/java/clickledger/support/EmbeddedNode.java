package clickledger.support;

import clickledger.cluster.config.NodeConfig;
import clickledger.server.node.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A real node inside this JVM. A node that stops leaves its recounts to end with its process. Here they would go on writing and deleting
 * working files under the next start, so closing waits for them.
 */
public final class EmbeddedNode implements AutoCloseable {
    /** A recount that hangs for longer, as on a bucket that the test has stopped, is left behind. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Tells this node's threads from those of the others in the JVM. */
    private final ThreadGroup threads = new ThreadGroup("node");

    private final Node node;

    public EmbeddedNode(NodeConfig config, Node.Environment environment) throws IOException {
        FutureTask<Node> start = new FutureTask<>(() -> Node.start(config, environment));
        Thread.ofPlatform().group(threads).name("start").start(start);
        try {
            node = start.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while the node started", e);
        }
    }

    @Override
    public void close() {
        node.close();
        try {
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (threads.equals(thread.getThreadGroup()) && thread.getName().startsWith("recount")) {
                    var _ = thread.join(PATIENCE);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
