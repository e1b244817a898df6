package clickledger.cluster.machine;

import java.io.IOException;

/** Stored bytes are lost: the disk can't give them, or they are wrong. Trying again is unlikely to help. */
public final class UnreadableException extends IOException {
    private final String problem;

    public UnreadableException(String file, String problem) {
        super(file + " is damaged: " + problem);
        this.problem = problem;
    }

    public String problem() {
        return problem;
    }
}
