package clickledger.bench.run;

import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.TrafficWriter;
import clickledger.client.OpenBatches;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Sends one thread's attempts in the batches that the Java client would make, if each were submitted when it is due. The schedule is the
 * clock, so a batch is written ahead, and leaves at the moment when it would have closed. The attempts are dealt at random to the
 * thread's senders.
 */
final class RoutedAttempts implements LoadSender.Attempts {
    /** Attempts within this time share the moment of the first, which overstates their waits. */
    private static final long MOMENT_NS = 100_000;

    private final List<Sender> senders;

    /** Each sender that has items, by when it must be looked at. */
    private final PriorityQueue<Sender> lingering = new PriorityQueue<>((a, b) -> Long.signum(a.dueNs - b.dueNs));

    private final TrafficWriter writer;
    private final Schedule schedule;
    private final LoadPlan.Sending sending;
    private final Consumer<OpenBatches.Closed<Meter.Due>> send;
    private final SplittableRandom dealer = new SplittableRandom();
    private final LongSupplier nowNs = this::nowNs;
    private Meter.Due now = new Meter.Due("", 0);

    private static final class Sender {
        final OpenBatches<Meter.Due> batches;
        long dueNs;
        boolean isLingering;

        Sender(OpenBatches<Meter.Due> batches) {
            this.batches = batches;
        }
    }

    RoutedAttempts(
            List<OpenBatches<Meter.Due>> senders,
            TrafficWriter writer,
            Schedule schedule,
            LoadPlan.Sending sending,
            Consumer<OpenBatches.Closed<Meter.Due>> send) {
        this.senders = senders.stream().map(Sender::new).toList();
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
            Sender sender = senders.get(dealer.nextInt(senders.size()));
            if (sending.packed()) {
                sender.batches.add(writer.click(index), now, nowNs);
            } else {
                writer.addAttempt(
                        index, (json, offset, length) -> sender.batches.add(json, offset, length, now, nowNs));
            }
            sendClosedAt(sender, dueNs);
            if (!sender.isLingering) {
                watch(sender, now.ns());
            }
        }
    }

    @Override
    public void end() {
        for (Sender sender : senders) {
            sender.batches.closeAll();
            sendClosedAt(sender, now.ns());
        }
    }

    private long nowNs() {
        return now.ns();
    }

    private void watch(Sender sender, long fromNs) {
        long leftNs = sender.batches.untilLingeredNs(fromNs);
        sender.isLingering = leftNs != Long.MAX_VALUE;
        if (sender.isLingering) {
            sender.dueNs = fromNs + leftNs;
            lingering.add(sender);
        }
    }

    private void sendWhatLingersBy(long endNs) {
        while (!lingering.isEmpty() && lingering.element().dueNs - endNs <= 0) {
            Sender sender = lingering.remove();
            sender.batches.closeLingered(sender.dueNs);
            sendClosedAt(sender, sender.dueNs);
            watch(sender, sender.dueNs);
        }
    }

    private void sendClosedAt(Sender sender, long dueNs) {
        for (OpenBatches.Closed<Meter.Due> closed : sender.batches.takeClosed()) {
            Pace.sleepUntilTick(dueNs);
            send.accept(closed);
        }
    }
}
