package clickledger.core.clicks.verdicts;

/** What is stored of the verdicts on one click id, in the form of either version of the rules. */
sealed interface History permits VerdictHistory, Version1History {
    /** Lets waiting voids take the click of a valid attempt, and tells whether the history changed. */
    boolean addAttempt(Charge attempt, boolean isClick, Moment now, VoidChanges changes);

    /** The stamp of the latest void that waits, or {@link VerdictStore#NOT_WAITING}. */
    long waitingSinceMs();

    VerdictHistory upgraded();
}
