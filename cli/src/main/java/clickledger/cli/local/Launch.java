package clickledger.cli.local;

import clickledger.cli.Main;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How to start a local node's process.
 *
 * @param prefix a command that replaces itself with the JVM, such as {@code taskset}
 * @param mainClass is given {@code node --config DIR}
 */
public record Launch(List<String> prefix, List<String> jvmOptions, String mainClass) {
    public static final Launch PLAIN = new Launch(List.of(), List.of(), Main.class.getName());

    /** For a short life on few cores, where the optimizing compiler costs more than it saves. */
    public static final Launch BRIEF = PLAIN.with(List.of("-XX:TieredStopAtLevel=1"));

    /** With the options that the launcher gives to a node which is started by itself. */
    public static Launch asUserWants() {
        String options = System.getenv().getOrDefault("CLICKLEDGER_JAVA_OPTIONS", "");
        return PLAIN.with(Pattern.compile("\\S+")
                .matcher(options)
                .results()
                .map(MatchResult::group)
                .toList());
    }

    public Launch with(List<String> moreJvmOptions) {
        return new Launch(
                prefix,
                Stream.concat(jvmOptions.stream(), moreJvmOptions.stream()).toList(),
                mainClass);
    }

    /** On the given cores, written as for {@code taskset}. */
    public Launch onCores(String cores) {
        return new Launch(List.of("taskset", "-c", cores), jvmOptions, mainClass);
    }
}
