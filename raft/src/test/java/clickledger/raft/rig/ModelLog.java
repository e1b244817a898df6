package clickledger.raft.rig;

import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A base and the entries behind it, with the thesis's rules for them. It shares no logic with the core, to check that. */
public record ModelLog(Base base, List<Entry> entries) {
    public long lastIndex() {
        return base.index() + entries.size();
    }

    public long term(long index) {
        return index == base.index() ? base.term() : entry(index).term();
    }

    public Entry entry(long index) {
        return entries.get((int) (index - base.index() - 1));
    }

    /** Whatever lies before the base was committed, and is taken to be the entry that is asked for. */
    public boolean holds(long index, long term) {
        return index < base.index() || (index <= lastIndex() && term(index) == term);
    }

    public Voters votersAt(long index) {
        for (long at = index; at > base.index(); at--) {
            if (entry(at) instanceof Entry.Change change) {
                return change.voters();
            }
        }
        return base.voters();
    }

    public Voters voters() {
        return votersAt(lastIndex());
    }

    /** What is left once a checkpoint stands for all up to it. */
    public ModelLog behind(Base checkpoint) {
        if (checkpoint.index() <= base.index()) {
            return this;
        }
        int dropped = holds(checkpoint.index(), checkpoint.term())
                ? (int) (checkpoint.index() - base.index())
                : entries.size();
        return new ModelLog(checkpoint, entries.subList(dropped, entries.size()));
    }

    public ModelLog copy() {
        return new ModelLog(base, new ArrayList<>(entries));
    }

    public boolean wouldVoteFor(ModelLog candidate) {
        long own = term(lastIndex());
        long other = candidate.term(candidate.lastIndex());
        return other > own || (other == own && candidate.lastIndex() >= lastIndex());
    }

    public static boolean isQuorum(Voters voters, Collection<MemberId> members) {
        return isMost(voters.current(), members) && (voters.outgoing().isEmpty() || isMost(voters.outgoing(), members));
    }

    private static boolean isMost(List<MemberId> voters, Collection<MemberId> members) {
        return 2 * voters.stream().filter(members::contains).count() > voters.size();
    }
}
