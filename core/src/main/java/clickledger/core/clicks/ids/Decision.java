package clickledger.core.clicks.ids;

/** What the fast path made of an attempt. */
public enum Decision {
    INVALID,
    CLICK,
    DUPLICATE
}
