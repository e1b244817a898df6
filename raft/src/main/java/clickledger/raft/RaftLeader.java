package clickledger.raft;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: replication, commits, reads, changes of voters and the transfer of the lead. Once the member
 * has stepped down, it refuses everything.
 */
public final class RaftLeader {
    private record Read(long round, Runnable then) {}

    /** What a quorum must store, and which round of heartbeats it must answer. */
    public record Awaited(long index, long round) {}

    private final MemberId self;
    private final long term;
    private final Log log;
    private final MemberOutput output;
    private final Tuning tuning;
    private final Map<MemberId, Follower> followers = new LinkedHashMap<>();
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private List<MemberId> learners = List.of();
    private long syncedIndex = -1;
    private long round;
    private long readRound;
    private @Nullable MemberId successor;
    private int transferTicks;
    private boolean ended;

    RaftLeader(MemberId self, long term, Log log, MemberOutput output, Tuning tuning) {
        this.self = self;
        this.term = term;
        this.log = log;
        this.output = output;
        this.tuning = tuning;
    }

    public long term() {
        return term;
    }

    /** Whether an entry of its own term is committed. Only then does it know all that earlier leaders committed. */
    public boolean isReady() {
        return !ended && log.term(log.commitIndex()) == term;
    }

    /** The latest round of heartbeats. */
    public long round() {
        return round;
    }

    public boolean isTransferring() {
        return successor != null;
    }

    public Collection<Follower> followers() {
        return Collections.unmodifiableCollection(followers.values());
    }

    /** Appends a command as the log's last entry, or says that it can't now. It may still be lost. */
    public boolean propose(Payload payload) {
        if (!isReady() || isTransferring()) {
            return false;
        }
        append(new Entry.Command(term, payload));
        return true;
    }

    /**
     * ReadIndex. Gives an index that covers all that was committed before this call, once a quorum has shown after the call
     * that it knows no later term. It gives nothing if this leader steps down first. {@code then} must not call the member.
     *
     * @return false if it can't now
     */
    public boolean read(LongConsumer then) {
        if (!isReady()) {
            return false;
        }
        long index = log.commitIndex();
        confirm(() -> then.accept(index));
        return true;
    }

    /** Starts a round of heartbeats. Call it several times in each election timeout. */
    public void heartbeat() {
        beginRound(true);
    }

    /**
     * Names the followers that are sent nothing between calls of {@link #heartbeat}, so that they store many entries with one
     * sync. Those that are late no longer get at once what they lack.
     */
    public void setLate(Collection<MemberId> members) {
        if (ended) {
            return;
        }
        for (Follower follower : followers.values()) {
            boolean wasLate = follower.isLate();
            follower.setLate(members.contains(follower.id()) && !isTransferring());
            if (wasLate && !follower.isLate() && !reads.isEmpty()) {
                follower.heartbeat(round);
            }
        }
    }

    /** What all its writes and reads so far need. */
    public Awaited awaited() {
        return new Awaited(log.lastIndex(), readRound);
    }

    /** Whether a quorum of just these members has done that. */
    public boolean isMetBy(Awaited awaited, Predicate<MemberId> members) {
        return log.voters()
                .isQuorum(member -> members.test(member)
                        && storedBy(member) >= awaited.index()
                        && answeredBy(member) >= awaited.round());
    }

    /** Names the members that get entries though they don't vote, so that they can catch up before they do. */
    public void setLearners(List<MemberId> members) {
        if (!ended) {
            learners = List.copyOf(members);
            trackFollowers();
        }
    }

    /** Starts to change the voters by joint consensus, or says that it can't now. This or a later leader completes it. */
    public boolean changeVoters(List<MemberId> next) {
        if (next.isEmpty() || Set.copyOf(next).size() < next.size()) {
            throw new IllegalArgumentException("these can't be the voters: " + next);
        }
        if (!isReady() || isTransferring() || !log.hasSettledVoters()) {
            return false;
        }
        append(new Entry.Change(term, new Voters(next, log.voters().current())));
        return true;
    }

    /** Takes no more proposals, and asks a voter to stand once it has all entries. It gives up after an election timeout. */
    public boolean transfer(MemberId to) {
        if (ended
                || isTransferring()
                || to.equals(self)
                || !log.voters().current().contains(to)) {
            return false;
        }
        successor = to;
        transferTicks = tuning.electionTicks();
        setLate(List.of());
        offerLead();
        return true;
    }

    void begin() {
        trackFollowers();
        append(new Entry.Change(term, log.voters()));
    }

    /** Runs {@code then} once a quorum has shown after this call that it knows no later term, unless it steps down first. */
    void confirm(Runnable then) {
        readRound = round + 1;
        reads.add(new Read(readRound, then));
        beginRound(false);
    }

    /** Says whether it still hears a quorum. */
    boolean tick() {
        followers.values().forEach(Follower::tick);
        if (successor != null && --transferTicks == 0) {
            successor = null;
        }
        return log.voters()
                .isQuorum(member -> member.equals(self) || follower(member).isAnswering());
    }

    /** Takes an answer of its own term. */
    void receive(MemberId from, Message answer) {
        Follower follower = followers.get(from);
        if (follower == null) {
            return;
        }
        switch (answer) {
            case Message.Heard heard -> {
                follower.heard(heard);
                confirmReads();
            }
            case Message.Appended appended -> {
                follower.appended(appended);
                advanceCommit();
            }
            case Message.Rejected rejected -> follower.rejected(rejected);
            default -> throw new IllegalArgumentException("not an answer to a leader: " + answer);
        }
    }

    /** Whether a committed change has left it out of the voters. */
    boolean isRemoved() {
        return isReady() && log.hasSettledVoters() && !log.voters().contains(self);
    }

    /** Spares the group an election timeout when its leader has been removed. */
    void nameHeir() {
        log.voters().current().stream()
                .max(Comparator.comparingLong(member -> follower(member).matchIndex()))
                .ifPresent(heir -> output.send(heir, new Message.TakeOver(term)));
    }

    void end() {
        ended = true;
    }

    private void beginRound(boolean withLate) {
        if (!ended) {
            round++;
            for (Follower follower : followers.values()) {
                if (withLate || !follower.isLate()) {
                    follower.heartbeat(round);
                }
            }
            // A lone voter gets no answers.
            confirmReads();
        }
    }

    /** The followers get the entry while this member syncs it. Its own copy counts only afterwards. */
    private void append(Entry entry) {
        log.append(entry);
        long index = log.lastIndex();
        output.write(new Write.Entries(index, List.of(entry)));
        if (entry instanceof Entry.Change) {
            trackFollowers();
        }
        followers.values().forEach(Follower::sendEntries);
        output.afterSync(() -> {
            if (!ended) {
                syncedIndex = index;
                advanceCommit();
            }
        });
    }

    private void advanceCommit() {
        long index = log.voters().reachedByQuorum(this::storedBy);
        // An entry of an earlier term may be replaced even though a majority has it, so it commits only with a later
        // one.
        if (index > log.commitIndex() && log.term(index) == term) {
            log.commit(index);
            if (log.voters().isJoint() && log.changeIndex() <= index) {
                append(new Entry.Change(term, Voters.of(log.voters().current())));
            }
        }
        offerLead();
    }

    private void confirmReads() {
        if (reads.isEmpty()) {
            return;
        }
        long confirmedRound = log.voters().reachedByQuorum(this::answeredBy);
        while (!reads.isEmpty() && reads.getFirst().round() <= confirmedRound) {
            reads.removeFirst().then().run();
        }
    }

    /** It waits for the last commit too, so that no proposer is left in doubt. */
    private void offerLead() {
        Follower heir = successor == null ? null : followers.get(successor);
        if (heir != null && heir.matchIndex() == log.lastIndex() && log.commitIndex() == log.lastIndex()) {
            output.send(heir.id(), new Message.TakeOver(term));
        }
    }

    private void trackFollowers() {
        Set<MemberId> wanted = new LinkedHashSet<>(log.voters().all());
        wanted.addAll(learners);
        wanted.remove(self);
        followers.keySet().retainAll(wanted);
        for (MemberId member : wanted) {
            if (!followers.containsKey(member)) {
                Follower follower = new Follower(member, term, log, output, tuning);
                followers.put(member, follower);
                follower.probe();
            }
        }
    }

    private long storedBy(MemberId voter) {
        return voter.equals(self) ? syncedIndex : follower(voter).matchIndex();
    }

    private long answeredBy(MemberId voter) {
        return voter.equals(self) ? round : follower(voter).round();
    }

    private Follower follower(MemberId voter) {
        return Objects.requireNonNull(followers.get(voter));
    }
}
