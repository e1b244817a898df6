package clickledger.cluster.aside;

import clickledger.cluster.aside.DropFolders.Drop;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.clicks.resend.RescuedVerdicts;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.OrphanScanner.Span;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads one dropped history from its end backward, with one file in memory at a time. Its calls wait for the disk, need one
 * caller at a time, and fail on any read error. The next call goes on before the part that failed.
 */
final class DroppedHistory {
    /** That of the files in {@code rescued/}. */
    private static final int RESCUED_FORMAT = 1;

    /** A span as it was read, and where to read it again. */
    record Found(Span span, Source<Span> source) {}

    private final Disk disk;
    private final Drop drop;
    private final Optional<OrphanScanner> scanner;

    /** What has yet to be read, in order: whole files, and the rest of the file that is open. */
    private final Deque<Source<Stream<Source<Optional<Span>>>>> files = new ArrayDeque<>();

    private final Deque<Source<Optional<Span>>> records = new ArrayDeque<>();
    private List<byte[]> cached = List.of();
    private int cachedFile = -1;
    private boolean hasDamage;
    private Set<String> unlisted = Set.of();
    private long lastTerm = Long.MAX_VALUE;
    private boolean isOneLog = true;
    private boolean mayMixHistories;

    /** Of those that a list has named so far. */
    private long oldestSegment = Long.MAX_VALUE;

    DroppedHistory(Disk disk, Drop drop, Quarantine.Replicas replicas) throws IOException {
        this.disk = disk;
        this.drop = drop;
        scanner = replicas.orphanScanner(drop.shard());
        for (String name : disk.list(drop.path())) {
            String path = drop.path() + "/" + name;
            switch (name) {
                case DropFolders.CHECKPOINT -> addArchive(path);
                case DropFolders.LOG -> files.add(() -> readLog(path));
                case DropFolders.RESCUED -> files.add(() -> readRescued(path));
                case DropFolders.RESCUED_IN_PLACE -> files.add(() -> readRescued(DropFolders.rescuedOf(drop.shard())));
                case DropFolders.RECORDS ->
                    IntStream.range(0, disk.list(path).size()).forEach(this::addRecords);
                case DropFolders.UNLISTED -> addUnlisted();
                default -> {}
            }
        }
    }

    /** The span before the one that it gave last. */
    Optional<Found> previous() throws IOException {
        while (!records.isEmpty() || !files.isEmpty()) {
            if (records.isEmpty()) {
                files.removeLast().read().forEach(records::add);
                continue;
            }
            Source<Optional<Span>> record = records.removeLast();
            Optional<Span> span = record.read();
            if (span.isPresent()) {
                span.get().files().forEach(name -> oldestSegment = Math.min(oldestSegment, segmentOf(name)));
                return Optional.of(new Found(span.get(), () -> record.read().orElseThrow()));
            }
        }
        return Optional.empty();
    }

    /** False for what release 0.3.0 had rescued, which may be the last entries of several logs. */
    boolean isOneLog() {
        return isOneLog;
    }

    /** Whether it has come to files that nothing lists. The replica may have copied some of those from the history that won. */
    boolean mayMixHistories() {
        return mayMixHistories;
    }

    /** Of its last entry, once that has been read. It is the highest number if that is unknown. */
    long lastTerm() {
        return lastTerm;
    }

    /** Whether a record of its log fails its checksum, which hides those behind it in the same file. */
    boolean hasDamage() {
        return hasDamage;
    }

    List<Request<?>> requests(Span span, boolean committed) throws IOException {
        FileStore store = new MemoryFileStore();
        for (String name : span.files()) {
            try (FileStore.Sink sink = store.create(name)) {
                sink.write(readFile(name));
                var _ = sink.finish();
            }
        }
        return span.requests(store, committed);
    }

    private byte[] readFile(String name) throws IOException {
        String path = drop.path() + "/" + DropFolders.FILES + "/" + name;
        return disk.read(path).orElseThrow(() -> new NoSuchFileException(disk.describe(path)));
    }

    private void addArchive(String checkpointPath) throws IOException {
        Checkpoint checkpoint;
        try {
            checkpoint = ShardFolder.readCheckpoint(disk, checkpointPath)
                    .orElseThrow()
                    .checkpoint();
        } catch (DamagedFileException e) {
            files.add(() -> restWithoutLists(e));
            return;
        }
        for (Function<FileStore, List<byte[]>> group : scanner.orElseThrow().archive(checkpoint, null)) {
            files.add(() -> {
                try (Disk.Store store = disk.openStore(drop.path() + "/" + DropFolders.FILES)) {
                    return group.apply(store).stream().map(record -> decoded(() -> record));
                } catch (DamagedFileException e) {
                    return restWithoutLists(e);
                }
            });
        }
    }

    /** In place of a damaged checkpoint or manifest, and of all lists before it. A control shard's rows are in no such files. */
    private Stream<Source<Optional<Span>>> restWithoutLists(DamagedFileException damage) throws IOException {
        List<Source<Optional<Span>>> rest = spansOf(fileNames());
        if (rest.isEmpty()) {
            throw damage;
        }
        files.clear();
        return rest.stream();
    }

    /** The files stand in for their records, so that segments which have none keep their place in the order. */
    private void addUnlisted() throws IOException {
        List<String> names = fileNames();
        unlisted = Set.copyOf(names);
        files.addFirst(() -> {
            if (names.isEmpty()) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, "the list of its archive files is damaged, and they are missing");
            }
            return spansOf(names).stream();
        });
    }

    private List<String> fileNames() throws IOException {
        return disk.list(drop.path() + "/" + DropFolders.FILES);
    }

    /** Each file is a span, since two of one segment may be of different histories. An inherited row is its storer's to keep. */
    private List<Source<Optional<Span>>> spansOf(List<String> names) {
        mayMixHistories = true;
        return names.stream()
                .filter(name -> ArchiveNames.isStoredBy(drop.shard(), name) && segmentOf(name) < oldestSegment)
                .sorted(Comparator.comparingLong(DroppedHistory::segmentOf))
                .<Source<Optional<Span>>>map(name -> () -> scanner.orElseThrow().unlisted(name, readFile(name)))
                .toList();
    }

    /** The highest number if the file is no segment's. */
    private static long segmentOf(String name) {
        return ArchiveNames.segmentOf(name).orElse(Long.MAX_VALUE);
    }

    private Stream<Source<Optional<Span>>> readLog(String path) throws IOException {
        LogFolder.Commands found = new LogFolder(disk, path).commands();
        hasDamage = found.hasDamage();
        lastTerm = found.lastTerm();
        return found.byIndex().values().stream().map(payload -> decoded(payload::load));
    }

    private void addRecords(int file) {
        files.add(() -> IntStream.range(0, recordsIn(file).size())
                .mapToObj(place -> decoded(() -> recordsIn(file).get(place))));
    }

    private List<byte[]> recordsIn(int file) throws IOException {
        if (cachedFile != file) {
            String path = drop.path() + "/" + DropFolders.RECORDS + "/" + file;
            DropFolders.Records found = read(path, DropFolders.FORMAT, DropFolders.Records.class);
            cached = found.records();
            lastTerm = found.lastTerm();
            cachedFile = file;
        }
        return cached;
    }

    private Stream<Source<Optional<Span>>> readRescued(String folder) throws IOException {
        isOneLog = false;
        return disk.list(folder).stream()
                .filter(name -> name.matches("\\d{10}"))
                .map(name -> () -> spanOf(read(folder + "/" + name, RESCUED_FORMAT, Rescued.class)));
    }

    /** The control shard's are revocations, which need no operator. */
    private Optional<Span> spanOf(Rescued rescued) {
        return drop.shard().equals(ShardId.CONTROL)
                ? scanner.orElseThrow().decode(rescued.request())
                : Optional.of(rescued.toSpan());
    }

    private <T> T read(String path, int format, Class<T> type) throws IOException {
        return SmallFile.read(disk, path, format, type).orElseThrow(() -> new NoSuchFileException(disk.describe(path)));
    }

    private Source<Optional<Span>> decoded(Source<byte[]> record) {
        return () -> scanner.orElseThrow()
                .decode(record.read())
                .filter(span -> span.files().isEmpty() || !unlisted.containsAll(span.files()));
    }

    /** A file that release 0.3.0 left in {@code rescued/}. */
    private record Rescued(byte[] request, long notBeforeMs, boolean committed) {
        Span toSpan() {
            Request<?> decoded = Wire.decode(request, Request.class);
            long rows = switch (decoded) {
                case RescuedAttempts attempts -> attempts.stampsMs().length;
                case RescuedVerdicts verdicts -> verdicts.rows().size();
                default -> 1;
            };
            return new OrphanScanner.ReadyMade(decoded, rows, committed);
        }
    }
}
