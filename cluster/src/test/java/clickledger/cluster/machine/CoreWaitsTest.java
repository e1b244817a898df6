package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreWaitsTest {
    @Test
    void waitsAreSetAgainstTheWorkSinceTheLastLook(@TempDir Path thread) throws IOException {
        CoreWaits waits = new CoreWaits(thread);
        assertThat(waits.waitMs()).as("with no counters").isZero();

        Files.writeString(thread.resolve("schedstat"), "50000000 400000000 70\n");
        assertThat(waits.waitMs()).isEqualTo(80);
        Files.writeString(thread.resolve("schedstat"), "250000000 420000000 900\n");
        assertThat(waits.waitMs()).isEqualTo(1);
        Files.writeString(thread.resolve("schedstat"), "250100000 432000000 901\n");
        assertThat(waits.waitMs()).as("one wait while idle").isEqualTo(4);
    }
}
