package clickledger.bench.run;

import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.Sent;
import java.util.function.LongSupplier;

/** Sends on the real clock, open loop: a request is due when the schedule says so, however the last ones fared. */
final class RealTimeRun {
    private static final long VERDICT_INTERVAL_MS = 50;
    private static final long REPORT_INTERVAL_MS = 1_000;

    /** A server that is further behind than this at the end is not sent the rest. */
    private static final long OVERTIME_NS = 5_000_000_000L;

    private final Schedule schedule;
    private final LoadPlan.Sending sending;
    private final LoadSender sender;
    private final Meter meter;
    private final long startNs;
    private volatile boolean stopped;
    private volatile long verdictsUntilMs;

    RealTimeRun(Schedule schedule, LoadPlan.Sending sending, LoadSender sender, Meter meter, long startNs) {
        this.schedule = schedule;
        this.sending = sending;
        this.sender = sender;
        this.meter = meter;
        this.startNs = startNs;
    }

    Sent run(RunProgress.Listener listener) {
        Crew crew = new Crew(sender::fail);
        LongSupplier attemptsSent = sender.startAttempts(
                crew, 0, schedule.attempts(), index -> startNs + schedule.dueNs(index), this::goOn);
        if (sending.part() == 0) {
            crew.start("verdicts", sender.verdictOrigin(), this::sendVerdicts);
        }
        try {
            report(listener);
        } catch (RuntimeException e) {
            sender.fail(e);
        }
        crew.join();
        sender.awaitConfirmed();
        return new Sent(attemptsSent.getAsLong(), verdictsUntilMs);
    }

    private boolean goOn() {
        // Parts can't agree on where to stop, so each sends all of its share.
        return !stopped && (sending.parts() > 1 || System.nanoTime() - at(schedule.durationMs()) < OVERTIME_NS);
    }

    private void sendVerdicts() {
        for (long fromMs = 0; fromMs < schedule.durationMs() && goOn() && !sender.failed(); ) {
            long toMs = Math.min(schedule.durationMs(), fromMs + VERDICT_INTERVAL_MS);
            Pace.sleepUntil(at(toMs));
            sender.sendVerdicts(fromMs, toMs, () -> at(toMs));
            verdictsUntilMs = toMs;
            fromMs = toMs;
        }
    }

    private void report(RunProgress.Listener listener) {
        long offsetMs = 0;
        while (offsetMs < schedule.durationMs() && !stopped && !sender.failed()) {
            Pace.sleepUntil(at(offsetMs));
            String phase = schedule.stretchAt(offsetMs).phase();
            meter.enter(phase, dueBy(offsetMs));
            offsetMs = Math.min(
                    schedule.endOfStretchAt(offsetMs), (offsetMs / REPORT_INTERVAL_MS + 1) * REPORT_INTERVAL_MS);
            Pace.sleepUntil(at(offsetMs));
            stopped = !listener.advanced(meter.progress(phase, offsetMs, schedule.durationMs(), dueBy(offsetMs)));
        }
        meter.enter(null, dueBy(offsetMs));
    }

    private long dueBy(long offsetMs) {
        return schedule.attemptsBefore(offsetMs) / sending.parts();
    }

    private long at(long offsetMs) {
        return startNs + offsetMs * 1_000_000;
    }
}
