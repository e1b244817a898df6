package clickledger.core.clicks.verdicts;

/**
 * How a changed history is stored. Replicas of two releases must store the same, so it follows the format of the log entry that
 * made the change. No rule of counting depends on it.
 */
public enum Upkeep {
    /** A void's key may be shed once it waits only for a backfill, which that format lacks. */
    OF_FORMAT_2,
    /** It stays if the list doesn't tell that void, since nothing else would lead to it. */
    OF_FORMAT_3,
    /** A history whose list is full also gets a note, which outlasts the list's shrinking. */
    OF_FORMAT_4
}
