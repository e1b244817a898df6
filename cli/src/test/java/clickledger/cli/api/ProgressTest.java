package clickledger.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private final List<String> lines = new ArrayList<>();
    private long nowS = 7;
    private final Progress progress = new Progress("rows", lines::add, () -> nowS * 1_000_000_000);

    @Test
    void isSilentAtFirstAndThenTellsWhatIsLeft() {
        progress.expect(5_000_000);
        progress.add(200_000);
        nowS += 2;
        progress.add(1_000_000, "3 bad");
        progress.add(1);

        assertThat(lines).containsExactly("1,200,000 of 5,000,000 rows (24%), 600,000 a second, 7 s left; 3 bad");
    }

    @Test
    void showsALineAMinuteOnceItHasRunForLong() {
        for (int second = 0; second < 36_000; second++) {
            nowS++;
            progress.add(10);
        }

        assertThat(lines).hasSizeBetween(600, 650).allMatch(line -> line.endsWith(" rows, 10 a second"));
    }
}
