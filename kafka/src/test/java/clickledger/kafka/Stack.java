package clickledger.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A Kafka broker, a Connect worker with the packaged plugin, and three nodes: each a process on loopback. */
final class Stack implements AutoCloseable {
    /** Between the system tests' ports and those of outgoing connections, so a killed process finds its own free again. */
    private static final int FIRST_PORT = 7500;

    private static final int END_PORT = 8000;
    private static final int BLOCK_PORTS = 100;
    private static final Path THIS_JDK = Path.of(System.getProperty("java.home"));
    private static final Path KAFKA_CLASSPATH = Path.of("target/kafka-classpath");
    private static final Path NODE_CLASSPATH = Path.of("../release/target/classpath");

    private final Path directory;
    private final ServerSocket reservation = reserveBlock();
    private final int port = reservation.getLocalPort();
    private final Map<String, Process> processes = new HashMap<>();
    private JsonNode cluster = MissingNode.getInstance();

    Stack(Path directory) throws IOException {
        this.directory = directory;
    }

    static ConditionFactory eventually() {
        return Awaitility.await().atMost(Duration.ofMinutes(3)).pollInSameThread();
    }

    private static ServerSocket reserveBlock() throws IOException {
        for (int port = FIRST_PORT; port < END_PORT; port += BLOCK_PORTS) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (BindException _) {
                // Another run has this block.
            }
        }
        throw new IOException("there are no free ports");
    }

    void start(Instant now) throws IOException, InterruptedException {
        configureBroker();
        configureWorker();
        finish(
                "format",
                kafka(
                        "format",
                        "kafka.tools.StorageTool",
                        "format",
                        "-t",
                        Uuid.randomUuid(),
                        "-c",
                        file("broker.properties")));
        startBroker();
        localUp("--port", port + 1, "--manual-clock", now, "--set", "memory.heap=512m", "--set", "memory.ids=64m");
        startWorker();
    }

    private void configureBroker() throws IOException {
        Files.writeString(file("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                log.dirs=%3$s
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                group.initial.rebalance.delay.ms=0
                log.cleaner.dedupe.buffer.size=8388608
                """.formatted(broker(), port + 11, file("topics")));
    }

    private void configureWorker() throws IOException {
        String name = "clickledger-kafka-" + System.getProperty("release");
        Path plugin = Files.createDirectories(file("plugins").resolve(name));
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("target", name + ".zip"));
                Stream<Path> jars = Files.list(zip.getPath(name))) {
            for (Path jar : jars.toList()) {
                Files.copy(jar, plugin.resolve(jar.getFileName().toString()));
            }
        }
        Files.writeString(file("worker.properties"), """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                group.id=workers
                config.storage.topic=configs
                config.storage.replication.factor=1
                offset.storage.topic=offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=statuses
                status.storage.replication.factor=1
                status.storage.partitions=1
                key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
                value.converter=org.apache.kafka.connect.converters.ByteArrayConverter
                config.providers=dir
                config.providers.dir.class=org.apache.kafka.common.config.provider.DirectoryConfigProvider
                config.providers.dir.param.allowed.paths=%s
                offset.flush.interval.ms=200
                scheduled.rebalance.max.delay.ms=0
                consumer.session.timeout.ms=10000
                consumer.heartbeat.interval.ms=1000
                """.formatted(
                        broker(), workerUrl(), file("plugins"), Files.createDirectory(file("secrets"))));
    }

    String broker() {
        return "127.0.0.1:" + (port + 10);
    }

    String workerUrl() {
        return "http://127.0.0.1:" + (port + 12);
    }

    String[] nodeUrls() {
        return cluster.findValuesAsString("url").toArray(String[]::new);
    }

    String adminToken() {
        return cluster.required("token").asString();
    }

    /** Creates a token, and gives the setting's value by which the worker reads it from its file. */
    String tokenFor(String role) throws IOException, InterruptedException {
        String token = clickledger("token", "create", role, "--role", role, "--dir", file("cluster"));
        Files.writeString(file("secrets").resolve(role), token);
        return "${dir:" + file("secrets") + ":" + role + "}";
    }

    String workerLog() throws IOException {
        return Files.readString(file("worker.log"));
    }

    void startBroker() throws IOException {
        kafka("broker", "kafka.Kafka", file("broker.properties"));
    }

    void startWorker() throws IOException {
        kafka("worker", "org.apache.kafka.connect.cli.ConnectDistributed", file("worker.properties"));
    }

    void startNodes() throws IOException, InterruptedException {
        localUp();
    }

    void killBroker() {
        kill(processes.get("broker").toHandle());
    }

    void killWorker() {
        kill(processes.get("worker").toHandle());
    }

    void killNode(int id) {
        kill(ProcessHandle.of(cluster.get("nodes").get(id - 1).get("pid").longValue())
                .orElseThrow());
    }

    private static void kill(ProcessHandle process) {
        process.destroyForcibly();
        eventually().until(() -> hasEnded(process));
    }

    /** An orphan that nobody reaps seems alive for ever. It has its ports and locks until its last thread ends. */
    private static boolean hasEnded(ProcessHandle process) {
        try {
            return !process.isAlive()
                    || Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
                            .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException _) {
            return true;
        }
    }

    private void localUp(Object... options) throws IOException, InterruptedException {
        Stream<Object> command = Stream.of("local", "up", "--json", "--dir", file("cluster"));
        cluster = new JsonMapper()
                .readTree(clickledger(Stream.concat(command, Stream.of(options)).toArray()));
    }

    private String clickledger(Object... arguments) throws IOException, InterruptedException {
        return finish("command", java("command", THIS_JDK, NODE_CLASSPATH, "clickledger.cli.Main", arguments));
    }

    private Process kafka(String name, String mainClass, Object... arguments) throws IOException {
        return java(name, oldestJdk(), KAFKA_CLASSPATH, mainClass, arguments);
    }

    /** A Java 17 that is installed beside this JDK, or else this one. */
    private static Path oldestJdk() throws IOException {
        try (Stream<Path> neighbours = Files.list(THIS_JDK.getParent())) {
            for (Path jdk : neighbours.toList()) {
                Path release = jdk.resolve("release");
                if (Files.isRegularFile(release) && Files.readString(release).contains("JAVA_VERSION=\"17")) {
                    return jdk;
                }
            }
        }
        return THIS_JDK;
    }

    private Process java(String name, Path jdk, Path classpath, String mainClass, Object... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                jdk.resolve("bin/java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                mainClass));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectOutput(file(name + ".out").toFile())
                .redirectError(
                        ProcessBuilder.Redirect.appendTo(file(name + ".log").toFile()));
        builder.environment().put("CLASSPATH", Files.readString(classpath));
        Process process = builder.start();
        processes.put(name, process);
        return process;
    }

    private String finish(String name, Process process) throws IOException, InterruptedException {
        assertThat(process.waitFor())
                .as("%s", Files.readString(file(name + ".log")))
                .isZero();
        return Files.readString(file(name + ".out"));
    }

    private Path file(String name) {
        return directory.resolve(name);
    }

    @Override
    public void close() throws IOException {
        try (reservation) {
            processes.values().forEach(process -> kill(process.toHandle()));
            if (!cluster.isMissingNode()) {
                clickledger("local", "down", "--dir", file("cluster"));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
