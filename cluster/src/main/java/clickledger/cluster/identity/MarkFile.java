package clickledger.cluster.identity;

import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's marks, kept beside its configuration, where they outlive the data disk. A mark is written after the
 * fsync that it describes and before the answer that relies on it. An index is not itself synced first: the page cache
 * survives a crash of the process, and after a power cut an older mark is still true.
 */
public final class MarkFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
    private static final int FORMAT = 1;

    /** A divisor of the sector size, so that a power cut tears no slot. */
    private static final int SLOT_BYTES = 32;

    /** Not a channel, which an interrupt of one of Raft's threads would close. */
    private final RandomAccessFile file;

    private final Map<ShardId, Slot> slots = new HashMap<>();
    private volatile boolean unsynced;

    public MarkFile(Path configDir, List<ShardId> shards) throws IOException {
        Path path = configDir.resolve("progress.marks");
        int sizeBytes = shards.size() * SLOT_BYTES;
        if (!Files.exists(path)) {
            Durable.replace(path, new byte[sizeBytes]);
        }
        byte[] stored = Arrays.copyOf(Files.readAllBytes(path), sizeBytes);
        for (int i = 0; i < shards.size(); i++) {
            int offset = i * SLOT_BYTES;
            slots.put(
                    shards.get(i),
                    new Slot(offset, decode(path, Arrays.copyOfRange(stored, offset, offset + SLOT_BYTES))));
        }
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    public Slot slot(ShardId shard) {
        return Objects.requireNonNull(slots.get(shard));
    }

    boolean isBlank() {
        return slots.values().stream().allMatch(slot -> slot.mark == null);
    }

    void sync() throws IOException {
        if (unsynced) {
            unsynced = false;
            file.getFD().sync();
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static @Nullable Mark decode(Path path, byte[] slot) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(slot);
        if (fields.getInt() != checksum(slot)) {
            if (!Arrays.equals(slot, new byte[SLOT_BYTES])) {
                LOG.warn("a mark in {} fails its checksum; only the other nodes can vouch for that replica", path);
            }
            return null;
        }
        int format = fields.getInt();
        if (format > FORMAT) {
            throw new IOException(path + " has format " + format + ", which needs a newer clickledger");
        }
        return new Mark(fields.getLong(), fields.getLong(), fields.getLong());
    }

    private static int checksum(byte[] slot) {
        CRC32C crc = new CRC32C();
        crc.update(slot, Integer.BYTES, SLOT_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }

    /** One shard's mark. Safe for any thread. */
    public final class Slot {
        private final int offset;
        private volatile @Nullable Mark mark;

        private Slot(int offset, @Nullable Mark mark) {
            this.offset = offset;
            this.mark = mark;
        }

        public Optional<Mark> get() {
            return Optional.ofNullable(mark);
        }

        /** Replaces or removes the mark, durably. */
        public synchronized void reset(@Nullable Mark fresh) {
            store(fresh);
            try {
                file.getFD().sync();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Durable, because it is rare, and because the mark must be able to stand in for a lost vote file. */
        public synchronized void raiseBallot(long ballot) {
            Mark known = Objects.requireNonNull(mark);
            if (ballot > known.ballot()) {
                reset(known.raisedTo(ballot, -1));
            }
        }

        public synchronized void raiseIndex(long index) {
            Mark known = Objects.requireNonNull(mark);
            if (index > known.index()) {
                store(known.raisedTo(-1, index));
            }
        }

        /** Called before uncommitted entries past {@code index} are dropped from the log. */
        public synchronized void lowerIndex(long index) {
            Mark known = mark;
            if (known != null && known.index() > index) {
                reset(new Mark(known.incarnation(), known.ballot(), index));
            }
        }

        private void store(@Nullable Mark next) {
            ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
            if (next != null) {
                slot.putInt(0).putInt(FORMAT).putLong(next.incarnation());
                slot.putLong(next.ballot()).putLong(next.index()).putInt(0, checksum(slot.array()));
            }
            try {
                synchronized (file) {
                    file.seek(offset);
                    file.write(slot.array());
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot record progress beside the configuration", e);
            }
            mark = next;
            unsynced = true;
        }
    }
}
