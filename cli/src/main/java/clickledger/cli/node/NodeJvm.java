package clickledger.cli.node;

import clickledger.cluster.config.NodeConfig;
import clickledger.server.node.Replicas;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JVM of a node's process. */
public final class NodeJvm {
    private NodeJvm() {}

    public static List<String> options(NodeConfig config) {
        Pointers pointers = Pointers.forHeap(Replicas.jvmHeapBytes(config));
        List<String> options = new ArrayList<>(coldOptions(config));
        options.addAll(pointers.options());
        WarmStart.ofThisInstallation(pointers)
                .filter(WarmStart::exists)
                .ifPresent(cache -> options.addAll(cache.options()));
        return options;
    }

    /** Without the cache, and what must match it. */
    public static List<String> coldOptions(NodeConfig config) {
        long heapMb = Replicas.jvmHeapBytes(config) >> 20;
        return List.of(
                "-Xmx" + heapMb + "m",
                "-Xms" + heapMb + "m",
                // The first touch of a page can stall the log. Local nodes share a machine, and take memory as needed.
                config.definition().local() ? "-XX:-AlwaysPreTouch" : "-XX:+AlwaysPreTouch",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=15",
                // Segments are allocated outside the young generation. Unbounded, the two leave nowhere to copy to.
                "-XX:MaxNewSize=" + heapMb / 5 + "m",
                // Below this, loading the node's classes alone causes collections.
                "-XX:MetaspaceSize=256m",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+UseTransparentHugePages",
                // A node is safe to crash, but not to go on with a thread missing.
                "-XX:+ExitOnOutOfMemoryError",
                // Writing the counters' file can stall a pause behind a busy disk.
                "-XX:+PerfDisableSharedMem",
                // Sampling buffers for leaks takes a stack trace for each, and wraps them in a second class.
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow");
    }

    /** Another process of this JVM with these classes and native libraries, whose two outputs are one. */
    public static ProcessBuilder process(List<String> prefix, List<String> arguments) {
        List<String> command = new ArrayList<>(prefix);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }
}
