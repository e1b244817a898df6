package clickledger.core.clicks.salting;

/** What summing has made of some changes, for operators: how many went into a sum with others, and the rows. */
public record RowCounts(long saltedChanges, long rows) {
    public static final RowCounts NONE = new RowCounts(0, 0);

    public boolean isNone() {
        return rows == 0 && saltedChanges == 0;
    }
}
