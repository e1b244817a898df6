package clickledger.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.local.Launch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The real programs of an earlier release. They are built from the history once, and kept in {@code target}. */
public enum Release {
    V0_3_0("0.3.0", 2, "b8b6c0a1"),
    V0_4_0("0.4.0", 3, "483bcf3a"),
    V0_4_1("0.4.1", 4, "732b362d");

    public final String number;
    public final int formatVersion;
    private final String commit;

    Release(String number, int formatVersion, String commit) {
        this.number = number;
        this.formatVersion = formatVersion;
        this.commit = commit;
    }

    /** Skips the test in a copy of the sources that lacks the history. */
    public synchronized Release built() throws IOException {
        if (!Files.exists(home().resolve("release/target/built"))) {
            Files.createDirectories(home());
            assumeTrue(
                    exitCodeOf(new ProcessBuilder("sh", "-c", "git cat-file -e " + commit)) == 0,
                    "release " + number + " is built from commit " + commit
                            + ", which git can't find here; fetch the whole history");
            succeed(List.of(
                    "bash",
                    "-c",
                    "set -o pipefail; git -C .. archive $0 | tar x -C \"$1\" --exclude=journal",
                    commit,
                    home().toString()));
            run(List.of("--version"));
        }
        return this;
    }

    /** Runs its command, which must succeed, and gives all that it printed. */
    public String run(List<String> words) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(home().resolve("clickledger").toString()));
        command.addAll(words);
        return succeed(command);
    }

    public Launch launch(List<String> jvmOptions) throws IOException {
        String jars =
                Files.readString(home().resolve("release/target/classpath")).strip();
        return new Launch(List.of("env", "CLASSPATH=" + jars), jvmOptions, "clickledger.cli.Main");
    }

    private Path home() {
        return Path.of("target", "releases", number).toAbsolutePath();
    }

    private String succeed(List<String> command) throws IOException {
        Path output = Files.createTempFile(home(), "command", ".txt");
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
