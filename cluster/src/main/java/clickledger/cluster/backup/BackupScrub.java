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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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

    /**
     * A file that a snapshot lists.
     *
     * @param key its place in the pass, which no other has
     */
    record Listed(String key, FileRef file, ShardBackup backup) {}

    private final BackedUpFiles files;
    private final ShardBackup backup;

    BackupScrub(BackedUpFiles files, ShardBackup backup) {
        this.files = files;
        this.backup = backup;
    }

    long shareBytes() {
        return files.store().isBucket()
                ? Math.max(1, backup.copiedBytes())
                : Math.max(MIN_SHARE_BYTES, READ_PER_COPIED_BYTE * backup.copiedBytes());
    }

    /** A pass of its own, since those files are few, and the cluster can seldom replace one. The backups then know what is lacking. */
    static void runOnOlder(BackedUpFiles files, List<Listed> all, long shareBytes) throws IOException {
        ScrubProgress before = files.scrubProgress(BackedUpFiles.Pass.OLDER);
        ScrubProgress at = readFrom(before, all, shareBytes);
        List<ShardBackup> backups = all.stream().map(Listed::backup).distinct().toList();
        // Those that have just failed too, since one failure may pass.
        Set<NamedFile> suspects = new LinkedHashSet<>(before.unrepaired());
        backups.forEach(backup -> suspects.addAll(backup.lacking()));
        Map<FileRef, List<NamedFile>> byListed = suspects.stream().collect(Collectors.groupingBy(NamedFile::listed));
        for (Listed listed : all) {
            byListed.getOrDefault(listed.file(), List.of()).forEach(listed.backup()::verify);
        }
        ScrubProgress after = new ScrubProgress(
                at.listed(),
                at.checkedFiles(),
                backups.stream()
                        .flatMap(backup -> backup.lacking().stream())
                        .distinct()
                        .toList());
        if (!after.equals(before)) {
            files.save(BackedUpFiles.Pass.OLDER, after);
        }
    }

    /** Without {@code readsShare} it only retries and notes the files that are lacking. */
    void run(Checkpoint newest, boolean readsShare) throws IOException {
        ScrubProgress at = files.scrubProgress();
        long shareBytes = shareBytes();
        Set<FileRef> listed = Set.copyOf(newest.files());
        for (NamedFile lacking : at.unrepaired()) {
            if (lacking.isAmong(listed)) {
                backup.verify(lacking);
            } else if (lacking.file().name().endsWith(FileStore.ARCHIVE_SUFFIX)) {
                followIntoPart(lacking.file(), newest.files());
            }
        }
        if (readsShare) {
            at = readFrom(
                    at,
                    newest.files().stream()
                            .map(file -> new Listed(file.name(), file, backup))
                            .toList(),
                    shareBytes);
        }
        files.save(BackedUpFiles.Pass.NEWEST, new ScrubProgress(at.listed(), at.checkedFiles(), backup.lacking()));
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
    private static ScrubProgress readFrom(ScrubProgress start, List<Listed> all, long shareBytes) throws IOException {
        Comparator<Listed> fromStart =
                Comparator.comparing(listed -> listed.key().compareTo(start.listed()) < 0);
        List<Listed> round = new ArrayList<>(all);
        round.sort(fromStart.thenComparing(Listed::key));
        if (start.checkedFiles() > 0 && !round.isEmpty()) {
            round.add(round.getFirst());
        }
        int next = start.checkedFiles();
        long leftBytes = shareBytes;
        for (Listed listed : round) {
            if (leftBytes <= 0) {
                return new ScrubProgress(listed.key(), 0, List.of());
            }
            ShardBackup backup = listed.backup();
            NamedFile itself = new NamedFile(listed.file(), listed.file());
            leftBytes -= costOf(itself, backup);
            List<FileRef> named = backup.verify(itself) ? backup.files().namedBy(listed.file()) : List.of();
            // At least one, or a share that the part alone uses up would never get past it.
            for (int first = next; next < named.size(); next++) {
                if (leftBytes <= 0 && next > first) {
                    return new ScrubProgress(listed.key(), next, List.of());
                }
                NamedFile file = new NamedFile(named.get(next), listed.file());
                leftBytes -= costOf(file, backup);
                backup.verify(file);
            }
            next = 0;
        }
        return ScrubProgress.NONE;
    }

    private static long costOf(NamedFile named, ShardBackup backup) {
        return backup.leavesOut(named) ? 0 : Math.max(named.file().sizeBytes(), MIN_FILE_BYTES);
    }
}
