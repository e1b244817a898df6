package clickledger.server.ingest;

import static java.util.stream.Collectors.toUnmodifiableSet;

import clickledger.server.http.ColumnNames;
import clickledger.server.http.Values;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule for the fields of a verdict or credit that are not read, for the API and for files. Only the sender knows whether one
 * such as {@code status} changes what the item means. So it is never interpreted: it is declared, or it refuses its item.
 *
 * <p>It collects the fields of one item at a time. The names in this class are {@link ColumnNames#key keys}.
 */
public final class UnknownFields {
    /** An item can have a million fields. */
    static final int MAX_NAMED = 100;

    /**
     * The fields that a copy of a click has, or a row of a file that this product writes.
     *
     * @param marks the fields by which a row is known to be of it
     * @param fixed its fields that have only one value there, so that another is somebody's edit
     */
    private record Export(Set<String> marks, Set<String> others, Map<String, String> fixed) {
        static final Export CLICK = new Export(Set.of(), Set.of("adid", "source", "currency"), Map.of());

        /** A cost that comes alone is no copy of the click's, and may be meant as the amount to credit. */
        static final Export COST = new Export(Set.of("adid"), Set.of("costmicros"), Map.of());

        static final Export LISTED_STATUS =
                new Export(Set.of("receivedat"), Set.of("costmicros"), Map.of("status", "click"));
        static final Export LISTED_VOID =
                new Export(Set.of("receivedat", "adid", "costmicros"), Set.of("void"), Map.of());
        static final Export CAUSES =
                new Export(Set.of("change", "at", "salt"), Set.of("costdelta", "author"), Map.of());
        static final Export LEFT_VOIDS = new Export(Set.of("state", "author"), Set.of(), Map.of());
        static final Export CREDITS = new Export(
                Set.of("number", "receivedat"),
                Set.of("period", "billingperiod", "author", "rows"),
                Map.of("type", "credit"));

        boolean has(Field field) {
            return marks.contains(field.key) || others.contains(field.key) || field.text.equals(fixed.get(field.key));
        }

        Stream<String> keys() {
            return Stream.of(marks, others, fixed.keySet()).flatMap(Set::stream);
        }
    }

    private record Field(String name, String key, String text) {}

    /** What the fields belong to, and the exports that are sent back as such. */
    public enum Item {
        VOID(Export.CLICK, Export.COST, Export.LISTED_STATUS, Export.LISTED_VOID, Export.CAUSES),
        RETRACTION(
                Export.CLICK, Export.COST, Export.LISTED_STATUS, Export.LISTED_VOID, Export.CAUSES, Export.LEFT_VOIDS),
        CREDIT(Export.CREDITS),
        BUDGET_CHANGE;

        @SuppressWarnings("ImmutableEnumChecker") // It is a List.of.
        private final List<Export> exports;

        Item(Export... exports) {
            this.exports = List.of(exports);
        }
    }

    private static final Set<String> EXPORTED = Stream.of(Item.values())
            .flatMap(item -> item.exports.stream())
            .flatMap(Export::keys)
            .collect(toUnmodifiableSet());

    private final DeclaredNames declared;
    private final Set<Field> fields = new LinkedHashSet<>();

    public UnknownFields(DeclaredNames declared) {
        this.declared = declared;
    }

    /** Begins the next item. */
    public void clear() {
        fields.clear();
    }

    /** Takes a field that is not null. */
    public void add(String name, String text) {
        String key = ColumnNames.key(name);
        // An export's field is kept though it is declared, since it may be one of the marks.
        if (!key.equals("note") && (EXPORTED.contains(key) || !declared.has(name))) {
            fields.add(new Field(name, key, text));
        }
    }

    /** The same for a request, where one answer must not grow without limit. */
    void addWithinLimit(String name, String text) {
        if (fields.size() <= MAX_NAMED) {
            add(name, text);
        }
    }

    /** What the API says of the item, if it is refused. */
    @Nullable
    String faultOf(Item item, FieldNames own) {
        List<String> names = refusing(item);
        String noun = item == Item.CREDIT ? "a credit" : "a verdict";
        if (names.isEmpty()) {
            return fields.size() > MAX_NAMED ? noun + " has too many fields; put them inside note" : null;
        }
        String key = ColumnNames.key(names.getFirst());
        String advice = own.all().stream()
                .filter(field -> ColumnNames.key(field).equals(key))
                .map(field -> "spell it " + field + ", or ")
                .findFirst()
                .orElse("");
        return noun + " has no field " + Values.quote(names.getFirst()) + "; " + advice
                + "if it is meant to take effect all the same, declare ignore=" + DeclaredNames.listOf(names);
    }

    /** The names that refuse the item, in its order. */
    public List<String> refusing(Item item) {
        if (fields.isEmpty()) {
            return List.of();
        }
        Set<String> keys = fields.stream().map(Field::key).collect(toUnmodifiableSet());
        List<Export> exports = item.exports.stream()
                .filter(export -> keys.containsAll(export.marks))
                .toList();
        return fields.stream()
                .filter(field -> !declared.has(field.name) && exports.stream().noneMatch(export -> export.has(field)))
                .map(Field::name)
                .distinct()
                .toList();
    }
}
