package clickledger.raft;

import java.util.List;

/** What members tell each other. Any message may be lost, delayed, repeated or overtaken. */
public sealed interface Message {
    /** The sender's term; in a {@link PreVote} and in a granted {@link PreVoted}, the term that is asked about. */
    long term();

    /** Asks whether a {@link Vote} would be granted. It changes nothing, so a member that can't win disturbs nobody. */
    record PreVote(long term, long lastIndex, long lastTerm) implements Message {}

    record PreVoted(long term, boolean granted) implements Message {}

    record Vote(long term, long lastIndex, long lastTerm) implements Message {}

    record Voted(long term, boolean granted) implements Message {}

    /** A candidate that has its votes asks whether a voter is still in that term. See {@link Candidacy}. */
    record Recheck(long term) implements Message {}

    record Rechecked(long term) implements Message {}

    /** With no entries, it only asks whether the follower has the entry at {@code previousIndex}. */
    record Append(long term, long previousIndex, long previousTerm, List<Entry> entries, long commitIndex)
            implements Message {}

    /** The follower's disk holds this entry, and all before it. */
    record Appended(long term, long index, long indexTerm) implements Message {}

    /** The follower lacks the entry at {@code previousIndex}. The logs agree at the hint at the latest. */
    record Rejected(long term, long previousIndex, long hintIndex, long hintTerm) implements Message {}

    /** The leader's log begins behind this entry, so a follower that lacks it needs a checkpoint. */
    record Trimmed(long term, long index, long indexTerm) implements Message {}

    /** Its commit index is no later than the last entry that the follower is known to share with the leader. */
    record Heartbeat(long term, long commitIndex, long round) implements Message {}

    record Heard(long term, long round) implements Message {}

    /** The leader asks a follower to stand for election at once. */
    record TakeOver(long term) implements Message {}
}
