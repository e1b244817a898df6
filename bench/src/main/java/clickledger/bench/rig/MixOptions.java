package clickledger.bench.rig;

import clickledger.bench.traffic.Idle;
import clickledger.bench.traffic.Mix;
import clickledger.cli.api.DurationConverter;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the traffic is made of. The defaults are Lanternfield's. */
final class MixOptions {
    private static final Mix USUAL = Mix.LANTERNFIELD;

    @Option(names = "--viral", paramLabel = "SHARE", description = "The viral ad's share of the clicks (0.4).")
    double viral = USUAL.viral();

    @Option(
            names = "--huge-advertiser",
            paramLabel = "SHARE",
            description = "The share of one advertiser with 250,000 ads at scale 1 (0).")
    double huge = USUAL.huge();

    @Option(names = "--late", paramLabel = "SHARE", description = "The share of clicks that arrive late (0.05).")
    double late = USUAL.late().share();

    @Option(
            names = "--max-lateness",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How late they are at most (6h).")
    Duration maxLateness = USUAL.late().most();

    @Option(names = "--retries", paramLabel = "SHARE", description = "The share of attempts that are retries (0.03).")
    double retries = USUAL.retries().share();

    @Option(
            names = "--old-retries",
            paramLabel = "SHARE",
            description = "The share of retries that come within 12 h rather than 5 s (0.1).")
    double oldRetries = USUAL.retries().oldShare();

    @Option(names = "--voided", paramLabel = "SHARE", description = "The share of clicks that are voided (0.01).")
    double voided = USUAL.voided();

    @Option(names = "--verdict-rate", paramLabel = "N", description = "Voids a second at the peak; replaces --voided.")
    @Nullable
    Double verdictRate;

    @Option(names = "--idle-partition", paramLabel = "N", description = "Send nothing to this click partition.")
    @Nullable
    Integer idlePartition;

    @Option(names = "--idle-shard", paramLabel = "N", description = "Send nothing to this click shard.")
    @Nullable
    Integer idleShard;

    Mix mix(double peak, IntSupplier clickShards) {
        if (maxLateness.compareTo(Mix.Late.LIMIT) > 0) {
            throw new IllegalArgumentException("--max-lateness must be at most " + Mix.Late.LIMIT.toHours() + " h");
        }
        return new Mix(
                viral,
                huge,
                verdictRate == null ? voided : verdictRate / (peak * (1 - retries)),
                new Mix.Late(late, USUAL.late().least(), maxLateness),
                new Mix.Retries(retries, oldRetries),
                idle(clickShards));
    }

    private Idle idle(IntSupplier clickShards) {
        if (idlePartition != null && idleShard != null) {
            throw new IllegalArgumentException("give either --idle-partition or --idle-shard");
        }
        if (idleShard != null) {
            return Idle.shard(idleShard, clickShards.getAsInt());
        }
        return idlePartition == null ? Idle.NONE : Idle.partition(idlePartition);
    }
}
