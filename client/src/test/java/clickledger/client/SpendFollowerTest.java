package clickledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.StubNode.Answer;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpendFollowerTest {
    private static final LocalDate DAY = LocalDate.parse("2027-01-05");
    private static final String WATERMARK = "2027-01-05T12:00:00Z";
    private static final BigInteger COST = BigInteger.ONE.shiftLeft(70);

    @Test
    void aNodeWithoutColumnsIsAskedForJson() throws IOException {
        try (StubNode node = new StubNode(
                        request -> request.target().startsWith("/v1/spend?") ? page(2, true) : new Answer(404, "{}"));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            List<AdSpend> ads = new ArrayList<>();

            client.spend(DAY).catchUp(ads::addAll);

            assertThat(ads).containsExactly(new AdSpend(17, 2, 3, 0, COST));
        }
    }

    /** Nodes before 0.5.0 write the rows first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPageThatItsUserFailsOnComesAgainThoughTheNextWasAskedFor(boolean rowsFirst) throws IOException {
        try (StubNode node = new StubNode(request -> page(request.target().endsWith("cursor=1") ? 2 : 1, rowsFirst));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            SpendFollower follower = client.spend(DAY);
            assertThatThrownBy(() -> follower.catchUp(page -> {
                        throw new IllegalStateException("full");
                    }))
                    .hasMessage("full");

            List<AdSpend> ads = new ArrayList<>();
            assertThat(follower.catchUp(ads::addAll)).isEqualTo(Instant.parse(WATERMARK));

            assertThat(ads).containsExactly(new AdSpend(17, 1, 3, 0, COST), new AdSpend(17, 2, 3, 0, COST));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html>",
                "{}",
                "{\"ads\":[",
                "{\"ads\":[7],\"next_cursor\":\"1\",\"caught_up\":false}",
                "{\"ads\":[{\"ad_id\":\"1\"}],\"next_cursor\":\"1\",\"caught_up\":false}",
                "{\"ads\":[],\"next_cursor\":\"1\",\"caught_up\":true}"
            })
    void anythingButAPageIsAnError(String body) throws IOException {
        try (StubNode node = StubNode.answering(new Answer(200, body));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThatThrownBy(() ->
                            client.spend(DAY).catchUp(ads -> assertThat(ads).isNull()))
                    .isInstanceOf(ApiException.class);
        }
    }

    private static Answer page(int number, boolean rowsFirst) {
        String rows =
                "\"ads\":[{\"advertiser_id\":\"17\",\"ad_id\":\"%d\",\"new\":{\"clicks\":9},\"clicks\":3,\"voided\":0,\"cost_micros\":%s}]"
                        .formatted(number, COST);
        String rest = "\"next_cursor\":\"%d\",\"caught_up\":%s,\"watermark\":%s"
                .formatted(number, number == 2, number == 2 ? '"' + WATERMARK + '"' : null);
        return new Answer(200, rowsFirst ? "{" + rows + "," + rest + "}" : "{" + rest + "," + rows + "}");
    }
}
