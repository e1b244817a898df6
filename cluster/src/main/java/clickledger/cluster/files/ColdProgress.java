package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * How far a replica's files have moved to the cold folder, so that the mover need never look back. A repair or a copy can
 * put an old file on the data disk again, and leaves a note of it here. Its calls wait for the disk.
 */
public record ColdProgress(Disk disk, ShardId shard) {
    /** All archive files of the days before {@code nextPeriod} have moved. They end before {@code endSegment}. */
    @Format("files.cold-position")
    public record Position(int nextPeriod, long endSegment) {}

    @Format("files.cold-arrival")
    private record Arrival(FileRef file) {}

    private static final int FORMAT = 1;

    public Optional<Position> read() throws IOException {
        return SmallFile.readUnlessDamaged(disk, positionPath(), FORMAT, Position.class);
    }

    /** Arrivals are noted from the first call on. */
    public void write(Position position) throws IOException {
        SmallFile.write(disk, positionPath(), FORMAT, position);
    }

    /** The names of the files that have arrived, and have not been {@link #settle settled}. */
    public List<String> arrivals() throws IOException {
        return disk.list(notesPath()).stream()
                .filter(name -> !name.endsWith(".draft"))
                .toList();
    }

    /** Nothing if its note is damaged. */
    public Optional<FileRef> arrival(String name) throws IOException {
        return SmallFile.readUnlessDamaged(disk, notePath(name), FORMAT, Arrival.class)
                .map(Arrival::file);
    }

    public void settle(String name) throws IOException {
        disk.delete(notePath(name));
    }

    public Done noteArrival(FileRef file) throws IOException {
        if (disk.exists(positionPath())) {
            SmallFile.write(disk, notePath(file.name()), FORMAT, new Arrival(file));
        }
        return Done.DONE;
    }

    void delete() throws IOException {
        disk.delete(shard + "/moving");
    }

    private String positionPath() {
        return shard + "/moving/position";
    }

    private String notePath(String name) {
        return notesPath() + "/" + name;
    }

    private String notesPath() {
        return shard + "/moving/arrived";
    }
}
