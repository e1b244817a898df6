package clickledger.cli.files;

import clickledger.server.http.ColumnNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that are read from a file. {@code Click ID}, {@code clickId} and {@code click_id} all name one. */
final class WantedFields {
    final IdColumn id;

    final List<String> required;
    private final Map<String, String> byKey = new HashMap<>();

    /** The first that is required is the id. */
    WantedFields(List<String> required, List<String> optional) {
        id = IdColumn.of(required.getFirst());
        this.required = required;
        Stream.concat(required.stream(), optional.stream()).forEach(field -> byKey.put(ColumnNames.key(field), field));
    }

    /** The field that a column or property of this name holds. */
    @Nullable
    String named(String name) {
        return byKey.get(ColumnNames.key(name));
    }
}
