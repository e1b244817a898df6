package clickledger.cluster.files.cold;

import clickledger.cluster.files.ColdProgress;
import clickledger.cluster.files.ColdProgress.Position;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.ReplicaHost;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves a replica's files of old periods off the data disk. It looks at a file when that becomes old, and again only if a
 * repair or a copy has brought it back. For one thread, and its calls block.
 */
final class ColdMover {
    private static final long TIMEOUT_MS = 10_000;
    private static final Pattern OF_A_PERIOD = Pattern.compile(".*-(\\d{4}-\\d\\d-\\d\\d)(\\.part|-\\w+\\.parquet)");

    private final ReplicaHost host;
    private final Leaders leaders;
    private final Path dataDir;
    private final Path coldDir;
    private final ColdLabel label;
    private final int firstPeriod;

    /** A ledger has only a few files a day, so each start looks at them once. */
    private final Map<ShardId, Set<FileRef>> seenLedgerFiles = new HashMap<>();

    /** Where it has gone on past a link whose target was away. The stored position stays, so that the next start comes back. */
    private final Map<ShardId, Position> pastAbsentFile = new HashMap<>();

    /** The click shards whose oldest file it has looked at. */
    private final Set<ShardId> begun = new HashSet<>();

    private boolean metAbsentFile;

    interface Leaders {
        CompletableFuture<?> ask(ShardId shard, Request<?> request);
    }

    ColdMover(ReplicaHost host, Leaders leaders, Path dataDir, Path coldDir, ColdLabel label, int firstPeriod) {
        this.label = label;
        this.host = host;
        this.leaders = leaders;
        this.dataDir = dataDir.toAbsolutePath().normalize();
        this.coldDir = coldDir.toAbsolutePath().normalize();
        this.firstPeriod = firstPeriod;
    }

    Path coldDir() {
        return coldDir;
    }

    /** Early, so that the disk is known before its first file is due. */
    void checkDisk() throws IOException {
        if (label.isInUse(dataDir)) {
            label.require();
        }
    }

    /** Whether the shard has a replica here, be it one that is still being copied. */
    boolean hasFilesOf(ShardId shard) {
        return Files.isDirectory(host.file(shard, ""));
    }

    /** The last period that is cold already, which a longer {@code retention.hot} doesn't undo. */
    int movedThrough(ShardId shard) {
        try {
            return new ColdProgress(new LocalDisk(dataDir), shard)
                            .read()
                            .map(Position::nextPeriod)
                            .orElse(firstPeriod)
                    - 1;
        } catch (IOException _) {
            // Its first move will say why.
            return firstPeriod - 1;
        }
    }

    /** Returns how many files it moved. */
    int move(ShardId shard, int throughPeriod)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ColdProgress progress = new ColdProgress(new LocalDisk(dataDir), shard);
        return switch (shard.kind()) {
            case CLICK -> moveArchive(progress, throughPeriod);
            case LEDGER -> moveLedger(progress, throughPeriod);
            case CONTROL -> 0;
        };
    }

    /**
     * Goes by the manifest's files and needs no running replica. So one that is being rebuilt sheds its old files as they
     * arrive, and needs no room for them all on the data disk.
     */
    private int moveArchive(ColdProgress progress, int throughPeriod) throws IOException {
        ShardId shard = progress.shard();
        Position position = positionOf(progress);
        if (!begun.contains(shard) && beginsElsewhere(shard, position.nextPeriod() - 1)) {
            position = restart(progress);
        }
        position = pastAbsentFile.getOrDefault(shard, position);
        int moved = 0;
        for (String name : progress.arrivals()) {
            if (isBehind(position, name)) {
                boolean isPart = name.endsWith(CheckpointPart.SUFFIX);
                moved += move(
                        shard,
                        isPart
                                ? filesOfDay(shard, name)
                                : progress.arrival(name).stream().toList());
            }
            progress.settle(name);
        }
        for (int period = position.nextPeriod(); period <= throughPeriod; period++) {
            List<FileRef> files = filesOfDay(shard, ArchiveNames.ofDay(period));
            if (!files.isEmpty()) {
                metAbsentFile = pastAbsentFile.containsKey(shard);
                moved += move(shard, files);
                long endSegment = ArchiveNames.lastSegmentOf(files).orElse(position.endSegment() - 1) + 1;
                position = new Position(period + 1, endSegment);
                if (metAbsentFile) {
                    pastAbsentFile.put(shard, position);
                } else {
                    progress.write(position);
                }
            }
        }
        return moved;
    }

    /** Files move in order, so the oldest link shows whether {@code cold.dir} has changed. Any file may be lost, or back after a repair. */
    private boolean beginsElsewhere(ShardId shard, int throughPeriod) throws IOException {
        boolean hasOldFiles = false;
        for (int period = firstPeriod; period <= throughPeriod; period++) {
            for (FileRef file : filesOfDay(shard, ArchiveNames.ofDay(period))) {
                hasOldFiles = true;
                Path path = host.file(shard, file.name());
                if (Files.isSymbolicLink(path)) {
                    boolean elsewhere = ColdFolder.isElsewhere(path, coldDirOf(shard));
                    begun.add(shard);
                    return elsewhere;
                }
            }
        }
        // They may all be offloaded, and then no link will ever show.
        if (hasOldFiles) {
            begun.add(shard);
        }
        return false;
    }

    /** The files that are kept for ever have either a segment or a period in their names. */
    private static boolean isBehind(Position position, String name) {
        Matcher period = OF_A_PERIOD.matcher(name);
        return period.matches()
                ? period.group(1).compareTo(BillingCalendar.name(position.nextPeriod())) < 0
                : ArchiveNames.segmentOf(name).orElse(Long.MAX_VALUE) < position.endSegment();
    }

    private int moveLedger(ColdProgress progress, int throughPeriod)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ShardId shard = progress.shard();
        positionOf(progress);
        ListSealedFiles list = new ListSealedFiles(throughPeriod);
        List<FileRef> old;
        try {
            old = filesIn(host.handle(shard, list));
        } catch (ExecutionException _) {
            return moveArrivals(progress, list);
        }
        Set<FileRef> seen = seenLedgerFiles.computeIfAbsent(shard, _ -> new HashSet<>());
        for (String name : progress.arrivals()) {
            seen.removeIf(file -> file.name().equals(name));
            progress.settle(name);
        }
        seen.retainAll(new HashSet<>(old));
        List<FileRef> due = checkpointed(
                shard, old.stream().filter(file -> !seen.contains(file)).toList());
        int moved = move(shard, due);
        seen.addAll(due);
        return moved;
    }

    /** A replica that is being copied can't tell which of its files are old, but its leader can. */
    private int moveArrivals(ColdProgress progress, ListSealedFiles list)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Set<String> arrived = new HashSet<>(progress.arrivals());
        if (arrived.isEmpty()) {
            return 0;
        }
        List<FileRef> due = new ArrayList<>();
        for (FileRef file : filesIn(leaders.ask(progress.shard(), list))) {
            if (arrived.contains(file.name()) && progress.arrival(file.name()).equals(Optional.of(file))) {
                due.add(file);
            }
        }
        return move(progress.shard(), due);
    }

    /** Only a file that a checkpoint names is missed if its disk goes. An idle ledger takes none unless it is asked. */
    private List<FileRef> checkpointed(ShardId shard, List<FileRef> files) throws IOException {
        if (files.isEmpty()) {
            return files;
        }
        Set<FileRef> named = new HashSet<>(StoredCheckpoint.read(new LocalDisk(dataDir), shard)
                .map(StoredCheckpoint::files)
                .orElse(List.of()));
        if (!named.containsAll(files)) {
            Futures.mayBeRefused(leaders.ask(shard, new SaveCheckpoint()));
        }
        return files.stream().filter(named::contains).toList();
    }

    private static List<FileRef> filesIn(CompletableFuture<?> answer)
            throws InterruptedException, ExecutionException, TimeoutException {
        return ((ListSealedFiles.Found) answer.get(TIMEOUT_MS, TimeUnit.MILLISECONDS)).files();
    }

    private Position positionOf(ColdProgress progress) throws IOException {
        Optional<Position> stored = progress.read();
        return stored.isPresent() ? stored.get() : restart(progress);
    }

    private Position restart(ColdProgress progress) throws IOException {
        seenLedgerFiles.remove(progress.shard());
        pastAbsentFile.remove(progress.shard());
        Position start = new Position(firstPeriod, 0);
        progress.write(start);
        return start;
    }

    /** None for a day that had no rows, or whose manifest has yet to arrive. */
    private List<FileRef> filesOfDay(ShardId shard, String name) throws IOException {
        Path part = host.file(shard, name);
        try {
            return CheckpointPart.namedIn(name, Files.readAllBytes(part));
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (DamagedFileException | AccessDeniedException _) {
            host.reportDamage(shard, name);
            return List.of();
        }
    }

    /** A file that is damaged stays, and comes up again when its repair has arrived. */
    private int move(ShardId shard, List<FileRef> files) throws IOException {
        List<FileRef> due = new ArrayList<>();
        for (FileRef file : files) {
            if (ColdFolder.isDue(host.file(shard, file.name()), coldDirOf(shard))) {
                due.add(file);
            }
        }
        if (due.isEmpty()) {
            return 0;
        }
        label.require();
        int moved = 0;
        ColdFolder cold = new ColdFolder(coldDirOf(shard), dataDir);
        for (FileRef file : due) {
            // The disk may go at any time, and an earlier release may have left the same folders beneath it.
            label.require();
            try {
                if (cold.take(host.file(shard, file.name()), file)) {
                    moved++;
                } else {
                    metAbsentFile = true;
                }
            } catch (DamagedFileException _) {
                host.reportDamage(shard, file.name());
            }
        }
        return moved;
    }

    private Path coldDirOf(ShardId shard) {
        return coldDir.resolve(shard.toString());
    }
}
