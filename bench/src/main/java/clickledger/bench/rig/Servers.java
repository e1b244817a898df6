package clickledger.bench.rig;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The processes and folders whose use of CPU, memory and disk a benchmark measures. */
final class Servers {
    private final List<Supplier<Optional<ProcessHandle>>> processes;
    private final List<Path> dataDirs;
    private final Map<ProcessHandle, Long> lastCpuNs = new HashMap<>();
    private final long[] cpuNs;

    private Servers(List<Supplier<Optional<ProcessHandle>>> processes, List<Path> dataDirs) {
        this.processes = processes;
        this.dataDirs = dataDirs;
        this.cpuNs = new long[processes.size()];
    }

    static Servers of(LocalCluster cluster) {
        List<LocalNode> nodes = cluster.nodes();
        return new Servers(
                nodes.stream()
                        .<Supplier<Optional<ProcessHandle>>>map(node -> node::process)
                        .toList(),
                nodes.stream().map(LocalNode::dataDir).toList());
    }

    static Servers of(List<Long> pids, List<Path> dataDirs) {
        for (long pid : pids) {
            if (ProcessHandle.of(pid).isEmpty()) {
                throw new IllegalArgumentException("there is no process " + pid);
            }
        }
        return new Servers(
                pids.stream()
                        .<Supplier<Optional<ProcessHandle>>>map(pid -> () -> ProcessHandle.of(pid))
                        .toList(),
                dataDirs);
    }

    /** Each server's CPU time so far, across restarts. Call it often: a process that dies takes its count along. */
    long[] cpuNs() {
        for (int i = 0; i < cpuNs.length; i++) {
            ProcessHandle process = processes.get(i).get().orElse(null);
            if (process != null) {
                long beforeNs = lastCpuNs.getOrDefault(process, 0L);
                long nowNs = Math.max(beforeNs, Processes.cpuNs(process));
                lastCpuNs.put(process, nowNs);
                cpuNs[i] += nowNs - beforeNs;
            }
        }
        return cpuNs.clone();
    }

    long memoryBytes() {
        return processes.stream()
                .flatMap(process -> process.get().stream())
                .mapToLong(Processes::memoryBytes)
                .sum();
    }

    long diskBytes() {
        return dataDirs.stream().mapToLong(dir -> size(dir.toFile())).sum();
    }

    /** Unlike {@code Files.walk}, this doesn't mind files that vanish meanwhile. */
    private static long size(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(Servers::size).sum();
    }
}
