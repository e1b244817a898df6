package clickledger.bench.run;

import clickledger.bench.traffic.ManualSteps;
import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.Sent;
import clickledger.bench.traffic.Traffic;

/** Replays on a manual clock as fast as the cluster confirms: set the clock, send a step, await it, and so on. */
final class ManualClockRun {
    private final Target target;
    private final Traffic traffic;
    private final Schedule schedule;
    private final LoadSender sender;
    private final Meter meter;
    private volatile long offsetMs;

    ManualClockRun(Target target, Traffic traffic, LoadSender sender, Meter meter) {
        this.target = target;
        this.traffic = traffic;
        this.schedule = traffic.schedule();
        this.sender = sender;
        this.meter = meter;
    }

    long offsetMs() {
        return offsetMs;
    }

    Sent run(RunProgress.Listener listener) {
        boolean goOn = true;
        while (offsetMs < schedule.durationMs() && goOn) {
            long fromMs = offsetMs;
            long toMs = Math.min(schedule.durationMs(), fromMs + ManualSteps.STEP_MS);
            String phase = schedule.stretchAt(fromMs).phase();
            long first = schedule.attemptsBefore(fromMs);
            long end = schedule.attemptsBefore(toMs);
            if (end > first || traffic.fraud().mayBeDue(fromMs, toMs)) {
                // The jump of the clock is not timed: after a quiet week it says nothing about the next phase.
                target.setClock(traffic.startMs() + ManualSteps.clockOffsetMs(fromMs));
                meter.enter(phase, first);
                step(fromMs, toMs, first, end);
                goOn = listener.advanced(meter.progress(phase, toMs, schedule.durationMs(), end));
            } else {
                meter.enter(null, first);
            }
            offsetMs = toMs;
        }
        Sent sent = new Sent(schedule.attemptsBefore(offsetMs), offsetMs);
        meter.enter(null, sent.attempts());
        return sent;
    }

    private void step(long fromMs, long toMs, long first, long end) {
        Crew crew = new Crew(sender::fail);
        sender.startAttempts(crew, first, end, _ -> System.nanoTime(), () -> true);
        crew.start("verdicts", () -> sender.sendVerdicts(fromMs, toMs, System::nanoTime));
        crew.join();
        sender.awaitConfirmed();
    }
}
