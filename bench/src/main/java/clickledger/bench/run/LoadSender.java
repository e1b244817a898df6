package clickledger.bench.run;

import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Traffic;
import clickledger.bench.traffic.TrafficWriter;
import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Try;
import clickledger.client.http.Callbacks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** Turns spans of the traffic into requests, and keeps the run's first failure. */
final class LoadSender {
    private final ClickLedgerClient client;
    private final Traffic traffic;
    private final LoadPlan.Sending sending;
    private final Meter meter;
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    /** One thread's way of sending its attempts. */
    interface Attempts {
        void send(RequestShape.Request request, LongUnaryOperator attemptDueNs);

        /** Sends any that are left. */
        default void end() {}
    }

    LoadSender(ClickLedgerClient client, Traffic traffic, LoadPlan.Sending sending, Meter meter) {
        this.client = client;
        this.traffic = traffic;
        this.sending = sending;
        this.meter = meter;
    }

    /**
     * Has the crew send this part's share of a range of attempts. Blocks are taken in order, and one that is taken is
     * sent, so stopping leaves no holes.
     *
     * @param dueNs when the request that ends with an attempt is due
     * @return gives, once the crew is done, the index up to which attempts were sent
     */
    LongSupplier startAttempts(Crew crew, long from, long to, LongUnaryOperator dueNs, BooleanSupplier goOn) {
        long block = sending.shape().blockAttempts();
        long stride = block * sending.parts();
        AtomicLong next = new AtomicLong(from + block * sending.part());
        for (int thread = 0; thread < sending.threads(); thread++) {
            crew.start("clicks-" + thread, () -> {
                Attempts attempts = sending.routing() ? routed() : plain();
                while (goOn.getAsBoolean() && !failed()) {
                    long first = next.getAndAdd(stride);
                    if (first >= to) {
                        break;
                    }
                    for (RequestShape.Request request : sending.shape().cut(first, Math.min(to, first + block))) {
                        attempts.send(request, dueNs);
                    }
                }
                attempts.end();
            });
        }
        return () -> Math.min(to, next.get());
    }

    private Attempts plain() {
        TrafficWriter writer = new TrafficWriter(traffic, sending.format());
        Batch.Builder builder = new Batch.Builder(Batch.Kind.CLICKS);
        TrafficWriter.Lines lines = builder::addJson;
        return (request, attemptDueNs) -> {
            for (long index = request.first(); index < request.end(); index++) {
                writer.addAttempt(index, lines);
            }
            Batch batch = builder.build();
            String phase = traffic.schedule().stretchOf(request.end() - 1).phase();
            long dueNs = request.dueNs(attemptDueNs);
            Pace.sleepUntilTick(dueNs);
            send(batch, meter::tried, result -> meter.requestConfirmed(new Meter.Due(phase, dueNs), result));
        };
    }

    private Attempts routed() {
        return new RoutedAttempts(
                client.openBatches(Batch.Kind.CLICKS),
                new TrafficWriter(traffic, sending.format()),
                traffic.schedule(),
                sending.shape(),
                closed -> send(closed.batch(), meter::tried, result -> meter.attemptsConfirmed(closed.tags(), result)));
    }

    /** Sends now the verdicts that are due from one offset to another. */
    void sendVerdicts(long fromMs, long toMs, LongSupplier requestDueNs) {
        String phase = traffic.schedule().stretchAt(fromMs).phase();
        TrafficWriter writer = new TrafficWriter(traffic, sending.format());
        Batch.Builder batch = new Batch.Builder(Batch.Kind.VERDICTS);
        Runnable flush = () -> {
            if (batch.size() > 0 && !failed()) {
                long dueNs = requestDueNs.getAsLong();
                send(batch.build(), _ -> {}, result -> meter.verdictsConfirmed(phase, dueNs, result));
            }
        };
        traffic.fraud().forEachDue(fromMs, toMs, (index, fraud, retraction) -> {
            if (!failed()) {
                writer.addVerdict(index, fraud, retraction, batch::addJson);
            }
            if (batch.size() == sending.shape().size()) {
                flush.run();
            }
        });
        flush.run();
    }

    private void send(Batch batch, Consumer<Try> onTry, Consumer<BatchResult> onConfirmed) {
        failWith(client.send(batch, onTry).thenAccept(result -> {
            result.outcomes().forEach(LoadSender::requireConfirmed);
            onConfirmed.accept(result);
        }));
    }

    /** Sends a click that is no part of the traffic, and is not measured. */
    void sendProbe(Click click) {
        failWith(client.submit(click).thenAccept(LoadSender::requireConfirmed));
    }

    private void failWith(CompletableFuture<?> write) {
        Callbacks.whenDone(write, (_, problem) -> {
            if (problem != null) {
                fail(problem);
            }
        });
    }

    /** The generator sends only valid items, so any other outcome leaves the expected totals unknown. */
    private static void requireConfirmed(Outcome outcome) {
        if (!outcome.confirmed()) {
            String what = outcome.status() == Outcome.Status.RETRY ? "never confirmed" : "rejected";
            throw new LoadException("an item was " + what + " (" + outcome.code() + "): " + outcome.detail());
        }
    }

    /** Waits until all that was sent is confirmed, and throws the first failure. */
    void awaitConfirmed() {
        client.flush();
        Throwable first = failure.get();
        if (first != null) {
            throw first instanceof RuntimeException unchecked ? unchecked : new CompletionException(first);
        }
    }

    void fail(Throwable problem) {
        failure.compareAndSet(null, problem instanceof CompletionException ? problem.getCause() : problem);
    }

    boolean failed() {
        return failure.get() != null;
    }
}
