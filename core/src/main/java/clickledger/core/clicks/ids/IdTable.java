package clickledger.core.clicks.ids;

/**
 * The table that an {@link IdIndex} needs to look up ids, and for nothing else. An index opens without it. A lookup that comes before it is
 * built finishes it on the spot, which takes seconds in a large shard, so have other threads do that first. Safe for any thread.
 */
public interface IdTable {
    boolean isBuilt();

    /** How many threads should {@link #buildSome build} at once. */
    int builders();

    /** Does a fraction of a second's work, and says whether more is left to begin. */
    boolean buildSome();

    /** Does what is left, waits for the other builders, and takes in the segments that have rolled meanwhile. */
    void finishBuild();

    /** How many of its stripes it has loaded, and so not built. */
    int loadedStripes();

    /** It doesn't wait. */
    boolean isWorthSaving();

    /**
     * Looks at the next few stripes, and saves the first whose file is not recent enough. One call at a time.
     *
     * @return the bytes written
     */
    long saveSome();

    /** Deletes what was saved. Call it before the build. */
    void forgetSaved();
}
