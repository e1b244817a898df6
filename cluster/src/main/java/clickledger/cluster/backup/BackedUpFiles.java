package clickledger.cluster.backup;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.Rereading;
import clickledger.cluster.blob.SmallBlob;
import clickledger.cluster.files.NamedFile;
import clickledger.cluster.files.ScrubProgress;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One shard's files in a backup. Each name starts with the file's size and checksum, because two replicas, or one at two
 * times, may use a name for different bytes. There may be millions, so nothing lists them: what is to be deleted follows from
 * the checkpoints that were copied and are in no snapshot.
 *
 * @param numbers gives what a file's name ends with, or 0. A file may leave the snapshots and return with another replica's
 *     checkpoint, and a delete may reach a bucket at any later time. So it returns under a new name.
 */
record BackedUpFiles(BlobStore store, ShardId shard, ToLongFunction<FileRef> numbers) {
    /** For files that are given as they are {@link #stored}. */
    BackedUpFiles(BlobStore store, ShardId shard) {
        this(store, shard, _ -> 0);
    }

    @Format("backup.candidates")
    private record Candidates(List<FileRef> files) {}

    /** Whose files a scrub goes over. */
    enum Pass {
        NEWEST(SCRUBBED + "/"),
        OLDER(SCRUBBED + "/older-");

        private final String prefix;

        Pass(String prefix) {
            this.prefix = prefix;
        }
    }

    static final String CANDIDATES = "to-prune";
    static final String SCRUBBED = "scrubbed";

    private static final int FORMAT = 1;

    /** A note's number, divided by this, is at least that of the newest snapshot when it was made. */
    private static final long NOTES_PER_SNAPSHOT = 1_000_000;

    private static final Pattern OWN_NAME = Pattern.compile("(\\d{1,18})-([0-9a-f]{8})-(.+)");

    static boolean isOwn(String name) {
        return OWN_NAME.matcher(name).matches();
    }

    /**
     * Without {@code readThrough} it trusts a file that has the right size. Some stores fail on an object that has rotted, which a new copy
     * mends. But it throws if reading is forbidden, since a restore would meet that for other files too.
     */
    boolean has(FileRef file, boolean readThrough) {
        try {
            if (readThrough) {
                check(file);
            }
            return store.sizeBytes(path(file)) == file.sizeBytes();
        } catch (IOException | DamagedFileException e) {
            if (readThrough && e instanceof BlobStore.ForbiddenException forbidden) {
                throw new UncheckedIOException("a file of the backup can't be read back: " + e.getMessage(), forbidden);
            }
            return false;
        }
    }

    void check(FileRef file) throws IOException {
        Rereading.untilSound(() -> download(file, OutputStream.nullOutputStream()));
    }

    /** The file appears only if the source gives exactly its bytes. */
    void add(FileRef file, BlobStore.Source source) throws IOException {
        store.upload(path(file), file, source);
    }

    void restore(FileRef file, FileStore into) throws IOException {
        Rereading.untilSound(() -> {
            try (FileStore.Sink sink = into.create(file.name())) {
                return download(file, sink).finish();
            }
        });
    }

    private <T extends OutputStream> T download(FileRef file, T into) throws IOException {
        store.download(path(file), file, into);
        return into;
    }

    /** The files that a part names, and none for any other file. */
    List<FileRef> namedBy(FileRef file) throws IOException {
        if (!CheckpointPart.isPart(file)) {
            return List.of();
        }
        ByteArrayOutputStream content = Rereading.untilSound(() -> download(file, new ByteArrayOutputStream()));
        return CheckpointPart.namedIn(file.name(), content.toByteArray());
    }

    ScrubProgress scrubProgress() throws IOException {
        return scrubProgress(Pass.NEWEST);
    }

    ScrubProgress scrubProgress(Pass pass) throws IOException {
        return SmallBlob.readUnlessDamaged(store, pass.prefix + shard, FORMAT, ScrubProgress.class)
                .orElse(ScrubProgress.NONE);
    }

    void save(Pass pass, ScrubProgress progress) throws IOException {
        if (progress.equals(ScrubProgress.NONE)) {
            store.delete(pass.prefix + shard);
        } else {
            SmallBlob.write(store, pass.prefix + shard, FORMAT, progress);
        }
    }

    /** Adds to the files that are noted as lost. */
    void noteLost(List<NamedFile> lost) throws IOException {
        if (!lost.isEmpty()) {
            ScrubProgress at = scrubProgress();
            save(
                    Pass.NEWEST,
                    new ScrubProgress(
                            at.listed(),
                            at.checkedFiles(),
                            Stream.concat(at.unrepaired().stream(), lost.stream())
                                    .distinct()
                                    .toList()));
        }
    }

    /** Notes a checkpoint's files for the next pruning, durably, so that no crash leaves them for good. */
    void mayBecomeUnneeded(List<FileRef> listed) throws IOException {
        long last = notes().stream().mapToLong(Long::parseLong).max().orElse(0);
        long number = Math.max(last + 1, new BackupFolder(store).newestNumber() * NOTES_PER_SNAPSHOT);
        Candidates candidates =
                new Candidates(passing(listed).stream().map(this::stored).toList());
        while (!store.putIfAbsent(candidates("/" + number), Durable.encode(FORMAT, candidates))) {
            number++;
        }
    }

    /** Archive files are needed for ever, and parts name no others. So pruning never has to read a part. */
    private static List<FileRef> passing(List<FileRef> listed) {
        return listed.stream()
                .filter(file -> !file.name().endsWith(FileStore.ARCHIVE_SUFFIX))
                .toList();
    }

    void deleteUnless(Set<FileRef> kept, List<FileRef> listed) throws IOException {
        for (FileRef file : passing(listed)) {
            if (!kept.contains(file)) {
                store.delete(path(file));
            }
        }
    }

    /** For when a snapshot is lost, and with it the list of its files. */
    void allMayBecomeUnneeded() throws IOException {
        mayBecomeUnneeded(all());
    }

    /** It lists the folder, so it is only for when a list of files is lost. */
    List<FileRef> all() throws IOException {
        return store.list(shard.toString()).stream()
                .map(OWN_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new FileRef(
                        name.group(3), Long.parseLong(name.group(1)), HexFormat.fromHexDigits(name.group(2))))
                .toList();
    }

    /**
     * Deletes the files that may have become unneeded, but for those that the snapshots up to {@code newest} keep. In a bucket
     * another backup may have noted files that are newer than those snapshots. So a note waits for the second snapshot after it,
     * which began later. A file that this lacks is gone from the cluster, and no backup can come to need it.
     */
    void prune(Set<FileRef> kept, long newest) throws IOException {
        for (String name : notes()) {
            if (store.isBucket() && newest < Long.parseLong(name) / NOTES_PER_SNAPSHOT + 2) {
                continue;
            }
            String path = candidates("/" + name);
            List<FileRef> noted = SmallBlob.readUnlessDamaged(store, path, FORMAT, Candidates.class)
                    .map(Candidates::files)
                    .orElse(List.of());
            deleteUnless(kept, noted);
            store.delete(path);
        }
    }

    private List<String> notes() throws IOException {
        return store.list(candidates("")).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .toList();
    }

    private String candidates(String rest) {
        return CANDIDATES + "/" + shard + rest;
    }

    String path(FileRef file) {
        return shard + "/" + nameOf(stored(file));
    }

    long numberOf(FileRef file) {
        return file.name().endsWith(FileStore.ARCHIVE_SUFFIX) ? 0 : numbers.applyAsLong(file);
    }

    /** The file with its number in its name, as pruning knows it. */
    FileRef stored(FileRef file) {
        long number = numberOf(file);
        return number == 0 ? file : new FileRef(file.name() + "." + number, file.sizeBytes(), file.crc32c());
    }

    private static String nameOf(FileRef file) {
        if (file.name().contains("/")) {
            throw new IllegalArgumentException("not a file name: " + file.name());
        }
        return file.sizeBytes() + "-" + HexFormat.of().toHexDigits(file.crc32c()) + "-" + file.name();
    }
}
