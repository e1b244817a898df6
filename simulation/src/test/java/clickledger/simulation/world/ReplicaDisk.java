package clickledger.simulation.world;

import clickledger.cluster.files.StoredCheckpoint;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** What one replica keeps on disk, for checkers, whose reads are no steps. */
public final class ReplicaDisk {
    private final Supplier<? extends clickledger.cluster.machine.Disk> disk;
    private final ShardId shard;
    private final SimulatedBuckets buckets;

    private interface Access<T> {
        T to(clickledger.cluster.machine.Disk disk) throws IOException;
    }

    ReplicaDisk(Supplier<? extends clickledger.cluster.machine.Disk> disk, ShardId shard, SimulatedBuckets buckets) {
        this.buckets = buckets;
        this.disk = disk;
        this.shard = shard;
    }

    /** It lists no caches, which belong to no checkpoint. */
    public FileStore files() {
        return new FileStore() {
            @Override
            public Sink create(String name) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void read(String name, long position, byte[] into, int offset, int length) {
                try {
                    if (offloaded(name).isPresent()) {
                        System.arraycopy(offloaded(name).orElseThrow(), (int) position, into, offset, length);
                        return;
                    }
                    System.arraycopy(disk.get().read(pathOf(name), position, length), 0, into, offset, length);
                } catch (IOException e) {
                    throw new DamagedFileException(name, e.toString());
                }
            }

            @Override
            public List<String> list() {
                return with(now -> now.list(shard + "/files").stream()
                        .filter(name -> !name.startsWith(".") && !name.endsWith(CACHE_SUFFIX))
                        .toList());
            }

            @Override
            public void delete(String name) {
                throw new UnsupportedOperationException();
            }
        };
    }

    /** Null before the first, while a copy replaces it, and if it is damaged. */
    public Checkpoint checkpoint() {
        try {
            return StoredCheckpoint.read(disk.get(), shard)
                    .map(StoredCheckpoint::checkpoint)
                    .orElse(null);
        } catch (IOException | DamagedFileException _) {
            return null;
        }
    }

    /** As a service of the node does it, behind the replica's back. */
    public FileRef put(String name, byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return with(into -> {
            into.replace(pathOf(name), content);
            return new FileRef(name, content.length, (int) crc.getValue());
        });
    }

    public boolean has(FileRef file) {
        if (offloaded(file.name()).isPresent()) {
            return true;
        }
        CRC32C crc = new CRC32C();
        try {
            crc.update(disk.get().read(pathOf(file.name())).orElseThrow(IOException::new));
        } catch (IOException _) {
            return false;
        }
        return disk.get().sizeBytes(pathOf(file.name())) == file.sizeBytes() && (int) crc.getValue() == file.crc32c();
    }

    /** Whether it has noted that it does without the old files for now. */
    public boolean lacksOldFiles() {
        return disk.get().exists(shard + "/lacks-old-files");
    }

    /** Those of the checkpoint that it has yet to copy, by that note. Nothing stands under their names, and no part is among them. */
    Set<FileRef> yetToCopy(World world) {
        Checkpoint checkpoint = lacksOldFiles() ? checkpoint() : null;
        return checkpoint == null
                ? Set.of()
                : world.replicas().oldFiles(world.spec(), shard, checkpoint).stream()
                        .flatMap(old -> CheckpointPart.isPart(old)
                                ? CheckpointPart.namedByIfSound(files(), old).orElse(List.of()).stream()
                                : Stream.of(old))
                        .filter(file -> !disk.get().exists(pathOf(file.name())))
                        .collect(Collectors.toSet());
    }

    /** Whether there is a checkpoint, and all its files are sound. */
    public boolean isWhole() {
        try {
            return checkpoint() != null && checkpointedFiles().allMatch(this::has);
        } catch (DamagedFileException _) {
            return false;
        }
    }

    /** The checkpoint's files that are not here and sound, but for those that only such a part names. */
    List<FileRef> absentFiles() {
        Checkpoint checkpoint = checkpoint();
        return checkpoint == null
                ? List.of()
                : checkpoint.files().stream()
                        .flatMap(file -> has(file)
                                ? CheckpointPart.namedBy(files(), file).stream().filter(named -> !has(named))
                                : Stream.of(file))
                        .toList();
    }

    /** It throws if a part is damaged. */
    public Stream<FileRef> checkpointedFiles() {
        return checkpointedFiles(new HashMap<>());
    }

    /** @param parts what the parts that were read before name. It adds the others. */
    Stream<FileRef> checkpointedFiles(Map<FileRef, List<FileRef>> parts) {
        Checkpoint checkpoint = checkpoint();
        return checkpoint == null
                ? Stream.empty()
                : checkpoint.files().stream()
                        .flatMap(file -> Stream.concat(
                                Stream.of(file),
                                parts.computeIfAbsent(file, _ -> CheckpointPart.namedBy(files(), file)).stream()));
    }

    /** Its content, if both buckets have held it. */
    public Optional<byte[]> offloaded(String name) {
        return buckets == null ? Optional.empty() : buckets.heldTwice(shard, name);
    }

    private String pathOf(String name) {
        return shard + "/files/" + name;
    }

    private <T> T with(Access<T> access) {
        try {
            return access.to(disk.get());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
