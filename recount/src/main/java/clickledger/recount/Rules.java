package clickledger.recount;

/** What the recount's SQL implements. */
public final class Rules {
    /** The newest version of the rules of counting that it knows. It judges each verdict by that row's own version. */
    public static final int VERSION = 2;

    private Rules() {}

    /** Runs {@code rules.sql} for a slice of stamps, which ends before {@code toMs}. */
    static void define(Database database, PeriodBorders borders, long fromMs, long toMs) {
        database.set("start_ms", borders.startMs());
        database.set("end_ms", borders.endMs());
        database.set("previous_cut_ms", borders.previousCutMs());
        database.set("from_ms", fromMs);
        database.set("to_ms", toMs);
        database.set("rules_version", VERSION);
        database.execute(Database.script("rules"));
    }
}
