package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class TrialHandshakeTest {
    @Test
    void aStallDoesNotEndIt() throws SSLException {
        EmbeddedChannel client =
                TrialHandshake.channel(SslContextBuilder.forClient().build());

        client.advanceTimeBy(1, TimeUnit.HOURS);
        client.runPendingTasks();

        assertThat(client.isOpen()).isTrue();
        client.finishAndReleaseAll();
    }
}
