package clickledger.cluster.migration;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Gathers a proposal's fragments. One whose leader fell before its last fragment is dropped, as 0.2.0 dropped it. */
final class OldProposal {
    private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
    private int fragments;

    /** Takes fragments in the log's order, and says whether this one was in its place. */
    boolean add(OldEntry.Fragment fragment) {
        if (fragment.number() == 0) {
            gathered.reset();
            fragments = 0;
        }
        ByteBuffer bytes = fragment.bytes();
        gathered.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
        return fragment.number() == fragments++;
    }

    byte[] bytes() {
        return gathered.toByteArray();
    }
}
