package clickledger.cluster.identity;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * A voter in one shard's group: a node, and one unbroken life of that shard's log on its disk. A replica that may have
 * forgotten a vote or an entry takes a new incarnation, so that nobody counts on what the old one promised.
 */
public record PeerId(int node, long incarnation) {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Every founder can work out the others' ids. No two are a bit flip apart, since the vote file has no checksum. */
    public static PeerId founder(String clusterId, int node) {
        byte[] name = (clusterId + "/" + node).getBytes(StandardCharsets.UTF_8);
        return new PeerId(node, UUID.nameUUIDFromBytes(name).getMostSignificantBits());
    }

    public static PeerId newcomer(int node) {
        return new PeerId(node, RANDOM.nextLong());
    }

    public static PeerId parse(String text) {
        int dash = text.indexOf('-');
        return new PeerId(
                Integer.parseInt(text, 1, dash, 10), Long.parseUnsignedLong(text, dash + 1, text.length(), 16));
    }

    @Override
    public String toString() {
        return "n" + node + "-" + Long.toHexString(incarnation);
    }
}
