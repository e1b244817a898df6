package clickledger.raft.rig;

import clickledger.raft.MemberId;
import clickledger.raft.Message;

/**
 * A message on its way.
 *
 * @param run how often its sender had started in doubt
 */
public record Letter(MemberId from, MemberId to, Message message, long run) {
    public Letter(MemberId from, MemberId to, Message message) {
        this(from, to, message, 0);
    }

    @Override
    public String toString() {
        return from + " > " + to + ": " + message;
    }
}
