package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ShardMap;
import clickledger.server.http.Bytes;
import clickledger.testkit.KnownIssue;
import java.util.Currency;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An item is refused if an unknown field's value says that it means something else, whichever parser reads it. */
class StrayValueTest {
    private static final String CREDIT = "'credit_id':'a','advertiser_id':17,'kind':'pricing','reason':'why'";
    private static final String CLICK =
            "'click_id':'c','advertiser_id':1,'ad_id':1,'event_time':1799150403000,'cost_micros':5";
    private static final String VERDICT = "'verdict_id':'v','click_id':'c'";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'DC':'D'",
                "'+/-':'-'",
                "'side':'debit'",
                "'Dr/Cr Indicator':'DR'",
                "'adjustment_type':'charge'",
                "'debit_flag':true",
                "'CdtDbtInd':'DBIT'",
                "'x':'Debit Memo'",
                "'sens':'Débit'",
                "'x':'\\u0044r.'",
                "'reversal':'Y'",
                "'debit_flag':1.0",
                "'S/H':'S'",
                "'SHKZG':'S'",
                "'Soll/Haben-Kennzeichen':'S'",
                "'Kennzeichen H / S':'s'",
                "'Seite':'Soll'",
                "'Soll':'25,00','Haben':'0,00'",
                "'Dr':25.00,'Cr':''",
                "'Af Bij':'Af'",
                "'Wn/Ma':'Wn'",
                "'Cargo/Abono':'C'",
                "'tipo':'Débito'",
                "'借贷标志':'借'"
            })
    void whatSaysChargePassesOnlyBesideANegativeAmount(String field) {
        assertThat(faultOfCredit(25, field)).contains("negative for a charge");
        assertThat(faultOfCredit(-25, field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'Posting Key':40",
                "'BSCHL':'01'",
                "'Dr/Cr Indicator':1",
                "'S/H':'?'",
                "'T/K':'T'",
                "'B/A':'A'",
                "'Soll':-25"
            })
    void aSideThatIsNotUnderstoodIsRefusedBesideEitherSign(String field) {
        assertThat(faultOfCredit(25, field)).contains("negative for a charge");
        assertThat(faultOfCredit(-25, field)).contains("negative for a charge");
        assertThat(faultOfVerdict("void", field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'status':'retracted'", "'retracted':true", "'retracted_at':'2027-01-05'"})
    void aRetractedRowIsRefusedBesideEitherSign(String field) {
        assertThat(faultOfCredit(25, field)).isNotNull();
        assertThat(faultOfCredit(-25, field)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'op':'undo'", "'op':'retraction'", "'retracted':false", "'retracted_at':null"})
    void aChargeMayTakeACreditBack(String field) {
        assertThat(faultOfCredit(-25, field)).isNull();
    }

    @Test
    @KnownIssue(failsWith = "why a charge is not entered as a credit")
    void aChargeThatOnlyACodeUnderAnUnknownNameMarksIsRefused() {
        assertThat(faultOfCredit(25, "'Buchungsart':'S'"))
                .as("why a charge is not entered as a credit")
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'currency_code':'JPY'",
                "'Currency':'JPY'",
                "'costCurrency': 'jpy'",
                "'ccy':'J\\u0050Y'",
                "'ccy':'USD','cur':'JPY'",
                "'currency':null,'ccy':'JPY'",
                "'currency':'','ccy':'JPY'"
            })
    void aClickWhoseCostMayBeInAnotherCurrencyIsRefused(String fields) {
        assertThat(faultOfClick(fields)).contains("bills in USD", "say so with currency");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'currency_code':'usd'",
                "'currency_code':null",
                "'currency_code':''",
                "'currency_code':'JPY','currency':'USD'",
                "'currency':'USD','currency_code':'JPY'",
                "'user_currency':'JPY'",
                "'price':19.99,'priceCurrency':'EUR'",
                "'amount':5,'amount_currency':'EUR'",
                "'cur':'top-3'",
                "'geo':{'ccy':'JPY'}",
                "'side':'debit','dry_run':true"
            })
    void aClicksOtherFieldsPass(String fields) {
        assertThat(faultOfClick(fields)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'ccy':'Euro'", "'CUR' : 'euros'", "'\\u0063cy':'€'", "'ccy':'Japanese Yen'", "'ccy':'CA$'"})
    void aClickOrCreditWhoseOtherCurrencyIsSpeltOutIsRefused(String field) {
        assertThat(faultOfClick(field)).contains("bills in USD");
        assertThat(faultOfCredit(25, field)).contains("bills in USD");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ccy':'US Dollar'",
                "'ccy':'Dollar'",
                "'ccy':'$'",
                "'cur':'Gold'",
                "'league':'Euro'",
                "'':'€'",
                "'a\\'':'€'",
                "'ccy':'Euro','currency':'USD'"
            })
    void aSpellingThatMayMeanTheClustersCurrencyOrNonePasses(String field) {
        assertThat(faultOfClick(field)).isNull();
        assertThat(faultOfCredit(25, field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ccy':'USD'", "'ccy':null", "'ccy':7", "'ccy':'JPY','currency':'USD'"})
    void aSoundClicksLayoutLetsNoOtherCurrencyPass(String fields) {
        String sound = click(fields);
        Parsed parsed = Parsed.of(sound + click("'ccy':'JPY'") + sound, BodyFormat.NDJSON);
        assertThat(parsed.ids()).containsOnlyKeys(0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ccy':'USD','user_currency':'%s'", "'ccy':'%s','currency':'USD'"})
    void clicksWhoseCostsAreInTheClustersCurrencyShareALayout(String fields) {
        KnownLayouts layouts = new KnownLayouts();
        lastFault(new ClickReader("USD", layouts), click(fields.formatted("JPY")));
        String next = click(fields.formatted("EUR")).strip();
        JsonBytes json = new JsonBytes(Bytes.of(next.getBytes(UTF_8)).withSlack(), true);
        assertThat(new ClickReader("USD", layouts).readByLayout(json, 0)).isEqualTo(next.length());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'DC':'C'",
                "'+/-':'+'",
                "'side':'Credit'",
                "'S/H':'H'",
                "'SHKZG':'H'",
                "'D/H':'H'",
                "'Af Bij':'Bij'",
                "'Soll':'0,00','Haben':'25,00'"
            })
    void whatSaysCreditPassesOnlyBesideAPositiveAmount(String field) {
        assertThat(faultOfCredit(25, field)).isNull();
        assertThat(faultOfCredit(-25, field)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'side':'credit'",
                "'ticket':'-'",
                "'note':'debit'",
                "'memo':'debit card fee was wrong'",
                "'debit_flag':false",
                "'withdrawn_at':'2027-01-05'",
                "'reinstated_at':'2027-01-05'",
                "'region':'ALL'",
                "'ccy':'usd'",
                "'approver':'BOB','currency':'USD'",
                "'details':{'side':'debit'}"
            })
    void aCreditsNotesPass(String field) {
        assertThat(faultOfCredit(25, field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'size':'S'",
                "'priority':'H'",
                "'aprobado':'S'",
                "'Aprobado (S/N)':'S'",
                "'Approved Y/N':'Y'",
                "'A/B':'B'",
                "'A/C':1200",
                "'I/O':'IO-7'",
                "'New/Existing':'New'",
                "'dc':'fra1'",
                "'country':'AF'",
                "'vertical':'cargo'",
                "'cr':0.04",
                "'db':3",
                "'S/H':''",
                "'/':'x'",
                "'a/':'b'"
            })
    void whatOnlyLooksLikeALedgersCodePasses(String field) {
        assertThat(faultOfCredit(25, field)).isNull();
        assertThat(faultOfCredit(-25, field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ccy':'jpy'", "'devise':'JPY'", "'a':'USD','b':'JPY'", "'currency':'','ccy':'JPY'"})
    void aCreditInAnotherCurrencyIsRefused(String field) {
        assertThat(faultOfCredit(25, field)).contains("bills in USD");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'action_type':'retract'",
                "'x':'Undo'",
                "'retract':true",
                "'retract':1.0",
                "'retract':'1,00'",
                "'retract':-1",
                "'retract':'WAHR'",
                "'retracted':'2027-01-05T12:00:03Z'",
                "'retracted':'2027-01-05T12:00:03.123456+00:00'",
                "'retracted_at':'2027-01-05T08:00:00Z'",
                "'retractedAt':1799150403000",
                "'Retraction Date':'2027-01-05'",
                "'retracted_at':1803898800.123",
                "'retracted_at':1803898800000.0",
                "'retracted_at':1803898800000000",
                "'retracted_at':1.8038988E12",
                "'retracted_at':'01.03.2027 11:00'",
                "'retracted_at':'3/1/27'",
                "'retracted_at':'20270301'",
                "'retracted_at':46447.5",
                "'retracted':'Mon, 01 Mar 2027 11:00:00 GMT'",
                "'Retracted At (UTC)':'2027-01-05'",
                "'retraction_timestamp':1799150403",
                "'reinstated_at':'2027-01-05'",
                "'withdrawn_at':'2027-01-05T08:00:00Z'",
                "'Overturned On':'Mar 1, 2027'",
                "'is_withdrawn':true",
                "'rescinded':1",
                "'status':'Withdrawn'",
                "'outcome':'overturned'",
                "'is_fraud':0.0",
                "'false_positive':1.0",
                "'is_fraud':false",
                "'verdict':'valid'",
                "'%':50",
                "'$':0.10"
            })
    void whatSaysNoVoidRefusesAVoidAndNoRetraction(String field) {
        assertThat(faultOfVerdict("void", field)).contains("would void the whole click");
        assertThat(faultOfVerdict("retract", field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'action_type':'void'",
                "'retract':false",
                "'retract':0.0",
                "'retract':'NaN'",
                "'retracted':'0001-01-01T00:00:00Z'",
                "'retracted':'1970-01-01 00:00:00'",
                "'retracted':'9999-12-31'",
                "'retracted_at':null",
                "'retracted_at':''",
                "'retracted_at':0",
                "'retracted_at':'NaT'",
                "'retracted_at':'0001-01-01T00:00:00.000000+00:00'",
                "'retractable_at':'2027-01-05'",
                "'withdrawn_at':null",
                "'withdrawn_at':-1",
                "'withdrawn_at':-62135596800",
                "'withdrawn_at':2147483647",
                "'withdrawn_at':253402300799",
                "'withdrawn_at':'1/1/70'",
                "'withdrawn_at':'30.12.1899 00:00'",
                "'withdrawn_at':'Thu Jan 01 00:00:00 UTC 1970'",
                "'withdrawn_at':'2099-12-31'",
                "'withdrawn':false",
                "'withdrawn':125.50",
                "'billing':'withdrawn'",
                "'appeal_status':'withdrawn'",
                "'consent_withdrawn_at':'2027-01-05'",
                "'withdrawal_date':'2027-01-05'",
                "'cancelled_at':'2027-01-05'",
                "'reversed_at':'2027-01-05'",
                "'is_fraud':1.0",
                "'fraud':0.1",
                "'human':0.1",
                "'human':10",
                "'valid':0.01",
                "'is_fraud':true",
                "'is_bot':false",
                "'captcha':'valid'",
                "'reverse_dns':true",
                "'confidence %':97",
                "'human':-1",
                "'human':'1%'",
                "'billing':'reversal'",
                "'reversal':true",
                "'recommendation':'reverse'",
                "'grade':'D'"
            })
    void aVendorsEvidencePasses(String field) {
        assertThat(faultOfVerdict("void", field)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'fraud':false,'invalid':true",
                "'fraud':true,'ivt':false",
                "'human':true,'farm':true",
                "'fraud':0.97,'ivt':0.0",
                "'bot':'0,6','fraud':0",
                "'invalid':87.5,'fraud':0.0",
                "'is_fraud':false,'category':'accidental'"
            })
    void aFlagThatAcquitsPassesBesideOneThatConvicts(String fields) {
        assertThat(faultOfVerdict("void", fields)).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'fraud':false,'invalid':false",
                "'human':true,'farm':false",
                "'is_fraud':false,'bot':0.02",
                "'is_fraud':false,'bot':0.62",
                "'fraud':false,'ivt':0.55",
                "'is_fraud':0.0,'bot':0.62",
                "'human':true,'bot':99",
                "'fraud':0.0",
                "'is_fraud':0.0,'bot':0.5",
                "'is_fraud':0.0,'bot':3",
                "'is_fraud':0.0,'bot':-0.9",
                "'is_fraud':0.0,'confidence':0.97",
                "'fraud':0.97,'valid':1.0",
                "'is_fraud':false,'check':'fraud'",
                "'fraud':true,'valid':true",
                "'fraud':true,'false_positive':true",
                "'ivt':false,'fraud':true,'x':'undo'"
            })
    void aVoidIsRefusedIfNothingConvictsOrTheWholeClickIsCleared(String fields) {
        assertThat(faultOfVerdict("void", fields)).contains("would void the whole click");
    }

    @Test
    @KnownIssue(failsWith = "the refusal of a void for a click that is invalid but no fraud")
    void aVendorsOwnCategoryConvictsToo() {
        assertThat(faultOfVerdict("void", "'is_fraud':false,'category':'GIVT-crawler'"))
                .as("the refusal of a void for a click that is invalid but no fraud")
                .isNull();
    }

    @Test
    void noOtherSpellingHidesACode() {
        assertThat(Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode))
                .allMatch(code -> code.equals(CurrencyNames.codeOf(code)));
    }

    @Test
    void aConvictionSpeaksOnlyForItsOwnItem() {
        String lines = "{%1$s,'action':'void','fraud':true}\n{%1$s,'action':'void','ivt':false}\n".formatted(VERDICT);
        ParsedBatch<?> batch = new ParsedBatch<>(new VerdictReader("vendor"), ShardMap.initial(1, 1), 0);
        BatchParser.parse(Bytes.of(lines.replace('\'', '"').getBytes(UTF_8)), BodyFormat.NDJSON, batch);
        assertThat(batch.invalid()).hasSize(1);
    }

    @Test
    void aNoteMayBeLongerThanAValueThatIsRead() {
        String note = "'trace':'\\'" + "x".repeat(100_000) + "'";
        assertThat(faultOfVerdict("void", note)).isNull();
        assertThat(faultOfVerdict("void", note + ",'x':'undo'")).contains("would void");
    }

    private static String click(String fields) {
        return ("{" + CLICK + "," + fields + "}\n").replace('\'', '"');
    }

    private static @Nullable String faultOfClick(String fields) {
        return faultOf(() -> new ClickReader("USD", new KnownLayouts()), CLICK + "," + fields);
    }

    private static @Nullable String faultOfCredit(long micros, String field) {
        return faultOf(() -> new CreditReader("USD"), CREDIT + ",'amount_micros':" + micros + "," + field);
    }

    private static @Nullable String faultOfVerdict(String action, String field) {
        return faultOf(() -> new VerdictReader("vendor"), VERDICT + ",'action':'" + action + "'," + field);
    }

    /** The scanner reads it alone. After a line that it declines Jackson does, with the whole body or item by item. */
    private static @Nullable String faultOf(Supplier<ItemReader<?>> readers, String fields) {
        String item = "{" + fields.replace('\'', '"') + "}\n";
        List<String> faults = Stream.of("", "7\n", "{ not JSON\n")
                .map(before -> lastFault(readers.get(), before + item))
                .distinct()
                .toList();
        assertThat(faults).hasSize(1);
        return faults.getFirst().isEmpty() ? null : faults.getFirst();
    }

    private static String lastFault(ItemReader<?> reader, String lines) {
        ParsedBatch<?> batch = new ParsedBatch<>(reader, ShardMap.initial(1, 1), 0);
        BatchParser.parse(Bytes.of(lines.getBytes(UTF_8)), BodyFormat.NDJSON, batch);
        return batch.parts().isEmpty()
                ? String.valueOf(batch.invalid().getLast().detail())
                : "";
    }
}
