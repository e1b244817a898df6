package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableTest {
    @Test
    void saysWhyAFileOrADanglingLinkTakesNoFolder(@TempDir Path folder) throws IOException {
        for (Path obstacle : List.of(
                Files.createFile(folder.resolve("file")),
                Files.createSymbolicLink(folder.resolve("link"), folder.resolve("unmounted")))) {
            assertThatIOException()
                    .isThrownBy(() -> Durable.createDirectories(obstacle.resolve("node-1")))
                    .withMessageContaining(obstacle + ": must be a folder");
        }
    }
}
