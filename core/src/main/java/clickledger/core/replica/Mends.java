package clickledger.core.replica;

/** Where a replica tells operators that it found a wrong value and is putting it right. Safe for any thread. */
public interface Mends {
    /**
     * Logs the mend, and shows it in the status and the metrics. A prompt repeat of the kind's latest detail, as in a
     * replay, counts once.
     *
     * @param detail a clause that says what was wrong. It names no advertiser, ad or click
     */
    void mended(Derived kind, String detail);
}
