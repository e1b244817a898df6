package clickledger.raft.rig;

import clickledger.raft.Payload;

/** A command that is known by its text. */
public record TextCommand(String text, int sizeBytes) implements Payload {
    @Override
    public String toString() {
        return text;
    }
}
