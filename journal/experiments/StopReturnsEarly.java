import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Counts the stops of a local cluster that return before its nodes have ended. Arguments: a new folder, the first port, the rounds. */
public class StopReturnsEarly {
    public static void main(String[] arguments) throws Exception {
        LocalCluster cluster = LocalCluster.create(
                Files.createDirectories(Path.of(arguments[0])),
                Integer.parseInt(arguments[1]),
                new LocalCluster.Shape(3, null, Map.of("memory.heap", "512m", "memory.ids", "64m", "shards", "1")));
        int early = 0;
        int rounds = Integer.parseInt(arguments[2]);
        for (int round = 0; round < rounds; round++) {
            cluster.start(Launch.BRIEF);
            cluster.awaitReady();
            List<ProcessHandle> processes = cluster.nodes().stream().flatMap(node -> node.process().stream()).toList();
            cluster.stop();
            early += processes.stream().anyMatch(StopReturnsEarly::runs) ? 1 : 0;
            processes.forEach(process -> process.onExit().join());
        }
        System.out.println(early + " of " + rounds + " stops were early");
    }

    private static boolean runs(ProcessHandle process) {
        try {
            return !Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))
                    .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException _) {
            return false;
        }
    }
}
