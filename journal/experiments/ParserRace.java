package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alibaba.fastjson2.JSONReader;
import com.alibaba.fastjson2.util.Fnv;
import com.dslplatform.json.*;
import com.github.plokhotnyuk.jsoniter_scala.core.JsonValueCodec;
import com.github.plokhotnyuk.jsoniter_scala.core.ReaderConfig$;
import com.github.plokhotnyuk.jsoniter_scala.core.package$;
import java.lang.management.ManagementFactory;
import java.util.*;
import org.simdjson.JsonValue;
import org.simdjson.SimdJsonParser;
import tools.jackson.core.*;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/** Nanoseconds a click for one JSON library, named by the argument, on arrays of 100 clicks. */
public class ParserRace {
    interface Reader { long read(byte[] body) throws Exception; }
    static final List<String> NAMES = List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros", "source");
    static final PropertyNameMatcher MATCHER = BatchParser.JSON.constructNameMatcher(NAMES.stream().map(Named::fromString).toList(), true);
    static final SerializedString[] SER = NAMES.stream().map(SerializedString::new).toArray(SerializedString[]::new);
    static final long ID = Fnv.hashCode64("click_id"), SOURCE = Fnv.hashCode64("source");
    static final byte[] text = new byte[512];

    static long product(byte[] body) {
        Batch<ClickPart> batch = new Batch<>(new ClickReader(), 3, body.length);
        BatchParser.parse(clickledger.server.http.Bytes.of(body), BodyFormat.JSON, batch);
        return batch.items();
    }

    static final tools.jackson.dataformat.cbor.CBORMapper CBOR = new tools.jackson.dataformat.cbor.CBORMapper();

    /** The product's own reader, on another of Jackson's formats. */
    static long cbor(byte[] body) {
        Batch<ClickPart> batch = new Batch<>(new ClickReader(), 3, body.length);
        try (JsonParser json = CBOR.tokenStreamFactory().createParser(ObjectReadContext.empty(), body)) {
            for (json.nextToken(); json.nextToken() == JsonToken.START_OBJECT; ) batch.add(batch.read(json));
        }
        if (batch.items() != 100 || !batch.invalid().isEmpty()) throw new IllegalStateException();
        return batch.items();
    }

    /** A format of our own: the id and the source behind a length, and four numbers of 8 bytes. All checks are made. */
    static long binary(byte[] body) {
        ClickPart[] parts = new ClickPart[3];
        Arrays.setAll(parts, _ -> new ClickPart(body.length / 6));
        byte[] id = new byte[128];
        java.nio.ByteBuffer in = java.nio.ByteBuffer.wrap(body);
        int items = 0;
        while (in.hasRemaining()) {
            int idLength = in.get() & 0xFF;
            in.get(id, 0, idLength);
            long advertiser = in.getLong(), ad = in.getLong(), time = in.getLong(), cost = in.getLong();
            int sourceLength = in.getShort();
            in.get(text, 0, sourceLength);
            int bad = 0;
            for (int i = 0; i < idLength; i++) bad |= (id[i] - ' ') | ('~' - id[i]);
            for (int i = 0; i < sourceLength; i++) bad |= text[i];
            if (bad < 0 || idLength == 0 || advertiser < 1 || ad < 1 || cost < 0 || cost > 1_000_000_000_000L) throw new IllegalStateException();
            int shard = clickledger.core.model.Partitions.shardOf(clickledger.core.model.Partitions.ofClickId(id, 0, idLength), 3);
            clickledger.core.model.AttemptRows.append(parts[shard].rowsFor(items++), id, idLength, advertiser, ad,
                    clickledger.server.http.Values.epochMs("event_time", time), cost, text, sourceLength);
        }
        return parts[0].bytes();
    }

    static byte[] encode(String format, byte[] json) {
        var items = tools.jackson.databind.json.JsonMapper.shared().readTree(json);
        if (!format.equals("binary")) return format.equals("cbor") ? CBOR.writeValueAsBytes(items) : json;
        java.nio.ByteBuffer out = java.nio.ByteBuffer.allocate(json.length);
        for (var item : items) {
            byte[] id = item.get("click_id").asString().getBytes(UTF_8), source = item.get("source").asString().getBytes(UTF_8);
            out.put((byte) id.length).put(id);
            NAMES.subList(1, 5).forEach(name -> out.putLong(item.get(name).asLong()));
            out.putShort((short) source.length).put(source);
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    static long tokens(byte[] body) {
        long sum = 0;
        try (JsonParser json = BatchParser.JSON.createParser(ObjectReadContext.empty(), body)) {
            while (json.nextToken() != null) sum++;
        }
        return sum;
    }

    static long jackson(byte[] body) {
        long sum = 0;
        try (JsonParser json = BatchParser.JSON.createParser(ObjectReadContext.empty(), body)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.START_OBJECT)
                while (json.nextNameMatchAndToken(MATCHER) >= 0)
                    sum += json.currentToken() == JsonToken.VALUE_STRING ? json.getStringCharacters()[0] : json.getLongValue();
        }
        return sum;
    }

    static long jacksonExpected(byte[] body) {
        long sum = 0;
        try (JsonParser json = BatchParser.JSON.createParser(ObjectReadContext.empty(), body)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.START_OBJECT) {
                for (int f = 0; f < 6 && json.nextName(SER[f]); f++)
                    sum += json.nextToken() == JsonToken.VALUE_STRING ? json.getStringCharacters()[0] : json.getLongValue();
                json.nextToken();
            }
        }
        return sum;
    }

    static final java.nio.charset.CharsetDecoder DECODER = UTF_8.newDecoder();
    static final java.nio.CharBuffer CHARS = java.nio.CharBuffer.allocate(1 << 16);

    static JsonParser overChars(byte[] body) {
        DECODER.reset().decode(java.nio.ByteBuffer.wrap(body), CHARS.clear(), true);
        return BatchParser.JSON.createParser(ObjectReadContext.empty(), CHARS.array(), 0, CHARS.position());
    }

    static long chars(byte[] body) {
        long sum = 0;
        try (JsonParser json = overChars(body)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.START_OBJECT)
                while (json.nextNameMatchAndToken(MATCHER) >= 0)
                    sum += json.currentToken() == JsonToken.VALUE_STRING ? json.getStringCharacters()[0] : json.getLongValue();
        }
        return sum;
    }

    static long charsExpected(byte[] body) {
        long sum = 0;
        try (JsonParser json = overChars(body)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.START_OBJECT) {
                for (int f = 0; f < 6 && json.nextName(SER[f]); f++)
                    sum += json.nextToken() == JsonToken.VALUE_STRING ? json.getStringCharacters()[0] : json.getLongValue();
                json.nextToken();
            }
        }
        return sum;
    }

    static long fastjson(byte[] body) {
        long sum = 0;
        try (JSONReader json = JSONReader.of(body, 0, body.length, UTF_8)) {
            json.nextIfArrayStart();
            while (json.nextIfObjectStart())
                while (!json.nextIfObjectEnd()) {
                    long name = json.readFieldNameHashCode();
                    sum += name == ID || name == SOURCE ? json.readString().charAt(0) : json.readInt64Value();
                }
        }
        return sum;
    }

    static SimdJsonParser simd;
    static long simdjson(byte[] body) {
        if (simd == null) simd = new SimdJsonParser(1 << 20, 64);
        long sum = 0;
        for (var items = simd.parse(body, body.length).arrayIterator(); items.hasNext(); ) {
            JsonValue item = items.next();
            for (String name : NAMES) {
                JsonValue value = item.get(name);
                sum += value.isString() ? value.asString().charAt(0) : value.asLong();
            }
        }
        return sum;
    }
    static long simdTape(byte[] body) {
        if (simd == null) simd = new SimdJsonParser(1 << 20, 64);
        return simd.parse(body, body.length).getSize();
    }

    static final JsonValueCodec<Long> SCALA = new JsonValueCodec<>() {
        public Long nullValue() { return 0L; }
        public void encodeValue(Long value, com.github.plokhotnyuk.jsoniter_scala.core.JsonWriter out) {}
        public Long decodeValue(com.github.plokhotnyuk.jsoniter_scala.core.JsonReader in, Long unused) {
            long sum = 0;
            in.isNextToken((byte) '[');
            do {
                if (!in.isNextToken((byte) '{')) in.decodeError("expected an object");
                int field = 0;
                do {
                    if (!in.isCharBufEqualsTo(in.readKeyAsCharBuf(), NAMES.get(field++))) in.decodeError("another name");
                    boolean string = in.isNextToken((byte) '"');
                    in.rollbackToken();
                    sum += string ? in.readString(null).charAt(0) : in.readLong();
                } while (in.isNextToken((byte) ','));
                if (!in.isCurrentToken((byte) '}')) in.objectEndOrCommaError();
            } while (in.isNextToken((byte) ','));
            return sum;
        }
    };
    static long jsoniter(byte[] body) {
        return package$.MODULE$.readFromArray(body, ReaderConfig$.MODULE$, SCALA);
    }

    static final JsonReader<Object> DSL = new DslJson<>().newReader();
    static long dsl(byte[] body) throws Exception {
        long sum = 0;
        DSL.process(body, body.length).startArray();
        do {
            DSL.startObject();
            do {
                DSL.getNextToken();
                sum += DSL.fillName();
                sum += DSL.getNextToken() == '"' ? DSL.readSimpleQuote()[0] : NumberConverter.deserializeLong(DSL);
            } while (DSL.getNextToken() == ',');
        } while (DSL.getNextToken() == ',');
        return sum;
    }

    public static void main(String[] args) throws Exception {
        Reader reader = switch (args[0]) {
            case "product" -> ParserRace::product;
            case "tokens" -> ParserRace::tokens;
            case "jackson" -> ParserRace::jackson;
            case "expected" -> ParserRace::jacksonExpected;
            case "chars" -> ParserRace::chars;
            case "charsexp" -> ParserRace::charsExpected;
            case "cbor" -> ParserRace::cbor;
            case "binary" -> ParserRace::binary;
            case "jsoniter" -> ParserRace::jsoniter;
            case "fastjson" -> ParserRace::fastjson;
            case "simdjson" -> ParserRace::simdjson;
            case "simdtape" -> ParserRace::simdTape;
            default -> ParserRace::dsl;
        };
        Random random = new Random(1);
        byte[][] bodies = new byte[400][];
        for (int b = 0; b < bodies.length; b++) {
            StringJoiner items = new StringJoiner(",", "[", "]");
            for (int i = 0; i < 100; i++) {
                long ad = random.nextInt(10) < 4 ? 3_000_001 : (long) Math.pow(3e6, random.nextDouble());
                items.add("{\"click_id\":\"%s\",\"advertiser_id\":%d,\"ad_id\":%d,\"event_time\":%d,\"cost_micros\":%d,\"source\":\"pub-%d\"}"
                        .formatted(new UUID(random.nextLong(), random.nextLong()), ad % 400_000 + 1, ad,
                                1_799_150_400_000L + random.nextInt(9999), 25_000 + random.nextInt(700_000), random.nextInt(1000)));
            }
            bodies[b] = encode(args[0], items.toString().getBytes(UTF_8));
        }
        double[] ns = new double[300];
        long sum = 0;
        for (int pass = 0; pass < ns.length; pass++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (byte[] body : bodies) sum += reader.read(body);
            ns[pass] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 100.0 / bodies.length;
        }
        Arrays.sort(ns);
        StringBuilder taken = new StringBuilder();
        String good = "{\"click_id\":\"a\",\"advertiser_id\":1,\"ad_id\":2,\"event_time\":1799150400000,\"cost_micros\":5,\"source\":\"s\"}";
        String[][] damage = {{":5", ":007"}, {":5", ":+5"}, {":5", ":5L"}, {":5", ":1 2"}, {":5", ":-"}, {":5,", ":5 "}, {"\"s\"", "\"s\","}, {"\"a\"", "'a'"},
                {"\"s\"", "\"s\t\""}, {"\"s\"", "\"\\x41\""}, {":5", ":/**/5"}, {"\"a\",", "\"a\""}};
        for (String[] d : damage) {
            try {
                reader.read(("[" + good.replace(d[0], d[1]) + "]").getBytes(UTF_8));
                taken.append("  ").append(d[1]);
            } catch (Exception refused) { }
        }
        System.out.printf("%-9s min %.0f median %.0f, %d bytes (%d); takes:%s%n", args[0], ns[0], ns[ns.length / 2], bodies[0].length / 100, sum & 1, args[0].equals("product") ? "" : taken);
    }
}
