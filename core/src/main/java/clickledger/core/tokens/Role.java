package clickledger.core.tokens;

/** What a token may do. */
public enum Role {
    /** Sends clicks, and reads nothing. */
    INGEST,
    /** Reads the counts, ledger and invoices of one advertiser. */
    ADVERTISER,
    /** Gives verdicts, and reads clicks, counts and ledgers. */
    FRAUD,
    /** Reads periods, invoices, clicks, counts and ledgers. */
    FINANCE,
    /** May do everything, since it can create any token. */
    OPERATOR
}
