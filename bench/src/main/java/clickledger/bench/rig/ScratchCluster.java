package clickledger.bench.rig;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.LocalPorts;
import clickledger.cluster.machine.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A local cluster that lives as long as one command, Ctrl-C included, unless it is to be kept. */
final class ScratchCluster implements AutoCloseable {
    private static final int FIRST_PORT = 7400;

    private final LocalCluster cluster;
    private final Launch launch;
    private final Map<Integer, Launch> ownLaunches = new ConcurrentHashMap<>();
    private final boolean keep;
    private boolean closed;
    private boolean succeeded;

    /** Where the cluster lives. */
    static final class Place {
        @Option(names = "--port", paramLabel = "PORT", description = "The first port (the first free from 7400).")
        @Nullable
        Integer port;

        @Option(names = "--tmp", paramLabel = "DIR", description = "Where to create the cluster's folder ($TMPDIR).")
        Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    }

    /** Where it lives, and for how long. */
    static final class Options {
        @Mixin
        Place place = new Place();

        @Option(names = "--keep", description = "Leave the cluster running, and print its address and a token.")
        boolean keep;
    }

    ScratchCluster(Options options, LocalCluster.Shape shape, Launch launch) throws IOException {
        this(options.place, options.keep, shape, launch);
    }

    ScratchCluster(Place place, boolean keep, LocalCluster.Shape shape, Launch launch) throws IOException {
        int port = place.port == null ? LocalPorts.freePort(FIRST_PORT, shape.nodes()) : place.port;
        Path directory = Files.createTempDirectory(Files.createDirectories(place.parent), "clickledger-");
        this.cluster = LocalCluster.create(directory, port, shape);
        this.launch = launch;
        this.keep = keep;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    LocalCluster cluster() {
        return cluster;
    }

    /** From now on each node has an equal share of these cores to itself. They are written as for {@code taskset}. */
    void divide(String cores) {
        List<String> each = Stream.of(cores.split(",", -1))
                .map(range -> range.split("-", 2))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .mapToObj(Integer::toString)
                .toList();
        int share = each.size() / cluster.nodes().size();
        if (share == 0) {
            throw new IllegalArgumentException("--divide-cores needs a core for each node");
        }
        for (LocalNode node : cluster.nodes()) {
            ownLaunches.put(
                    node.id(),
                    launch.onCores(String.join(",", each.subList((node.id() - 1) * share, node.id() * share))));
        }
    }

    /** From now on that node is started by this command, which must replace itself with the rest. */
    void launchUnder(int id, List<String> command) {
        List<String> prefix = Stream.concat(command.stream(), ownLaunches.getOrDefault(id, launch).prefix().stream())
                .toList();
        ownLaunches.put(id, new Launch(prefix, launch.jvmOptions(), launch.mainClass()));
    }

    /** Starts the nodes that are down, and waits until all serve. */
    LocalCluster start() throws IOException {
        for (LocalNode node : cluster.nodes()) {
            node.start(ownLaunches.getOrDefault(node.id(), launch));
        }
        cluster.awaitReady();
        return cluster;
    }

    /** Synchronized with {@link #close}, so that no node is started after the others were killed. */
    synchronized void restart(int id) {
        try {
            if (!closed) {
                cluster.node(id).start(ownLaunches.getOrDefault(id, launch));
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
        try {
            new LocalDisk(directory.toAbsolutePath().resolveSibling(""))
                    .delete(directory.getFileName().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
