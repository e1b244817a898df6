package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogStreamTest {
    private final CompletableFuture<Void> disk = new CompletableFuture<>();

    private final ByteArrayOutputStream file = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            disk.join();
            super.write(bytes, offset, length);
        }
    };

    @Test
    void aLogThatHangsHoldsNoThreadAndKeepsItsFirstLines() {
        LogStream stream = new LogStream(new PrintStream(file, true, UTF_8));
        PrintStream log = new PrintStream(stream, true, UTF_8);

        log.println("its disk has stalled");
        for (int line = 0; line < 10_000; line++) {
            log.println("x".repeat(1000));
        }
        disk.complete(null);
        while (!file.toString(UTF_8).contains("it is back")) {
            stream.drain();
            log.println("it is back");
        }

        assertThat(file.toString(UTF_8)).startsWith("its disk has stalled").contains("bytes of the log were dropped");
        assertThat(file.size()).isLessThan(LogStream.MAX_WAITING_BYTES + 1000);
    }
}
