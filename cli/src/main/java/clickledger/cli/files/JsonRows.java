package clickledger.cli.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** One JSON object a line, or one array of them. Only in the first does broken JSON spare the rows after it. */
record JsonRows(BufferedReader text, boolean isArray) implements RowSource {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    @Override
    public void read(Listener listener) throws IOException {
        if (isArray) {
            readArray(listener);
            return;
        }
        long line = 1;
        for (String json = text.readLine(); json != null; json = text.readLine(), line++) {
            try {
                if (!json.isBlank()) {
                    hand(line, JSON.readTree(json), listener);
                }
            } catch (JacksonException e) {
                listener.badRow(line, "it is not one whole JSON object: " + e.getOriginalMessage());
            }
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return false;
    }

    private void readArray(Listener listener) throws IOException {
        long line = 1;
        try (JsonParser parser = JSON.reader()
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .createParser(text)) {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    line = parser.currentTokenLocation().getLineNr();
                    hand(line, parser.readValueAsTree(), listener);
                }
            }
            if (parser.hasCurrentToken()) {
                throw new IOException("after line " + line + ": something follows the array");
            }
        } catch (JacksonException e) {
            throw new IOException("after line " + line + ": " + e.getOriginalMessage(), e);
        }
    }

    private static void hand(long line, JsonNode row, Listener listener) {
        if (row == null || !row.isObject()) {
            listener.badRow(line, "it is not a JSON object");
            return;
        }
        Map<String, String> values = new HashMap<>();
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            JsonNode value = field.getValue();
            String text = value.isContainer() ? value.toString() : value.isNull() ? "" : value.asString();
            if (!text.isEmpty()) {
                values.put(RowSource.key(field.getKey()), text);
            }
        }
        listener.row(line, values);
    }
}
