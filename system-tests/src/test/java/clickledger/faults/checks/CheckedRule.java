package clickledger.faults.checks;

/** What the checks hold a history to, each under the number of its promise. See {@code docs/promises.md}. */
public enum CheckedRule {
    CONFIRMED_IS_ARCHIVED(1),
    ARCHIVE_IS_WHOLE(1),
    STAMP_IS_TRUE(1),
    ANSWER_FITS_STAMP(1),
    EACH_CLICK_COUNTS_ONCE(1),
    NO_ADJUSTMENT_IS_NEEDED(1),

    SEAL_EQUALS_RECOUNT(2),
    SEAL_NEVER_CHANGES(2),
    HASHES_HOLD(2),
    INVOICE_EQUALS_RECOUNT(2),
    INVOICE_NEVER_CHANGES(2),
    INVOICES_ARE_GAPLESS(2),

    ENTRY_NEVER_CHANGES(3),
    ENTRY_NEVER_VANISHES(3),
    REVISIONS_ARE_GAPLESS(3),
    TOTALS_FOLLOW_DELTAS(3),
    ENTRIES_EQUAL_RECOUNT(3),

    REVISION_NEVER_GOES_BACK(4),
    WATERMARK_NEVER_GOES_BACK(4),
    WATERMARK_IS_TRUE(4),
    DUPLICATE_NEVER_SHOWS(4),
    FIGURE_IS_IN_THE_LEDGER(4),

    REFUSED_IS_NOT_STORED(5),
    ONLY_SENT_IS_STORED(5),
    OUTAGE_SERVES_NOTHING(5),
    STALL_DELAYS_THE_SEAL(5),
    ANSWERS_ARE_AS_DOCUMENTED(5);

    private final int promise;

    CheckedRule(int promise) {
        this.promise = promise;
    }

    public int promise() {
        return promise;
    }
}
