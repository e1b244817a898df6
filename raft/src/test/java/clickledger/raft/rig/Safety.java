package clickledger.raft.rig;

import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** What Raft guarantees (the thesis's figure 3.2), and that reads are linearizable. It looks after every step. */
public final class Safety {
    private record Seen(Log log, long commitIndex) {}

    private final Collection<MemberHost> machines;
    private final ModelLog committed;

    /** For each committed entry, the term of the member that first knew it to be. */
    private final List<Long> commitTerms = new ArrayList<>();

    private final Map<Long, Object> leaders = new HashMap<>();
    private final Map<MemberId, Seen> seen = new HashMap<>();

    public Safety(Base founding, Collection<MemberHost> machines) {
        this.machines = machines;
        committed = new ModelLog(founding, new ArrayList<>());
    }

    /** All that any member has ever taken for committed. */
    public ModelLog committed() {
        return committed;
    }

    public int elections() {
        return leaders.size();
    }

    public void inspect(MemberHost machine) {
        long known = committed.lastIndex();
        checkCommits(machine);
        checkVoters(machine);
        if (machine.leads()) {
            checkLeader(machine);
        }
        if (committed.lastIndex() > known) {
            checkDisks();
        }
    }

    /** Gives what is to take the answer to a read that begins now. */
    public LongConsumer beginRead(LongConsumer then) {
        long floor = committed.lastIndex();
        return index -> {
            require(index >= floor, "a read misses a committed entry", floor);
            require(index <= committed.lastIndex(), "a read sees an uncommitted entry", index);
            then.accept(index);
        };
    }

    private void checkCommits(MemberHost machine) {
        Log log = machine.log();
        Seen before = seen.get(machine.id());
        long checked = before == null || before.log() != log ? -1 : before.commitIndex();
        require(log.commitIndex() >= checked, "a commit index went back", machine);
        require(log.commitIndex() <= log.lastIndex(), "a committed entry was dropped", machine);
        // From the last that was checked, since only a truncation could have changed any before it.
        for (long index = Math.max(checked, log.baseIndex() + 1); index <= log.commitIndex(); index++) {
            Entry entry = log.entry(index);
            if (index > committed.lastIndex()) {
                committed.entries().add(entry);
                commitTerms.add(machine.raft().term());
            }
            require(entry.equals(committed.entry(index)), "two entries are committed at one index", index);
        }
        if (log.commitIndex() > checked || before == null) {
            seen.put(machine.id(), new Seen(log, log.commitIndex()));
        }
    }

    private void checkVoters(MemberHost machine) {
        Log log = machine.log();
        long index = log.lastIndex();
        while (index > log.commitIndex() && !(log.entry(index) instanceof Entry.Change)) {
            index--;
        }
        Voters logged = index > log.commitIndex()
                ? ((Entry.Change) log.entry(index)).voters()
                : index < 0 ? machine.disk().history().base().voters() : committed.votersAt(index);
        require(logged.equals(log.voters()), "a member's voters are not its log's", machine);
    }

    private void checkLeader(MemberHost machine) {
        long term = machine.raft().term();
        Object earlier = leaders.putIfAbsent(term, machine.raft().leader());
        if (earlier != null) {
            require(earlier == machine.raft().leader(), "a term has two leaders", term);
            return;
        }
        Log log = machine.log();
        for (long index = log.baseIndex() + 1; index <= committed.lastIndex(); index++) {
            boolean holds = index <= log.lastIndex() && log.entry(index).equals(committed.entry(index));
            require(holds || commitTerms.get((int) index) > term, "a leader lacks a committed entry", index);
        }
    }

    /** All machines could lose power now, and any of them could then stand. This saves waiting for that to happen. */
    private void checkDisks() {
        Map<MemberId, ModelLog> disks = new HashMap<>();
        // One in doubt would first have to find its floor.
        machines.stream()
                .filter(machine -> machine.disk().hasBootMark())
                .forEach(machine -> disks.put(machine.id(), machine.disk().history()));
        long last = committed.lastIndex();
        require(!couldBeLost(last, committed.term(last), disks), "a power cut could lose a committed entry", last);
    }

    /** Whether a member that lacks this entry would get the votes that it needs. */
    public static boolean couldBeLost(long index, long term, Map<MemberId, ModelLog> disks) {
        return disks.values().stream()
                .filter(candidate -> !candidate.holds(index, term))
                .anyMatch(candidate -> ModelLog.isQuorum(
                        candidate.voters(),
                        disks.keySet().stream()
                                .filter(voter -> disks.get(voter).wouldVoteFor(candidate))
                                .toList()));
    }

    public static void require(boolean holds, String otherwise, Object subject) {
        if (!holds) {
            throw new AssertionError(otherwise + ": " + subject);
        }
    }
}
