package clickledger.contract;

import clickledger.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** How a {@code clickledger} command ended. */
public record Command(int exitCode, String out, String err) {
    /** Runs it in this process, against the cluster in the folder. */
    public static Command run(Path directory, String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(arguments), Stream.of("--dir", directory.toString()))
                        .toArray(String[]::new));
        return new Command(exitCode, out.toString().strip(), err.toString().strip());
    }
}
