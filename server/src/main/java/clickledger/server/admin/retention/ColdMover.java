package clickledger.server.admin.retention;

import clickledger.cluster.host.ColdProgress;
import clickledger.cluster.host.ColdProgress.Position;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.ReplicaHost;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdFolder;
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

    ColdMover(ReplicaHost host, Path dataDir, Path coldDir, ColdLabel label, int firstPeriod) {
        this.label = label;
        this.host = host;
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
        if (!begun.contains(shard) && beginsElsewhere(shard, throughPeriod)) {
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

    /** Files move in order, so the oldest shows whether {@code cold.dir} has changed. */
    private boolean beginsElsewhere(ShardId shard, int throughPeriod) throws IOException {
        for (int period = firstPeriod; period <= throughPeriod; period++) {
            List<FileRef> files = filesOfDay(shard, ArchiveNames.ofDay(period));
            if (!files.isEmpty()) {
                boolean elsewhere =
                        ColdFolder.isElsewhere(host.file(shard, files.getFirst().name()), coldDirOf(shard));
                begun.add(shard);
                return elsewhere;
            }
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
        Set<FileRef> seen = seenLedgerFiles.computeIfAbsent(shard, _ -> new HashSet<>());
        for (String name : progress.arrivals()) {
            seen.removeIf(file -> file.name().equals(name));
            progress.settle(name);
        }
        Object found = host.handle(shard, new ListSealedFiles(throughPeriod)).get(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        List<FileRef> old = ((ListSealedFiles.Found) found).files();
        int moved =
                move(shard, old.stream().filter(file -> !seen.contains(file)).toList());
        seenLedgerFiles.put(shard, new HashSet<>(old));
        return moved;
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
        try (ColdFolder cold = new ColdFolder(coldDirOf(shard), dataDir)) {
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
        }
        return moved;
    }

    private Path coldDirOf(ShardId shard) {
        return coldDir.resolve(shard.toString());
    }
}
