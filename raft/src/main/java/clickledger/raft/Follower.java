package clickledger.raft;

import java.util.List;

/** What a leader knows of one other member, voter or learner, and the flow of entries to it. */
public final class Follower {
    private final MemberId id;
    private final long term;
    private final Log log;
    private final MemberOutput output;
    private final Tuning tuning;
    private long matchIndex = -1;
    private long nextIndex;

    /** While true it is unknown where the logs agree, and only one empty append is on the way. */
    private boolean probing = true;

    /** See {@link RaftLeader#setLate}. */
    private boolean late;

    private long round;
    private int silentTicks;
    private int stuckTicks;

    Follower(MemberId id, long term, Log log, MemberOutput output, Tuning tuning) {
        this.id = id;
        this.term = term;
        this.log = log;
        this.output = output;
        this.tuning = tuning;
        nextIndex = log.lastIndex() + 1;
        // Only its first answer takes a round trip. Later ones come as often as heartbeats go.
        silentTicks = -output.distanceTicks();
    }

    public MemberId id() {
        return id;
    }

    /** The last of the leader's entries that is known to be on its disk, or -1. */
    public long matchIndex() {
        return matchIndex;
    }

    /** A member counts as answering for a while after the leader first turns to it. */
    public boolean isAnswering() {
        return silentTicks < tuning.quorumTicks();
    }

    /** The latest round of heartbeats that it has answered. */
    public long round() {
        return round;
    }

    void tick() {
        silentTicks = Math.min(silentTicks + 1, tuning.quorumTicks());
        stuckTicks = probing || matchIndex < log.lastIndex() ? Math.min(stuckTicks + 1, tuning.probeTicks()) : 0;
        if (stuckTicks == tuning.probeTicks() && isAnswering()) {
            probe();
        }
    }

    boolean isLate() {
        return late;
    }

    void setLate(boolean now) {
        late = now;
        sendEntries();
    }

    void heartbeat(long ofRound) {
        output.send(id, new Message.Heartbeat(term, Math.min(log.commitIndex(), matchIndex), ofRound));
        if (late) {
            sendWindow();
        }
    }

    void heard(Message.Heard heard) {
        silentTicks = 0;
        round = Math.max(round, heard.round());
    }

    void appended(Message.Appended appended) {
        silentTicks = 0;
        // A member that has taken a checkpoint may answer with an entry that a deposed leader never had.
        if (appended.index() < matchIndex || !log.has(appended.index(), appended.indexTerm())) {
            return;
        }
        if (appended.index() > matchIndex) {
            stuckTicks = 0;
        }
        matchIndex = appended.index();
        nextIndex = probing ? matchIndex + 1 : Math.max(nextIndex, matchIndex + 1);
        probing = false;
        sendEntries();
    }

    void rejected(Message.Rejected rejected) {
        silentTicks = 0;
        boolean outdated =
                rejected.previousIndex() <= matchIndex || (probing && rejected.previousIndex() != nextIndex - 1);
        if (!outdated) {
            nextIndex = Math.max(matchIndex, log.lastPossibleMatch(rejected.hintIndex(), rejected.hintTerm())) + 1;
            probing = true;
            probe();
        }
    }

    /** A late follower's entries wait for its next heartbeat, unless they fill an append. */
    void sendEntries() {
        if (!late
                || (nextIndex > log.baseIndex()
                        && log.bytesBetween(nextIndex - 1, log.lastIndex()) >= tuning.appendBytes())) {
            sendWindow();
        }
    }

    /**
     * Sends what the window allows, without waiting for earlier appends to be answered. Trimmed entries can't be weighed, so
     * it sends nothing while any of those is unanswered.
     */
    private void sendWindow() {
        while (!probing
                && matchIndex >= log.baseIndex()
                && nextIndex <= log.lastIndex()
                && log.bytesBetween(matchIndex, nextIndex - 1) < tuning.windowBytes()) {
            List<Entry> entries = log.entriesFrom(nextIndex, tuning.appendBytes());
            append(entries);
            nextIndex += entries.size();
        }
    }

    /** Asks whether it has all that was sent. Only its answer makes the leader send anything twice. */
    void probe() {
        stuckTicks = 0;
        if (nextIndex > log.baseIndex()) {
            append(List.of());
        } else {
            output.send(id, new Message.Trimmed(term, log.baseIndex(), log.term(log.baseIndex())));
        }
    }

    private void append(List<Entry> entries) {
        output.send(id, new Message.Append(term, nextIndex - 1, log.term(nextIndex - 1), entries, log.commitIndex()));
    }
}
