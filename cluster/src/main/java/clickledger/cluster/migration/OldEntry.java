package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.nio.ByteBuffer;
import java.util.List;

/** An entry of 0.2.0's logs: Ratis's {@code LogEntryProto}. It names the voters, or carries a fragment of a proposal. */
record OldEntry(Proto fields) {
    private static final int TERM = 1;
    private static final int INDEX = 2;
    private static final int STATE_MACHINE_ENTRY = 3;
    private static final int CONFIGURATION_ENTRY = 4;

    private static final int LOG_DATA = 1;
    private static final int CALL_ID = 15;

    private static final int PEERS = 1;
    private static final int OLD_PEERS = 2;
    private static final int PEER_ID = 1;

    /** A call id ends in the fragment's number and the last fragment's, of four bits each. */
    private static final int NUMBER_BITS = 4;

    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    record Fragment(int number, boolean last, ByteBuffer bytes) {}

    OldEntry(ByteBuffer bytes) {
        this(new Proto(bytes));
    }

    /** Such as {@code n2-7fa0}. */
    static MemberId member(String text) {
        int dash = text.indexOf('-');
        return new MemberId(
                Integer.parseInt(text, 1, dash, 10), Long.parseUnsignedLong(text, dash + 1, text.length(), 16));
    }

    long term() {
        return fields.number(TERM);
    }

    long index() {
        return fields.number(INDEX);
    }

    boolean namesVoters() {
        return !fields.all(CONFIGURATION_ENTRY).isEmpty();
    }

    Voters voters() {
        Proto configuration = new Proto(fields.bytes(CONFIGURATION_ENTRY));
        return new Voters(members(configuration.all(PEERS)), members(configuration.all(OLD_PEERS)));
    }

    Fragment fragment() {
        Proto data = new Proto(fields.bytes(STATE_MACHINE_ENTRY));
        int numbers = (int) data.number(CALL_ID);
        int number = (numbers >> NUMBER_BITS) & NUMBER_MASK;
        return new Fragment(number, number == (numbers & NUMBER_MASK), data.bytes(LOG_DATA));
    }

    private static List<MemberId> members(List<ByteBuffer> peers) {
        return peers.stream()
                .map(peer ->
                        member(US_ASCII.decode(new Proto(peer).bytes(PEER_ID)).toString()))
                .toList();
    }
}
