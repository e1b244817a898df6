package clickledger.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.backup.Pruning.Taken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PruningTest {
    private static final long DAY_MS = 86_400_000;

    private List<Taken> snapshots = new ArrayList<>();

    private boolean counted = true;
    private boolean inBucket;

    private void backUp(long day, long leaptDays) {
        snapshots.add(new Taken(
                (day + leaptDays) * DAY_MS,
                counted ? leaptDays * DAY_MS : 0,
                (counted ? day + leaptDays : day) * DAY_MS));
        prune();
    }

    private void prune() {
        List<Taken> all = snapshots;
        snapshots = new ArrayList<>(IntStream.range(0, all.size())
                .filter(index -> Pruning.keeps(all, index, 2) || (inBucket && Pruning.endsRecentDay(all, index)))
                .mapToObj(all::get)
                .toList());
    }

    private List<Long> keptDays() {
        return snapshots.stream().map(taken -> taken.runMs() / DAY_MS).toList();
    }

    @Test
    void aBucketKeepsTheLastSnapshotOfEachOfThreeDays() {
        inBucket = true;
        long hourMs = DAY_MS / 24;
        for (int hour = 0; hour <= 5 * 24 + 12; hour++) {
            snapshots.add(new Taken(hour * hourMs, 0, hour * hourMs));
            prune();
        }
        assertThat(snapshots).map(taken -> taken.timeMs() / hourMs).containsExactly(71L, 95L, 119L, 131L, 132L);
    }

    @Test
    void aLeapThatTheNodesDidNotCountShowsByTheBackupsOwnClock() {
        counted = false;
        IntStream.rangeClosed(1, 5).forEach(day -> backUp(day, 0));
        IntStream.rangeClosed(6, 34).forEach(day -> backUp(day, 400));
        assertThat(keptDays()).containsExactly(5L, 433L, 434L);

        backUp(35, 400);
        assertThat(keptDays()).containsExactly(434L, 435L);
    }

    @Test
    void theLastSnapshotBeforeEachLeapStaysForThirtyDaysThatNoLeapShortens() {
        IntStream.rangeClosed(1, 5).forEach(day -> backUp(day, 0));
        assertThat(keptDays()).containsExactly(4L, 5L);

        IntStream.rangeClosed(6, 10).forEach(day -> backUp(day, 3));
        IntStream.rangeClosed(11, 34).forEach(day -> backUp(day, 400));
        assertThat(keptDays()).containsExactly(5L, 10L, 33L, 34L);

        backUp(35, 400);
        assertThat(keptDays()).containsExactly(10L, 34L, 35L);
    }
}
