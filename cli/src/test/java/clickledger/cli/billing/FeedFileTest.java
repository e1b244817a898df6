package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedFileTest {
    private Path file;

    @BeforeEach
    void writeOneEntry(@TempDir Path folder) throws IOException {
        file = folder.resolve("entries.ndjson");
        try (FeedFile feed = open(file)) {
            feed.append(page("1"));
        }
    }

    @Test
    void goesOnAtTheStartOfAFileThatWasEmptied() throws IOException {
        try (FeedFile feed = open(file)) {
            Files.write(file, new byte[0]);
            feed.append(page("2"));
        }
        try (FeedFile feed = open(file)) {
            assertThat(feed.cursor()).isEqualTo("after 2");
            feed.append(page("3"));
        }
        assertThat(Files.readString(file)).isEqualTo(line("2") + line("3"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void goesOnInANewFileAfterARename(boolean createdForIt) throws IOException {
        Path rotated = file.resolveSibling("entries.1");
        try (FeedFile feed = open(file)) {
            Files.move(file, rotated);
            if (createdForIt) {
                Files.createFile(file);
            }
            feed.append(page("2"));
        }
        open(file).close();
        assertThat(Files.readString(rotated)).isEqualTo(line("1"));
        assertThat(Files.readString(file)).isEqualTo(line("2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"entry_id\":\"2\"}\n{\"ent", "{\"entry_id\":\"2\0\0\0", "\0\0\0"})
    void cutsOffWhatACrashLeft(String tail) throws IOException {
        try (FeedFile feed = open(file)) {
            crashAfterWriting(feed, "2");
        }
        Files.writeString(file, line("1") + tail);
        open(file).close();
        assertThat(Files.readString(file)).isEqualTo(line("1"));

        // An earlier release's mark doesn't say whether a page was under way.
        Path mark = file.resolveSibling("entries.ndjson.cursor");
        Files.writeString(mark, Files.readString(mark).replace(",\"writing\":null", ""));
        Files.writeString(file, tail, APPEND);
        open(file).close();
        assertThat(Files.readString(file)).isEqualTo(line("1"));
    }

    @Test
    void leavesAloneEntriesThatWereJoinedOnWithNoCrash() throws IOException {
        Files.writeString(file, line("0"), APPEND);

        assertThatThrownBy(() -> open(file).close()).hasMessageContaining("something else has changed");
        assertThat(Files.readString(file)).isEqualTo(line("1") + line("0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesAloneARotatedFileThatIsPutBack(boolean afterACrash) throws IOException {
        Path rotated = file.resolveSibling("entries.1");
        try (FeedFile feed = open(file)) {
            Files.move(file, rotated);
            feed.append(new FeedFile.Page(new byte[0], "after 1", true));
            if (afterACrash) {
                crashAfterWriting(feed, "2");
            }
        }
        Files.move(rotated, file, REPLACE_EXISTING);

        assertThatThrownBy(() -> open(file).close()).hasMessageContaining("something else has changed");
        assertThat(Files.readString(file)).isEqualTo(line("1"));
    }

    @Test
    void aMarkThatWasWrittenByHandEmptiesNoFile() throws IOException {
        Files.writeString(file.resolveSibling("entries.ndjson.cursor"), "{\"cursor\": \"after 1\", \"bytes\": 0}");

        assertThatThrownBy(() -> open(file).close()).hasMessageContaining("something else has changed");
        assertThat(Files.readString(file)).isEqualTo(line("1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"entry_id\":\"1\"}\nmy notes\n", "{\"entry_id\":\"8\"}\n{\"entry_id\":\"9\"}\n"})
    void leavesAloneWhatItDidNotWrite(String content) throws IOException {
        try (FeedFile feed = open(file)) {
            Files.writeString(file, content);
            assertThatThrownBy(() -> feed.append(page("2"))).hasMessageContaining("something else has changed");
        }
        assertThatThrownBy(() -> open(file)).hasMessageContaining("something else has changed");
        assertThat(Files.readString(file)).isEqualTo(content);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cutsOffWhatACrashLeftInAFileThatWasRenamedSince(boolean inItsFirstPage) throws IOException {
        Path rotated = file.resolveSibling("entries.1");
        try (FeedFile feed = open(file)) {
            if (inItsFirstPage) {
                Files.delete(file);
            }
            crashAfterWriting(feed, "2");
        }
        Files.move(file, rotated);

        try (FeedFile feed = open(file)) {
            assertThat(feed.cursor()).isEqualTo("after 1");
            feed.append(page("2"));
        }
        assertThat(Files.readString(rotated)).isEqualTo(inItsFirstPage ? "" : line("1"));
        assertThat(Files.readString(file)).isEqualTo(line("2"));
    }

    @Test
    void goesOnAfterAFileWasRenamedBetweenTwoPages() throws IOException {
        Path rotated = Files.move(file, file.resolveSibling("entries.1"));

        try (FeedFile feed = open(file)) {
            assertThat(feed.cursor()).isEqualTo("after 1");
            feed.append(page("2"));
        }
        assertThat(Files.readString(rotated)).isEqualTo(line("1"));
        assertThat(Files.readString(file)).isEqualTo(line("2"));
    }

    @Test
    void takesNoOtherFileOfThatLengthForOneThatIsGone() throws IOException {
        Files.writeString(file.resolveSibling("entries.1"), line("0"));
        Files.delete(file);

        assertThatThrownBy(() -> open(file)).hasMessageContaining("is shorter than");
    }

    @Test
    void saysWhereToCutAFileThatWasMovedOutOfReachAfterACrash() throws IOException {
        try (FeedFile feed = open(file)) {
            crashAfterWriting(feed, "2");
        }
        Files.move(file, Files.createDirectory(file.resolveSibling("old")).resolve("entries.1"));

        assertThatThrownBy(() -> open(file))
                .hasMessageContaining("first " + line("1").length() + " bytes");
    }

    @Test
    void saysWhereToCutACopyThatWasTakenAfterACrashInTheFirstPage(@TempDir Path folder) throws IOException {
        Path fresh = folder.resolve("entries");
        try (FeedFile feed = open(fresh)) {
            crashAfterWriting(feed, "1");
        }
        Files.copy(fresh, folder.resolve("entries.1"));
        Files.write(fresh, new byte[0]);

        assertThatThrownBy(() -> open(fresh).close()).hasMessageContaining("first 0 bytes");
    }

    @Test
    void saysWhereToCutACopyThatWasTakenAfterACrashAtTheFirstByte(@TempDir Path folder) throws IOException {
        Path fresh = crashAtTheFirstByte(folder, "{");
        Files.copy(fresh, folder.resolve("entries.1"));
        Files.write(fresh, new byte[0]);

        assertThatThrownBy(() -> open(fresh).close()).hasMessageContaining("first 0 bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{"})
    void goesOnAfterACrashAtTheFirstByteWithNoRotation(String written, @TempDir Path folder) throws IOException {
        Path fresh = crashAtTheFirstByte(folder, written);

        try (FeedFile feed = open(fresh)) {
            feed.append(page("1"));
        }

        assertThat(Files.readString(fresh)).isEqualTo(line("1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"ent", "{\"entry_id\":\"2", "{\"entry_id\":\"2\"}\n"})
    void leavesAloneEntriesThatWereJoinedOnAfterACrash(String left) throws IOException {
        try (FeedFile feed = open(file)) {
            crashAfterWriting(feed, "2");
        }
        String joined = line("1") + left + line("0");
        Files.writeString(file, joined);

        assertThatThrownBy(() -> open(file).close())
                .hasMessageContaining("something else has changed")
                .hasMessageContaining("past its first " + line("1").length() + " bytes may then come again");
        assertThat(Files.readString(file)).isEqualTo(joined);
    }

    @Test
    void leavesAloneARotatedFileThatHasTheKeyOfADeletedOne() throws IOException {
        try (FeedFile feed = open(file)) {
            Files.delete(file);
            crashAfterWriting(feed, "2");
        }
        Path unpacked = Files.writeString(Files.move(file, file.resolveSibling("entries.1")), line("1"));

        assertThatThrownBy(() -> open(file).close()).hasMessageContaining("was taken away");
        assertThat(Files.readString(unpacked)).isEqualTo(line("1"));
    }

    @Test
    void cutsOffAFirstPageThatAnEarlierReleaseLeft() throws IOException {
        Files.writeString(
                file.resolveSibling("entries.ndjson.cursor"), "{\"cursor\":\"after 1\",\"bytes\":0,\"checksum\":0}");
        Files.writeString(file, line("3") + line("2") + "{\"ent");

        try (FeedFile feed = open(file)) {
            feed.append(page("2"));
        }

        assertThat(Files.readString(file)).isEqualTo(line("2"));
    }

    /** Its feed has the entries 1 to 3, one to a page. */
    private static FeedFile open(Path file) throws IOException {
        return FeedFile.open(file, cursor -> {
            int next = cursor == null ? 1 : Integer.parseInt(cursor.substring("after ".length())) + 1;
            return new FeedFile.Page(page(Integer.toString(next)).lines(), "after " + next, next == 3);
        });
    }

    /** Leaves a file and its mark as they are just before or after the first byte is stored. */
    private static Path crashAtTheFirstByte(Path folder, String written) throws IOException {
        FileTime created = FileTime.fromMillis(1_000_000);
        Path fresh = Files.setLastModifiedTime(Files.createFile(folder.resolve("entries")), created);
        try (FeedFile feed = open(fresh)) {
            crashAfterWriting(feed, "1");
        }
        Path mark = folder.resolve("entries.cursor");
        Files.writeString(mark, Files.readString(mark).replace("\"begun\":true", "\"begun\":false"));
        Files.writeString(fresh, written);
        return written.isEmpty() ? Files.setLastModifiedTime(fresh, created) : fresh;
    }

    /** A page with no cursor fails between its entries and its mark. */
    private static void crashAfterWriting(FeedFile feed, String entryId) {
        FeedFile.Page page = new FeedFile.Page(line(entryId).getBytes(UTF_8), null, false);
        assertThatThrownBy(() -> feed.append(page)).isInstanceOf(RuntimeException.class);
    }

    private static String line(String entryId) {
        return "{\"entry_id\":\"" + entryId + "\"}\n";
    }

    private static FeedFile.Page page(String entryId) {
        return new FeedFile.Page(line(entryId).getBytes(UTF_8), "after " + entryId, false);
    }
}
