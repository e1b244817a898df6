package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class FragmentsTest {
    @Test
    void anAbandonedProposalLeavesNoTraceInTheNext() {
        Fragments fragments = new Fragments();
        assertThat(fragments.add(Fragments.callId(5, 0, 3), ByteString.copyFromUtf8("lost")))
                .isNull();
        assertThat(fragments.add(Fragments.callId(6, 0, 2), ByteString.copyFromUtf8("ab")))
                .isNull();
        assertThat(fragments.add(Fragments.callId(6, 1, 2), ByteString.copyFromUtf8("c")))
                .asString()
                .isEqualTo("abc");
        assertThat(Fragments.proposalId(Fragments.callId(6, 1, 2))).isEqualTo(6);
    }
}
