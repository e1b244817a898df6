package clickledger.faults.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * A second build, whose formats are one version on. It is this one with a few sources edited as a later release would edit
 * them: a message and a log entry each gain a field, which is filled once the cluster writes that version. By mistake,
 * the tokens' part of the control shard's checkpoint fills its new field at once.
 */
public record NextRelease(Path classes) {
    private static final Path SOURCES = Path.of("../core/src/main/java/clickledger/core");

    public static NextRelease build(Path folder, int version) throws IOException {
        String added = "@clickledger.core.io.Since(" + version + ") boolean added";
        String gate = "context.formatVersion() >= " + version;
        List<String> javac = new ArrayList<>(List.of("-proc:none", "-d", folder.toString()));
        javac.addAll(List.of("-cp", System.getProperty("java.class.path")));
        javac.add(edit(folder, "io/FormatVersion", "(int newest\\(\\) \\{\\s+return) \\d+", "$1 " + version));
        javac.add(edit(folder, "ledger/DeliverBatches", "record DeliverBatches\\(", "$0" + added + ", "));
        javac.add(edit(folder, "clicks/outbox/BatchSender", "new DeliverBatches\\(", "$0" + gate + ", "));
        javac.add(edit(folder, "ledger/shard/LedgerCommand", "record Gather\\(", "$0" + added + ", "));
        javac.add(edit(folder, "ledger/shard/BatchIntake", "new Gather\\(", "$0" + gate + ", "));
        javac.add(edit(
                folder,
                "tokens/TokenTable",
                "(record State\\()(.* changes\\)) \\{\\}",
                "$1" + added + ", $2 { State(List<FileRef> v, List<Token> c) { this(true, v, c); } }"));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new)))
                .as("javac's exit code")
                .isZero();
        return new NextRelease(folder);
    }

    /** Before a node's command. */
    public List<String> prefix() {
        return List.of("env", "CLASSPATH=" + classes + File.pathSeparator + System.getProperty("java.class.path"));
    }

    private static String edit(Path folder, String name, String pattern, String replacement) throws IOException {
        Path source = SOURCES.resolve(name + ".java");
        String text = Files.readString(source);
        assertThat(text).as(name).containsPattern(pattern);
        Path edited = Files.createDirectories(folder).resolve(source.getFileName());
        return Files.writeString(edited, text.replaceAll(pattern, replacement)).toString();
    }
}
