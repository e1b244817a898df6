package clickledger.cluster.machine;

import clickledger.core.io.FileStore;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A disk in memory, for one thread, whose faults follow from a seed. A folder exists while it holds a file. A killed process
 * needs no call: all that it wrote stays, and stays at the mercy of a later power cut until it is synced.
 */
public final class SimulatedDisk implements Disk {
    /** Thrown into the code that was running. It is an error, so that no handler mistakes it for a failed call. */
    public static final class PowerCut extends Error {
        public PowerCut(String step) {
            super("the power failed when it " + step, null, false, false);
        }
    }

    private static final String PASSING_ERROR = "Too many open files";
    private static final String NO_ROOM = "No space left on device";
    private static final long FREE_BYTES = 1L << 40;

    private final RandomGenerator random;
    private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();

    private Consumer<String> onStep = _ -> {};
    private long stepsToPowerCut;
    private long replacements;
    private long uncachedBytesRead;
    private boolean off;
    private boolean tearsFailReads;
    private int tearBytes = SECTOR_BYTES;
    private long freeBytes = FREE_BYTES;
    private Predicate<String> failsRead = _ -> false;
    private String hangingPath;
    private double passingErrorRate;

    private final Set<String> storeFolders = new HashSet<>();

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    // Faults.

    /** The listener hears of each step that changes the disk, before and after. It may throw, as a crash there. */
    public void onStep(Consumer<String> listener) {
        onStep = listener;
    }

    /** At that step from now, counted from 1, the power fails. Every call throws {@link PowerCut} until {@link #powerOn}. */
    public void cutPowerAtStep(long step) {
        stepsToPowerCut = step;
    }

    public void powerOn() {
        off = false;
        stepsToPowerCut = 0;
    }

    /**
     * Loses what was not synced, in part or whole. In a log's file in sectors it may also spoil a block that was being written. The disk
     * is usable at once.
     */
    public void cutPower() {
        files.values().removeIf(file -> !file.named && random.nextBoolean());
        files.forEach((path, file) -> file.cutPower(random, path.endsWith(".v2") ? tearBytes : 0, tearsFailReads));
    }

    /** From now on a block that a power cut spoils gives EIO, if its file has another. */
    public void makeTearsUnreadable() {
        tearsFailReads = true;
    }

    public void setTearBytes(int bytes) {
        tearBytes = bytes;
    }

    @Override
    public int tearBytes() {
        return tearBytes;
    }

    /** What {@link #freeBytes} says from now on. At zero, all that needs room fails. */
    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    public void setFull(boolean full) {
        freeBytes = full ? 0 : FREE_BYTES;
    }

    /** The share of reads and changes that fail without saying anything about the stored bytes. */
    public void setPassingErrorRate(double share) {
        passingErrorRate = share;
    }

    /** Each read of this file gives EIO, under any name, until it is replaced or {@link #mendSectors mended}. */
    public void makeUnreadable(String path) {
        files.get(path).unreadable = true;
    }

    /** Likewise, but only while the file has this name. */
    public void makeUnreadableInPlace(String path) {
        files.get(path).unreadableAt = path;
    }

    /** Likewise, but only for uncached reads that go past the offset. */
    public void makeUnreadableFrom(String path, long offset) {
        files.get(path).readableBytes = offset;
    }

    /** Likewise, but only for uncached reads that touch so many {@link #tearBytes blocks} from the offset on. None mends the file. */
    public void makeBlocksUnreadable(String path, long offset, int blocks) {
        files.get(path).badFrom = offset;
        files.get(path).badTo = offset + (long) blocks * tearBytes;
    }

    public long uncachedBytesRead() {
        return uncachedBytesRead;
    }

    /** The first read under each such name gives EIO. */
    public void failFirstReads(String pattern) {
        Set<String> failed = new HashSet<>();
        failsRead = path -> path.matches(pattern) && failed.add(path);
    }

    public void mendSectors() {
        files.values().forEach(file -> file.unreadable = false);
    }

    /** Makes the file a link into a cold disk that is not there, until it is replaced or {@link #bringTargetsBack}. */
    public void takeTargetAway(String path) {
        files.get(path).dangling = true;
    }

    public void bringTargetsBack() {
        files.values().forEach(file -> file.dangling = false);
    }

    /** Asking for its size then ends as it does for a caller that doesn't wait for a cold disk. */
    public void setHanging(String path, boolean hanging) {
        files.get(path).hanging = hanging;
    }

    /** The same for one path, whether there is such a file or not. Null ends it. */
    public void hangAt(String path) {
        hangingPath = path;
    }

    /** Makes the file a link to a name without a checksum. */
    public void makeUnvouched(String path) {
        files.get(path).unvouched = true;
    }

    public void flipBit(String path, int offset, int bit) {
        files.get(path).flipBit(offset, bit);
    }

    /** Flips a bit before the zeros that may pad the file. */
    public void flipBit(String path) {
        SimulatedFile file = files.get(path);
        int used = file.size;
        while (used > 1 && file.bytes[used - 1] == 0) {
            used--;
        }
        file.flipBit(random.nextInt(used), random.nextInt(Byte.SIZE));
    }

    /**
     * One synced sector of a file that is appended to gets back what it held before, as if the disk had never written it.
     *
     * @return whether the file itself can show that: a later sync has written behind that sector
     */
    public boolean loseWrite(String path) {
        return files.get(path).loseWrite(random);
    }

    /** Whether a full or faltering disk threw this very exception. */
    public static boolean isRefusal(Throwable thrown) {
        return thrown instanceof IOException
                && (PASSING_ERROR.equals(thrown.getMessage()) || NO_ROOM.equals(thrown.getMessage()));
    }

    public boolean holdsHarmedFile() {
        return files.values().stream()
                .anyMatch(file ->
                        file.flipped || file.unreadable || file.unreadableAt != null || file.dangling || file.hanging);
    }

    /** One of the files with some content whose whole path matches. */
    public Optional<String> randomFile(String pattern) {
        List<String> paths =
                paths(pattern).stream().filter(path -> files.get(path).size > 0).toList();
        return paths.isEmpty() ? Optional.empty() : Optional.of(paths.get(random.nextInt(paths.size())));
    }

    public List<String> paths(String pattern) {
        return files.keySet().stream()
                .filter(Pattern.compile(pattern).asMatchPredicate())
                .toList();
    }

    /** For checkers: no fault touches it, and it draws no random number. Null if there is no such file. */
    public byte[] peek(String path) {
        SimulatedFile file = files.get(path);
        return file == null ? null : file.read(0, Integer.MAX_VALUE);
    }

    public void empty() {
        files.clear();
    }

    /** What a reader sees now, all of it durable. It is cheap, since files share their bytes until one changes. */
    public SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(random);
        copy.tearBytes = tearBytes;
        copy.putBack(this);
        return copy;
    }

    /** Makes this disk hold exactly what the other does. */
    public void putBack(SimulatedDisk copy) {
        files.clear();
        copy.files.forEach((path, file) -> files.put(path, file.copy()));
    }

    // The disk.

    @Override
    public Optional<byte[]> read(String path) throws IOException {
        return sizeBytes(path) >= 0 ? Optional.of(readUncached(path, 0, Integer.MAX_VALUE)) : Optional.empty();
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        read(path, offset, bytes, 0, length);
        return bytes;
    }

    void read(String path, long position, byte[] into, int offset, int length) throws IOException {
        SimulatedFile file = readable(path);
        if (position + length > file.size) {
            throw new UnreadableException(path, "it is too short");
        }
        System.arraycopy(file.bytes, (int) position, into, offset, length);
    }

    @Override
    public byte[] readUncached(String path, long offset, int maxLength) throws IOException {
        SimulatedFile file = readable(path);
        byte[] bytes = file.read(offset, maxLength);
        if (offset + bytes.length > file.readableBytes
                || Math.max(offset, file.badFrom) < Math.min(offset + bytes.length, file.badTo)) {
            throw new UnreadableException(path, "Input/output error");
        }
        uncachedBytesRead += bytes.length;
        return bytes;
    }

    @Override
    public void checksum(String path, long offset, int length, CRC32C crc) throws IOException {
        crc.update(read(path, offset, length));
    }

    @Override
    public void replace(String path, byte[] content) throws IOException {
        requireRoom();
        SimulatedFile file = new SimulatedFile(content.clone());
        file.serial = ++replacements;
        change("writes " + path, () -> files.put(path, file));
    }

    @Override
    public void truncate(String path) throws IOException {
        change("empties " + path, () -> files.put(path, new SimulatedFile(new byte[0])));
    }

    @Override
    public Appender append(String path) throws IOException {
        if (exists(path)) {
            throw new FileAlreadyExistsException(path);
        }
        requireRoom();
        SimulatedFile file = new SimulatedFile(new byte[0]);
        file.named = false;
        change("creates " + path, () -> files.put(path, file));
        return appender(path, file);
    }

    @Override
    public Appender recycle(String path) throws IOException {
        mayFail();
        SimulatedFile file = existing(path);
        file.recycle();
        return appender(path, file);
    }

    private Appender appender(String path, SimulatedFile file) {
        return new Appender() {
            private int position;

            @Override
            public void write(byte[] bytes) throws IOException {
                requireRoom();
                file.write(position, bytes);
                position += bytes.length;
            }

            @Override
            public void sync() throws IOException {
                change("syncs " + path, file::sync);
            }

            @Override
            public void close() {
                requirePower();
            }
        };
    }

    @Override
    public Overwriter overwrite(String path) throws IOException {
        SimulatedFile file = existing(path);
        return new Overwriter() {
            @Override
            public void write(long offset, byte[] bytes) throws IOException {
                if (offset + bytes.length > file.size) {
                    requireRoom();
                }
                change("changes " + path, () -> file.write((int) offset, bytes));
            }

            @Override
            public void sync() throws IOException {
                change("syncs " + path, file::sync);
            }

            @Override
            public void close() {
                requirePower();
            }
        };
    }

    @Override
    public void sync(String path) throws IOException {
        change("syncs " + path, existing(path)::sync);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        if (!exists(from)) {
            throw new NoSuchFileException(from);
        }
        if (exists(to)) {
            throw new FileAlreadyExistsException(to);
        }
        change("renames " + from, () -> {
            for (String path : tree(from)) {
                SimulatedFile file = files.remove(path);
                file.named |= path.equals(from);
                files.put(to + path.substring(from.length()), file);
            }
        });
    }

    @Override
    public List<String> list(String folder) throws IOException {
        mayFail();
        TreeSet<String> names = new TreeSet<>();
        int start = folder.isEmpty() ? 0 : folder.length() + 1;
        for (String path : inside(folder).keySet()) {
            int slash = path.indexOf('/', start);
            names.add(path.substring(start, slash < 0 ? path.length() : slash));
        }
        if (!names.isEmpty() && storeFolders.contains(folder)) {
            // Where a real store keeps its drafts and markers.
            names.add(".work");
        }
        return List.copyOf(names);
    }

    @Override
    public boolean exists(String path) {
        requirePower();
        return files.containsKey(path) || !inside(path).isEmpty();
    }

    @Override
    public boolean isUnvouched(String path) {
        SimulatedFile file = files.get(path);
        return file != null && file.unvouched;
    }

    /** Only the order is true. */
    @Override
    public long writtenAtMs(String path) {
        SimulatedFile file = files.get(path);
        return file == null ? 0 : file.serial;
    }

    @Override
    public long sizeBytes(String path) {
        requirePower();
        SimulatedFile file = files.get(path);
        if ((file != null && file.hanging) || path.equals(hangingPath)) {
            throw new UncheckedIOException(new ColdCalls.NoAnswerException());
        }
        return file == null || file.dangling ? -1 : file.size;
    }

    @Override
    public void delete(String path) throws IOException {
        List<String> doomed = tree(path);
        while (!doomed.isEmpty()) {
            String next = doomed.remove(doomed.size() == 1 ? 0 : random.nextInt(doomed.size()));
            change("deletes " + next, () -> files.remove(next));
        }
    }

    @Override
    public Store openStore(String folder) {
        storeFolders.add(folder);
        return new SimulatedStore(this, folder);
    }

    @Override
    public FileStore openPlainStore(String folder, String draftsFolder) {
        return new SimulatedStore(this, folder);
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    @Override
    public String describe(String path) {
        return path;
    }

    private NavigableMap<String, SimulatedFile> inside(String folder) {
        return folder.isEmpty() ? files : files.subMap(folder + '/', true, folder + (char) ('/' + 1), false);
    }

    private List<String> tree(String path) {
        return new ArrayList<>(
                files.containsKey(path) ? List.of(path) : inside(path).keySet());
    }

    private SimulatedFile existing(String path) throws IOException {
        requirePower();
        SimulatedFile file = files.get(path);
        if (file == null || file.dangling) {
            throw new NoSuchFileException(path);
        }
        return file;
    }

    private SimulatedFile readable(String path) throws IOException {
        mayFail();
        SimulatedFile file = existing(path);
        if (file.unreadable || path.equals(file.unreadableAt) || failsRead.test(path)) {
            throw new UnreadableException(path, "Input/output error");
        }
        return file;
    }

    private void change(String what, Runnable change) throws IOException {
        mayFail();
        step(what);
        change.run();
        step(what + ", and is done");
    }

    private void step(String what) {
        if (stepsToPowerCut > 0 && --stepsToPowerCut == 0) {
            cutPower();
            off = true;
            throw new PowerCut(what);
        }
        onStep.accept(what);
    }

    /** Fails at the rate of passing errors. Checkers ask {@link #exists} and {@link #sizeBytes} too, so those don't call it. */
    public void mayFail() throws IOException {
        requirePower();
        if (happens(passingErrorRate)) {
            throw new IOException(PASSING_ERROR);
        }
    }

    private void requireRoom() throws IOException {
        requirePower();
        if (freeBytes == 0) {
            throw new IOException(NO_ROOM);
        }
    }

    private void requirePower() {
        if (off) {
            throw new PowerCut("was off");
        }
    }

    private boolean happens(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
