package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TempoTest {
    @Test
    void moreShardsOrReplicasTakeLongerBeats() {
        assertThat(List.of(
                        Tempo.of(3, 3, 3),
                        Tempo.of(5, 5, 5),
                        Tempo.of(3, 12, 12),
                        Tempo.of(30, 30, 3),
                        Tempo.of(3, 512, 512)))
                .map(tempo -> tempo.shortBeatMs() + " or " + tempo.longBeatMs())
                .containsExactly("5 or 10", "5 or 10", "12 or 12", "7 or 14", "25 or 50");
    }
}
