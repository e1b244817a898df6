package clickledger.cluster.machine;

import static clickledger.cluster.machine.Disk.SECTOR_BYTES;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file of a {@link SimulatedDisk}: what a reader sees, and how much of that would outlive a power cut. */
final class SimulatedFile {
    byte[] bytes;
    int size;

    /** Whether a bad sector makes every read fail. */
    boolean unreadable;

    /** Whether it is a link whose target is away. */
    boolean dangling;

    boolean unvouched;
    boolean flipped;

    /** Whether it is a link into a cold disk that doesn't answer. */
    boolean hanging;

    long serial;

    /** A name under which every read fails, or null. */
    String unreadableAt;

    /** Uncached reads that go past this offset fail. */
    long readableBytes = Long.MAX_VALUE;

    /** Reads that touch the bytes from here up to {@link #badTo} fail. */
    long badFrom;

    long badTo;

    /** Whether its name is durable. */
    boolean named;

    /** All before this offset is durable. */
    private int unsyncedFrom;

    /** What is durable from there on. */
    private byte[] syncedTail = {};

    /** What it held when it was last recycled. */
    private byte[] old = {};

    private int writtenTo;

    /** What the last sync that found writes made durable. */
    private int lastSyncFrom;

    private int lastSyncTo;

    /** Whether another file has the same array. */
    private boolean shared;

    /** A durable one, which takes the array. */
    SimulatedFile(byte[] content) {
        bytes = content;
        size = content.length;
        sync();
    }

    SimulatedFile copy() {
        SimulatedFile copy = new SimulatedFile(bytes);
        copy.size = size;
        copy.dangling = dangling;
        copy.unvouched = unvouched;
        copy.flipped = flipped;
        copy.sync();
        copy.shared = true;
        shared = true;
        return copy;
    }

    byte[] read(long offset, int maxLength) {
        int from = (int) Math.min(offset, size);
        return Arrays.copyOfRange(bytes, from, from + Math.min(maxLength, size - from));
    }

    void write(int offset, byte[] content) {
        if (offset < unsyncedFrom) {
            byte[] tail = Arrays.copyOfRange(bytes, offset, unsyncedFrom + syncedTail.length);
            System.arraycopy(syncedTail, 0, tail, unsyncedFrom - offset, syncedTail.length);
            syncedTail = tail;
            unsyncedFrom = offset;
        }
        resize(Math.max(size, offset + content.length));
        System.arraycopy(content, 0, bytes, offset, content.length);
        writtenTo = offset + content.length;
    }

    void sync() {
        named = true;
        if (unsyncedFrom < writtenTo) {
            lastSyncFrom = unsyncedFrom;
            lastSyncTo = writtenTo;
        }
        unsyncedFrom = size;
        syncedTail = new byte[0];
    }

    void recycle() {
        old = read(0, size);
        flipped = false;
        writtenTo = 0;
        lastSyncFrom = 0;
        lastSyncTo = 0;
    }

    /** See {@link SimulatedDisk#loseWrite}. */
    boolean loseWrite(RandomGenerator random) {
        if (lastSyncTo == 0) {
            return true;
        }
        resize(size);
        flipped = true;
        int from = random.nextInt(lastSyncTo) / SECTOR_BYTES * SECTOR_BYTES;
        for (int at = from; at < Math.min(size, from + SECTOR_BYTES); at++) {
            bytes[at] = at < old.length ? old[at] : 0;
        }
        return from + SECTOR_BYTES <= lastSyncFrom;
    }

    void flipBit(int offset, int bit) {
        resize(size);
        flipped = true;
        bytes[offset] ^= (byte) (1 << bit);
    }

    /**
     * Keeps all, some or none of the sectors that were not synced, and any length from the synced one on.
     *
     * @param tornBytes the size of a block that it may spoil, with whatever was synced in it, or 0
     * @param failsReads whether such a block then gives EIO
     */
    void cutPower(RandomGenerator random, int tornBytes, boolean failsReads) {
        int writeEnd = writtenTo;
        writtenTo = lastSyncTo;
        int syncedSize = unsyncedFrom + syncedTail.length;
        if (unsyncedFrom < size) {
            resize(size);
            double keptShare = random.nextInt(5) / 4.0;
            for (int from = unsyncedFrom; from < size; ) {
                int to = Math.min(size, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
                if (random.nextDouble() >= keptShare) {
                    for (int at = from; at < to; at++) {
                        bytes[at] = at < syncedSize ? syncedTail[at - unsyncedFrom] : 0;
                    }
                }
                from = to;
            }
            if (random.nextBoolean()) {
                int sectors = random.nextInt(syncedSize / SECTOR_BYTES, size / SECTOR_BYTES + 3);
                resize(Math.max(syncedSize, sectors * SECTOR_BYTES));
            }
            byte[] before = Arrays.copyOf(syncedTail, size - unsyncedFrom);
            if (tornBytes > 0 && unsyncedFrom < Math.min(size, writeEnd) && random.nextBoolean()) {
                int block = random.nextInt(unsyncedFrom, Math.min(size, writeEnd)) / tornBytes * tornBytes;
                int end = Math.min(size, block + tornBytes);
                tear(block, end, before, random);
                if (failsReads && size > tornBytes) {
                    badFrom = block;
                    badTo = end;
                }
                int from = Math.max(block, unsyncedFrom);
                System.arraycopy(bytes, from, before, from - unsyncedFrom, end - from);
            }
            if (Arrays.equals(read(unsyncedFrom, size), before)) {
                // A write that has left no sound trace is no later sync.
                unsyncedFrom = size;
            }
        }
        sync();
    }

    /** Leaves garbage, or a write that stopped at a word within the block. */
    private void tear(int block, int end, byte[] before, RandomGenerator random) {
        boolean garbles = random.nextBoolean();
        int stop = random.nextInt(block, end) / Long.BYTES * Long.BYTES;
        for (int at = garbles ? block : Math.max(stop, unsyncedFrom); at < end; at++) {
            bytes[at] = garbles ? (byte) random.nextInt() : before[at - unsyncedFrom];
        }
    }

    /** Also makes the array this file's own. */
    private void resize(int newSize) {
        if (shared || newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, newSize > bytes.length ? Math.max(newSize, 2 * bytes.length) : bytes.length);
            shared = false;
        }
        if (newSize > size) {
            Arrays.fill(bytes, size, newSize, (byte) 0);
        }
        size = newSize;
    }
}
