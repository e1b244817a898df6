package clickledger.kafka;

import static clickledger.client.Batch.Kind.CLICKS;
import static clickledger.client.Batch.Kind.VERDICTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Batch;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FieldMappingTest {
    private static final JsonMapper JSON = new JsonMapper();

    @Test
    void everyFormOfAValueGivesTheSameItem() {
        Random random = new Random(1);
        FieldMapping mapping = new FieldMapping(CLICKS, List.of("source = a.b/c", "ad_id=/ad/id"));
        Schema ad = SchemaBuilder.struct().field("id", Schema.INT64_SCHEMA).build();
        Schema click = SchemaBuilder.struct()
                .field("a.b/c", Schema.STRING_SCHEMA)
                .field("ad", ad)
                .build();
        int[] letters = "a \"\\\n\r\t\0é€😀{".codePoints().toArray();
        for (int round = 0; round < 1000; round++) {
            String source = new String(
                    random.ints(9, 0, letters.length).map(i -> letters[i]).toArray(), 0, 9);
            long id = random.nextLong(1L << 32, Long.MAX_VALUE);
            Map<String, Object> map = Map.of("a.b/c", source, "ad", Map.of("id", id), "source", "other", "email", "x");
            String text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(map);
            Struct struct = new Struct(click).put("a.b/c", source).put("ad", new Struct(ad).put("id", id));
            ByteBuffer buffer = ByteBuffer.wrap(text.getBytes(UTF_8));
            JsonNode expected = JSON.createObjectNode().put("source", source).put("ad_id", id);

            // A retry reads the same buffer again.
            for (Object value : List.of(map, text, struct, text.getBytes(UTF_8), buffer, buffer)) {
                byte[] item = FieldMapping.toJson(mapping.toFields(value));
                assertThat(item).doesNotContain('\n', '\r');
                assertThat(JSON.readTree(item)).isEqualTo(expected);
            }
        }
    }

    @Test
    void damagedBytesGiveOneLineOrARejection() {
        Random random = new Random(2);
        FieldMapping mapping = new FieldMapping(VERDICTS, List.of("click_id=/click/id"));
        Batch.Builder batch = new Batch.Builder(VERDICTS);
        for (int round = 0; round < 10_000; round++) {
            byte[] value = "{\"click\": {\"id\": \"é\\ud83d\\ude00\"}, \"score\": [1e9, null]}".getBytes(UTF_8);
            random.ints(2, 0, value.length).forEach(at -> value[at] = (byte) random.nextInt());
            try {
                byte[] item = FieldMapping.toJson(mapping.toFields(value));
                batch.addJson(item, 0, item.length);
            } catch (RejectedException e) {
                assertThat(e).hasMessageStartingWith("invalid: ");
            }
        }
        assertThat(batch.size()).isBetween(1, 9_999);
    }

    @Test
    void aBinaryIdIsRejectedByName() {
        Schema schema =
                SchemaBuilder.struct().field("click_id", Schema.BYTES_SCHEMA).build();
        byte[] id = "c-4411".getBytes(UTF_8);
        for (Object bytes : List.of(id, ByteBuffer.wrap(id), ByteBuffer.wrap(id).asReadOnlyBuffer())) {
            for (Object value : List.of(new Struct(schema).put("click_id", bytes), Map.of("click_id", bytes))) {
                assertThatThrownBy(() -> item(CLICKS, value)).hasMessageContaining("invalid: click_id is binary");
                assertThatThrownBy(() -> item(VERDICTS, value)).hasMessageContaining("invalid: click_id is binary");
            }
        }
    }

    @Test
    void aDayIsNotTakenForItsMidnight() {
        Schema schema = SchemaBuilder.struct()
                .field("event_time", org.apache.kafka.connect.data.Date.SCHEMA)
                .build();
        Struct click = new Struct(schema).put("event_time", Date.from(Instant.parse("2027-01-05T00:00:00Z")));

        assertThat(item(CLICKS, click)).isEqualTo("{'event_time':'2027-01-05'}");
    }

    @Test
    void aStructsTimesDecimalsAndNullsKeepTheirMeaning() {
        Schema schema = SchemaBuilder.struct()
                .field("event_time", Timestamp.SCHEMA)
                .field("ad_id", Decimal.schema(0))
                .field(
                        "cost_micros",
                        SchemaBuilder.int64().optional().defaultValue(5L).build())
                .build();
        Struct click = new Struct(schema)
                .put("event_time", Date.from(Instant.ofEpochMilli(1_800_000_000_123L)))
                .put("ad_id", new BigDecimal("250000"));

        assertThat(item(CLICKS, click)).isEqualTo("{'ad_id':250000,'event_time':1800000000123,'cost_micros':null}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.0", "0.25", "9007199254740993", "99999999999999999999", "'7'", "true"})
    void aCostIsNeitherRoundedNorConverted(String cost) {
        String click = "{'cost_micros':" + cost + "}";
        assertThat(item(CLICKS, click)).isEqualTo(click);
    }

    @ParameterizedTest
    @NullAndEmptySource
    @ValueSource(strings = {"null", "[{}]", "7", "{} {}", "{}\n{}", "{'ad_id':1,'ad_id':2}", "{", "a,b"})
    void anythingButOneObjectIsRejected(String value) {
        assertThatThrownBy(() -> item(CLICKS, value)).isInstanceOf(RejectedException.class);
    }

    @Test
    void aVerdictKeepsTheFieldsThatMayBeMeantToNarrowIt() {
        assertThat(item(VERDICTS, "{'account':{'id':7},'dry_run':true}", "advertiser_id=/account/id"))
                .isEqualTo("{'advertiser_id':7,'dry_run':true}");
        assertThat(item(VERDICTS, "{'account':7}", "advertiser_id=/account/id")).isEqualTo("{'account':7}");
        assertThatThrownBy(() -> item(VERDICTS, "{'advertiser_id':7}", "advertiser_id=account"))
                .hasMessageContaining("takes that from /account");
    }

    @Test
    void anEnvelopesFieldHidesNoNamesake() {
        assertThat(item(VERDICTS, "{'status':'ok','data':{'id':'c','status':'retracted'}}", "click_id=/data/id"))
                .isEqualTo("{'click_id':'c','status':'ok','status_':'retracted'}");
        assertThat(item(VERDICTS, "{'data':{'id':'c','status':'retracted'},'status':'ok'}", "click_id=/data/id"))
                .isEqualTo("{'click_id':'c','status':'retracted','status_':'ok'}");
    }

    @Test
    void aNestedVerdictKeepsThemToo() {
        assertThat(item(
                        VERDICTS,
                        "{'dry_run':null,'a':{'dry_run':true,'b':{'id':'c','percent':5}}}",
                        "click_id=/a/b/id"))
                .isEqualTo("{'click_id':'c','dry_run':true,'percent':5}");
        assertThat(item(VERDICTS, "{'a':[{'id':'c','percent':5}],'percent':null}", "click_id=/a/0/id"))
                .isEqualTo("{'click_id':'c','percent':5}");
        assertThatThrownBy(() -> item(VERDICTS, "{'a':{'id':'c','advertiser_id':7}}", "click_id=/a/id"))
                .hasMessageContaining("takes that from /advertiser_id");
    }

    @Test
    void aClicksCurrencyIsNotLeftBehind() {
        String click = "{'price':{'micros':5,'currency':'JPY'}}";
        assertThat(item(CLICKS, click, "cost_micros=/price/micros", "currency=/price/currency"))
                .isEqualTo("{'cost_micros':5,'currency':'JPY'}");
        assertThatThrownBy(() -> item(CLICKS, click, "cost_micros=/price/micros"))
                .hasMessageContaining("takes that from /currency");
        assertThatThrownBy(() -> item(CLICKS, "{'currency':'JPY'}", "currency=unit"))
                .hasMessageContaining("takes that from /unit");
    }

    @Test
    void aCurrencyUnderAnotherNameIsSentForTheClusterToJudge() {
        assertThat(item(CLICKS, "{'cost_micros':5,'currency_code':'JPY','country':'JPN','n':7,'geo':{'ccy':'EUR'}}"))
                .isEqualTo("{'cost_micros':5,'currency_code':'JPY'}");
        assertThat(item(CLICKS, "{'ccy':'USD','price':{'micros':5,'ccy':'jpy'}}", "cost_micros=/price/micros"))
                .isEqualTo("{'cost_micros':5,'ccy':'USD','ccy_':'jpy'}");
        assertThat(item(CLICKS, "{'ccy':'JPY','price':{'micros':5,'ccy':'yen'}}", "cost_micros=/price/micros"))
                .isEqualTo("{'cost_micros':5,'ccy':'JPY','ccy_':'yen'}");
        assertThat(item(CLICKS, "{'currency':'','price':{'micros':5,'currency':'JPY'}}", "cost_micros=/price/micros"))
                .isEqualTo("{'cost_micros':5,'currency':'','currency_':'JPY'}");
        assertThat(item(CLICKS, "{'currency':'','ccy':'JPY'}")).isEqualTo("{'currency':'','ccy':'JPY'}");
        assertThat(item(CLICKS, "{'ccy':'Euro','league':'Euro'}")).isEqualTo("{'ccy':'Euro'}");
        assertThat(item(CLICKS, "{'currency':'USD','ccy':'JPY'}")).isEqualTo("{'currency':'USD'}");
        assertThat(item(CLICKS, "{'site':'a','source':'TOP'}", "source=site")).isEqualTo("{'source':'a'}");
    }

    @Test
    void soIsOneOfAnyTypeAndBothOfOneName() {
        assertThat(item(CLICKS, "{'ccy':978,'occurred':'x'}")).isEqualTo("{'ccy':978}");
        assertThat(item(CLICKS, "{'cur':'USD','price':{'micros':5,'cur':'JPY'}}", "cost_micros=/price/micros"))
                .isEqualTo("{'cost_micros':5,'cur':'USD','currency_cur':'JPY'}");
    }

    @Test
    void aStatedCurrencyIsOnlyForClicksThatHaveNone() {
        FieldMapping mapping = new FieldMapping(CLICKS, List.of("cost_micros=/price/micros")).stating("USD");
        assertThat(item(mapping, "{'user_currency':'JPY'}")).isEqualTo("{'currency':'USD'}");
        assertThat(item(mapping, "{'currency':'JPY'}")).isEqualTo("{'currency':'JPY'}");
        assertThat(item(mapping, "{'currency':392}")).isEqualTo("{'currency':392}");
        assertThatThrownBy(() -> item(mapping, "{'currency':'','price':{'currency':'JPY'}}"))
                .hasMessageContaining("takes that from /currency");
    }

    @Test
    void aVerdictsIgnoredFieldsStayBehind() {
        FieldMapping mapping = new FieldMapping(VERDICTS, List.of("click_id=/data/id"))
                .ignoring(List.of("score", "device_id", "a?b", "status_"));
        String record = "{'score':1,'Device ID':2,'a,b':3,'status':'ok','data':{'id':'c','score':4,'status':'x'}}";
        assertThat(item(mapping, record)).isEqualTo("{'click_id':'c','status':'ok'}");
        assertThatThrownBy(() -> mapping.ignoring(List.of("advertiser_id"))).hasMessageContaining("always read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.00", "9007199254740993"})
    void aDecimalKeepsItsDigits(String cost) {
        assertThat(item(CLICKS, Map.of("cost_micros", new BigDecimal(cost)))).isEqualTo("{'cost_micros':" + cost + "}");
    }

    @Test
    void anItemThatFitsNoBatchIsRejected() {
        assertThatThrownBy(() -> item(CLICKS, Map.of("source", "x".repeat(Batch.MAX_BYTES))))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("16 MiB");
    }

    private static String item(Batch.Kind kind, Object value, String... renamings) {
        return item(new FieldMapping(kind, List.of(renamings)), value);
    }

    private static String item(FieldMapping mapping, Object value) {
        Object given = value instanceof String text ? text.replace('\'', '"') : value;
        return new String(FieldMapping.toJson(mapping.toFields(given)), UTF_8).replace('"', '\'');
    }
}
