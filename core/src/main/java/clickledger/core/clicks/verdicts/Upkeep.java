package clickledger.core.clicks.verdicts;

/**
 * How a changed history is stored. Replicas of two releases must store the same, so it follows the format of the log entry that
 * made the change. No rule of counting depends on it.
 */
public enum Upkeep {
    OF_FORMAT_3,
    /** A history whose list is full also gets a note, which outlasts the list's shrinking. */
    OF_FORMAT_4
}
