package clickledger.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** What docs/kafka.md has its reader type. */
final class Manual {
    private Manual() {}

    static Map<String, String> connector() throws IOException {
        return new JsonMapper().readValue(find("(?s)-d '(\\{.*?})'"), new TypeReference<>() {});
    }

    /** The first group of the first match. */
    static String find(String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(Path.of("../docs/kafka.md")))
                .results()
                .findFirst()
                .orElseThrow(() -> new AssertionError("the manual has no " + pattern))
                .group(1);
    }
}
