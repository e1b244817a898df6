package clickledger.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.node.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();

    /** A dying process does so while it still has its locks and ports. The first node ends only once the second has. */
    @Test
    void stoppingWaitsForANodeThatHasLostItsArguments() throws IOException {
        Files.createFile(folder.resolve(NewCluster.ADMIN_TOKEN_FILE));
        run(1, "until [ -e dying ]; do sleep 0.01; done; exit");
        run(2, "exec sh -c 'touch dying; sleep 1; touch ended'");

        LocalCluster.open(folder).stop();

        assertThat(folder.resolve("ended")).exists();
    }

    @AfterEach
    void kill() {
        processes.forEach(Process::destroyForcibly);
    }

    private void run(int id, String whenStopped) throws IOException {
        LocalNode node = new LocalNode(
                id, Files.createDirectory(folder.resolve("node-" + id)).toRealPath());
        String script = "trap \"$1\" TERM; echo; while :; do sleep 0.05; done";
        Process process = new ProcessBuilder(
                        "sh", "-c", script, node.configDir().toString(), whenStopped)
                .directory(folder.toFile())
                .start();
        processes.add(process);
        Files.writeString(node.directory().resolve("pid"), Long.toString(process.pid()));
        assertThat(process.getInputStream().read()).isEqualTo('\n');
    }
}
