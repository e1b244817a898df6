package clickledger.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader steps down once 128 MiB wait for its disk. */
class UnsyncedBoundTest {
    private final byte[] tenMiB = new byte[10 << 20];

    @Test
    void whatCameDuringASyncStillCountsAfterIt() throws IOException {
        ManualNodeLoop loop = new ManualNodeLoop();
        MemberId id = new MemberId(1, 1);
        TestMember leader = new TestMember(id, List.of(id), loop, new ArrayList<>());
        loop.runUntil(() -> leader.raft.status().leading());
        leader.afterSync = () -> {
            leader.stallDisk();
            propose(leader, 10);
        };

        propose(leader, 1);
        loop.runFor(100);
        assertThat(leader.raft.status().leading()).isTrue();

        propose(leader, 3);
        loop.runFor(100);
        assertThat(leader.raft.status().leading()).isFalse();
    }

    private void propose(TestMember leader, int entries) {
        for (int i = 0; i < entries; i++) {
            leader.raft.leadership().propose(1, new LogPayload(tenMiB), () -> fail("refused"));
        }
    }
}
