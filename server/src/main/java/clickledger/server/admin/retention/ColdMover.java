package clickledger.server.admin.retention;

import clickledger.cluster.net.ReplicaHost;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Finds a replica's files of old periods, and moves those that are still on the data disk. Its calls block. */
record ColdMover(ReplicaHost host, Path dataDir, Path coldDir, int firstPeriod) {
    private static final long TIMEOUT_MS = 10_000;

    /** Returns how many files it moved. */
    int move(ShardId shard, int throughPeriod)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        return switch (shard.kind()) {
            case CLICK -> moveArchive(shard, throughPeriod);
            case LEDGER -> {
                Object found =
                        host.handle(shard, new ListSealedFiles(throughPeriod)).get(TIMEOUT_MS, TimeUnit.MILLISECONDS);
                yield move(shard, ((ListSealedFiles.Found) found).files());
            }
            case CONTROL -> 0;
        };
    }

    /**
     * Goes by the manifest's files and needs no running replica. So one that is being rebuilt sheds its old files as they
     * arrive, and needs no room for them all on the data disk.
     */
    private int moveArchive(ShardId shard, int throughPeriod) throws IOException {
        int moved = 0;
        for (int period = firstPeriod; period <= throughPeriod; period++) {
            String name = ArchiveNames.ofDay(period);
            if (Files.exists(host.file(shard, name))) {
                moved += move(shard, filesOfDay(shard, name));
            }
        }
        return moved;
    }

    private List<FileRef> filesOfDay(ShardId shard, String name) throws IOException {
        MemoryFileStore memory = new MemoryFileStore();
        try (FileStore.Sink sink = memory.create(name)) {
            Files.copy(host.file(shard, name), sink);
            return CheckpointPart.namedBy(memory, sink.finish());
        } catch (DamagedFileException _) {
            host.reportDamage(shard, name);
            return List.of();
        }
    }

    private int move(ShardId shard, List<FileRef> files) throws IOException {
        List<FileRef> hot = files.stream()
                .filter(file -> ColdFolder.isDue(host.file(shard, file.name())))
                .toList();
        if (hot.isEmpty()) {
            return 0;
        }
        int moved = 0;
        try (ColdFolder cold = new ColdFolder(coldDir.resolve(shard.toString()), dataDir)) {
            for (FileRef file : hot) {
                try {
                    cold.take(host.file(shard, file.name()), file);
                    moved++;
                } catch (DamagedFileException _) {
                    host.reportDamage(shard, file.name());
                }
            }
        }
        return moved;
    }
}
