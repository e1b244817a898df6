package clickledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendBufferTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final SendBuffer buffer = new SendBuffer(100);

    private record Writer(Thread thread, CompletableFuture<SendBuffer.Room> room) {}

    /** They get it while this thread holds the lock, so none had to wake the next, and a newcomer finds no queue. */
    @Test
    void freedRoomGoesAtOnceToAllTheWritersThatItFits() {
        SendBuffer.Room all = buffer.reserve(100);
        List<Writer> fitting = Stream.generate(() -> waitFor(10)).limit(9).toList();

        synchronized (buffer) {
            buffer.release(all);
            fitting.forEach(writer -> assertThat(writer.room()).succeedsWithin(PATIENCE));
            buffer.reserve(10);
        }

        assertThat(waitFor(1).room()).isNotDone();
        buffer.close();
    }

    @Test
    void anInterruptedWriterTakesNothingAndHoldsNobodyUp() {
        SendBuffer.Room first = buffer.reserve(10);
        Writer large = waitFor(1_000);
        Writer small = waitFor(90);

        large.thread().interrupt();

        assertThat(small.room()).succeedsWithin(PATIENCE);
        assertThatThrownBy(large.room()::join).isInstanceOf(CancellationException.class);
        buffer.release(List.of(first, small.room().join()));
        buffer.awaitGeneration(buffer.endGeneration());
    }

    @Test
    void closingRefusesThoseThatWait() {
        buffer.reserve(100);
        Writer writer = waitFor(1);

        buffer.close();

        assertThatThrownBy(writer.room()::join)
                .cause()
                .isInstanceOf(IllegalStateException.class)
                .hasMessage("the client is closed");
    }

    private Writer waitFor(int bytes) {
        CompletableFuture<SendBuffer.Room> room = new CompletableFuture<>();
        Thread thread = new Thread(() -> {
            try {
                room.complete(buffer.reserve(bytes));
            } catch (RuntimeException e) {
                room.completeExceptionally(e);
            }
        });
        thread.start();
        while (thread.getState() != Thread.State.WAITING) {
            assertThat(thread.isAlive()).isTrue();
            Thread.onSpinWait();
        }
        return new Writer(thread, room);
    }
}
