package clickledger.support;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.testkit.PortBlock;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class PortsTest {
    private static int ofClass;

    @BeforeAll
    static void take() throws IOException {
        ofClass = Ports.free();
    }

    @Test
    void aBlockWhoseNodesAreDownGoesToNoOtherTest() throws IOException {
        int own = Ports.free();

        for (int other = 0; other < 2 * PortBlock.MOST; other++) {
            try (var _ = Ports.Owner.begin()) {
                assertThat(Ports.free()).isNotIn(own, ofClass);
            }
        }

        assertThat(Ports.isOwn(own)).isTrue();
    }

    /** Together these take more blocks than there are. */
    @RepeatedTest(PortBlock.MOST / 4 + 1)
    void aTestGivesItsBlocksBack() throws IOException {
        for (int block = 0; block < 4; block++) {
            assertThat(Ports.free()).isNotEqualTo(ofClass);
        }
    }
}
