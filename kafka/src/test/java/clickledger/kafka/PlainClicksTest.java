package clickledger.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.Click;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class PlainClicksTest {
    private static final Instant TIME = Instant.ofEpochMilli(1_800_000_000_123L);

    @Test
    void theUsualSpellingsArePacked() {
        assertThat(with("'source':null")).isEqualTo(new Click("c", 1, 2, TIME, 3, null));
        assertThat(with("'ad_id':'42','event_time':'2027-01-15T08:00:00.123Z','source':'s','currency':'EUR'"))
                .isEqualTo(new Click("c", 1, 42, TIME, 3, "s", "EUR"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'click_id':7",
                "'ad_id':2.0",
                "'ad_id':'02'",
                "'ad_id':9223372036854775808",
                "'cost_micros':null",
                "'cost_micros':'3'",
                "'source':5",
                "'currency':978",
                "'ccy':'EUR'",
                "'event_time':'2027-02-30T08:00:00Z'",
                "'event_time':'2027-01-15T24:00:00Z'",
                "'event_time':'2027-01-15T23:59:60Z'",
                "'event_time':'1970-01-15T08:00:00Z'",
                "'event_time':'2027-01-15T08:00:00'"
            })
    void anyOtherIsLeftToTheCluster(String fields) {
        assertThat(with(fields)).isNull();
    }

    private static Click with(String fields) {
        String item =
                "{'click_id':'c','advertiser_id':1,'ad_id':2,'event_time':1800000000123,'cost_micros':3," + fields;
        return PlainClicks.of(JsonMapper.shared().readTree(item.replace('\'', '"') + "}"));
    }
}
