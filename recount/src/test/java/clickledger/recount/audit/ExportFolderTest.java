package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.recount.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFolderTest {
    private static final String FILE = "click-0/attempts-1.parquet";
    private static final String ROWS = "rows";

    @TempDir
    Path shared;

    @Test
    void linksToANeighboursFileAndOutlivesIt() throws IOException {
        assertThat(export(1)).isFalse();
        assertThat(export(2)).isTrue();
        assertThat(Files.isSameFile(file(1), file(2))).isTrue();
        Files.delete(file(1));
        assertThat(file(2)).hasContent(ROWS);
    }

    @Test
    void passesOverNeighboursWhoseCopyIsDamagedOrNoFile() throws IOException {
        for (int day = 1; day <= 4; day++) {
            export(day);
        }
        Files.delete(file(4));
        Files.writeString(file(4), "rots");
        Files.delete(file(3));
        Files.createDirectory(file(3));
        Files.delete(file(2));
        Files.createSymbolicLink(file(2), file(1));

        assertThat(export(5)).isTrue();
        assertThat(Files.isSymbolicLink(file(5))).isFalse();
        assertThat(file(5)).hasContent(ROWS);
        assertThat(file(4)).hasContent("rots");
    }

    @Test
    void mendsADamagedFileAndThenTheExportsThatSharedIt() throws IOException {
        export(1);
        export(2);
        Files.writeString(file(1), "rots");

        assertThat(export(2)).isFalse();
        assertThat(file(2)).hasContent(ROWS);
        assertThat(export(1)).isTrue();
        assertThat(file(1)).hasContent(ROWS);
    }

    @Test
    void finishesWhatAKilledRunLeft() throws IOException {
        try (ExportFolder folder = open(1)) {
            folder.add(FILE, ROWS.getBytes(UTF_8), Hashing.of(ROWS.getBytes(UTF_8)));
        }
        assertThat(folder(1).resolve("SHA256SUMS")).doesNotExist();
        Path left = Files.createDirectories(folder(1).resolve(".unfinished/recount-7"));
        Files.writeString(left.resolve("draft-1"), "ro");
        Files.createFile(left.resolveSibling("lock"));

        assertThat(export(1)).isTrue();
        assertThat(folder(1).toFile().list()).containsExactlyInAnyOrder("seal.json", "click-0", "SHA256SUMS");
        assertThat(folder(1).resolve("SHA256SUMS"))
                .hasContent(Hashing.of(ROWS) + "  " + FILE + "\n" + Hashing.of("seal 1") + "  seal.json\n");
    }

    @Test
    void leavesAForeignFileAloneAndNamesIt() throws IOException {
        open(1).close();
        Path notes = Files.writeString(folder(1).resolve("notes.txt"), "mine");
        assertThatThrownBy(() -> export(1)).hasMessageStartingWith(notes + " is no part of the export");
        assertThat(notes).hasContent("mine");
        assertThat(folder(1).resolve("SHA256SUMS")).doesNotExist();
    }

    @Test
    void writesNothingToAFolderThatIsNotItsOwn() throws IOException {
        Files.writeString(Files.createDirectory(folder(1)).resolve("SHA256SUMS"), "mine");
        assertThatThrownBy(() -> open(1)).hasMessageContaining("is not empty");
        assertThat(folder(1).toFile().list()).containsExactly("SHA256SUMS");

        export(2);
        Files.move(folder(2), folder(3));
        assertThatThrownBy(() -> open(3)).hasMessageContaining("is not this period's seal");
        assertThat(folder(3).resolve("seal.json")).hasContent("seal 2");
        assertThatThrownBy(() -> new SharedFolder(folder(3)).exportOf(period(4)))
                .hasMessageContaining("is an export itself");
    }

    @Test
    void letsOneRunAtATimeWriteAnExport() throws IOException {
        try (ExportFolder first = open(1)) {
            assertThatThrownBy(() -> open(1)).hasMessageContaining("another export is being written");
            first.add(FILE, ROWS.getBytes(UTF_8), Hashing.of(ROWS.getBytes(UTF_8)));
            assertThat(export(2)).isTrue();
            assertThat(first.finish()).isEqualTo(3);
        }
    }

    @Test
    void refusesANameOutsideTheFolder() throws IOException {
        try (ExportFolder folder = open(1)) {
            assertThatThrownBy(() -> folder.reuse("click-0/../../x.parquet", ""))
                    .hasMessageContaining("not a name");
        }
    }

    @Test
    void aSharedFolderStandsForItsExportsAndNothingElse() throws IOException {
        export(10);
        export(9);
        Files.createDirectory(shared.resolve("2027-02-31"));
        Files.createFile(shared.resolve("2027-01-11"));
        assertThat(SharedFolder.exportsAt(shared)).isEqualTo(List.of(folder(9), folder(10)));
        assertThat(SharedFolder.exportsAt(folder(9))).isEqualTo(List.of(folder(9)));
    }

    /** Says whether the file was at hand. */
    private boolean export(int day) throws IOException {
        try (ExportFolder folder = open(day)) {
            boolean reused = folder.reuse(FILE, Hashing.of(ROWS));
            if (!reused) {
                folder.add(FILE, ROWS.getBytes(UTF_8), Hashing.of(ROWS.getBytes(UTF_8)));
            }
            folder.finish();
            return reused;
        }
    }

    private ExportFolder open(int day) throws IOException {
        return new ExportFolder(
                folder(day), ("seal " + day).getBytes(UTF_8), new SharedFolder(shared).neighboursOf(period(day)));
    }

    private Path file(int day) throws IOException {
        return folder(day).resolve(FILE);
    }

    private Path folder(int day) throws IOException {
        return new SharedFolder(shared).exportOf(period(day));
    }

    private static LocalDate period(int day) {
        return LocalDate.of(2027, 1, day);
    }
}
