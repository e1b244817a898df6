package clickledger.cluster.files.offload;

import clickledger.cluster.machine.Disk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reads offloaded files from either bucket, through the node's {@link OffloadCache}. Its calls are safe for any thread, and fail with
 * {@code UNAVAILABLE} if neither gives the right bytes. A thread that others need waits for a bucket only briefly, and only a few do
 * at once. Their fetches go on, so a repeat of the read gets further.
 */
public final class OffloadReader {
    private static final long PATIENCE_MS = 1000;
    private static final int MAX_IMPATIENT = 2;
    private static final int MAX_FETCHES = 32;
    private static final int MAX_DOUBTED = 100;
    private static final int HASHES_KEPT = 20_000;

    /** The cache's bound, and the data disk's reserve and free space. */
    record Room(long limitBytes, long reserveBytes, LongSupplier freeBytes) {}

    /** A file of which one bucket gave a bad copy. */
    private record Doubted(ShardId shard, FileRef file) {}

    private interface Fetch {
        void from(OffloadStore store, Receipt receipt) throws IOException;
    }

    private final OffloadStores stores;
    private final OffloadCache cache;
    private final Executor threads;
    private final Map<String, CompletableFuture<Done>> fetches = new HashMap<>();
    private final Semaphore impatient = new Semaphore(MAX_IMPATIENT);
    private final Queue<Doubted> doubted = new LinkedBlockingQueue<>(MAX_DOUBTED);
    private final Map<String, Receipt> receipts = new ConcurrentHashMap<>();
    private final AtomicInteger keptHashes = new AtomicInteger();

    OffloadReader(OffloadStores stores, Disk disk, Room room, Executor threads) {
        this.stores = stores;
        this.threads = threads;
        cache = new OffloadCache(disk, room);
    }

    /** As {@link FileStore#read}. */
    public void read(ShardId shard, FileRef file, long position, byte[] into, int offset, int length) {
        read(shard, file, position, into, offset, length, Refusal.Code.UNAVAILABLE);
    }

    private void read(
            ShardId shard, FileRef file, long position, byte[] into, int offset, int length, Refusal.Code ifLost) {
        if (position < 0 || position + length > file.sizeBytes()) {
            throw new DamagedFileException(file.name(), "it is too short");
        }
        for (int done = 0; done < length; ) {
            int number = (int) ((position + done) / Receipt.PIECE_BYTES);
            int inPiece = (int) ((position + done) % Receipt.PIECE_BYTES);
            int step = Math.min(length - done, Receipt.PIECE_BYTES - inPiece);
            String entry = number + "-" + shard + "-" + HexFormat.of().toHexDigits(file.crc32c()) + "-" + file.name();
            try {
                if (!cache.read(entry, inPiece, into, offset + done, step)) {
                    fetch(
                            entry,
                            shard,
                            file,
                            ifLost,
                            (store, receipt) -> cache.addPiece(entry, store.piece(shard, receipt, number)));
                    if (!cache.read(entry, inPiece, into, offset + done, step)) {
                        throw unavailable(file, "the cache could not keep it");
                    }
                }
                done += step;
            } catch (IOException e) {
                throw unavailable(file, String.valueOf(e.getMessage()));
            }
        }
    }

    /** It stops at the file's end. */
    public byte[] read(ShardId shard, FileRef file, long position, int maxBytes) {
        return read(shard, file, position, maxBytes, Refusal.Code.UNAVAILABLE);
    }

    /** The same for one who can do without the file: it is {@code NOT_FOUND} if both buckets answer, and neither has the right bytes. */
    public byte[] readUnlessLost(ShardId shard, FileRef file, long position, int maxBytes) {
        return read(shard, file, position, maxBytes, Refusal.Code.NOT_FOUND);
    }

    private byte[] read(ShardId shard, FileRef file, long position, int maxBytes, Refusal.Code ifLost) {
        byte[] bytes = new byte[Math.clamp(file.sizeBytes() - position, 0, maxBytes)];
        read(shard, file, Math.min(position, file.sizeBytes()), bytes, 0, bytes.length, ifLost);
        return bytes;
    }

    /** The path on the data disk of a whole archive file. It stays there until the cache needs its room. */
    public String whole(ShardId shard, FileRef file) {
        if (!cache.use(file.name())) {
            fetch(
                    file.name(),
                    shard,
                    file,
                    Refusal.Code.UNAVAILABLE,
                    (store, receipt) ->
                            cache.addWhole(file.name(), file.sizeBytes(), out -> store.download(shard, receipt, out)));
        }
        return OffloadCache.FOLDER + "/" + file.name();
    }

    /** After a reader has found the file damaged, which it can only be in the cache. */
    public Done forget(FileRef file) throws IOException {
        cache.forget(file.name());
        return Done.DONE;
    }

    /** Gives back the room that the data disk has come to need. */
    public Done trim() throws IOException {
        cache.trim();
        return Done.DONE;
    }

    /** Once both buckets answer, it mends the copies that were found bad, and reports the files that neither has. One call at a time. */
    public void mendDoubted(Consumer<List<Offloaded.LostFile>> report) throws IOException {
        List<Doubted> due = new ArrayList<>(doubted);
        List<Offloaded.LostFile> lost = new ArrayList<>();
        for (Doubted next : due) {
            if (stores.mend(next.shard(), next.file())) {
                doubted.remove(next);
            } else {
                lost.add(new Offloaded.LostFile(next.shard(), next.file()));
            }
        }
        if (!lost.isEmpty()) {
            report.accept(lost);
            doubted.removeAll(due);
        }
    }

    void doubt(ShardId shard, FileRef file) {
        if (!doubted.contains(new Doubted(shard, file))) {
            doubted.offer(new Doubted(shard, file));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Whoever has put its own future in does the work.
    private void fetch(String entry, ShardId shard, FileRef file, Refusal.Code ifLost, Fetch fetch) {
        CompletableFuture<Done> fresh = new CompletableFuture<>();
        CompletableFuture<Done> shared = join(entry, file, fresh);
        if (shared == fresh) {
            threads.execute(() -> {
                try {
                    try {
                        if (!cache.has(entry)) {
                            fetchFromEither(shard, file, fetch);
                        }
                    } finally {
                        leave(entry);
                    }
                    fresh.complete(Done.DONE);
                } catch (RuntimeException | Error e) {
                    fresh.completeExceptionally(e);
                }
            });
        }
        await(shared, file, ifLost);
    }

    private synchronized CompletableFuture<Done> join(String entry, FileRef file, CompletableFuture<Done> fresh) {
        if (fetches.size() >= MAX_FETCHES && !fetches.containsKey(entry)) {
            throw unavailable(file, "too many fetches are under way");
        }
        return fetches.computeIfAbsent(entry, _ -> fresh);
    }

    private synchronized void leave(String entry) {
        var _ = fetches.remove(entry);
    }

    /** A fetch that outlasts its reader's patience keeps that reader's place, so nobody waits for a bucket that hangs. */
    private void await(CompletableFuture<Done> fetch, FileRef file, Refusal.Code ifLost) {
        try {
            if (!ColdCalls.isImpatient()) {
                fetch.get();
            } else if (impatient.tryAcquire()) {
                fetch.whenComplete((_, _) -> impatient.release()).get(PATIENCE_MS, TimeUnit.MILLISECONDS);
            } else {
                fetch.get(0, TimeUnit.MILLISECONDS);
            }
        } catch (TimeoutException _) {
            throw unavailable(file, "it is being fetched");
        } catch (ExecutionException e) {
            Refusal refusal = Refusal.of(e);
            throw refusal.code() == Refusal.Code.NOT_FOUND
                    ? new Refusal(ifLost, String.valueOf(refusal.getMessage()))
                    : refusal;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw unavailable(file, "the node stops");
        }
    }

    private void fetchFromEither(ShardId shard, FileRef file, Fetch fetch) {
        List<String> failures = new ArrayList<>();
        int lacking = 0;
        for (OffloadStore store : stores.soundestFirst()) {
            try {
                fetch.from(store, receipt(store, shard, file));
                return;
            } catch (IOException | RuntimeException e) {
                failures.add(String.valueOf(e.getMessage()));
                if (e instanceof DamagedFileException) {
                    doubt(shard, file);
                    lacking++;
                }
            }
        }
        if (failures.isEmpty()) {
            throw unavailable(file, "this node has no offload.url");
        }
        throw refusal(
                lacking == failures.size() ? Refusal.Code.NOT_FOUND : Refusal.Code.UNAVAILABLE,
                file,
                String.join("; ", failures));
    }

    private Receipt receipt(OffloadStore store, ShardId shard, FileRef file) throws IOException {
        String key = Receipt.keyOf(shard, file);
        Receipt receipt = receipts.get(key);
        if (receipt == null) {
            receipt = store.receipt(shard, file)
                    .orElseThrow(() -> new DamagedFileException(key + " in " + store.address(), "it is missing"));
            if (keptHashes.addAndGet(1 + receipt.pieces().size()) > HASHES_KEPT) {
                keptHashes.set(0);
                receipts.clear();
            }
            receipts.put(key, receipt);
        }
        return receipt;
    }

    private static Refusal unavailable(FileRef file, String reason) {
        return refusal(Refusal.Code.UNAVAILABLE, file, reason);
    }

    private static Refusal refusal(Refusal.Code code, FileRef file, String reason) {
        return new Refusal(code, "cannot read the offloaded " + file.name() + " now: " + reason);
    }
}
