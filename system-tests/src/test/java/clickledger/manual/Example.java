package clickledger.manual;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The senders that {@code docs/client.md} prints. */
public enum Example {
    CURL("sh", "send.sh", "sh"),
    PYTHON("python", "send.py", "python3"),
    JAVA("java", "Send.java", System.getProperty("java.home") + "/bin/java");

    private final String language;
    private final String fileName;
    private final String interpreter;

    Example(String language, String fileName, String interpreter) {
        this.language = language;
        this.fileName = fileName;
        this.interpreter = interpreter;
    }

    /** Runs it as printed. Its errors are part of its output. */
    public Command run(Path directory, String url, String token) throws IOException, InterruptedException {
        Matcher example = Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/client.md")));
        assertThat(example.find()).isTrue();
        Path file = Files.writeString(directory.resolve(fileName), example.group(1));
        ProcessBuilder builder = new ProcessBuilder(interpreter, file.toString()).redirectErrorStream(true);
        builder.environment().put("CLICKLEDGER_URL", url);
        builder.environment().put("CLICKLEDGER_TOKEN", token);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("no_proxy", "127.0.0.1");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Command(process.waitFor(), output, "");
    }
}
