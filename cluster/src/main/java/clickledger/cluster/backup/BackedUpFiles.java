package clickledger.cluster.backup;

import clickledger.cluster.files.ScrubProgress;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.replica.ShardId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * One shard's files in a backup. Each name starts with the file's size and checksum, because two replicas, or one at two
 * times, may use a name for different bytes. There may be millions, so nothing lists them: what is to be deleted follows from
 * the checkpoints that were copied and are in no snapshot.
 */
record BackedUpFiles(Disk disk, ShardId shard) {
    /** Gives a file's bytes, or throws. */
    interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    @Format("backup.candidates")
    private record Candidates(List<FileRef> files) {}

    static final String CANDIDATES = "to-prune";
    static final String SCRUBBED = "scrubbed";

    private static final int FORMAT = 1;
    private static final int PIECE_BYTES = 1 << 20;
    private static final Pattern OWN_NAME = Pattern.compile("(\\d{1,18})-([0-9a-f]{8})-(.+)");

    static boolean isOwn(String name) {
        return OWN_NAME.matcher(name).matches();
    }

    /** For the files of a checkpoint, which may never get into a snapshot. */
    FileStore openToAdd(List<FileRef> listed) throws IOException {
        mayBecomeUnneeded(listed);
        return openStore();
    }

    /** Without {@code readThrough} it trusts a file that has the right size. */
    boolean has(FileRef file, boolean readThrough) {
        try {
            if (readThrough) {
                check(file);
            }
            return disk.sizeBytes(path(file)) == file.sizeBytes();
        } catch (IOException | UncheckedIOException | DamagedFileException _) {
            return false;
        }
    }

    void check(FileRef file) throws IOException {
        read(file, OutputStream.nullOutputStream());
    }

    /** The file appears only if the source gives exactly its bytes. */
    void add(FileStore store, FileRef file, Source source) throws IOException {
        try (FileStore.Sink sink = store.create(nameOf(file))) {
            copyChecked(file, source, sink);
            sink.finish();
        }
    }

    void restore(FileRef file, FileStore into) throws IOException {
        try (FileStore.Sink sink = into.create(file.name())) {
            read(file, sink);
            sink.finish();
        }
    }

    /** The files that a part names, and none for any other file. */
    List<FileRef> namedBy(FileRef file) throws IOException {
        if (!CheckpointPart.isPart(file)) {
            return List.of();
        }
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        read(file, content);
        return CheckpointPart.namedIn(file.name(), content.toByteArray());
    }

    ScrubProgress scrubProgress() throws IOException {
        return SmallFile.readUnlessDamaged(disk, SCRUBBED + "/" + shard, FORMAT, ScrubProgress.class)
                .orElse(ScrubProgress.NONE);
    }

    void save(ScrubProgress progress) throws IOException {
        if (progress.equals(ScrubProgress.NONE)) {
            disk.delete(SCRUBBED + "/" + shard);
        } else {
            SmallFile.write(disk, SCRUBBED + "/" + shard, FORMAT, progress);
        }
    }

    /** Notes a checkpoint's files for the next pruning, durably, so that no crash leaves them for good. */
    void mayBecomeUnneeded(List<FileRef> listed) throws IOException {
        long last = notes().stream().mapToLong(Long::parseLong).max().orElse(0);
        SmallFile.write(disk, candidates("/" + (last + 1)), FORMAT, new Candidates(passing(listed)));
    }

    /** Archive files are needed for ever, and parts name no others. So pruning never has to read a part. */
    private static List<FileRef> passing(List<FileRef> listed) {
        return listed.stream()
                .filter(file -> !file.name().endsWith(FileStore.ARCHIVE_SUFFIX))
                .toList();
    }

    void deleteUnless(Set<FileRef> kept, List<FileRef> listed) {
        FileStore store = openStore();
        passing(listed).stream().filter(file -> !kept.contains(file)).forEach(file -> store.delete(nameOf(file)));
    }

    /** For when a snapshot is lost, and with it the list of its files. Nothing else lists the folder. */
    void allMayBecomeUnneeded() throws IOException {
        mayBecomeUnneeded(disk.list(shard.toString()).stream()
                .map(OWN_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new FileRef(
                        name.group(3), Long.parseLong(name.group(1)), HexFormat.fromHexDigits(name.group(2))))
                .toList());
    }

    /** Deletes the files that may have become unneeded, but for those that {@code kept} lists. */
    void prune(Set<FileRef> kept) throws IOException {
        for (String name : notes()) {
            String path = candidates("/" + name);
            List<FileRef> noted = SmallFile.readUnlessDamaged(disk, path, FORMAT, Candidates.class)
                    .map(Candidates::files)
                    .orElse(List.of());
            deleteUnless(kept, noted);
            disk.delete(path);
        }
    }

    /** Opening it discards drafts, which a restore must not do to a backup that runs meanwhile. */
    FileStore openStore() {
        return disk.openPlainStore(shard.toString());
    }

    private void read(FileRef file, OutputStream into) throws IOException {
        long sizeBytes = disk.sizeBytes(path(file));
        if (sizeBytes != file.sizeBytes()) {
            throw new DamagedFileException(
                    disk.describe(path(file)), sizeBytes < 0 ? "it is missing" : "it has another size");
        }
        copyChecked(
                file,
                out -> {
                    for (long offset = 0; offset < sizeBytes; offset += PIECE_BYTES) {
                        out.write(disk.read(path(file), offset, (int) Math.min(PIECE_BYTES, sizeBytes - offset)));
                    }
                },
                into);
    }

    private void copyChecked(FileRef file, Source source, OutputStream out) throws IOException {
        CRC32C crc = new CRC32C();
        source.writeTo(new CheckedOutputStream(out, crc));
        if ((int) crc.getValue() != file.crc32c()) {
            throw new DamagedFileException(disk.describe(path(file)), "it fails its checksum");
        }
    }

    private List<String> notes() throws IOException {
        return disk.list(candidates("")).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .toList();
    }

    private String candidates(String rest) {
        return CANDIDATES + "/" + shard + rest;
    }

    String path(FileRef file) {
        return shard + "/" + nameOf(file);
    }

    private static String nameOf(FileRef file) {
        return file.sizeBytes() + "-" + HexFormat.of().toHexDigits(file.crc32c()) + "-" + file.name();
    }
}
