package clickledger.commands;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A finished {@code clickledger} command, run in this JVM. */
public record Ran(int exitCode, String out, String err) {
    /** Splits {@code words} at spaces, and appends {@code more} as they are. */
    public static Ran clickledger(String words, Object... more) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(
                                Stream.of(words.split(" ")), Stream.of(more).map(String::valueOf))
                        .toArray(String[]::new));
        return new Ran(exitCode, out.toString(), err.toString());
    }

    public Ran succeeded() {
        assertThat(exitCode).as("exit code, after:%n%s%s", err, out).isZero();
        return this;
    }

    public JsonNode lastLineAsJson() {
        return new JsonMapper().readTree(out.lines().toList().getLast());
    }
}
