package clickledger.cluster.backup;

import clickledger.cluster.files.NamedFile;
import clickledger.cluster.files.ScrubProgress;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Checkpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Reads a share of one shard's backed-up files, from where the last backup stopped, and copies the damaged ones again while the
 * cluster still has them. The share follows from what the backup copied, so a whole pass takes a sixteenth of the folder's age
 * however often backups run. Of a bucket it reads only as much as was copied.
 */
final class BackupScrub {
    private static final int READ_PER_COPIED_BYTE = 16;
    private static final long MIN_SHARE_BYTES = 64 << 20;

    /** What a file counts for at least, since it costs a seek. */
    private static final long MIN_FILE_BYTES = 256 << 10;

    private final BackedUpFiles files;
    private final ShardBackup backup;
    private long leftBytes;

    BackupScrub(BackedUpFiles files, ShardBackup backup) {
        this.files = files;
        this.backup = backup;
    }

    /** Without {@code readsShare} it only retries and notes the files that are lacking. */
    void run(Checkpoint newest, boolean readsShare) throws IOException {
        ScrubProgress at = files.scrubProgress();
        leftBytes = files.store().isBucket()
                ? Math.max(1, backup.copiedBytes())
                : Math.max(MIN_SHARE_BYTES, READ_PER_COPIED_BYTE * backup.copiedBytes());
        Set<FileRef> listed = Set.copyOf(newest.files());
        for (NamedFile lacking : at.unrepaired()) {
            if (lacking.isAmong(listed)) {
                backup.verify(lacking);
            } else if (lacking.file().name().endsWith(FileStore.ARCHIVE_SUFFIX)) {
                followIntoPart(lacking.file(), newest.files());
            }
        }
        if (readsShare) {
            at = readFrom(at, newest.files());
        }
        files.save(new ScrubProgress(at.listed(), at.checkedFiles(), backup.lacking()));
    }

    /** An archive file is needed for ever, though a day's part has taken its place in the list. */
    private void followIntoPart(FileRef file, List<FileRef> listed) throws IOException {
        for (FileRef part : listed.reversed()) {
            if (CheckpointPart.isPart(part)
                    && files.has(part, true)
                    && files.namedBy(part).contains(file)) {
                backup.verify(new NamedFile(file, part));
                return;
            }
        }
    }

    /** Goes round once at most, and returns where it stopped. */
    private ScrubProgress readFrom(ScrubProgress start, List<FileRef> all) throws IOException {
        Comparator<FileRef> fromStart = Comparator.comparing(file -> file.name().compareTo(start.listed()) < 0);
        List<FileRef> round = new ArrayList<>(all);
        round.sort(fromStart.thenComparing(FileRef::name));
        if (start.checkedFiles() > 0 && !round.isEmpty()) {
            round.add(round.getFirst());
        }
        int next = start.checkedFiles();
        for (FileRef listed : round) {
            if (leftBytes <= 0) {
                return new ScrubProgress(listed.name(), 0, List.of());
            }
            List<FileRef> named = read(new NamedFile(listed, listed)) ? files.namedBy(listed) : List.of();
            for (; next < named.size(); next++) {
                if (leftBytes <= 0) {
                    return new ScrubProgress(listed.name(), next, List.of());
                }
                read(new NamedFile(named.get(next), listed));
            }
            next = 0;
        }
        return ScrubProgress.NONE;
    }

    private boolean read(NamedFile named) {
        leftBytes -= backup.leavesOut(named) ? 0 : Math.max(named.file().sizeBytes(), MIN_FILE_BYTES);
        return backup.verify(named);
    }
}
