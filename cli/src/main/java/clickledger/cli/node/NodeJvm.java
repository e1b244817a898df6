package clickledger.cli.node;

import clickledger.cluster.config.NodeConfig;
import java.util.List;

/** The JVM options of a node's process. */
public final class NodeJvm {
    private NodeJvm() {}

    public static List<String> options(NodeConfig config) {
        long heapMb = config.heapBytes() >> 20;
        return List.of(
                "-Xmx" + heapMb + "m",
                "-Xms" + heapMb + "m",
                // The first touch of a page can stall the log. Local nodes share a machine, and take memory as needed.
                config.definition().local() ? "-XX:-AlwaysPreTouch" : "-XX:+AlwaysPreTouch",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=15",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+UseTransparentHugePages",
                // A node is safe to crash, but not to go on with a thread missing.
                "-XX:+ExitOnOutOfMemoryError",
                // Writing the counters' file can stall a pause behind a busy disk.
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow");
    }
}
