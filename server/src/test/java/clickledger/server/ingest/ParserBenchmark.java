package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.PackedBody;
import clickledger.blocks.PackedBodyWriter;
import clickledger.core.model.Attempt;
import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Prints what a click costs from its JSON to its shard's message, on one thread. Each argument is a shape of traffic, made of any of the
 * words usual, rfc3339, longids, longsources, wide, quoted, array, spaces, extra, mixed, single, large, routed and packed.
 */
final class ParserBenchmark {
    /** Of one round of messages. With ten times as many they have left the caches before they are packed. */
    private static final int CLICKS = Integer.getInteger("clicks", 6000);

    private static final int PASSES = Math.max(1, 60_000 / CLICKS);
    private static final int ROUNDS = 211;
    private static final ShardMap MAP = ShardMap.initial(3, 1);

    private static final KnownLayouts LAYOUTS = new KnownLayouts();

    private ParserBenchmark() {}

    public static void main(String[] shapes) {
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (String shape : shapes) {
            SplittableRandom random = new SplittableRandom(1);
            int items = shape.contains("single") ? 1 : shape.contains("large") ? 500 : 100;
            List<Bytes> bodies = Stream.generate(() -> body(shape, items, random))
                    .limit(CLICKS / items)
                    .toList();
            String format = shape.contains("packed")
                    ? PackedBody.MEDIA_TYPE
                    : shape.contains("array") ? "application/json" : "application/x-ndjson";
            double[] ns = new double[ROUNDS];
            for (int round = 0; round < ROUNDS; round++) {
                long start = thread.getCurrentThreadCpuTime();
                for (int pass = 0; pass < PASSES; pass++) {
                    send(bodies, format);
                }
                ns[round] = (thread.getCurrentThreadCpuTime() - start) / (double) (PASSES * CLICKS);
            }
            Arrays.sort(ns);
            long allocated = thread.getCurrentThreadAllocatedBytes();
            double bytes = send(bodies, format);
            allocated = thread.getCurrentThreadAllocatedBytes() - allocated;
            System.out.printf(
                    "%-24s %4.0f ns (least %3.0f), %5.1f bytes sent for %5.1f taken, %d allocated%n",
                    shape,
                    ns[ROUNDS / 2],
                    ns[0],
                    bytes / CLICKS,
                    bodies.stream().mapToDouble(Bytes::length).sum() / CLICKS,
                    allocated / CLICKS);
        }
    }

    private static long send(List<Bytes> bodies, String format) {
        List<List<ClickPart>> parts = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Bytes body : bodies) {
            ClickReader reader = new ClickReader("USD", LAYOUTS);
            ItemBody items = reader.open(body, format);
            ParsedBatch<ClickPart> batch = new ParsedBatch<>(reader, MAP, items.jsonBytes());
            items.readInto(batch);
            if (!batch.invalid().isEmpty()) {
                throw new IllegalStateException(batch.invalid().toString());
            }
            batch.parts().forEach(routed -> parts.get(routed.shard()).add(routed.part()));
        }
        return parts.stream()
                .filter(some -> !some.isEmpty())
                .mapToLong(some -> ClickPart.join(some).rows().length)
                .sum();
    }

    private static Bytes body(String shape, int items, SplittableRandom random) {
        List<String> clicks = Stream.generate(() -> click(shape, random))
                .filter(click -> !shape.contains("routed")
                        || MAP.clickShardOf(click.split("\"", -1)[3]).index() == 0)
                .limit(items)
                .toList();
        if (shape.contains("packed")) {
            return Bytes.of(pack(clicks));
        }
        String text = shape.contains("array") ? "[" + String.join(",", clicks) + "]" : String.join("\n", clicks) + "\n";
        return Bytes.of(text.getBytes(UTF_8)).withSlack();
    }

    private static byte[] pack(List<String> clicks) {
        PackedBodyWriter packed = new PackedBodyWriter(clicks.size());
        for (Attempt click : Parsed.of(String.join("\n", clicks), BodyFormat.NDJSON)
                .attempts()
                .values()) {
            long[] numbers = {click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros()};
            packed.add(new PackedClicksTest.Click(click.clickId(), numbers, click.source(), null).row());
        }
        return packed.finish();
    }

    private static String click(String shape, SplittableRandom random) {
        long ad = random.nextInt(10) < 4 ? 3_000_001 : (long) Math.pow(3e6, random.nextDouble());
        long timeMs = 1_799_107_200_000L + 3_600_000 - random.nextInt(random.nextInt(20) == 0 ? 21_600_000 : 2_000);
        String id = shape.contains("longids")
                ? random.longs(6)
                        .mapToObj(HexFormat.of()::toHexDigits)
                        .collect(Collectors.joining())
                        .substring(random.nextInt(16))
                : new UUID(random.nextLong(), random.nextLong()).toString();
        int site = random.nextInt(1000);
        String source = shape.contains("longsources")
                ? "https://www.site" + site + ".example/articles/2027/01/" + "x".repeat(site % 40)
                : "pub-" + site;
        String text = "{\"click_id\":\"" + id + "\",\"advertiser_id\":" + id(shape, 1 + ad % 400_000) + ",\"ad_id\":"
                + id(shape, ad)
                + ",\"event_time\":"
                + (shape.contains("rfc3339") ? "\"" + Instant.ofEpochMilli(timeMs) + "\"" : "" + timeMs)
                + ",\"cost_micros\":" + random.nextInt(10_000, 2_000_000)
                + (shape.contains("extra") ? ",\"currency\":\"USD\",\"geo\":{\"zone\":" + site + "}" : "")
                + (shape.contains("mixed") && random.nextBoolean() ? "" : ",\"source\":\"" + source + "\"") + "}";
        return shape.contains("spaces") ? text.replace("\":", "\": ").replace(",", ", ") : text;
    }

    private static String id(String shape, long dense) {
        long id = shape.contains("wide") ? (dense * 0x9E3779B97F4A7C15L) >>> 1 : dense;
        return shape.contains("quoted") ? "\"" + id + "\"" : "" + id;
    }
}
