package clickledger.bench.rig;

import clickledger.bench.run.RunProgress;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.api.Output;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Samples the servers while a run proceeds, and stops the run if they take too much disk. */
final class BenchWatch implements RunProgress.Listener {
    private static final double GIB = 1L << 30;

    private final Servers servers;
    private final long maxDiskBytes;
    private final Consumer<RunProgress> onProgress;
    private final ProgressPrinter printer;
    private Sample first;
    private Sample printed;
    private Sample last;
    private long peakMemoryBytes;
    private long diskBytes;
    private long sealCpuNs;
    private boolean measuring;
    private boolean sealing;

    private record Sample(long atNs, long confirmed, long[] cpuNs, long generatorCpuNs) {}

    /** What the servers used after the warm-up. */
    record Usage(
            double seconds,
            long confirmed,
            List<Double> cores,
            double generatorCores,
            long sealCpuNs,
            long peakMemoryBytes,
            boolean stoppedForDisk) {}

    BenchWatch(Servers servers, long maxDiskBytes, Consumer<RunProgress> onProgress, Output output) {
        this.servers = servers;
        this.maxDiskBytes = maxDiskBytes;
        this.onProgress = onProgress;
        this.printer = new ProgressPrinter(output, Duration.ofSeconds(5), this::remark);
        first = sample(servers, 0);
        printed = first;
        last = first;
    }

    private static Sample sample(Servers servers, long confirmed) {
        return new Sample(System.nanoTime(), confirmed, servers.cpuNs(), Processes.cpuNs(ProcessHandle.current()));
    }

    @Override
    public boolean advanced(RunProgress progress) {
        last = sample(servers, progress.confirmed());
        if (progress.phase().equals(Scenario.WARM_UP)) {
            first = last;
        } else {
            measuring = true;
        }
        onProgress.accept(progress);
        peakMemoryBytes = Math.max(peakMemoryBytes, servers.memoryBytes());
        diskBytes = servers.diskBytes();
        return printer.advanced(progress) && diskBytes <= maxDiskBytes;
    }

    @Override
    public void began(RunProgress.Step step) {
        if (step == RunProgress.Step.SEALING) {
            sealing = true;
        } else if (sealing) {
            sealCpuNs = Arrays.stream(servers.cpuNs()).sum()
                    - Arrays.stream(last.cpuNs).sum();
        }
        printer.began(step);
    }

    Usage usage() {
        if (!measuring) {
            throw new IllegalStateException("the servers filled --max-disk during the warm-up");
        }
        long elapsedNs = last.atNs - first.atNs;
        return new Usage(
                elapsedNs / 1e9,
                last.confirmed - first.confirmed,
                IntStream.range(0, last.cpuNs.length)
                        .mapToObj(i -> (double) (last.cpuNs[i] - first.cpuNs[i]) / elapsedNs)
                        .toList(),
                (double) (last.generatorCpuNs - first.generatorCpuNs) / elapsedNs,
                sealCpuNs,
                peakMemoryBytes,
                diskBytes > maxDiskBytes);
    }

    private String remark() {
        if (last.cpuNs.length == 0) {
            return "";
        }
        double cpuNs = (double) Arrays.stream(last.cpuNs).sum()
                - Arrays.stream(printed.cpuNs).sum();
        double cores = cpuNs / (last.atNs - printed.atNs);
        printed = last;
        return String.format(
                Locale.ROOT,
                "  %.1f cores  memory %.1f  disk %.1f GiB",
                cores,
                servers.memoryBytes() / GIB,
                diskBytes / GIB);
    }
}
