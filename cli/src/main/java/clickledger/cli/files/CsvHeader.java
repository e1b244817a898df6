package clickledger.cli.files;

import clickledger.server.http.Values;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a CSV file has the fields that are read.
 *
 * @param namedWidth the number of columns up to the last column that has a name
 */
record CsvHeader(long line, List<String> names, Map<String, Integer> columns, int namedWidth, String clickIdName) {
    /** A text that moved into one of these would be refused. */
    private static final List<String> NEVER_TEXT =
            List.of("advertiser_id", "ad_id", "event_time", "cost_micros", "action");

    /** It must have each required field, and none twice. */
    static CsvHeader of(List<String> names, WantedFields fields, long line) throws IOException {
        Map<String, Integer> columns = new HashMap<>();
        int namedWidth = 0;
        for (int i = 0; i < names.size(); i++) {
            namedWidth = names.get(i).isBlank() ? namedWidth : i + 1;
            String field = fields.named(names.get(i));
            Integer earlier = field == null ? null : columns.put(field, i);
            if (earlier != null) {
                throw new IOException("the header on line " + line + " has the column " + field + " twice, as "
                        + Values.quote(names.get(earlier)) + " and " + Values.quote(names.get(i)) + "; rename one");
            }
        }
        for (String field : fields.required) {
            if (!columns.containsKey(field)) {
                throw new IOException("the header on line " + line + " has no column " + field);
            }
        }
        return new CsvHeader(
                line, names, columns, namedWidth, names.get(columns.getOrDefault(WantedFields.CLICK_ID, 0)));
    }

    /** The number of columns, those without a name included. */
    int width() {
        return names.size();
    }

    /** A report may name the click id above its header: after a label, as in {@code Group by,Click ID}, or as one. */
    boolean mayBeATitle() {
        int firstNamed = (int) names.stream().takeWhile(String::isBlank).count();
        return !columns.containsValue(firstNamed)
                || (columns.size() == 1 && !clickIdName.equals(WantedFields.CLICK_ID));
    }

    /**
     * Whether an empty value past the end can't be the last column's own, moved on by a separator in a text. So that column
     * must have a value, or no text comes before it but a leading id.
     */
    boolean allowsPadding(WantedFields fields) {
        String last = fields.named(names.getLast());
        return last != null && (fields.required.contains(last) || !hasTextBeforeLast(fields));
    }

    /** Whether a column before the last named one can hold text, a leading id aside. */
    boolean hasTextBeforeLast(WantedFields fields) {
        return names.stream()
                .limit(namedWidth - 1L)
                .skip(clickIdColumn() == 0 ? 1 : 0)
                .map(fields::named)
                .anyMatch(field -> field == null || !NEVER_TEXT.contains(field));
    }

    /** Files that were joined each bring their byte order mark. */
    boolean isRepeatedBy(List<String> values) {
        return plain(names).equals(plain(values));
    }

    private static String plain(List<String> values) {
        return String.join("\n", values).replaceAll("[\uFEFF\"]", "").strip();
    }

    int clickIdColumn() {
        return columns.getOrDefault(WantedFields.CLICK_ID, -1);
    }
}
