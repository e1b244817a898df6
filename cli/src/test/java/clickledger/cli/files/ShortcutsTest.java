package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cli.files.CsvSplitter.Line;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The quick ways to read ordinary values must agree with the general ones. */
class ShortcutsTest {
    private final Random random = new Random(1);

    @Test
    void aUsualTimeMeansWhatItDoesWithSlashes() {
        for (Times times : List.of(new Times(null, null), new Times(null, ZoneId.of("Europe/Berlin")))) {
            for (int i = 0; i < 20_000; i++) {
                String day = any(
                        "2027-01-05",
                        "2027-03-28",
                        "2027-10-31",
                        "2027-02-29",
                        "2028-02-29",
                        "1969-12-31",
                        "2027-13-01");
                String time = any("T", " ")
                        + any("00:00:00", "02:30:07", "23:59:59", "23:59:60", "24:00:00", "12:60:00")
                        + any("", ".5", ".05", ".999", ".0009", ".123456789", ".9999999999")
                        + any("", "Z", "+00", "-00:00", "-03", "+05:30", "-00:30", "+18:00", "+18:01", "+24", "+01:60");

                assertThat(meaning(times, day + time))
                        .as(day + time)
                        .isEqualTo(meaning(times, day.replace('-', '/') + time));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void linesAreTheSameIfTheTextComesOneCharacterAtATime(Dialect dialect) throws IOException {
        for (int i = 0; i < 2_000; i++) {
            StringBuilder text = new StringBuilder();
            while (text.length() < 60) {
                text.append(any("abc", "n", "N", "é€", ",", ",\"", "\",", "\"", "\\", " ", "\n", "\r\n", "\r"));
            }
            Reader trickle = new StringReader(text.toString()) {
                @Override
                public int read(char[] into, int offset, int length) throws IOException {
                    return super.read(into, offset, 1);
                }
            };

            assertThat(lines(new StringReader(text.toString()), dialect)).isEqualTo(lines(trickle, dialect));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aPlainLineIsSplitAsAnyOther(Dialect dialect) throws IOException {
        int plainLines = 0;
        for (int i = 0; i < 2_000; i++) {
            StringBuilder text = new StringBuilder();
            while (text.length() < 60) {
                text.append(any("abc", "é€", ",", ",", " ", "\t", "\n", "\r\n", any("\r", "\"", "\\", "\0")));
            }
            List<Line> lines = new ArrayList<>();
            Reader inPieces = new StringReader(text.toString()) {
                @Override
                public int read(char[] into, int offset, int length) throws IOException {
                    return super.read(into, offset, 1 + random.nextInt(30));
                }
            };
            CsvSplitter splitter = new CsvSplitter(inPieces, ',', dialect, 1);
            while (splitter.hasNext()) {
                CsvSplitter.PlainLines plain = splitter.nextPlain(_ -> true);
                if (plain == null) {
                    lines.add(splitter.next(3));
                } else {
                    plainLines++;
                    plain.forEach(lines::add);
                }
            }

            assertThat(lines).isEqualTo(lines(new StringReader(text.toString()), dialect));
        }
        assertThat(plainLines).isGreaterThan(1_000);
    }

    @Test
    void plainDigitsAreReadUpToTheLargestLong() {
        assertThat(number("000")).isZero();
        assertThat(number("9223372036854775807")).isEqualTo(Long.MAX_VALUE);
        assertThatThrownBy(() -> number("9223372036854775808")).hasMessageContaining("too large");
        assertThatThrownBy(() -> number("18446744073709551617")).hasMessageContaining("too large");
        assertThatThrownBy(() -> number("+")).hasMessageContaining("not a whole number");
    }

    @Test
    void fieldsAreFoundAmongMoreNamesThanAreRemembered() {
        WantedFields fields = new WantedFields(List.of("click_id"), List.of());
        for (int i = 0; i < 3_000; i++) {
            assertThat(fields.named("note " + i)).isNull();
            assertThat(fields.named("Click ID")).isEqualTo("click_id");
        }
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static String meaning(Times times, String text) {
        try {
            return times.parse("event_time", text).toString();
        } catch (BadRow bad) {
            return String.valueOf(bad.getMessage()).replace('/', '-');
        }
    }

    private static long number(String text) {
        return new InputRow(Map.of("ad_id", new Cell(text, Cell.Form.PLAIN)), new Times(null, null), true)
                .wholeNumber("ad_id");
    }

    private static List<Line> lines(Reader text, Dialect dialect) throws IOException {
        List<Line> lines = new ArrayList<>();
        for (CsvSplitter splitter = new CsvSplitter(text, ',', dialect, 1); splitter.hasNext(); ) {
            lines.add(splitter.next(3));
        }
        return lines;
    }
}
