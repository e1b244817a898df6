package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;

/**
 * Gives one pass the rows that lie before the segments that it reads whole. It keeps them in the tables {@code
 * old_attempts} and {@code old_verdicts}, each with the number of the batch that brought it.
 */
interface OldRowSource {
    /** A segment that ends before this stamp is never read whole. */
    long wholeFromMs();

    /**
     * Adds at least the rows that the view {@code needs} asks for, as {@code needed-*.sql} give it, and that the table lacks.
     *
     * @return whether it added any
     */
    boolean fetch(Kind kind, int batch);

    /** Has few rows, so it adds all that the suspects have at once. */
    record FromCarried(Database database, ProvenArchive archive, OldRows.Carried carried) implements OldRowSource {
        @Override
        public long wholeFromMs() {
            return -Long.MAX_VALUE;
        }

        @Override
        public boolean fetch(Kind kind, int batch) {
            SegmentFiles.File file = carried.file(kind);
            String count = "SELECT count(*) FROM old_" + kind.label();
            if (file == null || database.number(count) > 0) {
                return false;
            }
            // Older seals carry no source.
            database.set("rows", "(FROM " + archive.carriedTable(file) + " UNION ALL BY NAME " + kind.noRows() + ")");
            database.execute("INSERT INTO old_%s SELECT %s, %s FROM ${rows} WHERE hash_of(click_id) IN (FROM suspects)"
                    .formatted(kind.label(), String.join(", ", kind.judgedColumns()), batch));
            return database.number(count) > 0;
        }
    }
}
