package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A file of feed entries, and beside it a mark: the feed's cursor and the file's length at that cursor. Whatever lies
 * past the mark was cut short by a crash, and is fetched again. So the file has each entry exactly once.
 */
final class FeedFile implements AutoCloseable {
    private final Path markFile;
    private final FileChannel entries;
    private Mark mark;

    record Mark(@Nullable String cursor, long bytes) {}

    private FeedFile(Path markFile, FileChannel entries, Mark mark) {
        this.markFile = markFile;
        this.entries = entries;
        this.mark = mark;
    }

    static FeedFile open(Path file) throws IOException {
        Path markFile = file.toAbsolutePath().resolveSibling(file.getFileName() + ".cursor");
        FileChannel entries = FileChannel.open(file, CREATE, WRITE);
        try {
            if (entries.tryLock() == null) {
                throw new IOException("another process is writing " + file);
            }
            boolean resumed = Files.exists(markFile);
            if (!resumed && entries.size() > 0) {
                throw new IOException(file + " is not empty, and there is no " + markFile + " to resume it from");
            }
            Mark mark = resumed
                    ? JsonMapper.shared().readValue(Files.readAllBytes(markFile), Mark.class)
                    : new Mark(null, 0);
            if (entries.size() < mark.bytes()) {
                throw new IOException(
                        file + " is shorter than " + markFile + " says; to go on in a new file, set bytes to 0 there");
            }
            entries.truncate(mark.bytes()).position(mark.bytes());
            FeedFile opened = new FeedFile(markFile, entries, mark);
            opened.moveMark(mark.cursor());
            return opened;
        } catch (IOException | RuntimeException e) {
            entries.close();
            throw e;
        }
    }

    @Nullable
    String cursor() {
        return mark.cursor();
    }

    void append(JsonNode page) throws IOException {
        StringBuilder lines = new StringBuilder();
        page.get("entries").forEach(entry -> lines.append(entry).append('\n'));
        for (ByteBuffer bytes = UTF_8.encode(lines.toString()); bytes.hasRemaining(); ) {
            entries.write(bytes);
        }
        entries.force(true);
        moveMark(page.get("next_cursor").stringValue());
    }

    private void moveMark(@Nullable String cursor) throws IOException {
        mark = new Mark(cursor, entries.position());
        Durable.replace(markFile, JsonMapper.shared().writeValueAsBytes(mark));
    }

    @Override
    public void close() throws IOException {
        entries.close();
    }
}
