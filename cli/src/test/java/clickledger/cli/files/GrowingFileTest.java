package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that is read while its last line is half written. */
@Tag("slow")
class GrowingFileTest {
    private static final String CLICKS = "click_id,advertiser_id,ad_id,event_time,cost_micros\n";
    private static final String CLICK = "c1,17,1,1799150403000,250000\n";

    /** @param start has one whole row */
    private record Log(String command, String start, String rest) {}

    private static final List<Log> LOGS = List.of(
            new Log("import", CLICKS + CLICK, "c2,17,1,1799150403000,250000\nc3,17,1,1799150403000,7\n"),
            new Log(
                    "backfill --name late",
                    "click_id;event_time;cost_micros;ad_id;advertiser_id;ccy\r\nc1;1799150403000;5;1;4211;USD\r\n",
                    "c2;1799150403000;5;1;4211;JPY\r\n"),
            new Log("void", "click_id\nc1\n", "c100\nc200\n"),
            new Log("void", "click_id,reason\nc1,bot\n", "c2,\"like \"\"x\"\"\nc9,Zürich\"\nc3,bot\n"),
            new Log("void", "{\"click_id\":\"c1\"}\n", "{\"click_id\":\"c2\",\"advertiser_id\":4211}\n"),
            new Log(
                    "credits send --kind pricing --reason why",
                    "credit_id,advertiser_id,amount_micros\na,17,8000\n",
                    "b,17,8000-\n"));

    @TempDir
    Path folder;

    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @ValueSource(strings = {"log", "log.gz"})
    void whereverAGrowingFileIsCutItGivesOnlyRowsOfTheWhole(String name) throws IOException {
        Random random = new Random(1);
        Path file = folder.resolve(name);
        for (Log log : LOGS) {
            Files.deleteIfExists(file);
            append(file, log.start + log.rest);
            List<String> whole = rows(log.command, file, () -> {});
            for (int cut : random.ints(8, 1, log.rest.length()).toArray()) {
                Files.delete(file);
                append(file, log.start + log.rest.substring(0, cut));

                // Only the time changes, as if the rest came just after the end was read.
                List<String> read =
                        rows(log.command, file, () -> touch(file, Instant.now().plusSeconds(1)));

                assertThat(read).as("%s cut at %d", log, cut).isNotEmpty().isSubsetOf(whole);
            }
        }
        assertThat(err.toString()).contains(name + ":3: it may be half written");
    }

    @Test
    void aFileThatStandsStillIsSentWholeAndAnUnendedValueIsNamed() {
        Path file = folder.resolve("log");
        append(file, CLICKS + CLICK + "c2,17,1,1799150403000,250");

        assertThat(rows("import", file, () -> {})).hasSize(2);
        assertThat(err.toString()).hasLineCount(1).contains("log:3: ", "cost_micros, '250'");
    }

    @Test
    void aWatchAwaitsTheNextWriteOnlyOfAFreshFile() throws IOException {
        Path file = Files.writeString(folder.resolve("log"), "c");
        touch(file, Instant.now().minus(FileWatch.QUIET));
        assertThat(new FileWatch(file, true).isChanging()).isFalse();

        touch(file, Instant.now().plusSeconds(3600));
        FileWatch watch = new FileWatch(file, true);
        CompletableFuture<Void> writing = CompletableFuture.runAsync(
                () -> append(file, "1"),
                CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, task -> new Thread(task).start()));
        assertThat(watch.isChanging()).isTrue();
        writing.join();
    }

    private List<String> rows(String command, Path file, Runnable onRow) {
        StringWriter out = new StringWriter() {
            @Override
            public void flush() {
                onRow.run();
            }
        };
        Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(command.split(" ")), Stream.of("--dry-run", file.toString()))
                        .toArray(String[]::new));
        return out.toString().lines().toList();
    }

    private static void touch(Path file, Instant time) {
        try {
            Files.setLastModifiedTime(file, FileTime.from(time));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void append(Path file, String text) {
        try (OutputStream stored = Files.newOutputStream(file, CREATE, APPEND);
                OutputStream out = file.toString().endsWith(".gz") ? new GZIPOutputStream(stored) : stored) {
            out.write(text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
