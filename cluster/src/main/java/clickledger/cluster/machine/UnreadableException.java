package clickledger.cluster.machine;

import java.io.IOException;

/** Stored bytes are lost: the disk can't give them, or they are wrong. Trying again is unlikely to help. */
public final class UnreadableException extends IOException {
    public UnreadableException(String file, String problem) {
        super(file + " is damaged: " + problem);
    }
}
