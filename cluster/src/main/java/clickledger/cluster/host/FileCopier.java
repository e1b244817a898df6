package clickledger.cluster.host;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/** Copies files and checkpoints from a shard's other replicas. It runs on the node's loop. */
record FileCopier(HostServices services, ShardId shard, FileStore store, Pacer.Pace pace) {
    private static final long TIMEOUT_MS = 5000;
    private static final int CHUNKS_IN_FLIGHT = 6;

    /** A checkpoint, and the node that has its files. */
    record Offer(int node, StoredCheckpoint checkpoint) {}

    /** The file appears only if it arrives whole and right. If the source is at fault, this fails with a {@link Refusal}. */
    CompletableFuture<Done> copy(int node, FileRef file) {
        NodeLoop loop = services.loop();
        return loop.blocking(() -> create(file.name())).thenCompose(sink -> {
            Download download = new Download(node, file, sink);
            CompletableFuture<Done> copied =
                    Steps.repeat(download::isUnfinished, download::nextChunk).thenCompose(_ -> download.finish());
            return Steps.andFinally(
                    copied,
                    () -> loop.blocking(() -> {
                        sink.close();
                        return Done.DONE;
                    }));
        });
    }

    /** Tries each replica in reach, {@code preferredNode} first, and says whether one had the file. */
    CompletableFuture<Boolean> copyFromAny(FileRef file, int preferredNode) {
        CompletableFuture<Boolean> copied = CompletableFuture.completedFuture(false);
        for (int node : sources().stream()
                .sorted(Comparator.comparing(source -> source != preferredNode))
                .toList()) {
            copied = copied.thenCompose(done -> done ? CompletableFuture.completedFuture(true) : tryCopy(node, file));
        }
        return copied;
    }

    /** The newest usable checkpoint in reach, if it is at or past {@code minIndex}. */
    CompletableFuture<Optional<Offer>> newestCheckpoint(long minIndex, Predicate<StoredCheckpoint> usable) {
        return Futures.each(sources(), this::offerOf)
                .thenApply(offers -> offers.stream()
                        .flatMap(Optional::stream)
                        .filter(offer -> offer.checkpoint().index() >= minIndex && usable.test(offer.checkpoint()))
                        .max(Comparator.comparingLong(
                                offer -> offer.checkpoint().index())));
    }

    /** Whether copying a checkpoint would make these files needless. */
    CompletableFuture<Boolean> hasCheckpointWithout(List<FileRef> lostFiles, long minIndex) {
        Set<FileRef> lost = Set.copyOf(lostFiles);
        return newestCheckpoint(minIndex, _ -> true).thenCompose(newest -> {
            if (newest.isEmpty()
                    || !Collections.disjoint(lost, newest.get().checkpoint().files())) {
                return CompletableFuture.completedFuture(false);
            }
            Offer offer = newest.get();
            CompletableFuture<Boolean> without = CompletableFuture.completedFuture(true);
            for (FileRef part : offer.checkpoint().files().stream()
                    .filter(CheckpointPart::isPart)
                    .toList()) {
                without = without.thenCompose(soFar -> soFar
                        // A part that nobody can give may name any of them.
                        ? namedBy(part, offer.node())
                                .thenApply(named -> named.filter(files -> Collections.disjoint(lost, files))
                                        .isPresent())
                        : CompletableFuture.completedFuture(false));
            }
            return without;
        });
    }

    /** A part that it lacks is fetched into memory, since its own checkpoint may have other bytes under that name. */
    private CompletableFuture<Optional<List<FileRef>>> namedBy(FileRef part, int node) {
        NodeLoop loop = services.loop();
        FileCheck check = new FileCheck(loop, new ShardFolder(services.machine().data(), shard), pace);
        return check.isIntact(part).thenCompose(same -> {
            FileStore holder = same ? store : new MemoryFileStore();
            CompletableFuture<?> fetched =
                    same ? Steps.done() : new FileCopier(services, shard, holder, pace).copyFromAny(part, node);
            return fetched.thenCompose(_ -> loop.blocking(() -> CheckpointPart.namedByIfSound(holder, part)));
        });
    }

    private CompletableFuture<Optional<Offer>> offerOf(int node) {
        return ask(node, new FileSource.ReadCheckpoint(shard))
                .handle((checkpoint, failure) ->
                        failure == null ? Optional.of(new Offer(node, checkpoint)) : Optional.empty());
    }

    /** Only a leader reads archive files soon, and it writes its own. */
    private FileStore.Sink create(String name) {
        return ArchiveNames.segmentOf(name).isPresent() ? store.createUncached(name) : store.create(name);
    }

    private CompletableFuture<Boolean> tryCopy(int node, FileRef file) {
        ColdProgress cold = new ColdProgress(services.machine().data(), shard);
        return copy(node, file)
                .thenCompose(_ -> services.loop().blocking(() -> {
                    if (ArchiveNames.segmentOf(file.name()).isPresent()) {
                        // A checkpoint names it, so it is listed.
                        store.keepForEver(file.name());
                    }
                    return cold.noteArrival(file);
                }))
                .thenApply(_ -> true)
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof Refusal
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    private <R> CompletableFuture<R> ask(int node, Request<R> request) {
        return services.loop().adopt(services.transport().call(node, request, TIMEOUT_MS));
    }

    private List<Integer> sources() {
        return services.peers().nodes().stream()
                .filter(node -> node.member().id() != services.self())
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.shard().equals(shard)))
                .map(node -> node.member().id())
                .toList();
    }

    private final class Download {
        private final int node;
        private final FileRef file;
        private final FileStore.Sink sink;
        private final CRC32C crc = new CRC32C();
        private final ArrayDeque<CompletableFuture<FileSource.Chunk>> inFlight = new ArrayDeque<>();
        private long askedBytes;

        Download(int node, FileRef file, FileStore.Sink sink) {
            this.node = node;
            this.file = file;
            this.sink = sink;
        }

        boolean isUnfinished() {
            return askedBytes < file.sizeBytes() || !inFlight.isEmpty();
        }

        CompletableFuture<Done> nextChunk() {
            for (;
                    askedBytes < file.sizeBytes() && inFlight.size() < CHUNKS_IN_FLIGHT;
                    askedBytes += FileSource.CHUNK_BYTES) {
                inFlight.add(ask(node, new FileSource.ReadChunk(shard, file, askedBytes, FileSource.CHUNK_BYTES)));
            }
            return inFlight.removeFirst()
                    .thenCompose(chunk -> services.loop().blocking(() -> write(chunk.bytes())))
                    .thenCompose(pace::apply);
        }

        CompletableFuture<Done> finish() {
            if ((int) crc.getValue() != file.crc32c()) {
                services.transport().send(node, new FileSource.Suspect(shard, file.name()));
                throw new Refusal(Refusal.Code.NOT_FOUND, "node " + node + " has other bytes in " + file.name());
            }
            return services.loop().blocking(sink::finish).thenApply(_ -> Done.DONE);
        }

        private int write(byte[] bytes) {
            crc.update(bytes);
            sink.write(bytes);
            return bytes.length;
        }
    }
}
