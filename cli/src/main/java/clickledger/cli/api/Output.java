package clickledger.cli.api;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option, and a command's two streams: results on standard output, progress on standard error. */
@SuppressWarnings("NullAway.Init") // picocli sets the command.
public final class Output {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Report as JSON.")
    private boolean json;

    /** Built on first use, since every command's options are created at each start. */
    private static final class Lazy {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();
    }

    public boolean json() {
        return json;
    }

    /** Prints a record or a JSON tree: as JSON if that was asked for, and otherwise through {@code asText}. */
    public <T> void report(T result, Consumer<T> asText) {
        if (json) {
            printJson(result);
        } else {
            asText.accept(result);
        }
    }

    /** One line, with a record's component names in snake case. */
    public void printJson(Object result) {
        print(command.commandLine().getOut(), Lazy.MAPPER.writeValueAsString(result));
    }

    /** Prints a file's content as it is. */
    public void text(String content) {
        command.commandLine().getOut().append(content).flush();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public void line(String format, Object... values) {
        print(command.commandLine().getOut(), String.format(Locale.ROOT, format, values));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public void progress(String format, Object... values) {
        print(command.commandLine().getErr(), String.format(Locale.ROOT, format, values));
    }

    /** Starts the clock of a long job's progress line. {@code items} says what it counts, such as "rows". */
    public Progress progressOf(String items) {
        return new Progress(items, line -> progress("%s", line), System::nanoTime);
    }

    private static void print(PrintWriter stream, String line) {
        stream.println(line);
        stream.flush();
    }
}
