package clickledger.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectFileTest {
    @Test
    void writesAreAlignedToABlockAndToAPage() throws IOException {
        assertThat(DirectFile.alignment(512)).isEqualTo(4096);
        assertThat(DirectFile.alignment(128 << 10)).isEqualTo(128 << 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 12_288, 4 << 20})
    void blocksThatNoBufferFitsAreRefusedByTheirSize(long blockBytes) {
        assertThatThrownBy(() -> DirectFile.alignment(blockBytes)).hasMessageContaining(blockBytes + " bytes");
    }
}
