package clickledger.cluster.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardFolderTest {
    private static final Outvoted NOTE = new Outvoted(7, Derived.LEDGER_RUN, "it differs", "a");

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    @Test
    void aCopyThatAPowerCutInterruptsLeavesNoCheckpointToStartFrom() throws IOException {
        StoredCheckpoint checkpoint = new StoredCheckpoint(Base.EMPTY, new byte[0], List.of());
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.writeCheckpoint(checkpoint);
        folder.displace("a");
        disk.cutPower();

        ShardFolder restarted = new ShardFolder(disk, ShardId.CONTROL);
        assertThat(restarted.usable()).isEmpty();

        restarted.writeCheckpoint(checkpoint);
        assertThat(restarted.usable()).isPresent();
    }

    @Test
    void undoingACopyGivesItsOwnFilesBackAndDropsThoseThatItLacked() throws IOException {
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.writeCheckpoint(new StoredCheckpoint(Base.EMPTY, new byte[0], List.of()));
        disk.replace(folder.pathOf("own"), new byte[] {1});
        for (byte source = 2; source < 4; source++) {
            for (String file : List.of("own", "lost")) {
                folder.displace(file);
                disk.replace(folder.pathOf(file), new byte[] {source});
            }
        }
        disk.cutPower();

        assertThat(folder.undoCopy()).isTrue();
        assertThat(folder.usable()).isPresent();
        assertThat(disk.peek(folder.pathOf("own"))).containsExactly(1);
        assertThat(disk.exists(folder.pathOf("lost"))).isFalse();
    }

    @Test
    void aCopyWhoseCheckpointWasWrittenStays() throws IOException {
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.writeCheckpoint(new StoredCheckpoint(Base.EMPTY, new byte[] {1}, List.of()));
        disk.replace(folder.pathOf("own"), new byte[] {1});
        folder.displace("own");
        disk.replace(folder.pathOf("own"), new byte[] {2});
        disk.onStep(step -> {
            if (step.contains("deletes") && step.endsWith("/copying")) {
                throw new IllegalStateException("killed");
            }
        });
        assertThatThrownBy(() -> folder.writeCheckpoint(new StoredCheckpoint(Base.EMPTY, new byte[] {2}, List.of())))
                .hasMessage("killed");
        disk.onStep(_ -> {});

        assertThat(folder.undoCopy()).isTrue();
        assertThat(folder.usable().orElseThrow().state()).containsExactly(2);
        assertThat(disk.peek(folder.pathOf("own"))).containsExactly(2);
    }

    @Test
    void aNoteOutlastsAPowerCutAndAnUnfinishedCopyButNotTheNextCheckpoint() throws IOException {
        ShardFolder folder = outvotedAt(7);
        disk.cutPower();
        assertThat(noteAtAStart()).isEqualTo(NOTE);
        folder.displace("a");
        assertThat(noteAtAStart()).isEqualTo(NOTE);
        folder.undoCopy();
        assertThat(noteAtAStart()).isEqualTo(NOTE);

        folder.writeCheckpoint(checkpointAt(7));
        assertThat(noteAtAStart()).isNull();
    }

    @Test
    void aNoteOnAnotherCheckpointDoesNotCount() throws IOException {
        outvotedAt(8);
        assertThat(noteAtAStart()).isNull();
    }

    @Test
    void aDamagedNoteCounts() throws IOException {
        outvotedAt(7);
        disk.flipBit(ShardId.CONTROL + "/outvoted");
        assertThat(noteAtAStart()).isNotNull();
    }

    @Test
    void aNoteIsDeletedWithItsFolder() throws IOException {
        ShardFolder folder = outvotedAt(7);
        folder.noteCopied(List.of("a"));
        folder.delete();
        assertThat(disk.paths(".*")).isEmpty();
    }

    @Test
    void whatWasCopiedIsKnownAfterAStartAndAnyFileMayBeIfTheNoteIsDamaged() throws IOException {
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.noteCopied(List.of("a"));
        folder.noteCopied(List.of("b"));
        folder.writeCheckpoint(
                new StoredCheckpoint(checkpointAt(7).base(), new byte[0], List.of(new FileRef("c", 0, 0))));
        ShardFolder started = new ShardFolder(disk, ShardId.CONTROL);

        started.load();
        assertThat(List.of("a", "b", "c")).filteredOn(started::hasCopied).containsExactly("a", "b");
        disk.flipBit(ShardId.CONTROL + "/copied");
        started.load();
        assertThat(started.hasCopied("c")).isTrue();
    }

    private ShardFolder outvotedAt(long checkpointIndex) throws IOException {
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.writeCheckpoint(checkpointAt(checkpointIndex));
        folder.writeOutvoted(NOTE);
        return folder;
    }

    private static StoredCheckpoint checkpointAt(long index) {
        return new StoredCheckpoint(new Base(index, 1, Base.EMPTY.voters()), new byte[0], List.of());
    }

    private Outvoted noteAtAStart() throws IOException {
        ShardFolder restarted = new ShardFolder(disk, ShardId.CONTROL);
        restarted.load();
        return restarted.outvoted();
    }

    @Test
    void aCopyThatKeptNothingCannotBeUndone() throws IOException {
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        disk.replace(ShardId.CONTROL + "/copying", new byte[0]);

        assertThat(folder.undoCopy()).isFalse();
        assertThat(folder.isCopying()).isTrue();
    }
}
