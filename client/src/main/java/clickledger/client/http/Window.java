package clickledger.client.http;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets requests leave in order, while the bytes under way are within a limit. Thread-safe; it calls its subclass under its lock. */
abstract class Window {
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private long underWayBytes;
    private int underWay;

    private record Request(int bytes, CompletableFuture<Response> answer, Runnable send) {}

    /** Whether a request may leave, beside those that are under way. */
    abstract boolean fits(int bytes);

    /** Returns what is told of the request's end, and of its response if it has one. By then it is no longer under way. */
    abstract Consumer<@Nullable Response> leaves(int bytes);

    final synchronized long underWayBytes() {
        return underWayBytes;
    }

    final synchronized int requests() {
        return underWay + waiting.size();
    }

    /** Runs {@code send} when there is room, unless {@code answer} is complete by then. */
    final void add(int bytes, CompletableFuture<Response> answer, Runnable send) {
        synchronized (this) {
            waiting.add(new Request(bytes, answer, send));
        }
        sendWhatFits();
    }

    final void sendWhatFits() {
        for (Runnable send = takeNext(); send != null; send = takeNext()) {
            send.run();
        }
    }

    private synchronized @Nullable Runnable takeNext() {
        while (!waiting.isEmpty() && waiting.getFirst().answer.isDone()) {
            waiting.removeFirst();
        }
        if (waiting.isEmpty() || !fits(waiting.getFirst().bytes)) {
            return null;
        }
        Request request = waiting.removeFirst();
        underWayBytes += request.bytes;
        underWay++;
        Consumer<@Nullable Response> end = leaves(request.bytes);
        return () -> {
            Callbacks.whenDone(request.answer, (response, failure) -> {
                synchronized (this) {
                    underWayBytes -= request.bytes;
                    underWay--;
                    end.accept(response);
                }
                sendWhatFits();
            });
            request.send.run();
        };
    }
}
