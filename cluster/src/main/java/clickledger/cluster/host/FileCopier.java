package clickledger.cluster.host;

import clickledger.cluster.host.FileSource.Chunk;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/** Copies files and checkpoints from a shard's other replicas. Its calls block. */
record FileCopier(HostServices services, ShardId shard, FileStore store, IntConsumer pace) {
    private static final long TIMEOUT_MS = 5000;
    private static final int CHUNKS_IN_FLIGHT = 6;

    /** A checkpoint, and the node that has its files. */
    record Offer(int node, Manifest manifest) {}

    /** The file appears only if it arrives whole and right. Otherwise this throws a {@link Refusal}. */
    void copy(int node, FileRef file) {
        CRC32C crc = new CRC32C();
        ArrayDeque<CompletableFuture<Chunk>> inFlight = new ArrayDeque<>();
        long askedBytes = 0;
        try (FileStore.Sink sink = create(file.name())) {
            while (askedBytes < file.sizeBytes() || !inFlight.isEmpty()) {
                for (;
                        askedBytes < file.sizeBytes() && inFlight.size() < CHUNKS_IN_FLIGHT;
                        askedBytes += FileSource.CHUNK_BYTES) {
                    inFlight.add(services.transport()
                            .call(
                                    node,
                                    new FileSource.ReadChunk(shard, file, askedBytes, FileSource.CHUNK_BYTES),
                                    TIMEOUT_MS));
                }
                byte[] bytes = inFlight.removeFirst().join().bytes();
                crc.update(bytes);
                sink.write(bytes);
                pace.accept(bytes.length);
            }
            if ((int) crc.getValue() != file.crc32c()) {
                services.transport().call(node, new FileSource.Suspect(shard, file.name()), TIMEOUT_MS);
                throw new Refusal(Refusal.Code.NOT_FOUND, "node " + node + " has other bytes in " + file.name());
            }
            sink.finish();
        } catch (CompletionException e) {
            throw Refusal.of(e);
        }
    }

    /** Tries each replica in reach, {@code preferredNode} first, and says whether one had the file. */
    boolean copyFromAny(FileRef file, int preferredNode) {
        List<Integer> nodes = sources().stream()
                .sorted(Comparator.comparing(node -> node != preferredNode))
                .toList();
        return nodes.stream().anyMatch(node -> tryCopy(node, file));
    }

    /** The newest checkpoint in reach, if it is at or past {@code minIndex}. */
    Optional<Offer> newestCheckpoint(long minIndex) {
        List<CompletableFuture<Offer>> offers = sources().stream()
                .map(node -> services.transport()
                        .call(node, new FileSource.ReadManifest(shard), TIMEOUT_MS)
                        .thenApply(manifest -> new Offer(node, manifest)))
                .toList();
        return offers.stream()
                .map(offer -> offer.exceptionally(_ -> null).join())
                .filter(Objects::nonNull)
                .filter(offer -> offer.manifest().index() >= minIndex)
                .max(Comparator.comparingLong(offer -> offer.manifest().index()));
    }

    /** Whether copying a checkpoint would make these files needless. */
    boolean hasCheckpointWithout(List<FileRef> lost, long minIndex) {
        return newestCheckpoint(minIndex)
                .filter(offer -> Collections.disjoint(offer.manifest().files(), lost))
                // A part that this replica can't read may name any of them.
                .filter(offer -> offer.manifest().files().stream()
                        .allMatch(file -> CheckpointPart.namedByIfSound(store, file)
                                .filter(named -> Collections.disjoint(named, lost))
                                .isPresent()))
                .isPresent();
    }

    /** Only a leader reads archive files soon, and it writes its own. */
    private FileStore.Sink create(String name) {
        return ArchiveNames.segmentOf(name).isPresent() ? store.createUncached(name) : store.create(name);
    }

    private boolean tryCopy(int node, FileRef file) {
        try {
            copy(node, file);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    private List<Integer> sources() {
        return services.peers().nodes().stream()
                .filter(node -> node.member().id() != services.self())
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.shard().equals(shard)))
                .map(node -> node.member().id())
                .toList();
    }
}
