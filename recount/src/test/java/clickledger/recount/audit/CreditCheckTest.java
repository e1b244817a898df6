package clickledger.recount.audit;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.recount.Database;
import clickledger.recount.Limits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CreditCheckTest {
    @Test
    void anIdMayComeAgainOnlyWithNoAmount(@TempDir Path folder) {
        assertThatNoException().isThrownBy(() -> checkRepeatOf(0, folder));
        assertThatThrownBy(() -> checkRepeatOf(-5, folder)).hasMessageContaining("repeats an earlier credit_id");
    }

    private static void checkRepeatOf(long micros, Path folder) {
        Path file = folder.resolve(micros + ".parquet");
        try (Database database = new Database(new Limits(1, 128 << 20, 0), folder.resolve("spill"))) {
            database.execute(
                    "COPY (FROM (VALUES (1, 'a', 5), (2, 'a', %d)) t(number, credit_id, amount_micros)) TO '%s'"
                            .formatted(micros, file));
            CreditCheck.checkIdsDiffer(List.of(file), database);
        }
    }
}
