package clickledger.deployment;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.Main;
import clickledger.cli.node.NodeJvm;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node tells a damaged disk from a full one by the system's words. */
class SystemLanguageTest {
    @TempDir
    Path folder;

    /** A folder in the place of a file stands for a disk's error, since it is one that a test can cause. */
    @Test
    void aNodeOnAGermanMachineGetsTheSystemsErrorsInEnglish() throws IOException {
        String asked = inGerman(new ProcessBuilder(
                "sh", "-c", "localedef -i de_DE -f UTF-8 \"$0/de_DE.UTF-8\"; cat \"$0\"", folder.toString()));
        assumeTrue(asked.contains("Ist ein Verzeichnis"), "it needs localedef, and the C library's German messages");
        Path data = folder.resolve("data");
        clickledger(
                        "init --node 127.0.0.1:" + Ports.free() + " --set replicas=1 --set memory.heap=512m",
                        "--set",
                        "data.dir=" + data,
                        "--out",
                        folder.resolve("cluster"))
                .succeeded();
        Files.createDirectories(data.resolve("disk.label"));

        String said = inGerman(NodeJvm.process(
                List.of("timeout", "120"),
                List.of(
                        Main.class.getName(),
                        "node",
                        "--config",
                        folder.resolve("cluster/node-1").toString())));

        assertThat(said).contains("Is a directory");
    }

    private String inGerman(ProcessBuilder program) throws IOException {
        program.environment().put("LC_ALL", "de_DE.UTF-8");
        program.environment().put("LANGUAGE", "de");
        program.environment().put("LOCPATH", folder.toString());
        Process process = program.redirectErrorStream(true).start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
