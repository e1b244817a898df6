package clickledger.faults.rig;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.faults.clients.RecoveryWait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One core that busy loops fill, and to which nodes can be confined. The machine's other work keeps the other cores. */
public final class StarvedCore implements AutoCloseable {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** The loops end by themselves if the tests' JVM dies. */
    private static final String LONGEST = "10m";

    private final Trial trial;
    private final String allCores;
    private final String core;
    private final List<Process> loops = new ArrayList<>();

    public StarvedCore(Trial trial, int busyLoops) throws IOException {
        this.trial = trial;
        allCores = Files.readAllLines(STATUS).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .map(line -> line.substring(ALLOWED.length()).strip())
                .findFirst()
                .orElseThrow();
        core = allCores.replaceFirst(".*[-,]", "");
        for (int loop = 0; loop < busyLoops; loop++) {
            loops.add(new ProcessBuilder("taskset", "-c", core, "timeout", LONGEST, "sh", "-c", "while :; do :; done")
                    .start());
        }
    }

    /** Skips the test on other systems than Linux. */
    public static void assumeAvailable() {
        assumeTrue(Files.exists(STATUS) && Files.isExecutable(Path.of("/usr/bin/taskset")), "it needs taskset");
    }

    public void confine(int... nodes) {
        moveTo(core, nodes);
    }

    /** Each thread of a killed process must run to end, and one of the lowest priority can wait minutes for this core. */
    public void crashAndRestart(int node) throws IOException {
        moveTo(allCores, node);
        trial.machines.kill(node);
        trial.machines.start(node);
        confine(node);
    }

    /** Gives all nodes their cores back. */
    @Override
    public void close() {
        loops.forEach(Process::destroy);
        moveTo(allCores, trial.machines.all());
    }

    private void moveTo(String cores, int... nodes) {
        for (int node : nodes) {
            trial.note("cores " + cores + " for " + node);
            // It fails if one of the threads ends meanwhile.
            RecoveryWait.until("node " + node + " is moved", () -> {
                long pid = trial.machines
                        .node(node)
                        .process()
                        .orElseThrow(() -> new AssertionError("node " + node + " has exited"))
                        .pid();
                return new ProcessBuilder("taskset", "-a", "-p", "-c", cores, Long.toString(pid))
                                .redirectErrorStream(true)
                                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                                .start()
                                .waitFor()
                        == 0;
            });
        }
    }
}
