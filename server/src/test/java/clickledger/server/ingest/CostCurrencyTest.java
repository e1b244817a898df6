package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.server.http.Bytes;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A click with no {@code currency} is billed only if no other field may name another. */
class CostCurrencyTest {
    private static final String CLICK =
            "'click_id':'c','advertiser_id':1,'ad_id':1,'event_time':1799150403000,'cost_micros':5";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ccy':'£'",
                "'ccy':'$'",
                "'ccy':978",
                "'cur':['USD']",
                "'price_currency':'EUR'",
                "'customer.currency_code':'JPY'",
                "'Currency':'JPY'",
                "'CUR' : 'euros'",
                "'\\u0063cy':'€'",
                "'currency \\'a\\'':'JPY'",
                "'ccy':'USD','cur':'JPY'",
                "'currency':null,'ccy':'JPY'",
                "'currency':'','ccy':'JPY'"
            })
    void aClickWhoseCostMayBeInAnotherCurrencyIsRefused(String fields) {
        assertThat(fault(fields)).contains("bills in USD", "say so with currency");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'currency_code':'usd'",
                "'ccy':'US Dollar'",
                "'ccy':'U\\u0053D'",
                "'currency_code':null",
                "'currency_code':''",
                "'currency_code':'JPY','currency':'USD'",
                "'currency':'USD','ccy':7",
                "'current':'EUR','acc_year':2027",
                "'geo':{'ccy':'JPY'}",
                "'':'€','a\\'':'€'",
                "'side':'debit','dry_run':true"
            })
    void aClicksOtherFieldsPass(String fields) {
        assertThat(fault(fields)).isNull();
    }

    @Test
    void aValueTooLongToReadIsNotTakenForEmpty() {
        assertThat(fault("'ccy':'" + "x".repeat(100_000) + "'")).contains("bills in USD");
        assertThat(fault("'trace':'" + "x".repeat(100_000) + "'")).isNull();
    }

    /** In a body, most clicks are read by the layout of an earlier one. */
    @Test
    void eachClickOfABodyIsJudgedByItsOwnValues() {
        Random random = new Random(1);
        List<String> names = List.of("ccy", "CUR", "user_currency", "current", "occupation");
        List<String> values = List.of("'USD'", "'usd'", "''", "null", "'JPY'", "'USD2'", "840", "{}", "true");
        for (int round = 0; round < 500; round++) {
            int name = random.nextInt(names.size());
            StringBuilder body = new StringBuilder();
            List<Integer> sound = new ArrayList<>();
            for (int item = 0; item < 20; item++) {
                int value = random.nextInt(values.size());
                boolean states = random.nextInt(4) == 0;
                body.append(click(
                                "'" + names.get(name) + "':" + values.get(value) + (states ? ",'currency':'USD'" : "")))
                        .append('\n');
                if (states || name >= 3 || value < 4) {
                    sound.add(item);
                }
            }
            assertThat(Parsed.of(body.toString(), BodyFormat.NDJSON).ids().keySet())
                    .as("%s", body)
                    .containsExactlyElementsOf(sound);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ccy':'USD','country':'%s'", "'ccy':'%s','currency':'USD'"})
    void clicksWhoseCostsAreInTheClustersCurrencyShareALayout(String fields) {
        KnownLayouts layouts = new KnownLayouts();
        ItemFaults.parse(new ClickReader("USD", layouts), click(fields.formatted("JPY")));
        String next = click(fields.formatted("EUR"));
        JsonBytes json = new JsonBytes(Bytes.of(next.getBytes(UTF_8)).withSlack(), true);
        assertThat(new ClickReader("USD", layouts).readByLayout(json, 0)).isEqualTo(next.length());
    }

    @Test
    void noOtherSpellingHidesACode() {
        assertThat(Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode))
                .allMatch(code -> code.equals(CostCurrency.codeOf(code)));
    }

    private static String click(String fields) {
        return ("{" + CLICK + "," + fields + "}").replace('\'', '"');
    }

    private static @Nullable String fault(String fields) {
        return ItemFaults.of(() -> new ClickReader("USD", new KnownLayouts()), click(fields));
    }
}
