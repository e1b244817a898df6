package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
    @Test
    void onlyWorkingFoldersCountAsLeftovers(@TempDir Path parent) throws IOException {
        Path left = Files.writeString(new Scratch(parent).resolve("spill"), "");
        Path notes = Files.writeString(parent.resolve("recount-notes.txt"), "mine");

        Scratch.deleteLeftovers(parent);

        assertThat(left.getParent()).doesNotExist();
        assertThat(notes).hasContent("mine");
    }
}
