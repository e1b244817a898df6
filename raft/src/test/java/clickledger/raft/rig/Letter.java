package clickledger.raft.rig;

import clickledger.raft.MemberId;
import clickledger.raft.Message;

/** A message on its way. */
public record Letter(MemberId from, MemberId to, Message message) {
    @Override
    public String toString() {
        return from + " > " + to + ": " + message;
    }
}
