package clickledger.cli.node;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.GivingWay;
import clickledger.cluster.machine.SystemMessages;
import clickledger.server.node.Node;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(name = "node", description = "Run one node until it gets SIGTERM.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodeCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(names = "--config", required = true, paramLabel = "DIR", description = "The node's folder from init.")
    Path configDir;

    @Option(
            names = "--print-jvm-options",
            description = "Check the settings, print the node's JVM options, one a line, and exit.")
    boolean printJvmOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeConfig config = NodeConfig.read(configDir);
        config.checkOnThisMachine();
        if (printJvmOptions) {
            command.commandLine().getOut().println(String.join("\n", NodeJvm.options(config)));
        } else {
            run(config, Node.Environment.REAL);
        }
        return 0;
    }

    /** Never returns, unless the node fails to start. */
    public static void run(NodeConfig config, Node.Environment environment) throws IOException, InterruptedException {
        SystemMessages.useEnglish();
        LogStream log = new LogStream(System.err);
        System.setErr(new PrintStream(log, true, System.err.charset()));
        Node node;
        try {
            node = Node.start(config, environment);
        } finally {
            log.drain();
        }
        GivingWay.start();
        Runnable stop = () -> {
            // The process's exit ends the threads that are left.
            var _ = node.stop();
            log.drain();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
        Thread.currentThread().join();
    }
}
