package clickledger.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
    @TempDir
    Path folder;

    @Test
    void twoCommandsMayRetireOneNode() throws IOException {
        Path directory = Files.createDirectory(folder.resolve("node-4"));
        Files.writeString(directory.resolve("node.log"), "kept");

        new LocalNode(4, directory).retire();
        new LocalNode(4, directory).retire();

        assertThat(folder.resolve("removed-node-4/node.log")).hasContent("kept");
    }

    @Test
    void aProcessThatRunsInItsFirstThreadAloneHasNotEnded() throws IOException {
        LocalNode node = new LocalNode(1, folder);
        String slowToEnd = "trap 'sleep 0.3; echo ended > \"$0\"; exit' TERM; echo; while :; do sleep 0.05; done";
        Process process =
                new ProcessBuilder("sh", "-c", slowToEnd, node.configDir().toString()).start();
        try {
            Files.writeString(folder.resolve("pid"), Long.toString(process.pid()));
            assertThat(process.getInputStream().read()).isEqualTo('\n');

            node.stop();

            assertThat(node.configDir()).hasContent("ended");
            assertThat(node.process()).isEmpty();
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void aFolderThatCannotBeSetAsideIsReported() throws IOException {
        Path directory = Files.createDirectory(folder.resolve("node-4"));
        Files.createDirectory(folder.resolve("removed-node-4"));

        assertThatThrownBy(new LocalNode(4, directory)::retire).hasMessageContaining("removed-node-4");
    }
}
