package clickledger.bench.rig;

import clickledger.bench.run.LoadReport;
import clickledger.cli.Main;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the generator against a cluster that exists. */
@Command(
        name = "load",
        sortOptions = false,
        description = "Send seeded, replayable traffic, and check the cluster's totals against the generator's own.")
public final class LoadCommand implements Main.Subcommand, Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    LoadOptions load = new LoadOptions(0.1, Duration.ZERO, 0);

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        LoadReport report = load.run(cluster, new ProgressPrinter(output, Duration.ofSeconds(5), () -> ""));
        output.report(report, new ReportPrinter(output)::print);
        ReportPrinter.requireExact(report);
        return 0;
    }
}
