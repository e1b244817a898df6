package clickledger.cli;

import clickledger.cli.audit.ExportCommand;
import clickledger.cli.audit.VerifyCommand;
import clickledger.cli.backup.BackupCommand;
import clickledger.cli.backup.GapCommand;
import clickledger.cli.backup.RestoreCommand;
import clickledger.cli.billing.CountsCommand;
import clickledger.cli.billing.ExplainCommand;
import clickledger.cli.billing.FeedCommand;
import clickledger.cli.billing.InvoiceCommand;
import clickledger.cli.files.ImportCommand;
import clickledger.cli.fraud.ClicksCommand;
import clickledger.cli.fraud.RulesCommand;
import clickledger.cli.fraud.VoidCommand;
import clickledger.cli.local.LocalCommand;
import clickledger.cli.members.InitCommand;
import clickledger.cli.members.NodesCommand;
import clickledger.cli.node.NodeCommand;
import clickledger.cli.status.ClockCommand;
import clickledger.cli.status.StatusCommand;
import clickledger.cli.token.TokenCommand;
import clickledger.core.replica.Refusal;
import clickledger.server.node.Node;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code clickledger} command. A failure exits non-zero with one line that names the cause. */
@Command(
        name = "clickledger",
        description = "Counts and bills ad clicks, exactly.",
        versionProvider = Main.Version.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            LocalCommand.class,
            InitCommand.class,
            StatusCommand.class,
            TokenCommand.class,
            CountsCommand.class,
            InvoiceCommand.class,
            ExplainCommand.class,
            FeedCommand.class,
            ClicksCommand.class,
            ImportCommand.class,
            VoidCommand.class,
            RulesCommand.class,
            ExportCommand.class,
            VerifyCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            GapCommand.class,
            ClockCommand.class,
            NodeCommand.class,
            NodesCommand.class,
        })
public final class Main {
    /** A subcommand that a module above this one brings, as a {@link ServiceLoader} provider. */
    public interface Subcommand {}

    private Main() {}

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"clickledger " + Node.RELEASE};
        }
    }

    public static void main(String[] args) {
        System.exit(commandLine().execute(args.length == 0 ? new String[] {"--help"} : args));
    }

    public static CommandLine commandLine() {
        CommandLine root = new CommandLine(new Main());
        ServiceLoader.load(Subcommand.class).forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Path.class, Main::localPath)
                .setParameterExceptionHandler((wrong, _) -> {
                    CommandLine command = wrong.getCommandLine();
                    String help = command.getCommandSpec().qualifiedName() + " --help";
                    command.getErr().println("clickledger: " + wrong.getMessage() + " (see " + help + ")");
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((failure, command, _) -> {
                    command.getErr().println("clickledger: " + describe(Refusal.unwrap(failure)));
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    /** As a path, {@code s3://bucket} would quietly be a folder named {@code s3:}. */
    private static Path localPath(String text) {
        if (text.matches("(?s)\\p{Alpha}[\\p{Alnum}+.-]*://.*")) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is a URL; give a file or folder on this machine, which may be a mount");
        }
        return Path.of(text);
    }

    private static String describe(Throwable failure) {
        String message = failure.getMessage();
        return switch (failure) {
            case NoSuchFileException _ -> "no such file: " + message;
            case AccessDeniedException _ -> "permission denied: " + message;
            default -> message == null ? failure.toString() : message.replace('\n', ' ');
        };
    }
}
