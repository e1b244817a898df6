package clickledger.cli.audit;

import clickledger.recount.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that recount a period on this machine. */
final class RecountMemory {
    private static final long SPILL_BYTES = 1L << 40;
    private static final long LEAST_USUAL_BYTES = 2L << 30;

    @Option(
            names = "--memory-mib",
            paramLabel = "N",
            description = "Memory for the recount (default: 2048, or 128 for each core if that is more).")
    private @Nullable Integer memoryMib;

    Limits limits() {
        int cores = Runtime.getRuntime().availableProcessors();
        // The largest heap is a quarter of the machine's or the container's memory.
        long usualBytes = Math.max(
                LEAST_USUAL_BYTES,
                Math.min(Limits.memoryFor(cores), Runtime.getRuntime().maxMemory()));
        return new Limits(cores, memoryMib == null ? usualBytes : (long) memoryMib << 20, SPILL_BYTES);
    }
}
