package clickledger.storage.verdicts;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ClickIds;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one immutable run. Safe for any thread. */
final class VerdictRun {
    private static final int BUCKETS_PER_SCAN_READ = 64;
    private static final int WAITING_PER_READ = 4096;

    private final RunInfo info;
    private final CheckedFile file;
    private final @Nullable ByteBuffer heldDirectory;
    private final long identity;

    VerdictRun(FileStore files, RunInfo info, int maxHeldDirectoryBytes) {
        this.info = info;
        file = new CheckedFile(files, info.file());
        FormatVersion.require(info.file().name(), file.read(0, 1)[0], VerdictRunWriter.VERSION);
        int bytes = Buckets.directoryBytes(info.buckets());
        heldDirectory = bytes > maxHeldDirectoryBytes ? null : ByteBuffer.wrap(file.read(info.directoryAt(), bytes));
        identity = Hashing.komihash5_0().hashBytesToLong(Wire.pack(info));
    }

    static long itemsOf(List<VerdictRun> runs) {
        return runs.stream().mapToLong(run -> run.info.items()).sum();
    }

    RunInfo info() {
        return info;
    }

    /** A digest of all that a checkpoint says of it, its checksum included. */
    long identity() {
        return identity;
    }

    /** Whether even an absent id costs a read. */
    boolean isLarge() {
        return heldDirectory == null;
    }

    byte @Nullable [] get(long hash, byte[] packedId) {
        int bucket = Buckets.of(hash, info.buckets());
        ByteBuffer slots = heldDirectory == null ? readSlots(bucket, 1) : heldDirectory;
        int slotAt = heldDirectory == null ? 0 : bucket * Buckets.SLOT_BYTES;
        if (!Buckets.mayHold(slots, slotAt, hash)) {
            return null;
        }
        ByteReader items = readItems(slots.getLong(slotAt), slots.getLong(slotAt + Buckets.SLOT_BYTES));
        byte[] bytes = items.array();
        while (items.hasMore()) {
            int idAt = items.position();
            int idEnd = idAt + ClickIds.packedLength(bytes, idAt);
            items.seek(idEnd);
            items.readSigned();
            int length = (int) items.readUnsigned();
            if (Arrays.equals(bytes, idAt, idEnd, packedId, 0, packedId.length)) {
                return items.readBytes(length);
            }
            items.seek(items.position() + length);
        }
        return null;
    }

    void addWaitingTo(WaitingIds waiting) {
        long at = info.directoryAt() + Buckets.directoryBytes(info.buckets());
        for (int done = 0; done < info.waiting(); done += WAITING_PER_READ) {
            int bytes = Math.min(WAITING_PER_READ, info.waiting() - done) * VerdictRunWriter.WAITING_BYTES;
            ByteBuffer pairs = ByteBuffer.wrap(file.read(at + (long) done * VerdictRunWriter.WAITING_BYTES, bytes));
            while (pairs.hasRemaining()) {
                waiting.add(pairs.getInt(), pairs.getLong());
            }
        }
    }

    /** All items, in order. */
    Iterator<Item> scan(Hasher64 hasher) {
        return scan(hasher, 0, -1);
    }

    /** Those with the unsigned hashes from the first through the last, and some of their neighbours. */
    Iterator<Item> scan(Hasher64 hasher, long firstHash, long lastHash) {
        int endBucket = Buckets.of(lastHash, info.buckets()) + 1;
        return new Iterator<>() {
            private ByteReader items = new ByteReader(new byte[0]);
            private int nextBucket = Buckets.of(firstHash, info.buckets());

            @Override
            public boolean hasNext() {
                while (!items.hasMore() && nextBucket < endBucket) {
                    int count = Math.min(BUCKETS_PER_SCAN_READ, endBucket - nextBucket);
                    ByteBuffer slots = readSlots(nextBucket, count);
                    items = readItems(slots.getLong(0), slots.getLong(count * Buckets.SLOT_BYTES));
                    nextBucket += count;
                }
                return items.hasMore();
            }

            @Override
            public Item next() {
                return Item.read(items, hasher);
            }
        };
    }

    private ByteBuffer readSlots(int bucket, int count) {
        long at = info.directoryAt() + (long) bucket * Buckets.SLOT_BYTES;
        return ByteBuffer.wrap(file.read(at, Buckets.directoryBytes(count)));
    }

    private ByteReader readItems(long from, long to) {
        return new ByteReader(file.read(from, Math.toIntExact(to - from)));
    }
}
