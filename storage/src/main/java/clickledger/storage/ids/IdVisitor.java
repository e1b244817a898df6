package clickledger.storage.ids;

/** Receives what a segment adds to the fingerprint table, and what it takes out. */
interface IdVisitor {
    /** Called once for each id that has a valid attempt in the segment. */
    void present(long hash);

    /** The id's first valid attempt here is a duplicate of one this many segments back, whose entry is obsolete. */
    void moved(long hash, int segmentsBack);
}
