package clickledger.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.StandardOutput;
import clickledger.cli.audit.ExportCommand;
import clickledger.cli.audit.VerifyCommand;
import clickledger.cli.backup.BackupCommand;
import clickledger.cli.backup.GapCommand;
import clickledger.cli.backup.RestoreCommand;
import clickledger.cli.billing.CountsCommand;
import clickledger.cli.billing.ExplainCommand;
import clickledger.cli.billing.FeedCommand;
import clickledger.cli.billing.InvoiceCommand;
import clickledger.cli.billing.PeriodsCommand;
import clickledger.cli.billing.SourcesCommand;
import clickledger.cli.billing.SpendCommand;
import clickledger.cli.budgets.CampaignsCommand;
import clickledger.cli.credits.CreditsCommand;
import clickledger.cli.files.BackfillCommand;
import clickledger.cli.files.ImportCommand;
import clickledger.cli.fraud.ClicksCommand;
import clickledger.cli.fraud.RulesCommand;
import clickledger.cli.fraud.VoidCommand;
import clickledger.cli.local.LocalCommand;
import clickledger.cli.members.CertificatesCommand;
import clickledger.cli.members.FoundCommand;
import clickledger.cli.members.InitCommand;
import clickledger.cli.members.NodesCommand;
import clickledger.cli.node.NodeCommand;
import clickledger.cli.status.ClockCommand;
import clickledger.cli.status.SetAsideCommand;
import clickledger.cli.status.StatusCommand;
import clickledger.cli.status.UpgradeCommand;
import clickledger.cli.token.TokenCommand;
import clickledger.cluster.backup.BackupLocation;
import clickledger.cluster.members.ReleaseReport;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.json.JsonMapper;

/** The {@code clickledger} command. A failure exits non-zero with one line that names the cause. */
@Command(
        name = "clickledger",
        description = "Counts and bills ad clicks, exactly.",
        versionProvider = Main.Version.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            LocalCommand.class,
            InitCommand.class,
            FoundCommand.class,
            StatusCommand.class,
            TokenCommand.class,
            CertificatesCommand.class,
            CountsCommand.class,
            PeriodsCommand.class,
            InvoiceCommand.class,
            SourcesCommand.class,
            ExplainCommand.class,
            FeedCommand.class,
            SpendCommand.class,
            ClicksCommand.class,
            ImportCommand.class,
            BackfillCommand.class,
            VoidCommand.class,
            CreditsCommand.class,
            CampaignsCommand.class,
            RulesCommand.class,
            ExportCommand.class,
            VerifyCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            GapCommand.class,
            ClockCommand.class,
            SetAsideCommand.class,
            NodeCommand.class,
            NodesCommand.class,
            UpgradeCommand.class);

    /** A subcommand that a module above this one brings, as a {@link ServiceLoader} provider. */
    public interface Subcommand {}

    private Main() {}

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"clickledger " + ReleaseReport.THIS_RELEASE};
        }
    }

    public static void main(String[] args) {
        // Nearly every command reads JSON, which takes as long to set up as its options do.
        Thread.ofPlatform().daemon().start(() -> JsonMapper.shared().readTree("{}"));
        System.exit(execute(args));
    }

    static int execute(String[] args) {
        // No option has these types, and looking for them loads the JDBC drivers' manager.
        System.setProperty("picocli.converters.excludes", "java.sql.*");
        CommandLine command = commandLine(subcommandsFor(args))
                .setOut(StandardOutput.open())
                .setErr(new PrintWriter(System.err, true, UTF_8));
        return command.execute(args.length == 0 ? new String[] {"--help"} : args);
    }

    public static CommandLine commandLine() {
        return commandLine(subcommands().toList());
    }

    /** Just the one that is named, if any is: reading the options of all takes most of a short command's time. */
    static List<Class<?>> subcommandsFor(String... args) {
        return subcommands()
                .filter(type -> args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
                .findFirst()
                .<List<Class<?>>>map(List::of)
                .orElseGet(() -> subcommands().toList());
    }

    private static Stream<Class<?>> subcommands() {
        return Stream.concat(
                SUBCOMMANDS.stream(),
                ServiceLoader.load(Subcommand.class).stream().map(ServiceLoader.Provider::type));
    }

    private static CommandLine commandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new Main());
        subcommands.forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Path.class, Main::localPath)
                .registerConverter(BackupLocation.class, Main::backupLocation)
                .setExecutionStrategy(Main::run)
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

    private static int run(CommandLine.ParseResult parsed) {
        CommandLine root = parsed.commandSpec().commandLine();
        for (String argument : parsed.originalArgs()) {
            // The JVM has put this in place of bytes that it couldn't decode, and a search for it would find nothing.
            if (argument.indexOf('\uFFFD') >= 0 && !wasTypedSo(argument)) {
                throw new CommandLine.ParameterException(
                        root,
                        "'" + argument + "' is not text in this locale's encoding; use UTF-8, and LC_ALL=C.UTF-8");
            }
        }
        try {
            return new CommandLine.RunLast().execute(parsed);
        } catch (UncheckedIOException helpNotWritten) {
            throw new CommandLine.ExecutionException(root, describe(helpNotWritten), helpNotWritten);
        }
    }

    /** Only the process's own bytes tell a replacement character that was meant. */
    private static boolean wasTypedSo(String argument) {
        try {
            return Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1)
                    .contains(new String(argument.getBytes(UTF_8), ISO_8859_1));
        } catch (IOException _) {
            return false;
        }
    }

    /** Picocli would repeat the text after any other exception, and someone may have put a secret in it. */
    private static BackupLocation backupLocation(String text) {
        try {
            return BackupLocation.of(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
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
