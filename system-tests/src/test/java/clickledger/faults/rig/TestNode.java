package clickledger.faults.rig;

import clickledger.cli.node.NodeCommand;
import clickledger.cluster.config.NodeConfig;
import clickledger.core.replica.Replica;
import clickledger.faults.clients.RecoveryWait;
import clickledger.server.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** The product's node, with a wall clock that a file shifts. It ends with the test that started it. */
public final class TestNode {
    static final String SHIFT_FILE = "clock-shift-ms";
    static final String PLANT_BUGS = "faults.plantBugs";

    private TestNode() {}

    /** Takes {@code node --config DIR}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path configDir = Path.of(arguments[2]);
        Path shiftFile = configDir.resolveSibling(SHIFT_FILE);
        AtomicLong shiftMs = new AtomicLong(read(shiftFile));
        ProcessHandle test = ProcessHandle.current().parent().orElseThrow();
        Thread.ofPlatform().daemon().start(() -> {
            while (test.isAlive()) {
                shiftMs.set(read(shiftFile));
                RecoveryWait.hold(50);
            }
            Runtime.getRuntime().halt(1);
        });
        NodeCommand.run(
                NodeConfig.read(configDir),
                new Node.Environment(() -> Instant.now().plusMillis(shiftMs.get()), (config, shard) -> {
                    Replica.Factory real = Node.Environment.REAL.replicas().apply(config, shard);
                    return Boolean.getBoolean(PLANT_BUGS) ? PlantedBugs.in(real) : real;
                }));
    }

    private static long read(Path shiftFile) {
        try {
            return Files.exists(shiftFile) ? Long.parseLong(Files.readString(shiftFile)) : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
