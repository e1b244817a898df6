package clickledger.bench.run;

import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Traffic;
import clickledger.bench.traffic.TrafficWriter;
import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.Outcome;
import clickledger.client.Try;
import clickledger.client.http.Callbacks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Turns spans of the traffic into requests, and keeps the run's first failure. */
final class LoadSender {
    /** The client sends them as a request to each leader. */
    private static final int MOST_ROUTED_VERDICTS = 3000;

    private final List<Origin> origins;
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

    LoadSender(List<Origin> origins, Traffic traffic, LoadPlan.Sending sending, Meter meter) {
        this.origins = origins;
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
        for (int thread = 0; thread < threads(); thread++) {
            Origin origin = origins.get(thread % origins.size());
            crew.start("clicks-" + thread, origin, () -> {
                Attempts attempts = sending.routing() ? routed(origin) : plain(origin);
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

    private int threads() {
        return Math.ceilDiv(sending.threads(), origins.size()) * origins.size();
    }

    private Attempts plain(Origin origin) {
        TrafficWriter writer = new TrafficWriter(traffic, sending.format());
        Batch.Builder builder = new Batch.Builder(Batch.Kind.CLICKS);
        TrafficWriter.Lines lines = builder::addJson;
        return (request, attemptDueNs) -> {
            for (long index = request.first(); index < request.end(); index++) {
                if (sending.packed()) {
                    builder.add(writer.click(index));
                } else {
                    writer.addAttempt(index, lines);
                }
            }
            Batch batch = builder.build();
            String phase = traffic.schedule().stretchOf(request.end() - 1).phase();
            long dueNs = request.dueNs(attemptDueNs);
            Pace.sleepUntilTick(dueNs);
            send(
                    origin,
                    batch,
                    Meter::tried,
                    (into, result) -> into.requestConfirmed(new Meter.Due(phase, dueNs), result));
        };
    }

    private Attempts routed(Origin origin) {
        return new RoutedAttempts(
                Stream.generate(() -> origin.writer().<Meter.Due>openBatches(Batch.Kind.CLICKS))
                        .limit(Math.ceilDiv(sending.senders(), threads()))
                        .toList(),
                new TrafficWriter(traffic, sending.format()),
                traffic.schedule(),
                sending,
                closed -> send(
                        origin,
                        closed.batch(),
                        Meter::tried,
                        (into, result) -> into.attemptsConfirmed(closed.tags(), result)));
    }

    Origin verdictOrigin() {
        return origins.getFirst();
    }

    /** Sends now the verdicts that are due from one offset to another. */
    void sendVerdicts(long fromMs, long toMs, LongSupplier requestDueNs) {
        String phase = traffic.schedule().stretchAt(fromMs).phase();
        TrafficWriter writer = new TrafficWriter(traffic, sending.format());
        Batch.Builder batch = new Batch.Builder(Batch.Kind.VERDICTS);
        Runnable flush = () -> {
            if (batch.size() > 0 && !failed()) {
                long dueNs = requestDueNs.getAsLong();
                send(
                        verdictOrigin(),
                        batch.build(),
                        (_, _) -> {},
                        (into, result) -> into.verdictsConfirmed(phase, dueNs, result));
            }
        };
        traffic.fraud().forEachDue(fromMs, toMs, (index, fraud, retraction) -> {
            if (!failed()) {
                writer.addVerdict(index, fraud, retraction, batch::addJson);
            }
            if (batch.size()
                    == (sending.routing()
                            ? MOST_ROUTED_VERDICTS
                            : sending.shape().size())) {
                flush.run();
            }
        });
        flush.run();
    }

    private void send(
            Origin origin, Batch batch, BiConsumer<Meter, Try> onTry, BiConsumer<Meter, BatchResult> onConfirmed) {
        failWith(origin.writer()
                .send(batch, tried -> meter.at(origin, into -> onTry.accept(into, tried)))
                .thenAccept(result -> {
                    result.outcomes().forEach(LoadSender::requireConfirmed);
                    meter.at(origin, into -> onConfirmed.accept(into, result));
                }));
    }

    /** Sends a click that is no part of the traffic, and is not measured. */
    void sendProbe(Origin origin, Click click) {
        failWith(origin.writer().submit(click).thenAccept(LoadSender::requireConfirmed));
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
        origins.forEach(origin -> origin.writer().flush());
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
