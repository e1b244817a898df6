package clickledger.cli.files;

import clickledger.server.http.ColumnNames;
import clickledger.server.ingest.CostCurrency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that are read from a file. {@code Click ID}, {@code clickId} and {@code click_id} all name one. */
final class WantedFields {
    private static final int MAX_REMEMBERED_NAMES = 1000;

    /** A file that has this field marks its rows with it, so a row that leaves it empty is told apart from one of any other file. */
    static final String ACTION = "action";

    /** The fields of which an empty value says something, and so differs from none. */
    static final Set<String> MAY_BE_EMPTY = Set.of(ACTION, "daily_micros", "lifetime_micros");

    final IdColumn id;

    final List<String> required;
    private final Map<String, String> byKey = new HashMap<>();

    /** Every row of JSON has its names again. */
    private final Map<String, String> keysByName = new ConcurrentHashMap<>();

    private boolean keepsStrays;

    /** The first that is required is the id. */
    WantedFields(List<String> required, List<String> optional) {
        id = IdColumn.of(required.getFirst());
        this.required = required;
        Stream.concat(required.stream(), optional.stream()).forEach(field -> byKey.put(ColumnNames.key(field), field));
    }

    /** Has the rows hold all columns that are not read, as {@link Cell.Form#STRAY strays}, and not only those that may be a cost's currency. */
    WantedFields withStrays() {
        keepsStrays = true;
        return this;
    }

    /** Adds a field's value from a format that can tell an empty text from none. */
    static void putTyped(Map<String, Cell> cells, String field, @Nullable Cell cell) {
        if (MAY_BE_EMPTY.contains(field)) {
            cells.put(field, cell == null ? new Cell("", Cell.Form.STRING) : cell);
        } else if (cell != null && (!cell.text().isEmpty() || field.equals("source"))) {
            // Only a source can be empty, and rules tell that from none.
            cells.put(field, cell);
        }
    }

    /** Asked of a column or property that is not read. */
    boolean isStray(String name) {
        return keepsStrays || CostCurrency.mayBeIn(name);
    }

    /** The field that a column or property of this name holds. For any thread. */
    @Nullable
    String named(String name) {
        String key = keysByName.get(name);
        if (key == null) {
            key = ColumnNames.key(name);
            if (keysByName.size() >= MAX_REMEMBERED_NAMES) {
                keysByName.clear();
            }
            keysByName.put(name, key);
        }
        return byKey.get(key);
    }
}
