package clickledger.cli.files;

import clickledger.cli.files.CsvSplitter.Line;
import clickledger.server.http.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a CSV file has the fields that are read.
 *
 * @param unread the other columns, up to the last that has a name
 * @param strays those of them that are {@link WantedFields#isStray stray}
 * @param namedWidth the number of columns up to the last column that has a name
 */
record CsvHeader(
        IdColumn id,
        long line,
        List<String> names,
        Map<String, Integer> columns,
        List<Integer> unread,
        List<Integer> strays,
        int namedWidth,
        boolean hasQuotes) {
    /** It must have each required field, and none twice. */
    static CsvHeader of(Line line, WantedFields fields) throws IOException {
        List<String> names = namesIn(line);
        Map<String, Integer> columns = new LinkedHashMap<>();
        List<Integer> unread = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            String field = fields.named(names.get(i));
            if (field == null && i < line.filledWidth()) {
                unread.add(i);
            }
            Integer earlier = field == null ? null : columns.put(field, i);
            if (earlier != null) {
                throw new IOException("the header on line " + line.number() + " has the column " + field + " twice, as "
                        + Values.quote(names.get(earlier)) + " and " + Values.quote(names.get(i)) + "; rename one");
            }
        }
        for (String field : fields.required) {
            if (!columns.containsKey(field)) {
                throw new IOException("the header on line " + line.number() + " has no column " + field);
            }
        }
        return new CsvHeader(
                fields.id,
                line.number(),
                names,
                columns,
                unread,
                unread.stream()
                        .filter(column -> fields.isStray(names.get(column)))
                        .toList(),
                line.filledWidth(),
                !line.quoted().isEmpty());
    }

    /** Files that were joined each bring their byte order mark, which leaves the quotes on the name after it. */
    static List<String> namesIn(Line line) {
        return line.values().stream()
                .map(name -> name.replace("\uFEFF", "").replace("\"", ""))
                .toList();
    }

    /** Whether the line has a value or an empty place for each named column, and only empty ones after those. */
    boolean fits(Line row) {
        return row.values().size() >= namedWidth && row.filledWidth() <= namedWidth;
    }

    /** A report may name the click id above its header: after a label, as in {@code Group by,Click ID}, or as one. */
    boolean mayBeATitle() {
        return !columns.containsValue(firstNamed()) || (columns.size() == 1 && !idName().equals(id.field()));
    }

    boolean isRepeatedBy(Line other) {
        return fits(other) && namesIn(other).subList(0, namedWidth).equals(names.subList(0, namedWidth));
    }

    boolean hasName(int column) {
        return !CsvSplitter.isBlank(names.get(column));
    }

    /** A column with no name is called by its place. */
    String nameOf(int column) {
        return hasName(column) ? names.get(column) : "column_" + (column + 1);
    }

    int firstNamed() {
        return (int) names.stream().takeWhile(CsvSplitter::isBlank).count();
    }

    int idColumn() {
        return columns.getOrDefault(id.field(), 0);
    }

    String idName() {
        return names.get(idColumn());
    }
}
