package clickledger.cluster.log;

import static clickledger.cluster.log.TestLog.command;
import static clickledger.cluster.log.TestLog.describe;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongLogTest {
    private static final int SEGMENT_BYTES = 2500;

    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void indexesPastThoseOfAnIntSurviveATruncationATrimAndARestart(long border) throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        TestLog log = new TestLog(disk, Base.EMPTY, 1, SEGMENT_BYTES);
        Entry[] entries = {command(1, 3000), command(1, 3001), command(1, 3002), command(1, 3003)};
        Entry replacement = command(2, 10);
        Base trimmed = new Base(border, 1, TestLog.FOUNDING.voters());

        log.store(new Write.Reset(new Base(border - 2, 1, trimmed.voters())));
        for (int i = 0; i < entries.length; i++) {
            log.append(border - 1 + i, entries[i]);
        }
        log.append(border + 2, replacement);
        log.log.trim(trimmed);
        log.close();

        assertThat(describe(new TestLog(disk, trimmed, 2, SEGMENT_BYTES).stored))
                .isEqualTo(describe(new DurableState(Write.Ballot.NONE, trimmed, List.of(entries[2], replacement))));
    }
}
