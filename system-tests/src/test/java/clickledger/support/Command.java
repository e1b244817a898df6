package clickledger.support;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A finished {@code clickledger} command, run in this JVM. */
public record Command(int exitCode, String out, String err) {
    /** Splits {@code words} at spaces, and appends {@code more} as they are. */
    public static Command clickledger(String words, Object... more) {
        return execute(Stream.concat(Stream.of(words.split(" ")), Stream.of(more)));
    }

    /** Runs it against the local cluster in the folder, and strips what it printed. */
    public static Command run(Path directory, String... arguments) {
        Command ended = execute(Stream.concat(Stream.of(arguments), Stream.of("--dir", directory)));
        return new Command(ended.exitCode, ended.out.strip(), ended.err.strip());
    }

    public Command succeeded() {
        assertThat(exitCode).as("exit code, after:%n%s%n%s", err, out).isZero();
        return this;
    }

    public JsonNode lastLineAsJson() {
        return new JsonMapper().readTree(out.lines().toList().getLast());
    }

    private static Command execute(Stream<?> arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments.map(String::valueOf).toArray(String[]::new));
        return new Command(exitCode, out.toString(), err.toString());
    }
}
