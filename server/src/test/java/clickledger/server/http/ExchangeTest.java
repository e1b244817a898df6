package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeTest {
    @ParameterizedTest
    @ValueSource(strings = {"Zürich", "Z%C3%BCrich"})
    void aQueryIsUtf8WhetherItIsEscapedOrNot(String source) {
        String asNettyReadsIt = new String(("/v1/clicks?source=" + source).getBytes(UTF_8), ISO_8859_1);
        Exchange exchange = new Exchange(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, asNettyReadsIt),
                new MemoryBudget(1, 1).new Lease());
        assertThat(exchange.head.uri().parameters().get("source")).containsExactly("Zürich");
    }
}
