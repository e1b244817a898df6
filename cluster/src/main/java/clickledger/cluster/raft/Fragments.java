package clickledger.cluster.raft;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Carries a large proposal as several log entries, so that no append or record is much over 4 MiB.
 * An entry's call id holds the proposal's number, the fragment's, and the last fragment's. A proposal
 * whose last fragment never reaches the log is dropped by every replica alike.
 */
final class Fragments {
    static final int MAX_BYTES = 4 << 20;

    private static final int NUMBER_BITS = 4;
    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    private final List<ByteString> gathered = new ArrayList<>();

    static int count(int proposalBytes) {
        return Math.max(1, Math.ceilDiv(proposalBytes, MAX_BYTES));
    }

    static long callId(long proposalId, int number, int count) {
        return (((proposalId << NUMBER_BITS) | number) << NUMBER_BITS) | (count - 1);
    }

    static long proposalId(long callId) {
        return callId >>> (2 * NUMBER_BITS);
    }

    /** Takes fragments in log order, and gives the proposal that this one completes. */
    byte @Nullable [] add(long callId, ByteString fragment) {
        long number = (callId >>> NUMBER_BITS) & NUMBER_MASK;
        if (number == 0) {
            gathered.clear();
        }
        if (number != gathered.size()) {
            throw new IllegalStateException("fragment " + number + " follows " + gathered.size() + " others");
        }
        gathered.add(fragment);
        if (number < (callId & NUMBER_MASK)) {
            return null;
        }
        byte[] whole = SharedBytes.of(ByteString.copyFrom(gathered));
        gathered.clear();
        return whole;
    }
}
