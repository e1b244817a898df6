package clickledger.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.local.Launch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The real programs of the release before this one. They are built from the history once, and kept in {@code target}. */
public final class LastRelease {
    public static final String NAME = "0.3.0";
    public static final int FORMAT_VERSION = 2;

    private static final String COMMIT = "b8b6c0a1";
    private static final Path HOME = Path.of("target", "releases", NAME).toAbsolutePath();

    private LastRelease() {}

    /** Skips the test in a copy of the sources that lacks the history. */
    public static synchronized LastRelease built() throws IOException {
        if (!Files.exists(HOME.resolve("release/target/built"))) {
            Files.createDirectories(HOME);
            assumeTrue(
                    exitCodeOf(new ProcessBuilder("sh", "-c", "git cat-file -e " + COMMIT)) == 0,
                    "release " + NAME + " is built from commit " + COMMIT
                            + ", which git can't find here; fetch the whole history");
            succeed(List.of(
                    "bash",
                    "-c",
                    "set -o pipefail; git -C .. archive $0 | tar x -C \"$1\" --exclude=journal",
                    COMMIT,
                    HOME.toString()));
            new LastRelease().run(List.of("--version"));
        }
        return new LastRelease();
    }

    /** Runs its command, which must succeed, and gives all that it printed. */
    public String run(List<String> words) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(HOME.resolve("clickledger").toString()));
        command.addAll(words);
        return succeed(command);
    }

    public Launch launch(List<String> jvmOptions) throws IOException {
        String jars = Files.readString(HOME.resolve("release/target/classpath")).strip();
        return new Launch(List.of("env", "CLASSPATH=" + jars), jvmOptions, "clickledger.cli.Main");
    }

    private static String succeed(List<String> command) throws IOException {
        Path output = Files.createTempFile(HOME, "command", ".txt");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        int exitCode = exitCodeOf(builder);
        String printed = Files.readString(output);
        Files.delete(output);
        assertThat(exitCode).as("%s printed: %s", command, printed).isZero();
        return printed;
    }

    private static int exitCodeOf(ProcessBuilder builder) throws IOException {
        return builder.start().onExit().join().exitValue();
    }
}
