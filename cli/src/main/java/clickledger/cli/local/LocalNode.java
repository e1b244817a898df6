package clickledger.cli.local;

import clickledger.cli.node.NodeJvm;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One node of a {@link LocalCluster}: a folder with its configuration, data, log and process id. */
public record LocalNode(int id, Path directory) {
    private static final Duration GRACEFUL_STOP = Duration.ofSeconds(15);
    private static final Duration LAUNCH = Duration.ofSeconds(60);

    public Path configDir() {
        return directory.resolve("config");
    }

    public Path dataDir() {
        return config().dataDir();
    }

    public Path logFile() {
        return directory.resolve("node.log");
    }

    public NodeConfig config() {
        try {
            return NodeConfig.read(configDir());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    public String url() {
        NodeConfig config = config();
        InetSocketAddress address = config.settings().get(Setting.HTTP_LISTEN);
        return LocalCluster.scheme(!config.definition().local()) + address.getHostString() + ":" + address.getPort();
    }

    /** The node's process, if it runs. Its arguments are checked, because process ids are reused. */
    public Optional<ProcessHandle> process() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(this::runsThisNode);
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts the node's process, unless it runs. */
    public void start(Launch launch) throws IOException {
        if (process().isPresent()) {
            return;
        }
        List<String> arguments = new ArrayList<>(NodeJvm.options(config()));
        arguments.addAll(launch.jvmOptions());
        arguments.addAll(
                List.of(launch.mainClass(), "node", "--config", configDir().toString()));
        ProcessBuilder builder = NodeJvm.process(launch.prefix(), arguments)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile().toFile()));
        List<String> jvmArguments = builder.command()
                .subList(launch.prefix().size() + 1, builder.command().size());
        Process process = builder.start();
        process.getOutputStream().close();
        Files.writeString(pidFile(), process.pid() + "\n");
        // While a prefix replaces itself with the JVM, the process has no arguments, and would seem to have exited.
        if (!Polling.until(
                LAUNCH,
                () -> !process.isAlive() || argumentsOf(process.toHandle()).equals(jvmArguments))) {
            process.destroyForcibly();
            throw new IOException("the JVM of node " + id + " was not launched within " + LAUNCH.toSeconds()
                    + " s; see " + logFile());
        }
    }

    /** Ends the process at once, as a crash would. */
    public void kill() {
        process().ifPresent(LocalNode::kill);
    }

    /** A dying process loses its arguments before its locks, so {@link #process} can't tell when it has ended. */
    private static void kill(ProcessHandle process) {
        process.destroyForcibly();
        Polling.until(GRACEFUL_STOP, () -> hasEnded(process));
    }

    /** One that nobody has reaped yet counts as alive. Its first thread may end before the others, or after them. */
    private static boolean hasEnded(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
                    .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException _) {
            return true;
        }
    }

    /** Lets the node hand over its leadership, and kills it if that takes too long. */
    public void stop() {
        stopAll(List.of(this));
    }

    /** It finds the processes before it signals any, since one that is dying can't be found again. */
    static void stopAll(List<LocalNode> nodes) {
        List<ProcessHandle> processes =
                nodes.stream().flatMap(node -> node.process().stream()).toList();
        processes.forEach(ProcessHandle::destroy);
        for (ProcessHandle process : processes) {
            Polling.until(GRACEFUL_STOP, () -> hasEnded(process));
            kill(process);
        }
    }

    /** Stops a node that has left the cluster, and sets its folder aside. */
    public void retire() throws IOException {
        stop();
        Path aside = directory.resolveSibling("removed-" + directory.getFileName());
        try {
            Files.move(directory, aside);
        } catch (IOException e) {
            // Another command that waited for the same removal may have been first.
            if (Files.exists(directory) || !Files.isDirectory(aside)) {
                throw e;
            }
        }
    }

    private boolean runsThisNode(ProcessHandle process) {
        return argumentsOf(process).contains(configDir().toString());
    }

    private static List<String> argumentsOf(ProcessHandle process) {
        return List.of(process.info().arguments().orElse(new String[0]));
    }

    private Path pidFile() {
        return directory.resolve("pid");
    }
}
