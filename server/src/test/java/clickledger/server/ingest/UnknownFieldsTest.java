package clickledger.server.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** An unknown field refuses its verdict or credit, whatever it says, until it is declared. */
class UnknownFieldsTest {
    private static final String VOID = "'verdict_id':'v','click_id':'c','action':'void'";
    private static final String RETRACTION = "'verdict_id':'v','click_id':'c','action':'retract'";
    private static final String CREDIT =
            "'credit_id':'a','advertiser_id':17,'amount_micros':5,'kind':'pricing','reason':'why'";
    private static final List<String> ITEMS = List.of(VOID, RETRACTION, CREDIT);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'status':'rejected'",
                "'Buchungsart':'S'",
                "'cancelled_at':'2027-01-05T12:00:00Z'",
                "'device_id':7",
                "'is_fraud':false",
                "'cost_micros':800000",
                "'details':{'ad_id':7}",
                "'approver':''",
                "'type':'credit'",
                "'void':false",
                "'state':'waiting'"
            })
    void itIsRefusedByItsNameUntilItIsDeclared(String field) {
        String name = field.split("'", -1)[1];
        for (String item : ITEMS) {
            assertThat(fault(item, field, ""))
                    .contains("has no field '" + name + "'")
                    .endsWith("ignore=" + name);
            assertThat(fault(item, field, "other")).isNotNull();
            assertThat(fault(item, field, "other, " + name)).isNull();
        }
    }

    @Test
    void theRefusalDeclaresExactlyWhatItNamesWhateverTheNames() {
        Random random = new Random(1);
        int[] letters = "xZ7_ ,\"\\\t\n\0%+&=?-é\u00a0\u200b借😀".codePoints().toArray();
        List<String> values =
                List.of("1", "\"\"", "\"retract\"", "false", "[]", "{\"a\":1}", '"' + "y".repeat(70_000) + '"');
        for (int round = 0; round < 1000; round++) {
            String item = ITEMS.get(round % ITEMS.size());
            String fields = IntStream.rangeClosed(0, random.nextInt(4))
                    .mapToObj(_ -> random.ints(random.nextInt(5), 0, letters.length)
                            .mapToObj(i -> Character.toString(letters[i]))
                            .collect(joining()))
                    .map(name -> JsonMapper.shared().writeValueAsString(name) + ":"
                            + values.get(random.nextInt(values.size())))
                    .collect(joining(","));

            String list = requireNonNull(fault(item, fields, "")).split("declare ignore=", 2)[1];

            assertThat(list).doesNotContainPattern("\\p{C}");
            assertThat(fault(item, fields, list)).isNull();
            assertThat(fault(item, fields + ",'another':1", list)).endsWith("ignore=another");
        }
    }

    @Test
    void aNoteAndANullPassAndSoDoAClicksFieldsOnAVerdict() {
        String click = "'ad_id':1,'cost_micros':5,'source':'pub','currency':'USD'";
        for (String item : ITEMS) {
            assertThat(fault(item, "'note':{'status':'rejected'},'score':null", ""))
                    .isNull();
        }
        assertThat(fault(VOID, click, "")).isNull();
        assertThat(fault(RETRACTION, click, "")).isNull();
        assertThat(fault(CREDIT, click, "")).endsWith("ignore=cost_micros,source");
    }

    @Test
    void anExportPassesButNotWhatWasEditedOrAdded() {
        String credit = "'period':'2027-01-05','number':1,'author':'a','received_at':'2027-01-05T12:00:00Z'";
        assertThat(fault(CREDIT, credit + ",'type':'credit'", "")).isNull();
        assertThat(fault(CREDIT, credit + ",'type':'credit'", "number")).isNull();
        assertThat(fault(CREDIT, credit + ",'type':'credit','type':'debit'", ""))
                .endsWith("ignore=type");
        assertThat(fault(CREDIT, credit + ",'status':'draft'", "")).endsWith("ignore=status");

        String listed = "'ad_id':1,'cost_micros':5,'received_at':'2027-01-05T12:00:00Z','void':false";
        assertThat(fault(VOID, listed + ",'status':'click'", "")).isNull();
        assertThat(fault(VOID, listed + ",'status':'dismissed'", "")).endsWith("ignore=status");
        // Its void would take the click that it repeats.
        assertThat(fault(VOID, listed + ",'status':'duplicate'", "")).endsWith("ignore=status");
    }

    @Test
    void aFieldThatIsReadIsNeitherMisspeltNorIgnoredInSilence() {
        assertThat(fault(VOID, "'advertiserId':4", "")).contains("spell it advertiser_id");
        assertThatThrownBy(() -> fault(VOID, "'advertiser_id':4", "advertiser_id"))
                .hasMessageContaining("advertiser_id is always read");
    }

    @Test
    void anItemSpoilsNoOther() {
        String lines = "{%1$s,'score':1}\n{%1$s}\n".formatted(VOID).replace('\'', '"');
        assertThat(ItemFaults.parse(new VerdictReader("vendor", DeclaredNames.NONE), lines)
                        .invalid())
                .map(WriteAnswer.ItemResult::index)
                .containsExactly(0);
    }

    @Test
    void noNumberOfFieldsHidesOneOrMakesALongAnswer() {
        String many = IntStream.range(0, 5000).mapToObj(i -> "'f" + i + "':1").collect(joining(","));
        assertThat(fault(VOID, many, "")).hasSizeLessThan(1000);
        assertThat(fault(VOID, many, many.replaceAll("'|:1", ""))).isNull();
        String passing = IntStream.range(0, 5000).mapToObj(i -> "'source':" + i).collect(joining(","));
        assertThat(fault(VOID, passing + ",'status':'dismissed'", "")).contains("too many fields");
    }

    private static @Nullable String fault(String item, String fields, String ignore) {
        return ItemFaults.of(
                () -> item.equals(CREDIT)
                        ? new CreditReader("USD", DeclaredNames.of(ignore, CreditReader.FIELDS.all()))
                        : new VerdictReader("vendor", DeclaredNames.of(ignore, VerdictReader.FIELDS.all())),
                ("{" + item + "," + fields + "}").replace('\'', '"'));
    }
}
