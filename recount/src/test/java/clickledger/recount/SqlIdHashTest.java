package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlIdHashTest {
    /** If a new DuckDB hashes in another way, the quick recount would look in the indexes for the wrong keys. */
    @Test
    void isTheHashOfTheSqlAtEveryLength(@TempDir Path folder) {
        Random random = new Random(1);
        try (Database database = new Database(TestArchive.LIMITS, folder)) {
            database.execute(Database.script("rules")
                    .lines()
                    .filter(line -> line.contains("MACRO hash_of"))
                    .findAny()
                    .orElseThrow());
            StringBuilder id = new StringBuilder();
            while (id.length() < 140) {
                id.append(random.nextInt(20) == 0 ? 'é' : (char) random.nextInt('a', 'z'));
                byte[] among = ("before" + id + "and after").getBytes(UTF_8);

                assertThat(SqlIdHash.of(among, 6, among.length - 15))
                        .isEqualTo(database.number("SELECT hash_of('" + id + "')"));
            }
        }
    }
}
