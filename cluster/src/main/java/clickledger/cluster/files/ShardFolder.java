package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Where one replica keeps its checkpoint and files. Its calls wait for the disk, unless they say otherwise. */
public final class ShardFolder {
    private static final int FORMAT = 2;

    /** The content of the file {@code copying}. Release 0.2.0 left it empty, and kept nothing that a copy replaced. */
    private static final byte[] UNDOABLE = {1};

    private static final String OWN_CHECKPOINT = "own.checkpoint";

    /** More than a checkpoint has parts that are compared. */
    private static final int MAX_COPIED = 4096;

    private final Disk disk;
    private final ShardId shard;
    private volatile @Nullable StoredCheckpoint checkpoint;
    private volatile @Nullable Outvoted outvoted;
    private volatile SequencedSet<String> copied = new LinkedHashSet<>();
    private volatile boolean damaged;
    private volatile boolean lacksOldFiles;

    public ShardFolder(Disk disk, ShardId shard) {
        this.disk = disk;
        this.shard = shard;
    }

    public static String filesOf(ShardId shard) {
        return shard + "/files";
    }

    public ShardId shard() {
        return shard;
    }

    public Disk disk() {
        return disk;
    }

    /** It doesn't wait. */
    String pathOf(String file) {
        return filesOf(shard) + "/" + file;
    }

    public Disk.Store openStore() {
        return disk.openStore(filesOf(shard));
    }

    /** The checkpoint last read or written, unless a copy is replacing its files. It doesn't wait. */
    @Nullable
    public StoredCheckpoint checkpoint() {
        return checkpoint;
    }

    /** The files that the {@link #checkpoint} names itself, and not through a part. It doesn't wait. */
    public List<FileRef> listedFiles() {
        StoredCheckpoint known = checkpoint;
        return known == null ? List.of() : known.files();
    }

    Optional<StoredCheckpoint> usable() throws IOException {
        return isCopying() ? Optional.empty() : stored();
    }

    /** Reads the checkpoint again. A damaged one stays, since it may be the only one and a later read may succeed. */
    public synchronized void load() throws IOException {
        checkpoint = null;
        damaged = false;
        lacksOldFiles = disk.exists(lackingPath());
        try {
            StoredCheckpoint found = usable().orElse(null);
            // First, since other threads offer the checkpoint as soon as it is set.
            outvoted = noteAgainst(found);
            copied = new LinkedHashSet<>(readCopied(found));
            checkpoint = found;
        } catch (DamagedFileException | UnreadableException e) {
            damaged = true;
            throw new DamagedFileException(shard + "/checkpoint", e.toString());
        }
    }

    /** The note against its checkpoint that the last {@link #load} found, until another replaces that. It doesn't wait. */
    @Nullable
    public Outvoted outvoted() {
        return outvoted;
    }

    public synchronized Done writeOutvoted(Outvoted note) throws IOException {
        SmallFile.write(disk, outvotedPath(), FORMAT, note);
        return Done.DONE;
    }

    /** An unfinished copy hides the checkpoint, but must still replace the file that the note names. */
    private @Nullable Outvoted noteAgainst(@Nullable StoredCheckpoint own) throws IOException {
        if (!disk.exists(outvotedPath()) || (own == null && !isCopying())) {
            return null;
        }
        try {
            return SmallFile.read(disk, outvotedPath(), FORMAT, Outvoted.class)
                    .filter(note -> own == null || note.index() == own.index())
                    .orElse(null);
        } catch (DamagedFileException _) {
            return new Outvoted(
                    own == null ? -1 : own.index(), Derived.CHECKPOINT, "its state differs from a majority's", null);
        }
    }

    private String outvotedPath() {
        return shard + "/outvoted";
    }

    /** Whether the file or other part of this name came from another replica. It doesn't wait. */
    public boolean hasCopied(String name) {
        return copied.contains(name);
    }

    /** Before they become part of its checkpoint. */
    public synchronized Done noteCopied(List<String> names) throws IOException {
        if (!copied.containsAll(names)) {
            List<String> latest = Stream.concat(names.stream(), copied.stream())
                    .distinct()
                    .limit(MAX_COPIED)
                    .toList();
            SmallFile.write(disk, copiedPath(), FORMAT, new Copied(latest));
            copied = new LinkedHashSet<>(latest);
        }
        return Done.DONE;
    }

    /** With a damaged note, any of its files may be a copy. */
    private List<String> readCopied(@Nullable StoredCheckpoint own) throws IOException {
        try {
            return SmallFile.read(disk, copiedPath(), FORMAT, Copied.class)
                    .map(Copied::names)
                    .orElse(List.of());
        } catch (DamagedFileException _) {
            return own == null
                    ? List.of()
                    : own.files().stream().map(FileRef::name).toList();
        }
    }

    private String copiedPath() {
        return shard + "/copied";
    }

    /** Whether it has taken a checkpoint without the old files, and has yet to see that they have all come. It doesn't wait. */
    public boolean lacksOldFiles() {
        return lacksOldFiles;
    }

    /** Before such a checkpoint is stored, and after the last file. */
    synchronized Done setLacksOldFiles(boolean lacks) throws IOException {
        if (lacks) {
            disk.replace(lackingPath(), new byte[0]);
        } else {
            disk.delete(lackingPath());
        }
        lacksOldFiles = lacks;
        return Done.DONE;
    }

    private String lackingPath() {
        return shard + "/lacks-old-files";
    }

    /** The files that a part names, or none if it is absent or damaged. */
    List<FileRef> namedByIfSound(FileRef part) {
        try {
            return disk.read(pathOf(part.name()))
                    .map(content -> CheckpointPart.namedIn(part.name(), content))
                    .orElse(List.of());
        } catch (DamagedFileException | UnreadableException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether the last {@link #load} met a damaged checkpoint. It doesn't wait. */
    public boolean hasDamagedCheckpoint() {
        return damaged;
    }

    /** Before a replica starts without it, and changes the files that it names. */
    public synchronized Done deleteCheckpoint() throws IOException {
        checkpoint = null;
        disk.delete(shard + "/checkpoint");
        return Done.DONE;
    }

    /** Writes the checkpoint again if the stored one is not sound, and says whether it had to. */
    synchronized boolean repairCheckpoint() throws IOException {
        StoredCheckpoint known = checkpoint;
        if (known == null || isStoredSoundly()) {
            return false;
        }
        writeCheckpoint(known);
        return true;
    }

    int checkpointBytes() {
        return Math.toIntExact(disk.sizeBytes(shard + "/checkpoint"));
    }

    ScrubProgress readScrubProgress() throws IOException {
        return SmallFile.readUnlessDamaged(disk, shard + "/scrubbed", FORMAT, ScrubProgress.class)
                .orElse(ScrubProgress.NONE);
    }

    Done writeScrubProgress(ScrubProgress progress) throws IOException {
        SmallFile.write(disk, shard + "/scrubbed", FORMAT, progress);
        return Done.DONE;
    }

    public synchronized void writeCheckpoint(StoredCheckpoint next) throws IOException {
        SmallFile.write(disk, shard + "/checkpoint", FORMAT, next);
        if (disk.exists(outvotedPath())) {
            disk.delete(outvotedPath());
        }
        if (isCopying()) {
            disk.delete(shard + "/copying");
            disk.delete(displaced());
        }
        checkpoint = next;
        outvoted = null;
    }

    /**
     * Sets its own file aside, or notes that it has none. From now until the next checkpoint or {@link #undoCopy}, a file may hold
     * another replica's bytes under a name that ours uses.
     */
    synchronized void displace(String file) throws IOException {
        checkpoint = null;
        // While a copy can be undone, a checkpoint in its place is always whole: its own, or the copy that was
        // finished.
        boolean isWhole = isUndoable() && disk.exists(shard + "/checkpoint");
        if (!isCopying() || isWhole) {
            disk.delete(displaced());
            disk.replace(shard + "/copying", UNDOABLE);
            if (disk.exists(shard + "/checkpoint")) {
                disk.rename(shard + "/checkpoint", displaced() + "/" + OWN_CHECKPOINT);
            }
        }
        String aside = displaced() + "/" + file;
        if (disk.exists(aside)) {
            return;
        }
        if (disk.exists(pathOf(file))) {
            disk.rename(pathOf(file), aside);
        } else {
            disk.replace(aside, new byte[0]);
        }
    }

    /** Its own checkpoint, also while a copy has set that aside. */
    public synchronized Optional<StoredCheckpoint> beforeCopy() throws IOException {
        String path = disk.exists(shard + "/checkpoint") ? shard + "/checkpoint" : displaced() + "/" + OWN_CHECKPOINT;
        return readCheckpoint(disk, path);
    }

    /** Reads the files of {@link #beforeCopy}. It doesn't wait. */
    public FileStore filesBeforeCopy(FileStore current) {
        return new FileStore() {
            @Override
            public void read(String name, long position, byte[] into, int offset, int length) {
                String aside = displaced() + "/" + name;
                if (!disk.exists(aside)) {
                    current.read(name, position, into, offset, length);
                    return;
                }
                try {
                    if (readableBytes(aside) < position + length) {
                        throw new DamagedFileException(name, "it is missing or too short");
                    }
                    System.arraycopy(disk.read(aside, position, length), 0, into, offset, length);
                } catch (UnreadableException e) {
                    throw new DamagedFileException(name, e.problem());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public Sink create(String name) {
                throw new UnsupportedOperationException();
            }

            @Override
            public List<String> list() {
                return current.list();
            }

            @Override
            public void delete(String name) {
                throw new UnsupportedOperationException();
            }
        };
    }

    /** Leaves no checkpoint, and no copy under way, so that the replica starts from the log's first entry. */
    public synchronized Done startAfresh() throws IOException {
        var _ = undoCopy();
        disk.delete(shard + "/copying");
        disk.delete(outvotedPath());
        outvoted = null;
        return deleteCheckpoint();
    }

    /** Makes its own checkpoint good again, and says whether there was a copy to undo. */
    public synchronized boolean undoCopy() throws IOException {
        if (!isUndoable()) {
            return false;
        }
        if (!disk.exists(shard + "/checkpoint")) {
            for (String file : disk.list(displaced())) {
                if (!file.equals(OWN_CHECKPOINT)) {
                    putBack(file, pathOf(file));
                }
            }
            putBack(OWN_CHECKPOINT, shard + "/checkpoint");
        }
        disk.delete(shard + "/copying");
        disk.delete(displaced());
        return true;
    }

    /** Whether a copy has set aside files of its own, which {@link #undoCopy} would put back. */
    public boolean isUndoable() {
        return disk.sizeBytes(shard + "/copying") == UNDOABLE.length;
    }

    private void putBack(String name, String path) throws IOException {
        String aside = displaced() + "/" + name;
        // An empty one notes that there was none. A link counts even while its cold disk is away.
        boolean standsForAFile = disk.exists(aside) && readableBytes(aside) != 0;
        disk.delete(path);
        if (standsForAFile) {
            disk.rename(aside, path);
        }
    }

    private String displaced() {
        return shard + "/displaced";
    }

    public boolean isCopying() {
        return disk.exists(shard + "/copying");
    }

    /** It fails on an error that may pass. */
    boolean hasSizeOf(FileRef file) throws IOException {
        return readableBytes(pathOf(file.name())) == file.sizeBytes();
    }

    List<FileRef> absentAmong(List<FileRef> files) throws IOException {
        List<FileRef> absent = new ArrayList<>();
        for (FileRef file : files) {
            if (!hasSizeOf(file)) {
                absent.add(file);
            }
        }
        return absent;
    }

    /** Whether there is nothing to read under that name, as when its cold disk is away. */
    boolean lacks(FileRef file) throws IOException {
        return readableBytes(pathOf(file.name())) < 0;
    }

    /** Whether it is a link whose target is absent, which may well come back. */
    boolean isAway(FileRef file) throws IOException {
        return lacks(file) && disk.exists(pathOf(file.name()));
    }

    /**
     * Removes an unvouched link to other bytes, which may be a sound file of another cluster that passes every check of a
     * reader. One whose target is absent or unreadable stays: it may be the only way to the only copy.
     */
    Done dropForeignLink(FileRef file) throws IOException {
        String path = pathOf(file.name());
        if (disk.isUnvouched(path) && hasOtherBytes(file)) {
            disk.delete(path);
        }
        return Done.DONE;
    }

    private boolean hasOtherBytes(FileRef file) throws IOException {
        String path = pathOf(file.name());
        long sizeBytes = readableBytes(path);
        if (sizeBytes != file.sizeBytes()) {
            return sizeBytes >= 0;
        }
        CRC32C crc = new CRC32C();
        try {
            for (long offset = 0; offset < sizeBytes; offset += FileCheck.PIECE_BYTES) {
                disk.checksum(path, offset, (int) Math.min(FileCheck.PIECE_BYTES, sizeBytes - offset), crc);
            }
        } catch (UnreadableException | NoSuchFileException | AccessDeniedException _) {
            return false;
        }
        return (int) crc.getValue() != file.crc32c();
    }

    private long readableBytes(String path) throws IOException {
        try {
            return disk.sizeBytes(path);
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof UnreadableException) {
                return -1;
            }
            throw e.getCause();
        }
    }

    /** The folder itself goes once the log has. What a replica never writes stays. */
    public synchronized void delete() throws IOException {
        deleteCheckpoint();
        disk.delete(shard + "/copying");
        disk.delete(displaced());
        disk.delete(outvotedPath());
        disk.delete(copiedPath());
        copied = new LinkedHashSet<>();
        disk.delete(shard + "/scrubbed");
        setLacksOldFiles(false);
        new ColdProgress(disk, shard).delete();
        disk.delete(filesOf(shard));
        disk.delete(new ParentMark(this).path());
        if (disk.list(shard.toString()).stream().allMatch(name -> name.endsWith(".draft"))) {
            disk.delete(shard.toString());
        }
    }

    private boolean isStoredSoundly() throws IOException {
        try {
            return stored().isPresent();
        } catch (DamagedFileException | UnreadableException _) {
            return false;
        }
    }

    private Optional<StoredCheckpoint> stored() throws IOException {
        return readCheckpoint(disk, shard + "/checkpoint");
    }

    public static Optional<StoredCheckpoint> readCheckpoint(Disk disk, String path) throws IOException {
        return SmallFile.read(disk, path, FORMAT, StoredCheckpoint.class);
    }
}
