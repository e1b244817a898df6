package clickledger.server.ingest;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.AttemptBlock;
import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import clickledger.blocks.ClickRow;
import clickledger.blocks.MalformedBodyException;
import clickledger.blocks.PackedBody;
import clickledger.blocks.PackedBodyWriter;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.Problem;
import clickledger.server.http.TestClient;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Packed clicks against the same clicks as JSON. */
class PackedClicksTest {
    private static final int ROUNDS = Integer.getInteger("packed.rounds", 1);
    private static final int HEAD_BYTES = 9;
    private static final String UUID_TEXT = "123e4567-e89b-42d3-a456-426614174000";
    private static final long[] EDGES = {
        0,
        1,
        -1,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        99_999_999_999L,
        100_000_000_000L,
        1_000_000_000_000L,
        1_000_000_000_001L,
        253_402_300_799_999L,
        253_402_300_800_000L,
        1L << 56,
        1L << 57
    };
    private static final List<String> ODD_TEXTS = List.of(
            "\"", "\\", "\n", "\0", "\u001f", " ", "~", "\u007f", "\u0080", "é", "\uFFFF", "\uD83D\uDE00", UUID_TEXT);
    private static final List<String> ODD_JSON = List.of(
            "{}",
            "{",
            "{}{}",
            TestClient.click("json"),
            TestClient.click("euro").replace("}", ",\"ccy\":\"EUR\"}"));

    private final Random random = new Random(60);

    sealed interface Item {
        String json();
    }

    private record Json(String json) implements Item {}

    record Click(String id, long[] numbers, String source, String currency) implements Item {
        static Click sound(String id, String source) {
            return new Click(id, new long[] {17, 4211, NOW_MS, 250_000}, source, null);
        }

        @Override
        public String json() {
            Map<String, Object> fields = new LinkedHashMap<>();
            fields.put("click_id", id);
            fields.put("advertiser_id", numbers[0]);
            fields.put("ad_id", numbers[1]);
            fields.put("event_time", numbers[2]);
            fields.put("cost_micros", numbers[3]);
            fields.put("source", source);
            fields.put("currency", currency);
            return JsonMapper.shared().writeValueAsString(fields);
        }

        ClickRow row() {
            ClickRow row = new ClickRow();
            row.texts = (id + (source == null ? "" : source)).getBytes(UTF_8);
            row.idLength = row.sourceStart = id.getBytes(UTF_8).length;
            row.sourceLength = source == null ? AttemptBlock.NO_SOURCE : row.texts.length - row.idLength;
            row.advertiserId = numbers[0];
            row.adId = numbers[1];
            row.eventTimeMs = numbers[2];
            row.costMicros = numbers[3];
            row.currency = currency == null ? ClickRow.NO_CURRENCY : ClickRow.currencyOf(currency);
            return row;
        }
    }

    @Test
    void eachItemIsReadAsItsJsonWouldBe() {
        int sound = 0;
        int faulty = 0;
        for (int round = 0; round < 1500 * ROUNDS; round++) {
            List<Item> items = items(round % 20 == 0 ? 700 : 12);
            Parsed packed = Parsed.ofPacked(pack(items));

            assertThat(packed).isEqualTo(Parsed.of(lines(items), BodyFormat.NDJSON));
            sound += packed.attempts().size();
            faulty += packed.faults().size();
        }
        assertThat(Math.min(sound, faulty)).isGreaterThan(2000);
    }

    @Test
    void aDamagedBodyIsRefusedOrHasTheSameItems() {
        int refused = 0;
        for (int round = 0; round < 40_000 * ROUNDS; round++) {
            byte[] whole = pack(items(6));
            try {
                assertThat(Parsed.ofPacked(damage(whole))).isEqualTo(Parsed.ofPacked(whole));
            } catch (Problem problem) {
                assertThat(problem.status()).isIn(400, 415);
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(30_000);
    }

    /** So the digest is no guard here, and the bytes of the texts may be anything. */
    @Test
    void aDamagedBodyWithItsOwnDigestIsReadAsItsJsonWouldBe() {
        int read = 0;
        for (int round = 0; round < 40_000 * ROUNDS; round++) {
            byte[] body = damage(
                    pack(IntStream.range(0, 4).<Item>mapToObj(_ -> click(10)).toList()));
            ByteWriter json = new ByteWriter(0);
            if (sign(body, json)) {
                Parsed packed = Parsed.ofPacked(body);
                Parsed expected = Parsed.of(json.toArray(), BodyFormat.NDJSON);
                assertThat(packed.attempts()).isEqualTo(expected.attempts());
                assertThat(packed.faults()).isEqualTo(expected.faults());
                read++;
            }
        }
        assertThat(read).isGreaterThan(10_000);
    }

    /** Most of these could go on as they are, and so their damage would reach a log. */
    @Test
    void theSameHoldsForTheLargeBodiesOfOneShard() {
        int kept = 0;
        for (int round = 0; round < 8000 * ROUNDS; round++) {
            byte[] whole = pack(ofOneShard(round % 50 == 0 ? 600 : 40));
            byte[] body = round % 10 == 0 ? whole : damage(whole);
            ByteWriter json = new ByteWriter(0);
            if (sign(body, json)) {
                assertThat(Parsed.ofPacked(body)).isEqualTo(Parsed.of(json.toArray(), BodyFormat.NDJSON));
                PackedBody read = new PackedBody(body, body.length, 1000);
                kept += read.mayKeepBlocks()
                                && Parsed.messagesOf(body).stream()
                                        .anyMatch(message -> Arrays.equals(message.rows(), read.blocks()))
                        ? 1
                        : 0;
            }
        }
        assertThat(kept).isGreaterThan(1000);
    }

    @Test
    void keptBlocksShareAMessageWithParsedClicks() {
        List<ClickPart> parts = new ArrayList<>();
        List<Item> all = new ArrayList<>();
        for (int size : new int[] {3, 300, 40, 5, 64}) {
            List<Item> items = Stream.generate(() -> ofOneShard(size))
                    .filter(some -> Parsed.ofPacked(pack(some)).faults().isEmpty())
                    .findFirst()
                    .orElseThrow();
            all.addAll(items);
            parts.add(Parsed.unpack(pack(items)).parts().getFirst().part());
        }
        StoreAttempts message = ClickPart.join(parts);

        List<Attempt> sent = new ArrayList<>();
        for (AttemptRows row = new AttemptRows(message.rows()); row.next(); ) {
            sent.add(row.toAttempt());
        }
        assertThat(sent)
                .containsExactlyElementsOf(
                        Parsed.of(lines(all), BodyFormat.NDJSON).attempts().values());
        assertThat(message.digest()).isEqualTo(EntryDigest.of(new AttemptRows(message.rows())));
    }

    private List<Item> ofOneShard(int clicks) {
        return Stream.generate(() -> click(2000))
                .filter(click -> Parsed.MAP
                                .clickShardOfKey(ClickIds.key(click.row().texts, 0, click.row().idLength))
                                .index()
                        == 1)
                .<Item>map(click -> click)
                .limit(clicks)
                .toList();
    }

    @Test
    void aUuidThatIsPackedAsTextIsStoredAsAnyOther() {
        AttemptPacker packer = new AttemptPacker();
        for (int copy = 0; copy < 100; copy++) {
            packer.add(((char) UUID_TEXT.length() + UUID_TEXT).getBytes(UTF_8), 0, 17, 4211, NOW_MS, 250_000, 0, -1);
        }
        byte[] body = withBlock(packer.finish());
        assertThat(sign(body, new ByteWriter(0))).isTrue();

        Attempt attempt = new Attempt(UUID_TEXT, 17, 4211, NOW_MS, 250_000, null);
        assertThat(Parsed.messagesOf(body).getFirst().rows())
                .isEqualTo(AttemptRows.pack(Collections.nCopies(100, attempt)));
    }

    @Test
    void theDigestNoticesAHighBitThatIsWrongInAWholeColumn() {
        for (int round = 0; round < 200; round++) {
            List<Click> clicks = Stream.generate(() -> click(2000)).limit(4).toList();
            byte[] head = Arrays.copyOf(pack(List.copyOf(clicks)), HEAD_BYTES);
            clicks.forEach(click -> click.numbers[0] ^= 1L << 62);

            assertThat(Arrays.copyOf(pack(List.copyOf(clicks)), HEAD_BYTES)).isNotEqualTo(head);
        }
    }

    @Test
    void noFlagMakesABackfill() {
        byte[] block = AttemptRows.pack(List.of(new Attempt("old", 17, 4211, NOW_MS, 250_000, null, "outage")));

        assertThatThrownBy(() -> Parsed.ofPacked(withBlock(block))).hasMessageContaining("a block names a backfill");
    }

    @Test
    void aSmallBodyThatStandsForAHugeOneIsRefusedWithNoMemory() {
        byte[] longSources = pack(IntStream.range(0, 20_000)
                .<Item>mapToObj(_ -> Click.sound("x", "s".repeat(ClickRow.MAX_SOURCE_BYTES)))
                .toList());
        byte[] manyRows = pack(IntStream.range(0, 100_001)
                .<Item>mapToObj(_ -> Click.sound("x", null))
                .toList());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (byte[] body : List.of(longSources, manyRows)) {
            assertThatThrownBy(() -> Parsed.ofPacked(body))
                    .isInstanceOfSatisfying(
                            Problem.class,
                            problem -> assertThat(problem.status()).isEqualTo(413));
            long before = threads.getCurrentThreadAllocatedBytes();
            assertThatThrownBy(() -> Parsed.ofPacked(body));
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * body.length);
        }
    }

    @Test
    void theManualsExampleIsWhatIsSent() {
        Click click = new Click("c-1", new long[] {17, 4211, 1_800_000_000_000L, 250_000}, "pub-88", null);

        assertThat(HexFormat.of().formatHex(pack(List.of(click))))
                .isEqualTo(
                        "01766de914afc1c68400000406001100f3200080a0f1c2b1340090a10f0007007075622d383803632d3100000000");
    }

    @Test
    void itemsWithOneResultShareItInTheAnswer() {
        try (FakeCluster cluster = new FakeCluster()) {
            Click free = new Click("free", new long[] {17, 4211, NOW_MS, -1}, null, null);
            byte[] body = pack(List.of(free, Click.sound("a", "é"), free, new Json(TestClient.click("b"))));
            TestClient.Answer answer = post(cluster, "/v1/clicks", body);

            assertThat(answer.status()).isEqualTo(422);
            assertThat(answer.text()).isEqualTo("""
                    {"accepted":2,"duplicate":0,"rejected":2,"retry":0,"results":[{"indexes":[0,2],"status":"rejected",\
                    "code":"invalid","detail":"cost_micros '-1' is out of range; it must be from 0 to 1000000000000"}]}""");
            assertThat(cluster.attempts).extracting(Attempt::clickId).containsExactlyInAnyOrder("a", "b");
        }
    }

    @Test
    void aBodyThatIsRefusedStoresNothing() {
        try (FakeCluster cluster = new FakeCluster()) {
            byte[] body = pack(List.of(Click.sound("a", null), Click.sound("b", null)));
            assertThat(post(cluster, "/v1/verdicts", body).status()).isEqualTo(415);
            body[1]++;
            assertThat(post(cluster, "/v1/clicks", body).detail()).contains("don't have its digest");
            body[HEAD_BYTES] = 2;
            assertThat(post(cluster, "/v1/clicks", body).status()).isEqualTo(415);
            body[0] = 2;
            assertThat(post(cluster, "/v1/clicks", body).detail()).contains("version 2");
            assertThat(cluster.attempts).isEmpty();
        }
    }

    private static TestClient.Answer post(FakeCluster cluster, String path, byte[] body) {
        return cluster.client().post(path, body, "Content-Type", PackedBody.MEDIA_TYPE);
    }

    private static byte[] withBlock(byte[] block) {
        byte[] body = Arrays.copyOf(pack(List.of()), HEAD_BYTES + 1 + block.length);
        System.arraycopy(block, 0, body, HEAD_BYTES + 1, block.length);
        return body;
    }

    /** Gives a body the digest of the rows that it holds, and writes their JSON. False if it is no series of whole blocks. */
    private static boolean sign(byte[] body, ByteWriter json) {
        PackedBodyWriter again = new PackedBodyWriter(1);
        List<Integer> jsonItems = new ArrayList<>();
        try {
            new PackedBody(body, body.length, 1000).read(new PackedBody.Items() {
                @Override
                public boolean click(ClickRow row, long digest) {
                    again.add(row);
                    row.writeJson(json);
                    json.writeByte('\n');
                    return true;
                }

                @Override
                public void json(int start, int end) {
                    jsonItems.add(start);
                }
            });
        } catch (MalformedBodyException e) {
            if (!e.getMessage().contains("digest")) {
                return false;
            }
        }
        System.arraycopy(again.finish(), 0, body, 0, HEAD_BYTES);
        return jsonItems.isEmpty();
    }

    private byte[] damage(byte[] whole) {
        byte[] body = whole.clone();
        for (int times = 1 + random.nextInt(3); times > 0 && body.length > 0; times--) {
            int at = random.nextInt(random.nextBoolean() ? body.length : Math.min(body.length, 48));
            switch (random.nextInt(8)) {
                case 0 -> body = Arrays.copyOf(body, random.nextBoolean() ? at : body.length + at);
                case 1 -> Arrays.fill(body, at, Math.min(body.length, at + random.nextInt(11)), (byte) 0xFF);
                case 2 -> System.arraycopy(body, at + 1, body, at, body.length - at - 1);
                case 3, 4 -> body[at] = (byte) random.nextInt();
                default -> body[at] ^= (byte) (1 << random.nextInt(8));
            }
        }
        return body;
    }

    private static byte[] pack(List<Item> items) {
        PackedBodyWriter writer = new PackedBodyWriter(items.size());
        for (Item item : items) {
            if (item instanceof Click click) {
                writer.add(click.row());
            } else {
                writer.addJson(item.json().getBytes(UTF_8), 0, item.json().length());
            }
        }
        return writer.finish();
    }

    private static String lines(List<Item> items) {
        return items.stream().map(Item::json).collect(Collectors.joining("\n"));
    }

    /** Some bodies have hardly an odd value, so that their blocks fill. */
    private List<Item> items(int most) {
        int oddOneIn = random.nextBoolean() ? 8 : 2000;
        return IntStream.range(0, 1 + random.nextInt(most))
                .mapToObj(_ -> random.nextInt(2 * oddOneIn) == 0
                        ? new Json(ODD_JSON.get(random.nextInt(ODD_JSON.size())))
                        : (Item) click(oddOneIn))
                .toList();
    }

    private Click click(int oddOneIn) {
        long[] numbers = {1 + random.nextInt(400_000), 1 + random.nextLong(1L << 40), NOW_MS, random.nextInt(9_000_000)
        };
        Arrays.setAll(
                numbers, i -> random.nextInt(2 * oddOneIn) == 0 ? EDGES[random.nextInt(EDGES.length)] : numbers[i]);
        String id = random.nextInt(oddOneIn) == 0
                ? text()
                : random.nextInt(4) == 0
                        ? "c" + random.nextInt()
                        : new UUID(random.nextLong(), random.nextLong()).toString();
        String source = random.nextInt(oddOneIn) == 0 ? text() : "pub-" + random.nextInt(1000);
        String currency = random.nextInt(oddOneIn) == 0
                ? List.of("USD", "usd", "EUR", "\"\\ ").get(random.nextInt(4))
                : null;
        return new Click(
                id, numbers, random.nextInt(5) > 0 ? source : random.nextInt(oddOneIn) == 0 ? "" : null, currency);
    }

    /** Often of about the longest length that is taken. */
    private String text() {
        StringBuilder text =
                new StringBuilder("x".repeat(random.nextBoolean() ? random.nextInt(20) : 125 + random.nextInt(5)));
        text.insert(random.nextInt(text.length() + 1), ODD_TEXTS.get(random.nextInt(ODD_TEXTS.size())));
        return text.toString();
    }
}
