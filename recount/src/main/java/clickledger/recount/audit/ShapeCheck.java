package clickledger.recount.audit;

import static java.util.stream.Collectors.joining;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.PageReader;
import clickledger.recount.SegmentFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the Parquet files that {@code export} itself encoded. The seal fixes their rows but not their bytes, so this
 * makes sure that they hold nothing else that could steer a reader: no other column or type, no null, and no footer
 * that makes a query skip rows.
 */
final class ShapeCheck {
    private record Cell(long rowGroup, String column) {}

    private record Bounds(String min, String max, boolean isText) {
        /** Statistics may cut a long text short. */
        boolean agreeWith(@Nullable String statedMin, @Nullable String statedMax) {
            return (statedMin == null || (isText ? statedMin.compareTo(min) <= 0 : statedMin.equals(min)))
                    && (statedMax == null || (isText ? statedMax.compareTo(max) >= 0 : statedMax.equals(max)));
        }
    }

    private static final String INVOICE_COLUMNS_SINCE_FORMAT_2 = ", series VARCHAR, salt VARCHAR";

    private final Export export;
    private final Database database;

    /** The database is of no use for other checks afterwards. */
    private ShapeCheck(Export export, Database database) {
        this.export = export;
        this.database = database;
        // The optimizer believes the very statistics that are in question.
        database.execute("PRAGMA disable_optimizer");
    }

    /** One for each file. */
    static Checks of(Export export) {
        Checks checks = new Checks();
        for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
            checks.add(database -> new ShapeCheck(export, database).checkEmpty(kind));
        }
        export.forEachTable((table, shard) -> export.parts(shard, table)
                .forEach(name -> checks.add(database -> new ShapeCheck(export, database).checkPart(name, table))));
        return checks;
    }

    /** An earlier release knew fewer columns. */
    private void checkEmpty(SegmentFiles.Kind kind) {
        String name = Export.emptyFile(kind);
        select(name);
        require(
                columns(database, kind.noRows()).containsAll(columns(database, "${rows}")),
                name,
                "has other columns than an archive file");
        require(database.number("SELECT count(*) FROM ${rows}") == 0 && statedRows() == 0, name, "is not empty");
    }

    private void checkPart(String name, Table table) {
        select(name);
        List<String> columns = columns(database, "${rows}");
        String found = String.join(", ", columns);
        boolean older =
                !export.seal().commitsToTables() && table.definition().equals(found + INVOICE_COLUMNS_SINCE_FORMAT_2);
        require(older || table.definition().equals(found), name, "has other columns than its table");
        Map<Cell, Bounds> actual = readBounds(name, columns);
        database.query("""
                SELECT row_group_id, path_in_schema, stats_min, stats_max, stats_min_value, stats_max_value,
                    stats_null_count, bloom_filter_offset IS NOT NULL
                FROM parquet_metadata(${file})""", stated -> {
            Bounds bounds = actual.get(new Cell(stated.getLong(1), stated.getString(2)));
            require(
                    bounds != null
                            && bounds.agreeWith(stated.getString(3), stated.getString(4))
                            && bounds.agreeWith(stated.getString(5), stated.getString(6))
                            && stated.getLong(7) == 0,
                    name,
                    "has false statistics for " + stated.getString(2));
            require(!stated.getBoolean(8) || !export.seal().commitsToTables(), name, "has a Bloom filter");
        });
        require(!PageReader.hasPageIndex(name, export.path(name)), name, "has a page index");
    }

    /** Also checks that no value is null, and the number of rows. */
    private Map<Cell, Bounds> readBounds(String name, List<String> columns) {
        List<Long> groupEnds = new ArrayList<>();
        database.query("""
                SELECT sum(rows) OVER (ORDER BY row_group_id)::BIGINT
                FROM (SELECT DISTINCT row_group_id, row_group_num_rows AS rows FROM parquet_metadata(${file}))
                ORDER BY row_group_id""", row -> groupEnds.add(row.getLong(1)));
        database.set(
                "group",
                groupEnds.stream()
                                .map(end -> "(file_row_number >= " + end + ")::BIGINT + ")
                                .collect(joining()) + "0");
        List<String> names = columns.stream()
                .map(column -> column.substring(0, column.indexOf(' ')))
                .toList();
        database.set(
                "bounds",
                names.stream()
                        .map(column -> "count(%1$s), min(%1$s)::VARCHAR, max(%1$s)::VARCHAR".formatted(column))
                        .collect(joining(", ")));
        Map<Cell, Bounds> bounds = new HashMap<>();
        long[] rows = {0};
        database.query("SELECT ${group}, count(*), ${bounds} FROM ${rows} GROUP BY 1", group -> {
            rows[0] += group.getLong(2);
            for (int i = 0, at = 3; i < names.size(); i++, at += 3) {
                require(group.getLong(at) == group.getLong(2), name, "has a null in " + names.get(i));
                bounds.put(
                        new Cell(group.getLong(1), names.get(i)),
                        new Bounds(
                                group.getString(at + 1),
                                group.getString(at + 2),
                                columns.get(i).endsWith(" VARCHAR")));
            }
        });
        require(rows[0] == statedRows(), name, "has another number of rows than its footer says");
        return bounds;
    }

    private void select(String name) {
        database.set("file", Database.pattern(export.path(name)));
        database.set("rows", Database.parquet(List.of(export.path(name))));
    }

    private long statedRows() {
        return database.number("SELECT num_rows FROM parquet_file_metadata(${file})");
    }

    /** Each as its name and its type. */
    static List<String> columns(Database database, String table) {
        List<String> columns = new ArrayList<>();
        database.query("DESCRIBE FROM " + table, row -> columns.add(row.getString(1) + " " + row.getString(2)));
        return columns;
    }

    private static void require(boolean holds, String name, String problem) {
        if (!holds) {
            throw new BrokenArchiveException(name, problem);
        }
    }
}
