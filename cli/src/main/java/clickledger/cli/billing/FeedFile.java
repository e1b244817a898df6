package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import clickledger.server.billing.FeedRoute;
import clickledger.storage.disk.Durable;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A file of feed entries, and beside it a mark: the feed's cursor and the file's length at that cursor. While a page is
 * written the mark says so, and what a crash leaves of that page is cut off and fetched again. So the file has each entry exactly once.
 *
 * <p>While it is open, the file may be rotated by emptying or renaming it. The entries then go on in a new one. If it
 * is renamed after a crash, what lies past the mark is cut off there.
 */
final class FeedFile implements AutoCloseable {
    private static final String ENTRY_START = "{\"entry_id\":";
    private static final Pattern ENTRY_ID = Pattern.compile("\"entry_id\":\"([^\"{\0]+)\"");
    private static final int CHECKED_BYTES = 1024;

    private final Path file;
    private final Path markFile;
    private final Pages pages;
    private Opened opened;
    private Mark mark;

    /** The feed. */
    interface Pages {
        Page after(@Nullable String cursor);
    }

    /** {@code lines} are its entries as NDJSON. */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(byte[] lines, @Nullable String nextCursor, boolean caughtUp) {}

    /**
     * @param checksum of the last bytes before the mark, to tell this file from another; may be left out
     * @param writing set for as long as there may be entries past the mark
     */
    record Mark(
            @Nullable String cursor,
            long bytes,
            @Nullable Long checksum,
            @Nullable Writing writing) {}

    /**
     * @param fileKey stays with the file when that is renamed
     * @param from where the page starts. Users change the mark's own length, so it is repeated here
     * @param begun whether a file's first byte was stored, so that an empty file must have been emptied since
     * @param modifiedMs the file's time before the page, which shows the same of a byte that the mark has not told of yet
     */
    record Writing(
            String fileKey,
            long from,
            boolean begun,
            @Nullable Long modifiedMs) {}

    /** Appending leaves no hole of NULs if the file is emptied just before a write, but can't be combined with reading. */
    private record Opened(
            FileChannel writer,
            FileChannel reader,
            @Nullable Object key) implements AutoCloseable {
        static Opened at(Path file) throws IOException {
            FileChannel writer = FileChannel.open(file, CREATE, APPEND);
            try {
                if (writer.tryLock() == null) {
                    throw new IOException("another process is writing " + file);
                }
                return new Opened(writer, FileChannel.open(file), keyOf(file));
            } catch (IOException | RuntimeException e) {
                writer.close();
                throw e;
            }
        }

        /** Null unless it looks like what an interrupted {@link #append} leaves. A power loss may turn some of it into NULs. */
        @Nullable
        Set<String> entryIdsOfPageAt(long start) throws IOException {
            // Not closed, since closing any channel of a file ends this process's lock on it.
            BufferedReader tail = new BufferedReader(Channels.newReader(reader.position(start), ISO_8859_1));
            Set<String> ids = new HashSet<>();
            int lines = 0;
            for (String line = tail.readLine(); line != null; line = tail.readLine()) {
                String written = line.split("\0", 2)[0];
                if (++lines > FeedRoute.MAX_COLUMN_ROWS
                        || !(written.startsWith(ENTRY_START) || ENTRY_START.startsWith(written))) {
                    return null;
                }
                ENTRY_ID.matcher(line).results().forEach(id -> ids.add(id.group(1)));
            }
            return ids;
        }

        void store(ByteBuffer bytes) throws IOException {
            while (bytes.hasRemaining()) {
                writer.write(bytes);
            }
            writer.force(true);
        }

        void cutTo(long bytes) throws IOException {
            writer.truncate(bytes);
            writer.force(true);
        }

        @Override
        public void close() throws IOException {
            try (reader) {
                writer.close();
            }
        }
    }

    private FeedFile(Path file, Pages pages) throws IOException {
        this.pages = pages;
        this.file = file;
        markFile = file.toAbsolutePath().resolveSibling(file.getFileName() + ".cursor");
        mark = new Mark(null, 0, null, null);
        opened = Opened.at(file);
    }

    static FeedFile open(Path file, Pages pages) throws IOException {
        FeedFile feed = new FeedFile(file, pages);
        try {
            feed.resume();
            return feed;
        } catch (IOException | RuntimeException e) {
            feed.close();
            throw e;
        }
    }

    @Nullable
    String cursor() {
        return mark.cursor();
    }

    void append(Page page) throws IOException {
        followRotation();
        if (page.lines().length > 0) {
            write(ByteBuffer.wrap(page.lines()));
        }
        moveMark(Objects.requireNonNull(page.nextCursor()));
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }

    private void write(ByteBuffer page) throws IOException {
        long modifiedMs = modifiedMs();
        markWriting(mark.bytes() > 0, modifiedMs);
        try {
            if (mark.bytes() == 0) {
                opened.store(page.slice(0, 1));
                page.position(1);
                markWriting(true, modifiedMs);
            }
            opened.store(page);
        } catch (IOException failure) {
            // A full disk invites a rotation, which may put the file out of reach.
            try {
                opened.cutTo(mark.bytes());
                moveMark(mark.cursor());
            } catch (IOException too) {
                failure.addSuppressed(too);
            }
            throw failure;
        }
    }

    private void markWriting(boolean begun, long modifiedMs) throws IOException {
        Writing writing = new Writing(String.valueOf(opened.key), mark.bytes(), begun, modifiedMs);
        save(new Mark(mark.cursor(), mark.bytes(), mark.checksum(), writing));
    }

    private void resume() throws IOException {
        long size = opened.writer.size();
        boolean isOfEarlierRelease = false;
        if (Files.exists(markFile)) {
            JsonNode saved = JsonMapper.shared().readTree(Files.readAllBytes(markFile));
            mark = JsonMapper.shared().treeToValue(saved, Mark.class);
            isOfEarlierRelease = !saved.has("writing");
        } else if (size > 0) {
            throw new IOException(file + " is not empty, and there is no " + markFile + " to resume it from");
        }
        Writing writing = mark.writing();
        if (writing != null && size == 0 && !isUntouched(writing)) {
            cutRenamedFile(writing);
        } else if (size < mark.bytes()) {
            if (size > 0 || !hasWholeRenamedFile()) {
                throw new IOException(file + " is shorter than " + markFile + " says; to go on in a new file, "
                        + howToGoOn(mark.bytes()));
            }
        } else {
            boolean sameFile = mark.bytes() == 0
                    || mark.checksum() == null
                    || mark.checksum() == checksumAt(opened.reader, mark.bytes());
            boolean mayBeUnfinished = writing != null || isOfEarlierRelease;
            if (!sameFile || (size > mark.bytes() && !(mayBeUnfinished && comesAgain(opened, mark.bytes())))) {
                throw changedByAnother();
            }
            opened.cutTo(mark.bytes());
        }
        moveMark(mark.cursor());
    }

    /** Whether a file ends in one page, and the feed has all its entries after the cursor. Nothing else may be cut off. */
    private boolean comesAgain(Opened cut, long from) throws IOException {
        long size = cut.writer.size();
        Set<String> missing = cut.entryIdsOfPageAt(from);
        if (missing == null) {
            return false;
        }
        String cursor = mark.cursor();
        boolean caughtUp = false;
        while (!missing.isEmpty() && !caughtUp) {
            Page page = pages.after(cursor);
            ENTRY_ID.matcher(new String(page.lines(), ISO_8859_1)).results().forEach(id -> missing.remove(id.group(1)));
            cursor = page.nextCursor();
            caughtUp = page.caughtUp();
        }
        return missing.isEmpty() && cut.writer.size() == size;
    }

    private boolean isUntouched(Writing writing) throws IOException {
        return !writing.begun()
                && writing.fileKey().equals(String.valueOf(opened.key))
                && (writing.modifiedMs() == null || writing.modifiedMs() == modifiedMs());
    }

    /** It is 0 if the file was renamed a moment ago, which its key shows. */
    private long modifiedMs() {
        return file.toFile().lastModified();
    }

    private void cutRenamedFile(Writing writing) throws IOException {
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(markFile.getParent())) {
            for (Path sibling : siblings) {
                // The key of a file that was deleted may have passed to any other.
                if (writing.fileKey().equals(String.valueOf(keyOf(sibling)))
                        && !sibling.endsWith(file.getFileName())
                        && Files.isRegularFile(sibling)
                        && Files.size(sibling) >= Math.max(writing.from(), writing.begun() ? 1 : 0)) {
                    try (Opened renamed = Opened.at(sibling)) {
                        if (Objects.equals(mark.checksum(), checksumAt(renamed.reader, writing.from()))
                                && comesAgain(renamed, writing.from())) {
                            renamed.cutTo(writing.from());
                            return;
                        }
                    }
                }
            }
        }
        throw new IOException(file + " was taken away with an unfinished page at its end, which will come again;"
                + " to go on in a new file, " + howToGoOn(writing.from()));
    }

    /** Whether a file in its folder ends just where the mark says, so that nothing is lost or left to cut off. */
    private boolean hasWholeRenamedFile() throws IOException {
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(markFile.getParent(), Files::isRegularFile)) {
            for (Path sibling : siblings) {
                if (sibling.toFile().length() == mark.bytes() && Files.isReadable(sibling)) {
                    try (FileChannel renamed = FileChannel.open(sibling)) {
                        if (Objects.equals(mark.checksum(), checksumAt(renamed, mark.bytes()))) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    private static long checksumAt(FileChannel reader, long end) throws IOException {
        ByteBuffer last = ByteBuffer.allocate((int) Math.min(CHECKED_BYTES, end));
        reader.read(last, end - last.capacity());
        CRC32C checksum = new CRC32C();
        checksum.update(last.flip());
        return checksum.getValue();
    }

    private String howToGoOn(long wholeBytes) {
        return "keep only the first " + wholeBytes + " bytes of the old one, and set bytes to 0"
                + (mark.writing() == null ? "" : " and writing to null") + " in " + markFile;
    }

    private void followRotation() throws IOException {
        boolean renamed = !Objects.equals(keyOf(file), opened.key);
        if (renamed) {
            opened.close();
            opened = Opened.at(file);
        }
        long size = opened.writer.size();
        if (size == 0 && mark.bytes() > 0) {
            moveMark(mark.cursor());
        } else if (size != (renamed ? 0 : mark.bytes())) {
            throw changedByAnother();
        }
    }

    private void moveMark(@Nullable String cursor) throws IOException {
        long size = opened.writer.size();
        save(new Mark(cursor, size, checksumAt(opened.reader, size), null));
    }

    private void save(Mark next) throws IOException {
        mark = next;
        Durable.replace(markFile, JsonMapper.shared().writeValueAsBytes(mark));
    }

    private IOException changedByAnother() {
        return new IOException("something else has changed " + file
                + ", so it is left as it is; to go on in a new file," + " move it away and set bytes to 0 in "
                + markFile + ". Entries past its first " + mark.bytes() + " bytes may then come again");
    }

    private static @Nullable Object keyOf(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
