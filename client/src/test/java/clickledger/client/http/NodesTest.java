package clickledger.client.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodesTest {
    @Test
    void aRoundOfChecksThatComesAfterTheCloseFailsNothing() throws IOException {
        try (Socket refusing = new Socket()) {
            refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            BaseUrl url = BaseUrl.of(URI.create("http://127.0.0.1:" + refusing.getLocalPort()));
            Duration minute = Duration.ofMinutes(1);
            Nodes nodes =
                    new Nodes(List.of(url, url), new Connector(null, null), new Nodes.Settings(1, 0, 2, minute, true));
            try (nodes) {
                // A node that has refused is checked in every round.
                ApiRequest request = new ApiRequest("GET", "/v1/status", "", new byte[0], minute, true);
                assertThatThrownBy(nodes.send(request, Way.GIVEN_NODE, minute)::join)
                        .hasCauseInstanceOf(UnreachableException.class);
            }

            assertThatCode(nodes::watch).doesNotThrowAnyException();
        }
    }
}
