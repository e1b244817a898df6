package clickledger.cluster.time;

import clickledger.core.io.DamagedFileException;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's cluster time stood. It lies beside the configuration, so that it outlasts the data disk. */
public final class ClockFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final int FORMAT = 1;

    private final Path file;
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Thread.ofPlatform().name("clock-file").daemon().factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private boolean failing;

    public ClockFile(Path configDir) {
        file = configDir.resolve("clock");
    }

    public NodeClock.@Nullable Saved read() throws IOException {
        try {
            return Durable.read(file, FORMAT, NodeClock.Saved.class).orElse(null);
        } catch (DamagedFileException e) {
            LOG.warn("{}; taking the time from the other nodes", e.getMessage());
            return null;
        }
    }

    /** Returns at once. */
    public void save(NodeClock.Saved saved) {
        writer.execute(() -> {
            try {
                Durable.write(file, FORMAT, saved);
                failing = false;
            } catch (IOException e) {
                if (!failing) {
                    LOG.warn("cannot save the cluster time: {}", e.toString());
                }
                failing = true;
            }
        });
    }

    @Override
    public void close() {
        writer.close();
    }
}
