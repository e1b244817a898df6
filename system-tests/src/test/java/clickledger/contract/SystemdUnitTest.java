package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.BootFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** It reads the unit and the manual, and runs no systemd. */
class SystemdUnitTest {
    @Test
    void theNodeStartsAfterNetworkDisksAndTheDiskOfItsConfiguration() throws IOException {
        assertThat(valuesOf("After")).contains("remote-fs.target");
        assertThat(valuesOf("RequiresMountsFor")).contains("/etc/clickledger");
    }

    @Test
    void anOperatorsFoldersAreInAFileThatAnUpgradeLeavesAlone() throws IOException {
        assertThat(Files.readString(Path.of("../docs/operations.md")))
                .containsSubsequence("systemctl edit clickledger", "RequiresMountsFor=", "ReadWritePaths=");
    }

    @Test
    void theBootMarksOutliveARestartOfTheService() throws IOException {
        assertThat(valuesOf("Environment"))
                .contains(BootFolder.VARIABLE + "=/run/"
                        + valuesOf("RuntimeDirectory").getFirst());
        assertThat(valuesOf("RuntimeDirectoryPreserve")).containsExactly("yes");
    }

    private static List<String> valuesOf(String key) throws IOException {
        return Files.readAllLines(Path.of("../deploy/clickledger.service")).stream()
                .filter(line -> line.startsWith(key + "="))
                .flatMap(line -> Stream.of(line.substring(key.length() + 1).split(" ")))
                .toList();
    }
}
