package clickledger.storage.disk;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of immutable files, of which a bounded number are open at a time in the whole process. */
public final class DiskFileStore implements FileStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFileStore.class);
    private static final String DRAFT_SUFFIX = ".draft";
    /** The names that {@link #draftOf} gives, and no others, since the folder may hold somebody's files. */
    private static final Pattern DRAFT = Pattern.compile(".*\\..{8}(-.{4}){3}-.{12}" + Pattern.quote(DRAFT_SUFFIX));

    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    /** Large reads go in pieces, because the JDK keeps a native buffer of the largest read for each thread. */
    private static final int MAX_READ_BYTES = 1 << 20;

    /** An open file that has moved to a cold folder still takes up its old space. */
    private static final Duration IDLE_FILE_CLOSES = Duration.ofMinutes(5);

    /** Shared by all folders, since one page of a ledger's years reads thousands of files while most folders need few. */
    private static final Cache<OpenFile, Opened> OPEN = Caffeine.newBuilder()
            .maximumSize(Descriptors.FOR_CACHED_FILES)
            .expireAfterAccess(IDLE_FILE_CLOSES)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .<OpenFile, Opened>removalListener(
                    (_, opened, _) -> Objects.requireNonNull(opened).close())
            .build();

    private record OpenFile(DiskFileStore store, String name) {}

    /** The cache opens and closes under its locks, which must never wait for a cold disk. So a cold file is opened by its reader. */
    private record Opened(CompletableFuture<FileChannel> channel, boolean cold) {
        void close() {
            var _ = channel.thenAcceptAsync(DiskFileStore::closeChannel, cold ? ColdCalls::later : Runnable::run);
        }
    }

    private final Path directory;

    private final Path drafts;
    private final DraftFile.Syncer syncer;

    /** Tells a reader that lost a race with {@link #delete} from one whose file went missing. */
    private final Cache<String, Boolean> justDeleted =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

    private final AtomicLong readNumbers = new AtomicLong();
    private final Set<Long> runningReads = ConcurrentHashMap.newKeySet();

    /** Creates the folder if need be, and discards files that an earlier process left unfinished. */
    public DiskFileStore(Path directory) {
        this(directory, directory);
    }

    /** With the unfinished files in a folder of their own on the same disk, the other is not read. */
    public DiskFileStore(Path directory, Path drafts) {
        this(directory, drafts, WriteThrottle::take);
    }

    /** For a folder on another disk than the logs. The data disk's large files must not wait for that one. */
    public static DiskFileStore unthrottled(Path directory, Path drafts) {
        return new DiskFileStore(directory, drafts, WriteThrottle.Piece::write);
    }

    private DiskFileStore(Path directory, Path drafts, DraftFile.Syncer syncer) {
        this.syncer = syncer;
        this.directory = directory;
        this.drafts = drafts;
        try {
            Durable.createDirectories(directory);
            Durable.createDirectories(drafts);
            for (String name : names(drafts, DiskFileStore::isDraft)) {
                Files.deleteIfExists(drafts.resolve(name));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + directory, e);
        }
    }

    public Path directory() {
        return directory;
    }

    @Override
    public Sink create(String name) {
        return create(name, path -> new DraftFile.Cached(path, syncer));
    }

    @Override
    public Sink createUncached(String name) {
        return create(name, DraftFile.Uncached::new);
    }

    /** Gives a finished file of the same disk a second name here. A cold file is its own replica's to delete, so it is refused. */
    public void link(String name, Path existing) throws IOException {
        Path draft = Files.createLink(draftOf(drafts.resolve(path(name).getFileName())), existing);
        if (Files.isSymbolicLink(draft)) {
            Files.delete(draft);
            throw new IOException(existing + " is in a cold folder");
        }
        Durable.move(draft, path(name));
        // A rename between two names of one file leaves both.
        Files.deleteIfExists(draft);
        justDeleted.invalidate(name);
        forget(name);
    }

    private Sink create(String name, DraftFile.Opener opener) {
        try {
            return new DiskSink(opener, draftOf(drafts.resolve(path(name).getFileName())), path(name), () -> {
                justDeleted.invalidate(name);

                forget(name);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + path(name), e);
        }
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        OpenFile file = new OpenFile(this, name);
        for (int done = 0; done < length; ) {
            Opened opened = OPEN.get(file, _ -> watched(() -> open(name)));
            try {
                ByteBuffer piece = ByteBuffer.wrap(into, offset + done, Math.min(length - done, MAX_READ_BYTES));
                int read = opened.cold()
                        ? readCold(name, opened, piece, position + done)
                        : readHot(opened, piece, position + done);
                if (read < 0) {
                    throw new DamagedFileException(name, "it is too short");
                }
                done += read;
            } catch (ColdCalls.NoAnswerException e) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "cannot read " + name + ": " + e.getMessage());
            } catch (ClosedByInterruptException | InterruptedIOException e) {
                throw new UncheckedIOException(e);
            } catch (ClosedChannelException _) {
                OPEN.asMap().remove(file, opened);
            } catch (IOException e) {
                throw new DamagedFileException(name, e.toString());
            }
        }
    }

    /** A number for the oldest read that has not returned, but for those of cold files. */
    public OptionalLong oldestRead() {
        return runningReads.stream().mapToLong(Long::longValue).min();
    }

    /** Makes the next read open the file anew, so that it notices one that was removed or replaced from outside. */
    public void forget(String name) {
        OPEN.invalidate(new OpenFile(this, name));
    }

    @Override
    public List<String> list() {
        return names(directory, DiskFileStore::isFinished);
    }

    @Override
    public boolean exists(String name) {
        try {
            Files.readAttributes(path(name), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot tell whether there is " + path(name), e);
        }
    }

    static boolean isDraft(String name) {
        return DRAFT.matcher(name).matches();
    }

    static boolean isFinished(String name) {
        return !name.startsWith(".") && !name.endsWith(DRAFT_SUFFIX);
    }

    private static List<String> names(Path directory, Predicate<String> wanted) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(wanted)
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory, e);
        }
    }

    @Override
    public void delete(String name) {
        justDeleted.put(name, true);
        try {
            FileNames.alone(path(name), () -> {
                if (Files.isSymbolicLink(path(name)) && !ColdLinks.isUnvouched(path(name))) {
                    freeCold(directory.resolve(Files.readSymbolicLink(path(name))));
                }
                return Files.deleteIfExists(path(name));
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path(name), e);
        }
        forget(name);
    }

    /** Without its link a cold file only takes space, so a cold disk that is read-only or hangs must stop no replica. */
    private static void freeCold(Path file) {
        try {
            ColdCalls.impatiently(() -> ColdCalls.call(() -> Files.deleteIfExists(file)));
        } catch (IOException e) {
            LOG.warn("{} is no longer needed, but could not be deleted: {}", file, e.toString());
        }
    }

    @Override
    public void close() {
        OPEN.asMap().keySet().removeIf(file -> file.store().equals(this));
    }

    public static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + DRAFT_SUFFIX);
    }

    private Path path(String name) {
        return directory.resolve(requireFileName(name));
    }

    public static String requireFileName(String name) {
        if (!FILE_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("not a file name: " + name);
        }
        return name;
    }

    private Opened open(String name) {
        return Files.isSymbolicLink(path(name))
                ? new Opened(new CompletableFuture<>(), true)
                : new Opened(CompletableFuture.completedFuture(openChannel(name)), false);
    }

    private interface Access<T, E extends Exception> {
        T run() throws E;
    }

    private <T, E extends Exception> T watched(Access<T, E> access) throws E {
        Long number = readNumbers.incrementAndGet();
        runningReads.add(number);
        try {
            return access.run();
        } finally {
            runningReads.remove(number);
        }
    }

    private int readHot(Opened opened, ByteBuffer into, long position) throws IOException {
        return watched(() -> opened.channel().join().read(into, position));
    }

    private int readCold(String name, Opened opened, ByteBuffer into, long position) throws IOException {
        ByteBuffer own = ByteBuffer.allocate(into.remaining());
        int read = ColdCalls.call(() -> {
            if (!opened.channel().isDone()) {
                FileChannel channel = openChannel(name);
                if (!opened.channel().complete(channel)) {
                    channel.close();
                }
            }
            return opened.channel().join().read(own, position);
        });
        into.put(own.flip());
        return read;
    }

    private FileChannel openChannel(String name) {
        try {
            return FileChannel.open(path(name));
        } catch (NoSuchFileException _) {
            throw justDeleted.getIfPresent(name) == null
                    ? new DamagedFileException(name, "it is missing")
                    : new Refusal(Refusal.Code.UNAVAILABLE, name + " was retired while it was being read");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + path(name), e);
        }
    }

    private static void closeChannel(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
