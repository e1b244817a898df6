package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading on all cores gives what reading on one does. */
class ParallelRowsTest {
    private static final WantedFields FIELDS = new WantedFields(List.of("click_id", "ad_id"), List.of("source"));
    private static final List<String> ODD_CSV = List.of(
            "source,note,click_id,ad_id",
            "click_id,ad_id,source",
            "",
            "a,1,\"two\nlines\"",
            "a,1,C:\\temp",
            "a,1,\"open",
            "a,1,b,c,d,e",
            "a");
    private static final List<String> ODD_JSON =
            List.of("", "{\"click_id\":", "[1]", "{\"click_id\":\"a\",\"other\":1}");

    @TempDir
    Path folder;

    private record Recorder(List<String> heard) implements RowSource.Listener {
        @Override
        public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
            note(line, cells + " " + flaw);
        }

        @Override
        public void badRow(long line, String problem) {
            note(line, "bad: " + problem);
        }

        @Override
        public void ignored(String column) {
            note(0, "ignored: " + column);
        }

        @Override
        public void note(long line, String remark) {
            heard.add(line + " " + remark);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void allIsHeardInTheOrderOfTheFile(int seed) throws IOException {
        Random random = new Random(seed);
        boolean isCsv = seed > 1;
        List<String> odd = isCsv ? ODD_CSV : ODD_JSON;
        List<String> lines = new ArrayList<>(isCsv ? List.of("click_id,ad_id,source") : List.of());
        for (int row = 0; row < 50_000; row++) {
            lines.add(isCsv ? "c" + row + ",1,s" : "{\"click_id\":\"c" + row + "\"}");
            if (random.nextInt(300) == 0) {
                lines.add(odd.get(random.nextInt(odd.size())));
            }
        }
        Path file = Files.writeString(folder.resolve("rows"), String.join(seed == 2 ? "\r\n" : "\n", lines));
        List<String> alone = new ArrayList<>();
        List<String> together = new ArrayList<>();

        try (InputFile input = new InputFile(file, FIELDS, new FileOptions())) {
            input.read(new Recorder(alone));
        }
        readOnAllCores(file, together::add);

        assertThat(together).hasSizeGreaterThan(40_000).isEqualTo(alone);
    }

    @Test
    void theRowsAboveALineThatEndsTheReadingAreHeard() throws IOException {
        Path file = Files.writeString(folder.resolve("rows"), "click_id,ad_id\n" + "a,1\n".repeat(5000) + "a\\\nb,2\n");
        List<String> heard = new ArrayList<>();

        assertThatThrownBy(() -> readOnAllCores(file, heard::add)).hasMessageContaining("line 5002");

        assertThat(heard).hasSize(5000);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 200_000})
    void nothingIsDoneAfterAFailure(int rows) throws IOException {
        Path file = Files.writeString(folder.resolve("rows"), "click_id,ad_id\n" + "a,1\n".repeat(rows));
        List<String> heard = new ArrayList<>();
        Consumer<String> failing = row -> {
            if (heard.add(row) && heard.size() == 3) {
                throw new CompletionException(new IOException("a wrong token"));
            }
        };

        assertThatThrownBy(() -> readOnAllCores(file, failing)).hasRootCauseMessage("a wrong token");

        assertThat(heard).hasSize(3);
    }

    @Test
    void aRowOfAPipeIsHeardWhileTheNextIsHalfWritten() throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        CompletableFuture<?> reading = CompletableFuture.runAsync(
                () -> {
                    try {
                        readOnAllCores(pipe, heard::add);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                task -> Thread.ofPlatform().start(task));

        try (OutputStream writer = Files.newOutputStream(pipe)) {
            writer.write("click_id,ad_id\na,1\nb,".getBytes(StandardCharsets.UTF_8));
            assertThat(heard.poll(1, TimeUnit.MINUTES)).startsWith("2 ");
            writer.write("2\n".getBytes(StandardCharsets.UTF_8));
        }

        reading.join();
        assertThat(heard).singleElement().asString().startsWith("3 ");
    }

    private static void readOnAllCores(Path file, Consumer<String> heard) throws IOException {
        try (InputFile input = new InputFile(file, FIELDS, new FileOptions());
                ParallelRows<Recorder> rows = new ParallelRows<>(
                        () -> new Recorder(new ArrayList<>()), chunk -> chunk.heard.forEach(heard), () -> false)) {
            input.read(rows);
        }
    }
}
