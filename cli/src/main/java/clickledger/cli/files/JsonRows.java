package clickledger.cli.files;

import clickledger.server.http.Json;
import clickledger.server.http.Values;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * JSON objects, alone or in arrays. Only if none goes past its line does broken JSON spare the rows after it. A number is
 * handed on as it was written, so that one that has been through floating point still shows it.
 */
record JsonRows(BufferedReader text, WantedFields fields, boolean oneALine) implements RowSource {
    private static final Set<String> LISTED = Set.copyOf(ClickListing.COLUMNS);

    /** By default all threads would share one pool of buffers, for each line. */
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private record Property(String name, @Nullable Cell value) {}

    @Override
    public void read(Listener listener) throws IOException {
        if (oneALine) {
            readLines(listener);
        } else {
            readStream(listener);
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return false;
    }

    private void readLines(Listener listener) throws IOException {
        long line = 1;
        for (String json = text.readLine(); json != null; json = text.readLine(), line++) {
            long number = line;
            String own = json;
            listener.apart(1, json.length(), rows -> readLine(number, own, rows));
        }
    }

    private void readLine(long line, String json, Listener listener) {
        // Files that were joined each bring their byte order mark.
        try (JsonParser parser =
                PARSERS.createParser(ObjectReadContext.empty(), json.startsWith("\uFEFF") ? json.substring(1) : json)) {
            readValues(parser, () -> line, listener);
        } catch (JacksonException e) {
            listener.badRow(line, "it is not one whole JSON object: " + describe(e));
        }
    }

    private void readStream(Listener listener) throws IOException {
        JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), text);
        try (parser) {
            readValues(parser, () -> parser.currentTokenLocation().getLineNr(), listener);
        } catch (JacksonException e) {
            throw new IOException(
                    "it is not valid JSON at line " + parser.currentLocation().getLineNr() + ": " + describe(e), e);
        }
    }

    private void readValues(JsonParser parser, LongSupplier lineOfToken, Listener listener) {
        for (JsonToken token = parser.nextToken(); token != null; ) {
            boolean outerArray =
                    token == JsonToken.START_ARRAY && parser.streamReadContext().getNestingDepth() == 1;
            if (outerArray || token == JsonToken.END_ARRAY) {
                token = parser.nextToken();
                continue;
            }
            long line = lineOfToken.getAsLong();
            List<Property> row = readObject(parser);
            if (oneALine) {
                // What follows on its line must be sound, or a stray brace may have cut it short.
                token = parser.nextToken();
                hand(line, row, listener);
            } else {
                listener.apart(1, row == null ? 0 : charsOf(row), rows -> hand(line, row, rows));
                token = parser.nextToken();
            }
        }
    }

    private static int charsOf(List<Property> row) {
        return row.stream()
                .mapToInt(each -> each.name.length()
                        + (each.value == null ? 0 : each.value.text().length()))
                .sum();
    }

    /** Reads to the end of the value at which the parser stands. Null if that is no object. */
    private static @Nullable List<Property> readObject(JsonParser parser) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            parser.skipChildren();
            return null;
        }
        List<Property> properties = new ArrayList<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            Cell value = switch (parser.nextToken()) {
                case VALUE_NULL -> null;
                case VALUE_STRING -> new Cell(parser.getString(), Cell.Form.STRING);
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Cell(parser.getString(), Cell.Form.PLAIN);
                case START_OBJECT -> new Cell("an object", Cell.Form.OTHER);
                case START_ARRAY -> new Cell("an array", Cell.Form.OTHER);
                default -> new Cell(parser.getString(), Cell.Form.OTHER);
            };
            parser.skipChildren();
            properties.add(new Property(name, value));
        }
        return properties;
    }

    /** As in the API, a field's own name counts, and a look-alike beside it is some other property. */
    private void hand(long line, @Nullable List<Property> row, Listener listener) {
        if (row == null) {
            listener.badRow(line, "it is not a JSON object");
            return;
        }
        boolean listed = isListed(row) || isExportedCredit(row);
        Map<String, String> names = new HashMap<>();
        Map<String, Cell> cells = Cell.mapOf(row.size());
        for (Property property : row) {
            String field = fields.named(property.name);
            if (field == null || (!field.equals(property.name) && has(row, field))) {
                listener.ignored(property.name);
                if (property.value != null && fields.isStray(property.name)) {
                    cells.merge(property.name, new Cell(property.value.text(), Cell.Form.STRAY), Cell::and);
                }
                continue;
            }
            String earlier = names.put(field, property.name);
            if (earlier != null) {
                listener.badRow(
                        line,
                        "it has " + field + " twice, as " + Values.quote(earlier) + " and "
                                + Values.quote(property.name));
                return;
            }
            Cell cell = property.value;
            WantedFields.putTyped(
                    cells,
                    field,
                    listed && cell != null && cell.form() == Cell.Form.STRING
                            ? new Cell(cell.text(), Cell.Form.EXACT)
                            : cell);
        }
        listener.row(line, cells, null);
    }

    /** Whether it is just as the API lists a click. A sender's own log may well have some of these names. */
    private static boolean isListed(List<Property> row) {
        return has(row, "received_at")
                && row.stream().allMatch(property -> LISTED.contains(property.name))
                && Stream.of("click", "duplicate")
                        .anyMatch(status -> row.contains(new Property("status", new Cell(status, Cell.Form.STRING))));
    }

    private static boolean isExportedCredit(List<Property> row) {
        return Stream.of("credit_id", "number", "author", "received_at").allMatch(name -> has(row, name));
    }

    private static boolean has(List<Property> row, String name) {
        return row.stream().anyMatch(property -> property.name.equals(name));
    }

    private static String describe(JacksonException failure) {
        return failure instanceof UnexpectedEndOfInputException ? "it ends early" : Json.syntaxError(failure);
    }
}
