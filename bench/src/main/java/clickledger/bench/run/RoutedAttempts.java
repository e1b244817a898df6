package clickledger.bench.run;

import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.TrafficWriter;
import clickledger.client.OpenBatches;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Sends one thread's attempts in the batches that the Java client would make, if each were submitted when it is due. The schedule is the
 * clock, so a batch is written ahead, and leaves at the moment when it would have closed.
 */
final class RoutedAttempts implements LoadSender.Attempts {
    /** Attempts within this time share the moment of the first, which overstates their waits. */
    private static final long MOMENT_NS = 100_000;

    private final OpenBatches<Meter.Due> batches;
    private final TrafficWriter writer;
    private final Schedule schedule;
    private final LoadPlan.Sending sending;
    private final Consumer<OpenBatches.Closed<Meter.Due>> send;
    private final TrafficWriter.Lines lines = this::sort;
    private final LongSupplier nowNs = this::nowNs;
    private Meter.Due now = new Meter.Due("", 0);

    RoutedAttempts(
            OpenBatches<Meter.Due> batches,
            TrafficWriter writer,
            Schedule schedule,
            LoadPlan.Sending sending,
            Consumer<OpenBatches.Closed<Meter.Due>> send) {
        this.batches = batches;
        this.writer = writer;
        this.schedule = schedule;
        this.sending = sending;
        this.send = send;
    }

    @Override
    public void send(RequestShape.Request request, LongUnaryOperator attemptDueNs) {
        long burstNs = request.dueNs(attemptDueNs);
        boolean inBursts = sending.shape().mixed() || sending.shape().uneven();
        for (long index = request.first(); index < request.end(); index++) {
            long dueNs = inBursts ? burstNs : attemptDueNs.applyAsLong(index);
            if (index == request.first() || dueNs - now.ns() >= MOMENT_NS) {
                sendWhatLingersBy(dueNs);
                now = new Meter.Due(schedule.stretchOf(index).phase(), dueNs);
            }
            if (sending.packed()) {
                batches.add(writer.click(index), now, nowNs);
            } else {
                writer.addAttempt(index, lines);
            }
            sendClosedAt(dueNs);
        }
    }

    @Override
    public void end() {
        batches.closeAll();
        sendClosedAt(now.ns());
    }

    private long nowNs() {
        return now.ns();
    }

    private void sort(byte[] json, int offset, int length) {
        batches.add(json, offset, length, now, nowNs);
    }

    private void sendWhatLingersBy(long endNs) {
        for (long leftNs = batches.untilLingeredNs(endNs); leftNs <= 0; leftNs = batches.untilLingeredNs(endNs)) {
            batches.closeLingered(endNs + leftNs);
            sendClosedAt(endNs + leftNs);
        }
    }

    private void sendClosedAt(long dueNs) {
        for (OpenBatches.Closed<Meter.Due> closed : batches.takeClosed()) {
            Pace.sleepUntilTick(dueNs);
            send.accept(closed);
        }
    }
}
