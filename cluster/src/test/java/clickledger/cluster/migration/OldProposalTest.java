package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class OldProposalTest {
    private final OldProposal proposal = new OldProposal();

    @Test
    void anAbandonedProposalLeavesNoTraceInTheNext() {
        assertThat(add(0, false, "lost")).isTrue();
        assertThat(add(0, false, "ab")).isTrue();
        assertThat(add(1, true, "c")).isTrue();

        assertThat(proposal.bytes()).asString(US_ASCII).isEqualTo("abc");
    }

    @Test
    void aMissingFragmentIsNoticed() {
        add(0, false, "a");

        assertThat(add(2, true, "c")).isFalse();
    }

    private boolean add(int number, boolean last, String text) {
        return proposal.add(new OldEntry.Fragment(number, last, ByteBuffer.wrap(text.getBytes(US_ASCII))));
    }
}
