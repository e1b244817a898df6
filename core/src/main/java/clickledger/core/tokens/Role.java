package clickledger.core.tokens;

import clickledger.core.io.Since;

/** What a token may do. */
public enum Role {
    /** Sends clicks, and reads nothing. */
    INGEST,
    /** Reads the counts, ledger and invoices of one advertiser. */
    ADVERTISER,
    /** Gives verdicts, and reads clicks, counts and ledgers. */
    FRAUD,
    /** Reads periods, invoices, credits, clicks, counts and ledgers. */
    FINANCE,
    /** Reads each ad's spend by day, as an ad server must. */
    @Since(3)
    SPEND,
    /** Gives credits and charges, and reads them. */
    @Since(3)
    CREDITS,
    /** Takes backups, and so reads all stored data. It changes nothing. */
    @Since(3)
    BACKUP,
    /** Sets campaigns' limits and ads' campaigns, and reads them and what is left of them. */
    @Since(5)
    BUDGETS,

    /** May do everything, since it can create any token. */
    OPERATOR
}
