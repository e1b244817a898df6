package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import clickledger.server.http.Mutator;
import clickledger.server.http.Problem;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever body the scanner takes, Jackson alone makes the same of it. */
@Tag("slow")
class ItemScannerTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 60_000);

    private static final List<String> ODD_VALUES = List.of(
            "null",
            "true",
            "false",
            "0",
            "-0",
            "-7",
            "007",
            "1.0",
            "1e3",
            "2E-2",
            "1.",
            "1e",
            "-",
            "+1",
            "nul",
            "truer",
            "999999999999999999",
            "9223372036854775807",
            "9223372036854775808",
            "1" + "0".repeat(1_200),
            "\"\"",
            "\"12\"",
            "\"usd\"",
            "\"void\"",
            "\"a\\/b\"",
            "\"\\u00e9\\n\"",
            "\"\\ud83d\"",
            "\"\\u12g4\"",
            "\"\\x\"",
            "\"é한😀\"",
            "\"\u007f\"",
            "\"\t\"",
            "\"" + "x".repeat(128) + "\"",
            "\"" + "x".repeat(129) + "\"",
            "\"" + "x".repeat(70_000) + "\"",
            "\"2027-01-05T12:00:03\"",
            "[]",
            "{}",
            "[1,]",
            "[,1]",
            "{\"a\":1,}",
            "{\"a\"}",
            "[1 2]",
            "[}",
            "{\"é\":1}",
            "[".repeat(15) + "]".repeat(15),
            "[".repeat(70) + "]".repeat(70));

    private static final List<String> UNKNOWN_FIELDS = List.of(
            "\"agent\":\"Mozilla\\/5.0 (é; \\\"x\\\")\"",
            "\"geo\": {\"lat\": -1.5e1, \"tags\": [\"a\", null, true, {}]}",
            "\"click_id_old\":3",
            "\"\":false",
            "\"sourc\":0");

    private static final DeclaredNames DECLARED = DeclaredNames.of("agent,geo,click_id_old,?,sourc", List.of());

    private static final List<String> FORMS = """
            {"click_id":"%1$s","advertiser_id":%2$s,"ad_id":%3$s,"event_time":%4$s,"cost_micros":%6$s,"source":"%7$s"}
            {"event_time": "%5$s", "source": "%7$s", "cost_micros": %6$s, "ad_id": "%3$s", "advertiser_id": "%2$s", "click_id": "%1$s"}
            { "currency":"usd","event_time":"%4$s","click_id":"%1$s","a field with a long name":[%2$s],"source":null,"advertiser_id":%2$s,"ad_id":%3$s,"cost_micros":%6$s }
            """.lines().toList();

    @Test
    void usualBodiesNeedNoParser() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            Case usual = new Case(random, 0);
            assertThat(usual.isScanned(usual.body)).as("seed %d", seed).isTrue();
            ParsedBatch<?> batch = usual.newBatch();
            BatchParser.parse(Bytes.of(usual.body), usual.format, batch);
            assertThat(batch.invalid()).as("seed %d", seed).isEmpty();
            usual.compare(usual.body, seed);
        }
    }

    @Test
    void oddAndDamagedBodiesGiveWhatJacksonGives() {
        int scanned = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            Case odd = new Case(random, seed % 2 == 0 ? 0.1 / (1 + seed % 3) : 0);
            byte[] body = switch (seed % 8) {
                case 1 -> Arrays.copyOf(odd.body, random.nextInt(odd.body.length));
                case 2, 3, 5, 7 -> Mutator.damage(odd.body, random);
                default -> odd.body;
            };
            odd.isScanned(odd.body);
            odd.compare(body, seed);
            scanned += odd.isScanned(body) ? 1 : 0;
        }
        assertThat(scanned).isBetween(SEEDS / 5, SEEDS * 4 / 5);
    }

    @Test
    void aLearnedLayoutTakesEveryUsualValue() {
        Random random = new Random(1);
        for (String form : FORMS) {
            KnownLayouts layouts = learned(form);
            for (int i = 0; i < 2_000; i++) {
                String click = click(form, random);
                JsonBytes json = new JsonBytes(Bytes.of(click.getBytes(UTF_8)).withSlack(), true);

                assertThat(new ClickReader("USD", layouts).readByLayout(json, 0))
                        .as(click)
                        .isEqualTo(click.length());
                compareLines(click.getBytes(UTF_8), layouts);
            }
        }
    }

    @Test
    void aClickThatNearlyFitsALayoutGivesWhatJacksonGives() {
        byte[] marks = "0123456789012345-+.:TtZz\"\\ ,}eE\n\0\u007fé".getBytes(UTF_8);
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            String form = FORMS.get(seed % FORMS.size());
            String text = click(form, random);
            ByteArrayList click = new ByteArrayList(text.getBytes(UTF_8));
            for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
                int at = random.nextBoolean()
                        ? random.nextInt(click.size())
                        : text.indexOf("event_time") + 12 + random.nextInt(36);
                byte mark = marks[random.nextInt(marks.length)];
                switch (random.nextInt(6)) {
                    case 0 -> click.removeByte(at);
                    case 1 -> click.add(at, mark);
                    default -> click.set(at, mark);
                }
            }
            compareLines(click.toByteArray(), learned(form));
        }
    }

    @Test
    void aLayoutKeepsToEveryLimit() {
        List<String> values = new ArrayList<>(ODD_VALUES);
        for (long limit : new long[] {
            100_000_000_000L, 253_402_300_799_999L, 1_000_000_000_000L, 10_000_000, 10_000_000_000_000_000L
        }) {
            values.addAll(List.of("" + (limit - 1), "" + limit, "" + (limit + 1)));
        }
        values.addAll(List.of("9999999999999999999", "18446744073709551617", "100000000000000000000001"));
        for (String time : List.of(
                "2028-02-29T00:00:00Z",
                "2027-02-29T00:00:00Z",
                "2027-04-31T00:00:00Z",
                "2016-12-31T23:59:60Z",
                "2027-01-05T24:00:00Z",
                "2099-12-31T23:59:59.9999999999-00:00",
                "2000-01-01T00:00:00+14:59",
                "2027-01-05T00:00:00-00:30",
                "2027-01-05T00:00:00-00:00",
                "2027-01-05T00:00:00+19:00",
                "1970-01-01T00:00:01Z")) {
            values.add('"' + time + '"');
        }
        for (String form : FORMS) {
            KnownLayouts layouts = learned(form);
            String click = click(form, new Random(1));
            for (Matcher value = Pattern.compile("\": ?(\"[^\"]*\"|\\w+)").matcher(click); value.find(); ) {
                for (String other : values) {
                    compareLines(
                            (click.substring(0, value.start(1)) + other + click.substring(value.end())).getBytes(UTF_8),
                            layouts);
                }
            }
        }
    }

    @Test
    void aLayoutOfSeveralLinesIsNotUsedForLines() {
        KnownLayouts layouts = new KnownLayouts();
        byte[] click =
                click(FORMS.getFirst(), new Random(1)).replace(",", ",\n").getBytes(UTF_8);
        BatchParser.parse(Bytes.of(click), BodyFormat.JSON, clicks(layouts));

        compareLines(click, layouts);
    }

    private static KnownLayouts learned(String form) {
        KnownLayouts layouts = new KnownLayouts();
        BatchParser.parse(Bytes.of(click(form, new Random(0)).getBytes(UTF_8)), BodyFormat.NDJSON, clicks(layouts));
        return layouts;
    }

    private static String click(String form, Random random) {
        OffsetDateTime time = Instant.ofEpochSecond(
                        random.nextLong(1_000_000_000, 4_000_000_000L), random.nextInt(1_000_000_000))
                .atOffset(ZoneOffset.ofTotalSeconds(random.nextBoolean() ? 0 : 900 * random.nextInt(-56, 57)));
        int digits = random.nextInt(10);
        return form.formatted(
                random.nextBoolean()
                        ? new UUID(random.nextLong(), random.nextLong())
                        : "x".repeat(random.nextInt(1, 129)),
                1 + (random.nextLong(Long.MAX_VALUE) >> random.nextInt(63)),
                1 + random.nextLong(Long.MAX_VALUE),
                time.toInstant().toEpochMilli(),
                time.format(DateTimeFormatter.ofPattern(
                        "uuuu-MM-dd'T'HH:mm:ss" + (digits == 0 ? "" : "." + "S".repeat(digits)) + "XXX")),
                random.nextLong(1_000_000_000_000L) >> random.nextInt(42),
                "s".repeat(random.nextInt(129)));
    }

    private static ParsedBatch<ClickPart> clicks(KnownLayouts layouts) {
        return new ParsedBatch<>(new ClickReader("USD", layouts), ShardMap.initial(3, 1), 0);
    }

    private static void compareLines(byte[] body, KnownLayouts layouts) {
        assertThat(Case.outcome(clicks(layouts), batch -> BatchParser.parse(Bytes.of(body), BodyFormat.NDJSON, batch)))
                .as(() -> new String(body, UTF_8))
                .isEqualTo(Case.outcome(
                        clicks(layouts),
                        batch -> BatchParser.parseByJackson(Bytes.of(body), BodyFormat.NDJSON, batch)));
    }

    private static final class Case {
        final Random random;
        final boolean verdicts;
        final BodyFormat format;
        final byte[] body;

        /** Chooses an item's order and blanks. Most items start it from the same seed, and so share a layout. */
        private final Random layout = new Random(0);

        private final long layoutSeed;

        /** Each reading of a body adds to them, so that later ones take even its first click by a layout. */
        private final KnownLayouts layouts = new KnownLayouts();

        Case(Random random, double oddShare) {
            this.random = random;
            layoutSeed = random.nextLong();
            verdicts = random.nextInt(4) == 0;
            format = random.nextBoolean() ? BodyFormat.JSON : BodyFormat.NDJSON;
            List<String> items = Stream.generate(() -> item(oddShare))
                    .limit(random.nextInt(1, 7))
                    .toList();
            String text = format == BodyFormat.NDJSON
                    ? String.join(pick(List.of("\n", "\r\n", "\r", " \n\n")), items) + pick(List.of("", "\n"))
                    : items.size() == 1 && random.nextBoolean()
                            ? items.getFirst()
                            : "[" + blank() + String.join(blank() + "," + blank(), items) + blank() + "]";
            body = (blank() + text + blank()).getBytes(UTF_8);
        }

        ParsedBatch<?> newBatch() {
            return verdicts
                    ? new ParsedBatch<>(new VerdictReader("test", DECLARED), ShardMap.initial(3, 1), 0)
                    : new ParsedBatch<>(new ClickReader("USD", layouts), ShardMap.initial(3, 1), 0);
        }

        boolean isScanned(byte[] bytes) {
            return ItemScanner.scan(Bytes.of(bytes), 0, format, newBatch());
        }

        /** Behind the body its array holds nothing, or the rest of the body that it was made from. */
        void compare(byte[] bytes, int seed) {
            byte[] array = Arrays.copyOf(body, Math.max(body.length, bytes.length) + Bytes.SLACK);
            System.arraycopy(bytes, 0, array, 0, bytes.length);
            List<Object> expected =
                    outcome(newBatch(), batch -> BatchParser.parseByJackson(Bytes.of(bytes), format, batch));
            for (Bytes given : List.of(Bytes.of(bytes), new Bytes(array, bytes.length))) {
                assertThat(outcome(newBatch(), batch -> BatchParser.parse(given, format, batch)))
                        .as("seed %d", seed)
                        .isEqualTo(expected);
            }
        }

        private static ByteBuffer checkedRows(ClickPart clicks) {
            StoreAttempts message = ClickPart.join(List.of(clicks));
            assertThat(message.digest()).isEqualTo(EntryDigest.of(new AttemptRows(message.rows())));
            return ByteBuffer.wrap(message.rows());
        }

        static List<Object> outcome(ParsedBatch<?> batch, Consumer<ParsedBatch<?>> parse) {
            try {
                parse.accept(batch);
            } catch (Problem problem) {
                return List.of(problem.detail());
            }
            List<Object> outcome = new ArrayList<>(List.of(batch.items(), batch.invalid()));
            for (ParsedBatch.Routed<? extends ItemGroup> routed : batch.parts()) {
                ItemGroup part = routed.part();
                outcome.add(routed.shard());
                outcome.add(
                        IntStream.range(0, part.items()).mapToObj(part::indexOf).toList());
                outcome.add(
                        part instanceof ClickPart clicks
                                ? checkedRows(clicks)
                                : VerdictPart.join(List.of((VerdictPart) part)));
            }
            return outcome;
        }

        private String item(double oddShare) {
            layout.setSeed(random.nextInt(5) == 0 ? random.nextLong() : layoutSeed);
            Map<String, String> values = new TreeMap<>();
            values.put(
                    "click_id",
                    '"'
                            + (random.nextBoolean()
                                    ? new UUID(random.nextLong(), random.nextLong()).toString()
                                    : "c}, " + random.nextInt(99))
                            + '"');
            values.put("advertiser_id", id());
            values.put(
                    "event_time",
                    pick(List.of("1799150400123", "\"2027-01-05T21:00:03.120+09:00\"", "\"1799150400123\"")));
            if (verdicts) {
                values.putAll(Map.of("verdict_id", "\"v-1\"", "action", "\"void\"", "public_reason", "\"b\\u00f6t\""));
            } else {
                values.putAll(Map.of(
                        "ad_id",
                        id(),
                        "cost_micros",
                        "" + (random.nextLong(1_000_000_000_000L) >> random.nextInt(42))));
                values.put("source", pick(List.of("\"pub-7\"", "\"püb\"", "null", "\"\"")));
                values.put("currency", pick(List.of("\"usd\"", "null")));
            }
            List<String> fields = new ArrayList<>();
            values.forEach((name, value) -> {
                for (int copies = random.nextDouble() < oddShare / 4 ? random.nextInt(3) : 1; copies > 0; copies--) {
                    fields.add('"' + name + '"' + blank() + ":" + blank()
                            + (random.nextDouble() < oddShare ? pick(ODD_VALUES) : value));
                }
            });
            fields.add(
                    random.nextDouble() < 3 * oddShare
                            ? pick(List.of("\"other\":", "\"ad\\u005fid\":")) + pick(ODD_VALUES)
                            : UNKNOWN_FIELDS.get(layout.nextInt(UNKNOWN_FIELDS.size())));
            Collections.shuffle(fields, layout);
            return "{" + blank() + String.join(blank() + "," + blank(), fields) + blank() + "}";
        }

        private String id() {
            long id = 1 + (random.nextLong(Long.MAX_VALUE) >> random.nextInt(63));
            return random.nextBoolean() ? "" + id : "\"" + id + "\"";
        }

        private String blank() {
            List<String> blanks =
                    List.of("", "", "", "", " ", " ".repeat(11), format == BodyFormat.JSON ? "\r\n\t" : "\t ");
            return blanks.get(layout.nextInt(blanks.size()));
        }

        private String pick(List<String> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
