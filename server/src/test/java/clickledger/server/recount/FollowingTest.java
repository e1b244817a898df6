package clickledger.server.recount;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Recounting.Prepare;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A day of a million rows in each ten minutes, with a hint after each segment. */
class FollowingTest {
    private static final int PERIOD = 21_000;
    private static final long START_MS = PERIOD * 86_400_000L;
    private static final long SEGMENT_MS = 600_000;
    private static final int SEGMENTS = 144;

    private final List<ArchivedSegment> segments = new ArrayList<>();
    private final List<Integer> slicesAt = new ArrayList<>();
    private boolean isQuick = true;
    private boolean coresAreQuiet = true;
    private CompletableFuture<Object> sliceEnds = CompletableFuture.completedFuture(Done.DONE);

    private final Following following = new Following(
            RecountServiceTest.spec(START_MS, 0).calendar(), new Listed(), 16_000_000, () -> coresAreQuiet, _ -> {
                slicesAt.add(segments.size());
                return sliceEnds.thenApply(_ -> new Following.Reached(PERIOD, throughMs(), isQuick));
            });

    @Test
    void takesFullSlicesAndThenEverSmallerOnes() {
        land(SEGMENTS - 1, 1_000_000);

        assertThat(slicesAt).containsExactly(16, 32, 48, 64, 80, 96, 112, 128, 136, 140, 142, 143);
    }

    @Test
    void leavesAPeakItsCoresUntilItEnds() {
        land(112, 1_000_000);
        slicesAt.clear();
        coresAreQuiet = false;
        land(3, 100_000_000);
        assertThat(slicesAt).isEmpty();

        coresAreQuiet = true;
        land(1, 1_000_000);
        assertThat(slicesAt).containsExactly(116);
    }

    @Test
    void onCoresThatStayBusyItIsNeverBehindByMoreThanAnEighthOfWhatIsLeft() {
        coresAreQuiet = false;
        land(SEGMENTS - 1, 100_000_000);

        assertThat(slicesAt).startsWith(16, 31, 44).endsWith(140, 141, 142, 143);
    }

    @Test
    void takesFewOnceTheSqlCountsAlone() {
        isQuick = false;
        land(SEGMENTS - 1, 1_000_000);

        assertThat(slicesAt).containsExactly(16, 137);
    }

    @Test
    void leavesASmallDayToTheCut() {
        land(SEGMENTS - 1, 100);

        assertThat(slicesAt).isEmpty();
    }

    @Test
    void beginsNoSliceBesideOneThatRunsOrRightAfterOneThatFailed() {
        sliceEnds = new CompletableFuture<>();
        land(40, 1_000_000);
        sliceEnds.completeExceptionally(
                new Refusal(Refusal.Code.UNAVAILABLE, Recounting.FAILED + "a file has changed"));
        land(40, 1_000_000);

        assertThat(slicesAt).containsExactly(16);
    }

    private void land(int count, int rows) {
        for (int i = 0; i < count; i++) {
            ArchiveFile file = new ArchiveFile(new FileRef("attempts", 1, 1), "", rows, 0, 0);
            segments.add(new ArchivedSegment(
                    segments.size(),
                    (long) segments.size() * rows,
                    throughMs(),
                    throughMs() + SEGMENT_MS - 1,
                    file,
                    null,
                    null));
            following.goOn(new Prepare(ShardId.click(0), PERIOD));
        }
    }

    private long throughMs() {
        return START_MS + segments.size() * SEGMENT_MS;
    }

    private final class Listed implements LocalArchives {
        @Override
        public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
            List<ArchivedSegment> wanted = segments.stream()
                    .filter(segment -> segment.lastStampMs() >= page.fromMs())
                    .toList();
            return CompletableFuture.completedFuture(new ArchiveManifest(wanted, List.of(), throughMs(), false, null));
        }

        @Override
        public Path file(ShardId shard, String name) {
            throw new AssertionError(name);
        }

        @Override
        public void reportDamage(ShardId shard, String name) {
            throw new AssertionError(name);
        }
    }
}
