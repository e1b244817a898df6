package clickledger.cluster.identity;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toMap;

import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks beside the configuration, where they outlive the data disk. Each has a slot of its own for ever, so that a start on
 * another disk never costs a log its mark. Safe for any thread; only the methods that throw wait for the disk.
 */
public final class MarkFile implements Closeable {
    /** Of this node's logs: its own marks, and those by which other nodes have shown a log to be old. */
    public static final String OWN = "progress.marks";

    /** Of the other nodes' logs. */
    public static final String PEERS = "peers.marks";

    private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);

    /** "MARK". */
    private static final int FORMAT_ID = 0x4D41524B;

    private static final int VERSION = 1;

    /** A divisor of the sector size, so that a power cut tears no slot. */
    private static final int SLOT_BYTES = 64;

    private final Disk.Overwriter file;
    private final Map<Key, Slot> slots = new LinkedHashMap<>();
    private final Queue<Integer> freeOffsets = new ArrayDeque<>();

    /** At first too, since a process that was killed may not have synced what it wrote. */
    private final AtomicBoolean unsynced = new AtomicBoolean(true);

    private int sizeBytes;

    /** Names a slot. In {@link #OWN} its node is the one that gave the mark, and in {@link #PEERS} the one that has the log, or below zero if another passed the mark on. */
    public record Key(int node, String shard, long log) {
        public Key(int node, ShardId shard, long log) {
            this(node, shard.toString(), log);
        }
    }

    /** A slot's content. It is {@code deleted} once the log was deleted on purpose. */
    public record Note(Key key, Mark mark, boolean deleted) {}

    private static final class Slot {
        final int offset;
        volatile Note note;
        volatile boolean unwritten;
        volatile Mark synced = Mark.NONE;

        Slot(int offset, Note note) {
            this.offset = offset;
            this.note = note;
        }
    }

    MarkFile(Disk disk, String path) throws IOException {
        byte[] stored = readOrCreate(disk, path);
        for (; sizeBytes < stored.length; sizeBytes += SLOT_BYTES) {
            byte[] slot = Arrays.copyOfRange(stored, sizeBytes, sizeBytes + SLOT_BYTES);
            if (isSound(slot)) {
                Note note = decode(slot, disk.describe(path));
                slots.put(note.key(), new Slot(sizeBytes, note));
            } else {
                if (!Arrays.equals(slot, new byte[SLOT_BYTES])) {
                    LOG.warn("a mark in {} fails its checksum; only its other copies count", disk.describe(path));
                }
                freeOffsets.add(sizeBytes);
            }
        }
        file = disk.overwrite(path);
    }

    /** The content of a file with these marks. */
    public static byte[] encode(List<Note> notes) {
        ByteBuffer content = ByteBuffer.allocate(notes.size() * SLOT_BYTES);
        notes.forEach(note -> content.put(encode(note)));
        return content.array();
    }

    synchronized Mark get(Key key) {
        Slot slot = slots.get(key);
        return slot == null ? Mark.NONE : slot.note.mark();
    }

    synchronized boolean has(Key key) {
        return slots.containsKey(key);
    }

    /** What a power cut would leave at least. */
    synchronized Mark getSynced(Key key) {
        Slot slot = slots.get(key);
        return slot == null ? Mark.NONE : slot.synced;
    }

    synchronized List<Note> notes(ShardId shard) {
        String name = shard.toString();
        return slots.values().stream()
                .map(slot -> slot.note)
                .filter(note -> note.key().shard().equals(name))
                .toList();
    }

    synchronized List<ShardId> clickShards() {
        return slots.values().stream()
                .flatMap(slot -> ShardId.clickNamed(slot.note.key().shard()).stream())
                .distinct()
                .sorted(Comparator.comparingInt(ShardId::index))
                .toList();
    }

    synchronized boolean isEmpty() {
        return slots.isEmpty();
    }

    /** In memory, until the next {@link #flush}. */
    void put(Note note) {
        var _ = update(note);
    }

    /** It outlives the process on return. It needs no sync: it describes what is durable, so an older mark is still true. */
    void write(Note note) throws IOException {
        write(update(note));
    }

    void flush() throws IOException {
        throwAny(writeUnwritten());
    }

    /** Syncs the slots that can be written before it fails for the others, such as new ones on a full disk. */
    void sync() throws IOException {
        Map<Slot, Mark> covered;
        synchronized (this) {
            covered = slots.values().stream().collect(toMap(slot -> slot, slot -> slot.note.mark()));
        }
        Map<Slot, IOException> failures = writeUnwritten();
        covered.keySet().removeAll(failures.keySet());
        if (unsynced.getAndSet(false)) {
            try {
                file.sync();
            } catch (IOException e) {
                unsynced.set(true);
                throw e;
            }
        }
        covered.forEach((slot, mark) -> slot.synced = mark);
        throwAny(failures);
    }

    @Override
    public void close() throws IOException {
        try (file) {
            sync();
        }
    }

    private synchronized Slot update(Note note) {
        Slot slot = slots.computeIfAbsent(note.key(), _ -> new Slot(takeOffset(), note));
        slot.note = note;
        slot.unwritten = true;
        return slot;
    }

    private int takeOffset() {
        if (freeOffsets.isEmpty()) {
            sizeBytes += SLOT_BYTES;
            return sizeBytes - SLOT_BYTES;
        }
        return freeOffsets.remove();
    }

    private Map<Slot, IOException> writeUnwritten() {
        List<Slot> unwritten;
        synchronized (this) {
            unwritten = slots.values().stream().filter(slot -> slot.unwritten).toList();
        }
        Map<Slot, IOException> failures = new LinkedHashMap<>();
        for (Slot slot : unwritten) {
            try {
                write(slot);
            } catch (IOException e) {
                failures.put(slot, e);
            }
        }
        return failures;
    }

    private static void throwAny(Map<Slot, IOException> failures) throws IOException {
        if (!failures.isEmpty()) {
            throw failures.values().iterator().next();
        }
    }

    /** Under the slot's lock, so that an older mark never lands after a newer one. */
    private void write(Slot slot) throws IOException {
        synchronized (slot) {
            slot.unwritten = false;
            try {
                file.write(slot.offset, encode(slot.note));
            } catch (IOException e) {
                slot.unwritten = true;
                throw e;
            }
        }
        unsynced.set(true);
    }

    private static byte[] readOrCreate(Disk disk, String path) throws IOException {
        try {
            byte[] stored = disk.read(path).orElse(null);
            if (stored != null) {
                return stored;
            }
        } catch (UnreadableException e) {
            LOG.warn("{}; only the other copies of its marks count", e.getMessage());
        }
        disk.replace(path, new byte[0]);
        return new byte[0];
    }

    private static byte[] encode(Note note) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES)
                .putInt(0)
                .putInt(FORMAT_ID)
                .putInt(VERSION)
                .putInt(note.key().node())
                .putLong(note.key().log())
                .putLong(note.mark().run())
                .putLong(note.mark().count())
                .put((byte) (note.deleted() ? 1 : 0))
                .put(note.key().shard().getBytes(US_ASCII));
        return slot.putInt(0, checksum(slot.array())).array();
    }

    private static Note decode(byte[] slot, String file) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(slot).position(2 * Integer.BYTES);
        int version = fields.getInt();
        if (version != VERSION) {
            throw new IOException(file + " has format " + version + ", which needs a newer clickledger");
        }
        int node = fields.getInt();
        long log = fields.getLong();
        Mark mark = new Mark(fields.getLong(), fields.getLong());
        boolean deleted = fields.get() != 0;
        String shard = US_ASCII.decode(fields).toString().trim();
        return new Note(new Key(node, shard, log), mark, deleted);
    }

    private static boolean isSound(byte[] slot) {
        ByteBuffer fields = ByteBuffer.wrap(slot);
        return fields.getInt() == checksum(slot) && fields.getInt() == FORMAT_ID;
    }

    private static int checksum(byte[] slot) {
        CRC32C crc = new CRC32C();
        crc.update(slot, Integer.BYTES, SLOT_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }
}
