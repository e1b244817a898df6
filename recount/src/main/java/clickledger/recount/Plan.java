package clickledger.recount;

/**
 * One way for DuckDB to run the same SQL. The plans use different parts of it, so that one bug of the engine stops no seal.
 * See journal/decisions/engine-bugs.md.
 *
 * @param settings the statements that choose it
 */
public record Plan(String name, String settings) {
    public static final Plan USUAL = new Plan("the usual plan", "");

    /** It keeps only the optimizers without which a large day would take hours, or more memory than there is. */
    public static final Plan PLAIN = new Plan("the plain plan", """
            SET VARIABLE spare = (
                SELECT string_agg(name, ',') FROM duckdb_optimizers()
                WHERE name NOT IN ('expression_rewriter', 'filter_pushdown', 'join_order', 'build_side_probe_side',
                    'unused_columns', 'column_lifetime', 'cte_inlining', 'top_n'));
            SET disabled_optimizers = getvariable('spare');
            SET enable_caching_operators = false;
            SET perfect_ht_threshold = 0
            """);

    /** With it {@link Limits#alternatives} gives one thread, and smaller ranges of ids. */
    static final Plan SERIAL = new Plan("the serial plan", PLAIN.settings());
}
