package clickledger.cli.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Seeded files of known clicks, against what {@code import} makes of them. {@code -Dcsv.files=N} tries more. */
@Tag("slow")
class CsvPropertiesTest {
    private static final int FILES = Integer.getInteger("csv.files", 1000);
    private static final int ROWS = 20;
    private static final List<String> READ =
            List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros", "source");
    private static final String IN_IDS = "\\\\\"\"',;| ntN0a7";
    private static final String IN_TEXTS = IN_IDS + "\t\n\né\u2028";

    /** Each writes a value by the rules of the programs that it is named for. */
    enum Writer {
        EXCEL(Dialect.CSV, ",;\t|", ""),
        QUOTE_ALL(Dialect.CSV, ",;\t|", ""),
        CLICKHOUSE_TSV(Dialect.ESCAPED, "\t", "\\N"),
        POSTGRES_TEXT(Dialect.ESCAPED, "\t,|", "\\N"),
        MYSQL_OUTFILE(Dialect.ESCAPED, "\t,|", "\\N"),
        MYSQL_ENCLOSED(Dialect.QUOTED_ESCAPED, ",;", "\\N"),
        SPARK(Dialect.QUOTED_ESCAPED, ",\t", ""),
        PSQL_UNALIGNED(Dialect.RAW, "|\t", "");

        final Dialect dialect;
        final String separators;
        final String none;

        Writer(Dialect dialect, String separators, String none) {
            this.dialect = dialect;
            this.separators = separators;
            this.none = none;
        }

        String write(String value, String separator) {
            if (value.isEmpty()) {
                return none;
            }
            boolean needsQuotes = Stream.of(separator, "\"", "\n").anyMatch(value::contains);
            String doubled = '"' + value.replace("\"", "\"\"") + '"';
            String escaped = value.replace("\\", "\\\\");
            String enclosed = '"' + escaped.replace("\"", "\\\"") + '"';
            String lettered = escaped.replace("\n", "\\n").replace("\t", "\\t");
            return switch (this) {
                case EXCEL -> needsQuotes ? doubled : value;
                case QUOTE_ALL -> doubled;
                case CLICKHOUSE_TSV -> lettered.replace("'", "\\'");
                case POSTGRES_TEXT -> lettered.replace(separator, "\\" + separator);
                case MYSQL_OUTFILE -> escaped.replace("\n", "\\\n").replace(separator, "\\" + separator);
                case MYSQL_ENCLOSED -> enclosed.replace("\n", "\\\n");
                case SPARK -> needsQuotes ? enclosed : value;
                case PSQL_UNALIGNED -> value;
            };
        }
    }

    private record Result(int exitCode, List<Map<String, String>> clicks, String messages) {}

    @TempDir
    Path folder;

    private final CommandLine commands = Main.commandLine();

    @ParameterizedTest
    @EnumSource
    void aDialectIsReadExactlyIfItIsNamedAndElseNeverMisread(Writer writer) throws IOException {
        int readUnnamed = 0;
        for (int seed = 0; seed < FILES; seed++) {
            Random random = randomOf(seed);
            String separator = oneOf(random, writer.separators);
            String unwritable = writer.dialect == Dialect.RAW ? separator + "\n" : "";
            // Between commas, quotes always enclose a value unless the dialect is named.
            unwritable += writer.dialect == Dialect.ESCAPED && separator.equals(",") ? "\"" : "";
            List<String> columns = columns(random);
            List<Map<String, String>> clicks = clicks(random, unwritable);
            String file = Stream.concat(Stream.of(columns), clicks.stream().map(click -> values(click, columns)))
                    .map(row -> row.stream()
                            .map(value -> writer.write(value, separator))
                            .collect(joining(separator, "", "\n")))
                    .collect(joining());

            Result named = read(file, "--dialect=" + writer.dialect);
            Result unnamed = read(file);

            assertExactOrRefused(seed, file, clicks, named);
            if (writer.dialect.name().endsWith("ESCAPED") && unnamed.messages.contains("are read as ordinary text")) {
                // A source's escaped tabs and line breaks, and nothing else, are kept as they were written.
                unnamed.clicks.stream()
                        .filter(click -> !readPart(clicks).contains(click))
                        .forEach(click -> click.compute(
                                "source", (_, text) -> text.replace("\\t", "\t").replace("\\n", "\n")));
            }
            assertExactOrRefused(seed, file, clicks, unnamed);
            assertThat(named.messages.lines().filter(line -> line.contains("rows.txt:")))
                    .as("seed %d:%n%s", seed, file)
                    .allMatch(
                            line -> line.contains("runs over what look like more rows") || line.contains("is wrapped"));
            readUnnamed += unnamed.clicks.size();
        }
        assertThat(readUnnamed).as("rows that needed no --dialect").isGreaterThan(FILES);
    }

    /** The rows are joined with no quotes, and then padded as a script or a spreadsheet would. */
    @Test
    void noShiftedRowIsBilled() throws IOException {
        int billed = 0;
        for (int seed = 0; seed < 2 * FILES; seed++) {
            Random random = randomOf(seed);
            String separator = oneOf(random, ",,,;|\t");
            List<String> columns = columns(random);
            List<Map<String, String>> clicks = clicks(random, "\\\"\n").stream()
                    // A separator that ends the last value shifts nothing, and can't be told from padding.
                    .filter(click -> !click.get(columns.getLast()).matches("(?sU).*[" + separator + "]\\s*"))
                    .toList();
            List<String> lines = Stream.concat(
                            Stream.of(columns),
                            clicks.stream().map(click -> values(withCommas(random, click), columns)))
                    .map(row -> String.join(separator, row))
                    .toList();
            String file = padded(random, lines, separator);

            Result result = read(file, "--zone=UTC");

            if (file.lines().findFirst().orElseThrow().endsWith(separator)) {
                // A padded header is allowed where a shift can reach only the source.
                clicks = readPart(clicks);
                Stream.concat(clicks.stream(), result.clicks.stream()).forEach(click -> click.remove("source"));
            }
            assertExactOrRefused(seed, file, clicks, result);
            billed += result.clicks.size();
        }
        assertThat(billed).isGreaterThan(FILES * ROWS / 2);
    }

    @Test
    void paddingChangesNothingInTheUsualOrderOfColumnsNorOnTheUsersWord() throws IOException {
        for (int seed = 0; seed < FILES; seed++) {
            Random random = randomOf(seed);
            String separator = oneOf(random, ",;|\t");
            List<String> columns = columns(random);
            List<Map<String, String>> clicks = clicks(random, "\\\"\n" + separator);
            List<String> lines = Stream.concat(
                            Stream.of(columns), clicks.stream().map(click -> values(click, columns)))
                    .map(row -> String.join(separator, row))
                    .toList();
            String file = padded(random, lines, separator);

            Result result = columns.equals(READ) ? read(file) : read(file, "--padded");

            assertThat(result).as("seed %d:%n%s", seed, file).isEqualTo(new Result(0, readPart(clicks), ""));
        }
    }

    private static void assertExactOrRefused(int seed, String file, List<Map<String, String>> clicks, Result result) {
        String about = "seed " + seed + ":\n" + file + result.messages;
        List<Map<String, String>> misread = new ArrayList<>(result.clicks);
        readPart(clicks).forEach(misread::remove);
        assertThat(misread).as("%s", about).isEmpty();
        boolean isWhole = result.clicks.size() == clicks.size();
        assertThat(isWhole || (result.exitCode == 1 && result.messages.contains("rows.txt:")))
                .as("%s", about)
                .isTrue();
    }

    private static String padded(Random random, List<String> lines, String separator) {
        List<Integer> widths = lines.stream()
                .map(line -> line.length() - line.replace(separator, "").length())
                .toList();
        int style = random.nextInt(5);
        StringBuilder file = new StringBuilder();
        for (int i = 0; i < lines.size(); i++) {
            int extra = switch (style) {
                case 0 -> 0;
                case 1 -> 1;
                case 2 -> Math.min(i, 1);
                case 3 -> random.nextInt(3);
                default -> Collections.max(widths) - widths.get(i);
            };
            file.append(lines.get(i)).repeat(separator, extra).append('\n');
        }
        return file.toString();
    }

    /** The same click, perhaps with a comma that groups digits or starts a fraction. */
    private static Map<String, String> withCommas(Random random, Map<String, String> click) {
        Map<String, String> spelt = new HashMap<>(click);
        String number = List.of("advertiser_id", "ad_id", "cost_micros").get(random.nextInt(3));
        switch (random.nextInt(12)) {
            case 0 -> spelt.compute(number, (_, digits) -> digits + ",00");
            case 1 -> spelt.compute(number, (_, digits) -> String.format(Locale.US, "%,d", Long.parseLong(digits)));
            case 2 ->
                spelt.compute("event_time", (_, time) -> time.replace('.', ',').replace("Z", ""));
            case 3 ->
                spelt.compute("event_time", (_, time) -> Instant.parse(time).toEpochMilli() + ",5");
            default -> {}
        }
        return spelt;
    }

    private static List<String> columns(Random random) {
        List<String> columns = new ArrayList<>(READ);
        columns.addAll(List.of("campaign", "note").subList(0, random.nextInt(3)));
        if (random.nextBoolean()) {
            // A last column that is often empty hides the most.
            Collections.shuffle(columns.subList(0, columns.size() - random.nextInt(2)), random);
        }
        return columns;
    }

    private static List<Map<String, String>> clicks(Random random, String without) {
        return IntStream.range(0, ROWS)
                .mapToObj(row -> Map.of(
                        "click_id", text(random, "c" + row + "-", IN_IDS, without),
                        "advertiser_id", String.valueOf(1 + random.nextInt(4000)),
                        "ad_id", String.valueOf(1 + random.nextInt(3_000_000)),
                        "event_time",
                                Instant.ofEpochMilli(1799150403000L + random.nextInt(9999))
                                        .toString(),
                        "cost_micros", String.valueOf(random.nextInt(2_000_000)),
                        "source", random.nextBoolean() ? "" : text(random, "pub", IN_TEXTS, without),
                        "campaign", random.nextBoolean() ? "" : text(random, "", IN_TEXTS, without),
                        "note", random.nextBoolean() ? "" : text(random, "", IN_TEXTS, without)))
                .toList();
    }

    /** It has no space at its ends, since that is not kept. */
    private static String text(Random random, String start, String characters, String without) {
        if (random.nextInt(20) == 0 && !without.contains("\"")) {
            return '"' + start + (random.nextBoolean() ? "\"" : "");
        }
        return Stream.generate(() -> oneOf(random, characters))
                .filter(character -> !without.contains(character))
                .limit(random.nextInt(3) == 0 ? random.nextInt(6) : 0)
                .collect(joining("", start, ""))
                .trim();
    }

    private static String oneOf(Random random, String characters) {
        return String.valueOf(characters.charAt(random.nextInt(characters.length())));
    }

    /** The first draws of neighbouring seeds are alike. */
    private static Random randomOf(int seed) {
        return new Random(new Random(seed).nextLong());
    }

    private static List<String> values(Map<String, String> click, List<String> columns) {
        return columns.stream().map(click::get).toList();
    }

    private static List<Map<String, String>> readPart(List<Map<String, String>> clicks) {
        List<Map<String, String>> parts =
                clicks.stream().<Map<String, String>>map(HashMap::new).toList();
        parts.forEach(part -> part.keySet().retainAll(READ));
        return parts;
    }

    private Result read(String content, String... options) throws IOException {
        Path file = Files.writeString(folder.resolve("rows.txt"), content);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = commands.setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of("import", "--dry-run", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
        List<Map<String, String>> clicks = new ArrayList<>();
        for (String line : out.toString().lines().toList()) {
            JsonNode printed = JsonMapper.shared().readTree(line);
            Map<String, String> click = new HashMap<>();
            READ.forEach(field -> click.put(
                    field, printed.hasNonNull(field) ? printed.get(field).asString() : ""));
            clicks.add(click);
        }
        return new Result(exitCode, clicks, err.toString().replaceAll(".*rows.txt: ignoring .*\\R", ""));
    }
}
