package clickledger.core.clicks.outbox;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The batches that one ledger shard is not known to have: the older ones in files, the newer ones in memory. */
final class Lane {
    /** Up to this much of all lanes travels inside the checkpoint's state, which spares files when the ledger keeps up. */
    private static final int MAX_INLINE_BYTES = 4 << 20;

    private static final int BATCH_OVERHEAD_BYTES = 64;
    private static final int MAX_DELIVERY_BYTES = 4 << 20;

    /** A lane, for a checkpoint. */
    record State(long delivered, List<SpillFile> spilled, List<DeltaBatch> inline) {

        List<FileRef> files() {
            return spilled.stream().map(SpillFile::file).toList();
        }
    }

    private final ReplicaContext context;
    private final int ledgerShard;
    private final long inlineBytes;
    private final ArrayDeque<SpillFile> spilled;
    private final ArrayDeque<DeltaBatch> recent = new ArrayDeque<>();
    private long delivered;
    private long bytes;

    /** The spill file that is being delivered. */
    private List<DeltaBatch> loaded = List.of();

    Lane(ReplicaContext context, int ledgerShard, State state) {
        this.context = context;
        this.ledgerShard = ledgerShard;
        // Small segments, as in tests and simulations, get as small a share, and so still reach the files.
        inlineBytes = Math.min(
                        MAX_INLINE_BYTES,
                        Math.max(64L << 10, 4L * context.spec().segmentRows()))
                / context.shardMap().ledgerShards().size();
        delivered = state.delivered();
        spilled = new ArrayDeque<>(state.spilled());
        spilled.forEach(file -> bytes += file.file().sizeBytes());
        state.inline().forEach(this::add);
    }

    void add(DeltaBatch batch) {
        // A follower may sum a batch late, for another lane's sake.
        if (batch.number() > delivered) {
            recent.add(batch);
            bytes += bytesOf(batch);
        }
    }

    /** Forgets the batches up to a number that the log says the ledger shard has. */
    void markDelivered(long number) {
        delivered = Math.max(delivered, number);
        while (!spilled.isEmpty() && spilled.getFirst().last() <= delivered) {
            bytes -= spilled.removeFirst().file().sizeBytes();
        }
        dropRecentThrough(delivered);
        if (spilled.isEmpty()) {
            loaded = List.of();
        }
    }

    long delivered() {
        return delivered;
    }

    long bytes() {
        return bytes;
    }

    /** The size of the batches after {@code number}, with the whole of any file that holds one. */
    long bytesAfter(long number) {
        long earlier = 0;
        for (SpillFile file : spilled) {
            earlier += file.last() <= number ? file.file().sizeBytes() : 0;
        }
        for (DeltaBatch batch : recent) {
            if (batch.number() > number) {
                break;
            }
            earlier += bytesOf(batch);
        }
        return bytes - earlier;
    }

    /** The next batches after {@code number}: as many as make one delivery, or none. */
    CompletableFuture<List<DeltaBatch>> after(long number) {
        for (SpillFile file : spilled) {
            if (file.last() <= number) {
                continue;
            }
            if (!loaded.isEmpty() && loaded.getLast().number() == file.last()) {
                return CompletableFuture.completedFuture(delivery(loaded, number));
            }
            return context.loop().background(() -> file.read(context.files())).thenApply(batches -> {
                loaded = batches;
                return delivery(batches, number);
            });
        }
        return CompletableFuture.completedFuture(delivery(recent, number));
    }

    /**
     * The lane for a checkpoint whose last batch is {@code last}. It leaves out what was delivered since the checkpoint
     * was captured, which is as true then as it is now.
     */
    CompletableFuture<State> save(long last) {
        List<DeltaBatch> waiting =
                recent.stream().takeWhile(batch -> batch.number() <= last).toList();
        if (waiting.stream().mapToLong(Lane::bytesOf).sum() <= inlineBytes) {
            return CompletableFuture.completedFuture(new State(delivered, List.copyOf(spilled), waiting));
        }
        return context.loop()
                .background(() -> SpillFile.write(context.files(), ledgerShard, waiting))
                .thenApply(file -> {
                    spilled.add(file);
                    bytes += file.file().sizeBytes();
                    dropRecentThrough(last);
                    markDelivered(delivered);
                    return new State(delivered, List.copyOf(spilled), List.of());
                });
    }

    private void dropRecentThrough(long number) {
        while (!recent.isEmpty() && recent.getFirst().number() <= number) {
            bytes -= bytesOf(recent.removeFirst());
        }
    }

    private static List<DeltaBatch> delivery(Iterable<DeltaBatch> batches, long afterNumber) {
        List<DeltaBatch> delivery = new ArrayList<>();
        long size = 0;
        for (DeltaBatch batch : batches) {
            if (batch.number() > afterNumber) {
                size += bytesOf(batch);
                if (size > MAX_DELIVERY_BYTES && !delivery.isEmpty()) {
                    break;
                }
                delivery.add(batch);
            }
        }
        return delivery;
    }

    private static long bytesOf(DeltaBatch batch) {
        return BATCH_OVERHEAD_BYTES + batch.bytes();
    }
}
