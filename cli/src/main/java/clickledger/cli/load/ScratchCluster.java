package clickledger.cli.load;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A local cluster that lives as long as one command, Ctrl-C included, unless it is to be kept. */
final class ScratchCluster implements AutoCloseable {
    private static final int FIRST_PORT = 7400;

    private final LocalCluster cluster;
    private final Launch launch;
    private final boolean keep;
    private boolean closed;
    private boolean succeeded;

    /** Where the cluster lives. */
    static final class Options {
        @Option(names = "--port", paramLabel = "PORT", description = "The first port (the first free from 7400).")
        @Nullable
        Integer port;

        @Option(names = "--tmp", paramLabel = "DIR", description = "Where to create the cluster's folder ($TMPDIR).")
        Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));

        @Option(names = "--keep", description = "Leave the cluster running, and print its address and a token.")
        boolean keep;
    }

    ScratchCluster(
            Options options, int nodes, @Nullable Instant manualClock, Map<String, String> settings, Launch launch)
            throws IOException {
        int port = options.port == null ? LocalCluster.freePort(FIRST_PORT, nodes) : options.port;
        Path directory = Files.createTempDirectory(Files.createDirectories(options.parent), "clickledger-");
        this.cluster = LocalCluster.create(directory, nodes, port, manualClock, settings);
        this.launch = launch;
        this.keep = options.keep;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    LocalCluster start() throws IOException {
        cluster.start(launch);
        cluster.awaitReady();
        return cluster;
    }

    /** Synchronized with {@link #close}, so that no node is started after the others were killed. */
    synchronized void restart(int id) {
        try {
            if (!closed) {
                cluster.node(id).start(launch);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Until this is called, closing leaves the nodes' logs behind. */
    synchronized void succeeded() {
        succeeded = true;
    }

    String describe() throws IOException {
        return String.join(
                System.lineSeparator(),
                "address        " + cluster.urls().getFirst(),
                "token          " + cluster.token(),
                "to stop it     clickledger local down --dir " + cluster.directory());
    }

    @Override
    public synchronized void close() {
        if (closed || keep) {
            return;
        }
        closed = true;
        cluster.kill();
        if (succeeded) {
            delete(cluster.directory());
        } else {
            cluster.nodes().forEach(node -> delete(node.dataDir()));
        }
    }

    static void delete(Path directory) {
        if (!Files.exists(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
