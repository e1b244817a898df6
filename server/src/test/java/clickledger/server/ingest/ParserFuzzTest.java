package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import clickledger.server.http.Mutator;
import clickledger.server.http.Problem;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Seeded damage to bodies. Whatever the bytes, no sound item is lost or moved, and none is misread. */
class ParserFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 20_000);
    private static final int ITEMS = 5;

    @Test
    void aDamagedLineCostsOnlyItself() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<Attempt> attempts = attempts(random);
            int damaged = 1 + random.nextInt(ITEMS - 1);
            List<byte[]> lines = render(attempts, damaged, random);
            byte[] line = lines.get(damaged);
            String text = new String(line, ISO_8859_1);
            if (text.contains("\n") || text.contains("\r") || text.isBlank()) {
                continue;
            }
            Parsed parsed = Parsed.of(join("", lines, "\n", "\n"), BodyFormat.NDJSON);
            check(parsed, attempts, damaged, line, seed);
        }
    }

    @Test
    void aDamagedElementCostsOnlyItselfOrTheBodyIsRefused() {
        int answered = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<Attempt> attempts = attempts(random);
            int damaged = random.nextInt(ITEMS);
            List<byte[]> elements = render(attempts, damaged, random);
            try {
                Parsed parsed = Parsed.of(join("[", elements, ",", "]"), BodyFormat.JSON);
                // Damage may also turn one element into several, which the client would count as we do.
                if (parsed.items() <= ITEMS) {
                    check(parsed, attempts, damaged, elements.get(damaged), seed);
                    answered++;
                }
            } catch (Problem problem) {
                assertThat(problem.status()).as("seed %d", seed).isEqualTo(400);
            }
        }
        assertThat(answered).isGreaterThan(SEEDS / 3);
    }

    @Test
    void damagedVerdictsAreAnsweredOrRefused() {
        byte[] sound = """
                {"verdict_id":"v-1","click_id":"c","action":"void","reason":"é","event_time":"2027-01-05T12:00:03.120+09:00"}
                """.getBytes(UTF_8);
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            ParsedBatch<VerdictPart> batch =
                    new ParsedBatch<>(new VerdictReader("test", DeclaredNames.NONE), ShardMap.initial(3, 1), 0);
            try {
                BatchParser.parse(
                        Bytes.of(Mutator.damage(sound, random)),
                        seed % 2 == 0 ? BodyFormat.JSON : BodyFormat.NDJSON,
                        batch);
                int kept = batch.parts().stream()
                        .mapToInt(routed -> routed.part().items())
                        .sum();
                assertThat(kept + batch.invalid().size()).as("seed %d", seed).isEqualTo(batch.items());
            } catch (Problem problem) {
                assertThat(problem.status()).as("seed %d", seed).isEqualTo(400);
            }
        }
    }

    private static void check(Parsed parsed, List<Attempt> attempts, int damaged, byte[] item, int seed) {
        assertThat(parsed.items()).as("seed %d", seed).isEqualTo(ITEMS);
        for (int i = 0; i < ITEMS; i++) {
            if (i != damaged) {
                assertThat(parsed.attempts().get(i)).as("seed %d", seed).isEqualTo(attempts.get(i));
            } else if (!parsed.faults().containsKey(i)) {
                assertThat(parsed.attempts().get(i)).as("seed %d", seed).isEqualTo(readPlainly(item));
            }
        }
    }

    /** With a tree and the JDK's own parsers. */
    private static Attempt readPlainly(byte[] item) {
        JsonNode json = JsonMapper.shared().readTree(item);
        String time = json.get("event_time").asString();
        return new Attempt(
                json.get("click_id").stringValue(),
                Long.parseLong(json.get("advertiser_id").asString()),
                Long.parseLong(json.get("ad_id").asString()),
                time.matches("\\d+")
                        ? Long.parseLong(time)
                        : OffsetDateTime.parse(time.toUpperCase(Locale.ROOT)
                                        .replace(' ', 'T')
                                        .replaceFirst("(\\.\\d{3})\\d+", "$1"))
                                .toInstant()
                                .toEpochMilli(),
                json.get("cost_micros").longValue(),
                json.hasNonNull("source") ? json.get("source").stringValue() : null);
    }

    private static List<Attempt> attempts(Random random) {
        List<Attempt> attempts = new ArrayList<>();
        for (int i = 0; i < ITEMS; i++) {
            attempts.add(new Attempt(
                    random.nextBoolean() ? new UUID(random.nextLong(), random.nextLong()).toString() : "c],{" + i,
                    1 + (random.nextLong(Long.MAX_VALUE) >> random.nextInt(63)),
                    1 + random.nextInt(5_000),
                    1_799_150_400_000L + random.nextInt(),
                    random.nextLong(1_000_000_000_001L) >> random.nextInt(40),
                    random.nextBoolean() ? null : "püb-" + i));
        }
        return attempts;
    }

    private static List<byte[]> render(List<Attempt> attempts, int damaged, Random random) {
        List<byte[]> items = new ArrayList<>();
        for (Attempt attempt : attempts) {
            OffsetDateTime time = Instant.ofEpochMilli(attempt.eventTimeMs())
                    .atOffset(ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 56)));
            String timeText = "\"" + DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time) + "\"";
            List<String> fields = new ArrayList<>(List.of(
                    "\"click_id\":\"" + attempt.clickId() + "\"",
                    "\"advertiser_id\": \"" + attempt.advertiserId() + "\"",
                    "\"ad_id\":" + attempt.adId(),
                    "\"event_time\":" + (random.nextBoolean() ? timeText : Long.toString(attempt.eventTimeMs())),
                    "\"cost_micros\":" + attempt.costMicros(),
                    attempt.source() == null ? "\"other\":[{},1.5]" : "\"source\":\"" + attempt.source() + "\""));
            Collections.shuffle(fields, random);
            byte[] item = ("{" + String.join(",", fields) + "}").getBytes(UTF_8);
            items.add(items.size() == damaged ? Mutator.damage(item, random) : item);
        }
        return items;
    }

    private static byte[] join(String start, List<byte[]> items, String between, String end) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int i = 0; i < items.size(); i++) {
            body.writeBytes((i == 0 ? start : between).getBytes(UTF_8));
            body.writeBytes(items.get(i));
        }
        body.writeBytes(end.getBytes(UTF_8));
        return body.toByteArray();
    }
}
