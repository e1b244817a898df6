package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.replica.SaveCheckpoint;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower ends with its leader's checkpoint, byte for byte, whether it borrows publishes and merges or can't. */
class ResultFetcherTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);

    private final TestShard leader = shard();
    private final TestShard follower = shard();
    private long batches;
    private long throughMs = NOON_MS;

    @BeforeEach
    void follow() {
        follower.replica().leadershipChanged(false);
        follower.leader = leader;
    }

    @Test
    void aFollowerThatKeepsUpBorrowsPublishesAndMerges() {
        for (int i = 0; i < 8; i++) {
            publish();
            catchUp();
        }

        // The leader has merged the fourth flush away by the time that the follower asks for it.
        assertThat(follower.fetches).as("three flushes, and the merge of four").isEqualTo(4);
        assertThat(follower.resultRequests).isEqualTo(8 + 4);
        assertEqualCheckpoints();
    }

    @Test
    void aFollowerThatIsFarBehindMakesWhatTheLeaderNoLongerHas() {
        for (int i = 0; i < 40; i++) {
            publish();
        }
        catchUp();

        assertThat(follower.resultRequests).isBetween(1, 20);
        assertEqualCheckpoints();
    }

    @Test
    void aFollowerThatBecomesLeaderStopsWaiting() {
        follower.leader = null;
        publish();
        catchUp();
        assertThat(follower.files().list()).isEmpty();

        follower.replica().leadershipChanged(true);

        assertThat(follower.status().entries()).isEqualTo(leader.status().entries());
        assertEqualCheckpoints();
    }

    @Test
    void whatADeposedLeaderHadSummedIsNotCountedAgain() {
        follower.replica().leadershipChanged(true);
        deliver();
        catchUp();
        follower.replica().leadershipChanged(false);
        publish();
        catchUp();
        assertThat(follower.resultRequests).isOne();

        follower.replica().leadershipChanged(true);
        publish();

        assertEqualCheckpoints();
    }

    private void publish() {
        throughMs++;
        deliver();
    }

    private void deliver() {
        batches++;
        byte[] rows = Delta.pack(IntStream.range(0, 20)
                .mapToObj(ad -> new Delta(17, 1 + ad, MINUTE, MINUTE / 1440, DeltaRows.ON_TIME, 1, batches))
                .toList());
        leader.deliver(0, new DeltaBatch(batches, throughMs, batches, rows));
        leader.loop().run(0);
    }

    private void catchUp() {
        while (follower.log.size() < leader.log.size()) {
            follower.append(leader.log.get(follower.log.size()));
            follower.loop().run(0);
        }
    }

    private void assertEqualCheckpoints() {
        catchUp();
        leader.call(new SaveCheckpoint());
        leader.loop().run(0);
        catchUp();
        assertThat(follower.checkpoint.files()).isNotEmpty().isEqualTo(leader.checkpoint.files());
        assertThat(follower.checkpoint.state()).isEqualTo(leader.checkpoint.state());
    }

    private static TestShard shard() {
        return new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.TINY);
    }
}
