package clickledger.recount.audit;

import java.util.Arrays;
import java.util.List;

/** A column of an exported table. */
public record Column(String name, Type type) {
    /** In a {@link TablePage}, a day is a number of days since 1970, and a time one of ms. */
    public enum Type {
        NUMBER,
        DAY,
        TIME,
        MONEY,
        TEXT
    }

    /** Those of a definition as {@code CREATE TABLE} takes it. */
    public static List<Column> allOf(String definition) {
        return Arrays.stream(definition.split(", "))
                .map(column -> column.split(" ", 2))
                .map(parts -> new Column(parts[0], typeOf(parts[1])))
                .toList();
    }

    private static Type typeOf(String sql) {
        return switch (sql) {
            case "BIGINT" -> Type.NUMBER;
            case "DATE" -> Type.DAY;
            case "TIMESTAMPTZ" -> Type.TIME;
            case "DECIMAL(38,0)" -> Type.MONEY;
            case "VARCHAR" -> Type.TEXT;
            default -> throw new IllegalArgumentException("no exported column has the type " + sql);
        };
    }
}
