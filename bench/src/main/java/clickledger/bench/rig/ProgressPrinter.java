package clickledger.bench.rig;

import clickledger.bench.run.RunProgress;
import clickledger.cli.api.Output;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Supplier;

/** Prints a line about a run every few seconds. */
final class ProgressPrinter implements RunProgress.Listener {
    private final Output output;
    private final long intervalNs;
    private final Supplier<String> remark;
    private long lastNs = System.nanoTime();
    private long lastConfirmed;
    private double worstP99Ms;

    ProgressPrinter(Output output, Duration interval, Supplier<String> remark) {
        this.output = output;
        // Reports come about once a second, and one that is a moment early should not be skipped.
        this.intervalNs = interval.minusMillis(100).toNanos();
        this.remark = remark;
    }

    @Override
    public boolean advanced(RunProgress progress) {
        long nowNs = System.nanoTime();
        worstP99Ms = Math.max(worstP99Ms, progress.p99Ms());
        if (nowNs - lastNs < intervalNs && progress.offsetMs() < progress.durationMs()) {
            return true;
        }
        Duration offset = Duration.ofMillis(progress.offsetMs());
        output.progress(
                "%3d%%  %02d:%02d:%02d  %-9s %,13d confirmed  %,9.0f/s  p99 %,5.0f ms%s%s",
                100 * progress.offsetMs() / progress.durationMs(),
                offset.toHours(),
                offset.toMinutesPart(),
                offset.toSecondsPart(),
                progress.phase(),
                progress.confirmed(),
                (progress.confirmed() - lastConfirmed) * 1e9 / (nowNs - lastNs),
                worstP99Ms,
                progress.watermarkLagMs() == 0
                        ? ""
                        : String.format(Locale.ROOT, "  watermark lag %.1f s", progress.watermarkLagMs() / 1e3),
                remark.get());
        lastNs = nowNs;
        lastConfirmed = progress.confirmed();
        worstP99Ms = 0;
        return true;
    }

    @Override
    public void began(RunProgress.Step step) {
        output.progress(
                switch (step) {
                    case SEALING -> "moving the clock to the cut; the cluster recounts and seals";
                    case CHECKING -> "comparing the cluster's figures with the generator's";
                });
    }
}
