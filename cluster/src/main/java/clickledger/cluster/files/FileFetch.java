package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.Inflow;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * The copy of one file from one node. A large file comes as a stream, which costs both ends less. Whatever that leaves is asked for in
 * chunks, whose refusals say what is wrong. It runs on the node's loop.
 */
final class FileFetch {
    private static final int CHUNKS_IN_FLIGHT = 6;
    private static final long WANTED_POLL_MS = 200;

    /** A file of up to this size takes one round trip, and is not worth a connection. */
    static final int WINDOW_BYTES = CHUNKS_IN_FLIGHT * FileSource.CHUNK_BYTES;

    private final NodeLoop loop;
    private final Transport transport;
    private final ShardId shard;
    private final int node;
    private final FileRef file;
    private final FileStore.Sink sink;
    private final Pacer.Pace pace;
    private final CRC32C crc = new CRC32C();
    private final ArrayDeque<CompletableFuture<FileSource.Chunk>> inFlight = new ArrayDeque<>();

    /** Those that have come by the stream, and those of the chunks that were asked for. */
    private long askedBytes;

    /** Whether the stream has given the last piece that was asked for, so that a failure is not its own. */
    private boolean storing;

    private CompletableFuture<?> awaited = Steps.done();

    FileFetch(
            NodeLoop loop,
            Transport transport,
            ShardId shard,
            int node,
            FileRef file,
            FileStore.Sink sink,
            Pacer.Pace pace) {
        this.loop = loop;
        this.transport = transport;
        this.shard = shard;
        this.node = node;
        this.file = file;
        this.sink = sink;
        this.pace = pace;
    }

    /** @param mayStream whether all nodes know streams */
    CompletableFuture<Done> receive(boolean mayStream) {
        Optional<Inflow> stream = mayStream && file.sizeBytes() > WINDOW_BYTES && node != transport.self()
                ? transport.stream(
                        node, new FileSource.StreamFile(shard, file), file.sizeBytes(), FileCopier.TIMEOUT_MS)
                : Optional.empty();
        CompletableFuture<Done> received = stream.map(inflow -> drain(inflow).whenComplete((_, _) -> inflow.close()))
                .orElseGet(Steps::done)
                .thenCompose(_ -> Steps.repeat(this::isUnfinished, () -> store(nextChunk())));
        giveUpOnceUnwanted(received);
        return received;
    }

    /** A replica that stops or changes its duty waits for its copies, so none may wait out a silent node's timeout. */
    private void giveUpOnceUnwanted(CompletableFuture<Done> received) {
        loop.schedule(WANTED_POLL_MS, () -> {
            if (!received.isDone()) {
                Futures.whenDone(pace.apply(0), (_, unwanted) -> {
                    if (unwanted != null) {
                        awaited.completeExceptionally(unwanted);
                    }
                    giveUpOnceUnwanted(received);
                });
            }
        });
    }

    CompletableFuture<Done> finish(BooleanSupplier mayStore) {
        if ((int) crc.getValue() != file.crc32c()) {
            transport.send(node, new FileSource.Suspect(shard, file.name()));
            throw new Refusal(Refusal.Code.NOT_FOUND, "node " + node + " has other bytes in " + file.name());
        }
        if (!mayStore.getAsBoolean()) {
            throw new Refusal(Refusal.Code.CONFLICT, "the copy of " + file.name() + " was called off");
        }
        return loop.blocking(sink::finish).thenApply(_ -> Done.DONE);
    }

    private boolean isUnfinished() {
        return askedBytes < file.sizeBytes() || !inFlight.isEmpty();
    }

    /** Completes at the end of the file or of the stream. A silent node fails it, since chunks would wait as long again. */
    private CompletableFuture<Done> drain(Inflow inflow) {
        return Steps.repeat(this::isUnfinished, () -> nextPiece(inflow))
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof Refusal refusal
                                && refusal.code() == Refusal.Code.UNAVAILABLE
                                && !storing
                        ? Steps.done()
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Done> nextPiece(Inflow inflow) {
        storing = false;
        return store(loop.adopt(inflow.next()).thenApply(piece -> {
            storing = true;
            askedBytes += piece.remaining();
            return piece;
        }));
    }

    private CompletableFuture<ByteBuffer> nextChunk() {
        for (;
                askedBytes < file.sizeBytes() && inFlight.size() < CHUNKS_IN_FLIGHT;
                askedBytes += FileSource.CHUNK_BYTES) {
            FileSource.ReadChunk read = new FileSource.ReadChunk(shard, file, askedBytes, FileSource.CHUNK_BYTES);
            inFlight.add(loop.adopt(transport.call(node, read, FileCopier.TIMEOUT_MS)));
        }
        return inFlight.removeFirst().thenApply(chunk -> ByteBuffer.wrap(chunk.bytes()));
    }

    private CompletableFuture<Done> store(CompletableFuture<ByteBuffer> piece) {
        awaited = piece;
        return piece.thenCompose(bytes -> loop.blocking(() -> write(bytes))).thenCompose(pace::apply);
    }

    private int write(ByteBuffer bytes) {
        int length = bytes.remaining();
        crc.update(bytes.duplicate());
        sink.write(bytes);
        return length;
    }
}
