package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.model.Attempt;
import clickledger.core.replica.SaveCheckpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A checkpoint includes a listing that follows its entry, and a fork takes that listing out of the log. */
class ListingAfterForkTest {
    private final LoneShard leader = LoneShard.onManualClock();
    private final LoneShard follower = LoneShard.onManualClock();

    @Test
    void theOtherReplicasLearnOfItWithTheNextListing() {
        archive("before");
        leader.log
                .subList((int) leader.checkpoint.index() + 1, leader.log.size())
                .clear();
        leader.restart();
        archive("after");

        follower.log.addAll(leader.log);
        follower.rebuild();
        follower.lead(false);

        assertThat(listedOn(leader)).hasSize(2);
        assertThat(listedOn(follower)).as("the follower's manifest").isEqualTo(listedOn(leader));
    }

    private void archive(String clickId) {
        leader.store(new Attempt(clickId, 1, 1, START_MS, 5, null));
        leader.call(new SaveCheckpoint());
        leader.settle();
    }

    private static List<ArchivedSegment> listedOn(LoneShard shard) {
        return shard.call(new ReadManifest(Long.MIN_VALUE, Long.MAX_VALUE, 0)).segments();
    }
}
