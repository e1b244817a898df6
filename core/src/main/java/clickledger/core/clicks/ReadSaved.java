package clickledger.core.clicks;

import clickledger.core.replica.Request;

/** Asks a click replica for its latest checkpoint. It refuses unless that lies after the entry at {@code afterIndex}. */
record ReadSaved(long afterIndex) implements Request<ReadSaved.Saved> {
    /** The checkpoint at {@code index}, whose files {@code node} has. */
    record Saved(int node, long index, byte[] state) {}
}
