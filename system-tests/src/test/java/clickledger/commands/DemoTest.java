package clickledger.commands;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class DemoTest {
    @Test
    void survivesAKilledNodeSealsTheExactTotalAndCleansUp(@TempDir Path directory) throws IOException {
        Command demo =
                clickledger("demo --port", Ports.free(), "--tmp", directory).succeeded();

        assertThat(demo.err()).contains("killing node 2", "restarting node 2");
        assertThat(demo.out().replaceAll(" +", " "))
                .contains("generator 2,070,894 709,060.344561")
                .contains("ledger 2,070,894 709,060.344561")
                .contains("recount 2,070,894 709,060.344561")
                .contains("due 69807.45 USD", "on_time", "late", "fraud", "exact yes");
        assertThat(directory).isEmptyDirectory();
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().toString().contains(directory.toString()));
    }
}
