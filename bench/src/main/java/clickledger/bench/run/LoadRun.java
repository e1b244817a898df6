package clickledger.bench.run;

import clickledger.bench.check.Billing;
import clickledger.bench.check.CheckReport;
import clickledger.bench.check.Expected;
import clickledger.bench.traffic.ManualSteps;
import clickledger.bench.traffic.Sent;
import clickledger.bench.traffic.Slices;
import clickledger.bench.traffic.Traffic;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One run of the generator: send, measure, wait for the cluster, and compare. */
public final class LoadRun {
    /** Time to start the threads, so that the first requests are not late by the generator's own fault. */
    private static final long LEAD_MS = 200;

    /** How long part 0 gives the other parts to finish. */
    private static final Duration STRAGGLER_PATIENCE = Duration.ofMinutes(2);

    private final List<Origin> origins;
    private final LoadPlan plan;
    private final RunProgress.Listener listener;
    private final Meter meter;
    private volatile boolean sending = true;
    private boolean manualClock;

    /** The origins share the attempts and the reads, and the first sends the verdicts. */
    public LoadRun(List<Origin> origins, LoadPlan plan, RunProgress.Listener listener) {
        this.origins = origins;
        meter = new Meter(origins.stream()
                .map(Origin::zone)
                .filter(zone -> !zone.isEmpty())
                .toList());
        this.plan = plan;
        this.listener = listener;
    }

    /** Only sends. Any server that takes {@code POST /v1/clicks} will do, if the plan voids nothing. */
    public LoadReport sendOnly() {
        Traffic traffic = traffic(() -> 1, () -> System.currentTimeMillis() + LEAD_MS);
        LoadSender sender = new LoadSender(origins, traffic, plan.sending(), meter);
        Sent sent = new RealTimeRun(plan.schedule(), plan.sending(), sender, meter, startNs(traffic)).run(listener);
        return report(traffic, sent, null, null);
    }

    public LoadReport against(Target target) {
        if (plan.sending().parts() > 1 && (target.manualClock() || plan.seed() == null || plan.start() == null)) {
            throw new LoadException("parts need the real clock, and all the same seed and start");
        }
        if (plan.sending().part() > 0) {
            return sendOnly();
        }
        manualClock = target.manualClock();
        return manualClock ? onManualClock(target) : onRealClock(target);
    }

    /** At the schedule's own pace, while a manual clock stands still. So the run must end within five minutes. */
    public LoadReport inRealTime(Target target) {
        Traffic traffic = traffic(target::unusedSeed, target::nowMs);
        return inRealTime(target, traffic, System.nanoTime() + LEAD_MS * 1_000_000);
    }

    private LoadReport onRealClock(Target target) {
        Traffic traffic = traffic(target::unusedSeed, () -> System.currentTimeMillis() + LEAD_MS);
        return inRealTime(target, traffic, startNs(traffic));
    }

    private LoadReport inRealTime(Target target, Traffic traffic, long startNs) {
        LoadSender sender = new LoadSender(origins, traffic, plan.sending(), meter);
        LongSupplier offsetMs = () -> (System.nanoTime() - startNs) / 1_000_000;
        Crew observers = startDashboards(traffic, sender, offsetMs, startNs);
        for (Origin origin : origins) {
            new Freshness(target.through(origin.reader()), origin, traffic, meter, sender, offsetMs, () -> sending)
                    .start(observers, startNs);
        }
        Sent sent = whileObserved(
                observers,
                sender,
                () -> new RealTimeRun(plan.schedule(), plan.sending(), sender, meter, startNs).run(listener));
        if (plan.checkedAdvertisers() == 0) {
            return report(traffic, sent, null, null);
        }
        listener.began(RunProgress.Step.CHECKING);
        Expected expected = Expected.of(traffic, sent, null);
        long deadlineNs = System.nanoTime() + STRAGGLER_PATIENCE.toNanos();
        CheckReport check;
        do {
            target.awaitCounted();
            check = CheckReport.compare(target.client(), expected, plan.checkedAdvertisers(), List.of());
        } while (!check.exact() && plan.sending().parts() > 1 && System.nanoTime() - deadlineNs < 0);
        return report(traffic, sent, null, check);
    }

    private LoadReport onManualClock(Target target) {
        Billing billing = target.billing();
        Traffic traffic = traffic(target::unusedSeed, () -> billing.nextStartMs(target.nowMs()));
        LoadSender sender = new LoadSender(origins, traffic, plan.sending(), meter);
        ManualClockRun run = new ManualClockRun(target, traffic, sender, meter);
        Crew observers = startDashboards(traffic, sender, run::offsetMs, System.nanoTime());
        Sent sent = whileObserved(observers, sender, () -> run.run(listener));
        if (plan.checkedAdvertisers() == 0) {
            return report(traffic, sent, null, null);
        }
        long firstStampMs = traffic.startMs() + ManualSteps.clockOffsetMs(0);
        long lastMs = Math.max(sent.verdictsUntilMs() - 1, ManualSteps.clockOffsetMs(sent.verdictsUntilMs() - 1));
        List<LocalDate> periods = billing.periodAt(
                        firstStampMs - billing.grace().toMillis())
                .datesUntil(billing.periodAt(traffic.startMs() + lastMs).plusDays(1))
                .toList();
        listener.began(RunProgress.Step.SEALING);
        long cutNs = System.nanoTime();
        target.seal(periods.getLast());
        double sealSeconds = (System.nanoTime() - cutNs) / 1e9;
        listener.began(RunProgress.Step.CHECKING);
        Expected expected = Expected.of(traffic, sent, billing);
        target.awaitCounted();
        CheckReport check = CheckReport.compare(target.client(), expected, plan.checkedAdvertisers(), periods);
        return report(traffic, sent, sealSeconds, check);
    }

    private Crew startDashboards(Traffic traffic, LoadSender sender, LongSupplier offsetMs, long startNs) {
        Crew observers = new Crew(sender::fail);
        if (plan.readsPerSecond() > 0) {
            for (Origin origin : origins) {
                Dashboards dashboards = new Dashboards(origin, traffic, meter, offsetMs);
                observers.start(
                        "dashboards",
                        origin,
                        () -> dashboards.read(plan.readsPerSecond() / origins.size(), startNs, () -> sending));
            }
        }
        return observers;
    }

    private Sent whileObserved(Crew observers, LoadSender sender, Supplier<Sent> run) {
        Sent sent;
        try {
            sent = run.get();
        } finally {
            sending = false;
        }
        observers.join();
        sender.awaitConfirmed();
        return sent;
    }

    private Traffic traffic(LongSupplier defaultSeed, LongSupplier defaultStartMs) {
        Long seed = plan.seed();
        Instant start = plan.start();
        return new Traffic(
                seed == null ? defaultSeed.getAsLong() : seed,
                start == null ? defaultStartMs.getAsLong() : start.toEpochMilli(),
                plan.population(),
                plan.schedule(),
                plan.voidDelaysMs());
    }

    /** A start in the future is waited for. One in the past is a replay, which begins now. */
    private static long startNs(Traffic traffic) {
        return System.nanoTime() + Math.max(LEAD_MS, traffic.startMs() - System.currentTimeMillis()) * 1_000_000;
    }

    private LoadReport report(Traffic traffic, Sent sent, @Nullable Double sealSeconds, @Nullable CheckReport check) {
        long clicks = Slices.map(
                        sent.attempts(),
                        Integer.MAX_VALUE,
                        (from, end) -> LongStream.range(from, end)
                                .filter(traffic::isNewClick)
                                .count())
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        return new LoadReport(
                traffic.seed(),
                Instant.ofEpochMilli(traffic.startMs()),
                manualClock,
                clicks,
                meter.totals(),
                meter.report(),
                meter.reportByZone(),
                sealSeconds,
                check);
    }
}
