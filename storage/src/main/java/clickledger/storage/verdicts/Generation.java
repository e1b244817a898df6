package clickledger.storage.verdicts;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import com.dynatrace.hash4j.hashing.Hasher64;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that were put since a checkpoint. They are packed into one array: as objects they live just long enough
 * for every collection to copy them, while all threads wait. The loop writes, and any thread may read.
 */
final class Generation {
    /** Checkpoints fall due by {@link #bytes}, and each closes a batch, so this never changes. */
    private static final int ITEM_OVERHEAD_BYTES = 200;

    private static final int ABSENT = -1;

    private final long number;
    private final Hasher64 hasher;
    private ByteWriter packed = new ByteWriter(0);

    /** Where each id's item starts, by its hash, or by the next free number if another id has that. */
    private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();

    private long oldestMs;
    private long newestMs;
    private long bytes;
    private boolean hasSharedHashes;
    private volatile boolean isCompared = true;

    Generation(long number, Hasher64 hasher) {
        this.number = number;
        this.hasher = hasher;
        offsets.defaultReturnValue(ABSENT);
    }

    long number() {
        return number;
    }

    void leaveUncompared() {
        isCompared = false;
    }

    String fileName() {
        return isCompared ? span().fileName() : span().rebuiltFileName();
    }

    synchronized byte @Nullable [] get(long hash, byte[] packedId) {
        int offset = offsets.get(keyOf(hash, packedId));
        return offset == ABSENT ? null : itemAt(offset).value();
    }

    synchronized void put(long hash, byte[] packedId, long waitingSinceMs, byte[] value, long stampMs) {
        if (offsets.isEmpty()) {
            oldestMs = stampMs;
        }
        newestMs = stampMs;
        long key = keyOf(hash, packedId);
        hasSharedHashes |= key != hash;
        int replaced = offsets.put(key, packed.size());
        Item.write(packedId, waitingSinceMs, value, packed);
        bytes += value.length
                + (replaced == ABSENT ? ITEM_OVERHEAD_BYTES : -itemAt(replaced).value().length);
        if (packed.size() > 2 * bytes) {
            dropReplaced();
        }
    }

    /** About the size of the items. Zero only if there are none. */
    synchronized long bytes() {
        return bytes;
    }

    synchronized RunInfo.Span span() {
        return new RunInfo.Span(number, number, oldestMs, newestMs);
    }

    /** In the order of a run. Only once nothing more is put; it doesn't keep readers waiting. */
    List<Item> sorted() {
        long[] hashes = new long[offsets.size()];
        long[] starts = new long[hashes.length];
        int count = 0;
        for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(offsets)) {
            hashes[count] = entry.getLongKey() ^ Long.MIN_VALUE;
            starts[count++] = entry.getIntValue();
        }
        LongArrays.radixSort(hashes, starts);
        // Each is read as it is written, so it is fetched from memory once.
        List<Item> items = new AbstractList<>() {
            @Override
            public Item get(int index) {
                return itemAt((int) starts[index]);
            }

            @Override
            public int size() {
                return starts.length;
            }
        };
        return hasSharedHashes ? items.stream().sorted(Item.ORDER).toList() : items;
    }

    private long keyOf(long hash, byte[] packedId) {
        for (long key = hash; ; key++) {
            int at = offsets.get(key);
            if (at == ABSENT
                    || Arrays.equals(
                            packed.array(),
                            at,
                            at + ClickIds.packedLength(packed.array(), at),
                            packedId,
                            0,
                            packedId.length)) {
                return key;
            }
        }
    }

    private Item itemAt(int offset) {
        return Item.read(new ByteReader(packed.array(), offset, packed.size()), hasher);
    }

    private void dropReplaced() {
        ByteWriter kept = new ByteWriter(packed.size());
        for (Long2IntMap.Entry entry : offsets.long2IntEntrySet()) {
            Item item = itemAt(entry.setValue(kept.size()));
            kept.write(item.bytes(), item.start(), item.sizeBytes());
        }
        packed = kept;
    }
}
