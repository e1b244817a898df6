package clickledger.recount;

/** What the recount's SQL implements. */
public final class Rules {
    /** The newest version of the rules of counting that it knows. It judges each verdict by that row's own version. */
    public static final int VERSION = 2;

    private Rules() {}
}
