package clickledger.cluster.aside;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.DropFolders.Drop;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DropFoldersTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final InstantSource CLOCK = InstantSource.fixed(Instant.ofEpochMilli(1000));
    private static final String RESCUED_FILE = SHARD + "/rescued/0000000000";

    private record Rescued(byte[] request, long notBeforeMs, boolean committed) {}

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    /** A real rename first creates and syncs the new folder, so a listing in between would find it empty. */
    @Test
    void aListingWaitsForALogThatIsBeingTaken() throws Exception {
        disk.replace(SHARD + "/log/file", new byte[1]);
        Thread[] lister = new Thread[1];
        Disk slow = (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("rename")) {
                        lister[0].start();
                        while (lister[0].isAlive() && lister[0].getState() != Thread.State.BLOCKED) {
                            Thread.sleep(1);
                        }
                    }
                    return method.invoke(disk, arguments);
                });
        DropFolders folders = new DropFolders(slow, CLOCK);
        FutureTask<List<Drop>> listing = new FutureTask<>(() -> folders.list(SHARD));
        lister[0] = new Thread(listing);

        folders.takeLog(SHARD, SHARD + "/log");

        assertThat(listing.get()).singleElement().matches(drop -> disk.exists(drop.path() + "/log/file"));
    }

    @Test
    void whatAFailedDeletionLeftGoesWithTheNextListing() throws IOException {
        DropFolders folders = started(false);
        disk.replace(SHARD + "/log.dropped/7.draft/log/file", new byte[1]);

        assertThat(folders.list(SHARD)).isEmpty();

        assertThat(disk.paths(".*")).isEmpty();
    }

    @Test
    void rescuedRowsStayWhereTheEarlierReleaseLooksUntilTheyAreDealtWith() throws IOException {
        rescueAClick();
        DropFolders first = started(true);
        first.setAside(first.list(SHARD).getFirst());

        DropFolders second = started(true);

        assertThat(disk.exists(RESCUED_FILE)).isTrue();
        assertThat(second.list(SHARD)).singleElement().matches(Drop::isSetAside);
        assertThat(lastRowsOf(second)).isOne();
        second.delete(second.list(SHARD).getFirst());
        assertThat(disk.paths(".*")).isEmpty();
    }

    @Test
    void rescuedRowsMoveOnceThereIsNoWayBack() throws IOException {
        rescueAClick();
        started(true);

        DropFolders folders = started(false);

        assertThat(disk.paths(".*"))
                .containsExactly(folders.list(SHARD).getFirst().path() + "/rescued/0000000000");
        assertThat(lastRowsOf(folders)).isOne();
    }

    private DropFolders started(boolean mayGoBack) throws IOException {
        DropFolders folders = new DropFolders(disk, CLOCK);
        folders.recover(SHARD, mayGoBack);
        return folders;
    }

    private void rescueAClick() throws IOException {
        RescuedAttempts click = RescuedAttempts.of(List.of(new Attempt("a", 1, 1, 1, 5, null)), new long[] {1}, true);
        SmallFile.write(disk, RESCUED_FILE, 1, new Rescued(Wire.encode(click), 0, true));
    }

    private long lastRowsOf(DropFolders folders) throws IOException {
        Quarantine.Replicas noScanner = (Quarantine.Replicas) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Quarantine.Replicas.class}, (_, _, _) -> Optional.empty());
        return new DroppedHistory(disk, folders.list(SHARD).getFirst(), noScanner)
                .previous()
                .orElseThrow()
                .span()
                .rows();
    }
}
