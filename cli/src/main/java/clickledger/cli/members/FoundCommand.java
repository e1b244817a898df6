package clickledger.cli.members;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.local.FoundingRecord;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.node.AdminFolder;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code clickledger found}. */
@Command(name = "found", description = "Let a new cluster begin, once all its nodes run. It never founds one twice.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class FoundCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The admin folder written by init.")
    Path directory;

    @Option(names = "--url", paramLabel = "URL", description = "The first node's URL, if not that in the folder.")
    @Nullable
    String url;

    @Option(
            names = "--wait",
            defaultValue = "5m",
            converter = DurationConverter.class,
            paramLabel = "DURATION",
            description = "How long to wait for the nodes (${DEFAULT-VALUE}).")
    Duration wait;

    private String awaited = "";

    @Override
    public Integer call() throws IOException {
        FoundingRecord record = record();
        if (!record.found(url == null ? ClusterOptions.of(directory).urls() : List.of(url), wait, this::tell)) {
            throw new IOException("the cluster is not founded yet: " + awaited + "; run this command again");
        }
        PrintWriter out = command.commandLine().getOut();
        out.printf("The cluster is founded. %s now says so: replace any copies that you keep of it.%n", directory);
        out.flush();
        return 0;
    }

    private FoundingRecord record() throws IOException {
        if (AdminFolder.isOne(directory)) {
            return new FoundingRecord(directory, ClusterDefinition.read(directory));
        }
        if (!LocalCluster.exists(directory)) {
            throw new ConfigException("--dir must name the admin folder");
        }
        return LocalCluster.open(directory).founding();
    }

    private void tell(String lack) {
        if (!lack.equals(awaited)) {
            awaited = lack;
            command.commandLine().getErr().println("waiting: " + lack);
        }
    }
}
