package clickledger.recount;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A file of rising keys. Each block holds a count and that many gaps between keys, as varints. The first keys of all blocks
 * follow, and then the number of blocks. A block, and that directory, each start with their CRC-32C. For one thread.
 */
final class RisingKeysFile implements Closeable {
    private static final int BLOCK_BYTES = 4096;
    private static final int BLOCK_HEADER_BYTES = Integer.BYTES + Short.BYTES;
    private static final int MAX_VARINT_BYTES = 9;

    private final RandomAccessFile file;
    private final long[] firstKeys;
    private final long[] keys = new long[BLOCK_BYTES];
    private int block = -1;
    private int count;
    private int next;
    private long passedKey = -1;

    RisingKeysFile(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "r");
        try {
            long blocks = Math.max(0, (file.length() - 2 * Integer.BYTES) / (BLOCK_BYTES + Long.BYTES));
            firstKeys = new long[Math.toIntExact(blocks)];
            ByteBuffer directory = read(blocks * BLOCK_BYTES, directoryBytes(firstKeys.length));
            directory.asLongBuffer().get(firstKeys);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Gives the keys of a range, both ends included. Rising ranges read each block once. */
    void scan(long firstKey, long lastKey, LongConsumer into) throws IOException {
        if (firstKeys.length == 0) {
            return;
        }
        if (block < 0 || firstKey <= passedKey || (block + 1 < firstKeys.length && firstKeys[block + 1] <= firstKey)) {
            int found = Arrays.binarySearch(firstKeys, firstKey);
            load(found >= 0 ? found : Math.max(0, -found - 2));
        }
        passedKey = lastKey;
        while (true) {
            for (; next < count && keys[next] <= lastKey; next++) {
                if (keys[next] >= firstKey) {
                    into.accept(keys[next]);
                }
            }
            if (block + 1 == firstKeys.length || firstKeys[block + 1] > lastKey) {
                return;
            }
            load(block + 1);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void load(int number) throws IOException {
        ByteBuffer bytes = read((long) number * BLOCK_BYTES, BLOCK_BYTES);
        count = bytes.getShort();
        long key = 0;
        for (int i = 0; i < count; i++) {
            byte part;
            int shift = 0;
            do {
                part = bytes.get();
                key += (part & 0x7FL) << shift;
                shift += 7;
            } while (part < 0);
            keys[i] = key;
        }
        if (count == 0 || keys[0] != firstKeys[number]) {
            throw new IOException("block " + number + " of an index is not the one that its directory names");
        }
        block = number;
        next = 0;
    }

    /** The buffer stands after the checksum. */
    private ByteBuffer read(long offset, int length) throws IOException {
        byte[] stored = new byte[length];
        file.seek(offset);
        file.readFully(stored);
        RecountProgress.step(RecountProgress.PAGE);
        ByteBuffer bytes = ByteBuffer.wrap(stored);
        if (bytes.getInt() != checksum(bytes)) {
            throw new IOException("an index fails its checksum at byte " + offset);
        }
        return bytes;
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(Integer.BYTES, bytes.capacity() - Integer.BYTES));
        return (int) crc.getValue();
    }

    private static int directoryBytes(int blocks) {
        return 2 * Integer.BYTES + blocks * Long.BYTES;
    }

    /** It doesn't sync, since a torn file fails a checksum and is made again. */
    static final class Writer implements Closeable {
        private final FileChannel out;
        private final LongStream.Builder firstKeys = LongStream.builder();
        private ByteBuffer block = newBlock();
        private int count;
        private long lastKey = -1;

        Writer(Path path) throws IOException {
            out = FileChannel.open(path, CREATE_NEW, WRITE);
        }

        void add(long key) throws IOException {
            if (key <= lastKey) {
                throw new IllegalArgumentException("the key " + key + " follows " + lastKey);
            }
            if (block.remaining() < MAX_VARINT_BYTES) {
                endBlock();
            }
            long gap = key - lastKey;
            if (count++ == 0) {
                firstKeys.add(key);
                gap = key;
            }
            for (; gap > 0x7F; gap >>>= 7) {
                block.put((byte) (gap | 0x80));
            }
            block.put((byte) gap);
            lastKey = key;
        }

        void finish() throws IOException {
            if (count > 0) {
                endBlock();
            }
            long[] keys = firstKeys.build().toArray();
            ByteBuffer directory = ByteBuffer.allocate(directoryBytes(keys.length));
            directory.position(Integer.BYTES).asLongBuffer().put(keys);
            write(directory.putInt(directory.capacity() - Integer.BYTES, keys.length));
        }

        @Override
        public void close() throws IOException {
            out.close();
        }

        private void endBlock() throws IOException {
            write(block.putShort(Integer.BYTES, (short) count));
            block = newBlock();
            count = 0;
        }

        private void write(ByteBuffer bytes) throws IOException {
            bytes.putInt(0, checksum(bytes)).clear();
            while (bytes.hasRemaining()) {
                out.write(bytes);
            }
            RecountProgress.step(RecountProgress.PAGE);
        }

        private static ByteBuffer newBlock() {
            return ByteBuffer.allocate(BLOCK_BYTES).position(BLOCK_HEADER_BYTES);
        }
    }
}
