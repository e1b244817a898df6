package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class LocalMachineTest {
    @Test
    void workThatGetsNoThreadFailsAsAnyOtherDoes() {
        try (LocalMachine machine =
                new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system())) {
            NodeLoop loop = new LocalMachine.OnEventLoop(machine.peerThreads().next(), _ -> {
                throw new OutOfMemoryError("unable to create native thread");
            });

            assertThat(loop.blocking(() -> 1))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withCauseInstanceOf(OutOfMemoryError.class);
        }
    }
}
