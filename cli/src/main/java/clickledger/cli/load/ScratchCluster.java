package clickledger.cli.load;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A local cluster that lives as long as one command, Ctrl-C included, unless it is to be kept. */
public final class ScratchCluster implements AutoCloseable {
    private static final int FIRST_PORT = 7400;
    private static final int PORT_BLOCK = 100;
    private static final int LAST_PORT = 9900;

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
        int port = options.port == null ? freePort(nodes) : options.port;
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

    /** A first port from which a local cluster of this size finds its ports free. */
    public static int freePort(int nodes) throws IOException {
        return IntStream.iterate(FIRST_PORT, port -> port <= LAST_PORT, port -> port + PORT_BLOCK)
                .filter(port -> IntStream.rangeClosed(1, nodes)
                        .allMatch(id ->
                                isFree(LocalCluster.httpPort(port, id)) && isFree(LocalCluster.peerPort(port, id))))
                .findFirst()
                .orElseThrow(() -> new IOException("no free ports from " + FIRST_PORT + "; give --port"));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException _) {
            return false;
        }
    }
}
