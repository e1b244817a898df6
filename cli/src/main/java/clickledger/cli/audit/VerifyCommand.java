package clickledger.cli.audit;

import clickledger.cli.api.Output;
import clickledger.cli.api.Progress;
import clickledger.recount.audit.SealedPeriod;
import clickledger.recount.audit.SharedFolder;
import clickledger.recount.audit.Verifier;
import clickledger.recount.audit.Verifier.Verified;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Recount exported periods and check them, with no cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {
    /** A smaller shard takes seconds. */
    private static final long CLICKS_WORTH_A_LINE = 2_000_000;

    private record Report(List<Verified> periods) {}

    @Mixin
    private Output output;

    @Parameters(
            arity = "1..*",
            paramLabel = "DIR",
            description = "Exports of periods that follow each other, oldest first, or a folder that they share.")
    private List<Path> folders;

    @Option(
            names = "--seal-hash",
            paramLabel = "HASH",
            description = "The hash that the last period's seal must have, from a source that you trust.")
    private @Nullable String sealHash;

    @Option(
            names = "--earlier",
            paramLabel = "DIR",
            description =
                    "An earlier export, or a folder of them, to check the carried old rows against. May be repeated.")
    private List<Path> earlier = new ArrayList<>();

    @Mixin
    private RecountMemory memory;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where working files go (default: ${DEFAULT-VALUE}).")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException {
        Progress progress = output.progressOf("clicks recounted");
        LongConsumer onRecounted = clicks -> {
            if (clicks >= CLICKS_WORTH_A_LINE) {
                progress.add(clicks);
            }
        };
        List<Verified> periods = memory.limits()
                .byAnyPlan(within -> new Verifier(within, scratch, onRecounted)
                        .verify(exportsAt(folders), exportsAt(earlier), sealHash));
        output.report(new Report(periods), _ -> periods.forEach(this::print));
        return 0;
    }

    private static List<Path> exportsAt(List<Path> paths) throws IOException {
        List<Path> exports = new ArrayList<>();
        for (Path path : paths) {
            exports.addAll(SharedFolder.exportsAt(path));
        }
        return exports;
    }

    private void print(Verified period) {
        output.line(
                "%s verified: %,d files, %,d attempts, %,d clicks, %,d micros, %,d invoices, %,d adjustments; series %s, seal %s",
                period.period(),
                period.files(),
                period.attempts(),
                period.clicks(),
                period.costMicros(),
                period.invoices(),
                period.adjustments(),
                period.series(),
                period.sealHash());
        if (period.credits() > 0) {
            output.line(
                    "%s bills %,d credits and charges, which lower its invoices by %,d micros.",
                    period.period(), period.credits(), period.creditsMicros());
        }
        if (period.overdeliveryMicros().signum() != 0) {
            output.line(
                    "%s has overdelivery, which lowers its invoices by %,d micros.",
                    period.period(), period.overdeliveryMicros());
        }
        if (period.carriedRows() > 0) {
            output.line(
                    "%s carries %,d old rows, of which %,d were found in earlier exports.",
                    period.period(), period.carriedRows(), period.comparedRows());
        }
        for (SealedPeriod.Gap gap : period.gaps()) {
            output.line(
                    "%s follows a restore: it lacks whatever cluster %s confirmed from %s on. %s accepted that.",
                    period.period(),
                    gap.oldClusterId(),
                    Instant.ofEpochMilli(gap.completeThroughMs()),
                    gap.acceptedBy());
        }
    }
}
