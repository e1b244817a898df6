package clickledger.cli.files;

import clickledger.server.http.Values;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a CSV file has the fields that are read.
 *
 * @param width the number of columns, those without a name included
 * @param namedWidth the number up to the last column that has a name
 */
record CsvHeader(Map<String, Integer> columns, int width, int namedWidth, String clickIdName) {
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
                columns, names.size(), namedWidth, names.get(columns.getOrDefault(WantedFields.CLICK_ID, 0)));
    }

    int clickIdColumn() {
        return columns.getOrDefault(WantedFields.CLICK_ID, -1);
    }
}
