package clickledger.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group, as in Ongaro's thesis, with pre-votes and joint consensus. Messages, ticks and finished
 * writes go in, and {@link Effects} come out. After each call its host looks at {@link #log} for committed entries, and at
 * {@link #leader}. It is for one thread. If a call throws, the member must be made again from its disk.
 *
 * <p>Any member may vote and stand, whatever its own log says of it, since that log may lack the change that made it a
 * voter. Only the votes of those whom the candidate's log names count.
 */
public final class Raft {
    private final MemberId self;
    private final Tuning tuning;
    private final Effects effects;
    private final Output output;
    private final Log log;
    private final ElectionTimer timer;
    private Write.Ballot ballot;
    private Role role = new Following(null);
    private int ticksSinceLeader;

    private sealed interface Role {}

    private record Following(@Nullable MemberId leader) implements Role {}

    /** Gathers pre-votes for the next term. If it stood in this one, it still counts the votes that slow disks send late. */
    private record Sounding(Set<MemberId> granted, @Nullable Standing candidacy) implements Role {}

    private record Standing(Set<MemberId> granted) implements Role {}

    private record Leading(Leader leader) implements Role {}

    public Raft(MemberId self, Stored stored, Tuning tuning, Effects effects) {
        this.self = self;
        this.tuning = tuning;
        this.effects = effects;
        output = new Output(effects);
        log = new Log(stored.base(), stored.entries());
        ballot = stored.ballot();
        if (ballot.term() < log.lastTerm()) {
            ballot = new Write.Ballot(log.lastTerm(), null);
        }
        timer = new ElectionTimer(tuning, effects);
        timer.awaitTurn(self, null, log.voters());
    }

    public MemberId self() {
        return self;
    }

    public long term() {
        return ballot.term();
    }

    public Log log() {
        return log;
    }

    /** Present while this member leads, or believes that it does. */
    public @Nullable Leader leader() {
        return role instanceof Leading(Leader leader) ? leader : null;
    }

    public void tick() {
        if (role instanceof Leading(Leader leader)) {
            if (!leader.tick()) {
                stepDown();
            }
            return;
        }
        ticksSinceLeader = Math.min(ticksSinceLeader + 1, tuning.loyaltyTicks());
        if (timer.tick() && output.isSynced()) {
            sound();
        }
    }

    /** Reports that the first {@code writes} of this object's writes are durable. */
    public void synced(long writes) {
        output.synced(writes);
        leaveIfRemoved();
    }

    /** Forgets the entries up to a committed one, which a durable checkpoint must cover. */
    public void trim(long index) {
        log.trim(index);
    }

    /**
     * Takes note of a durable checkpoint, this member's or a copy of another's. It holds only committed entries, so a log that
     * doesn't lead up to it holds nothing else that could be committed, and is dropped.
     */
    public void restore(Base checkpoint) {
        if (checkpoint.index() <= log.commitIndex()) {
            return;
        }
        if (log.has(checkpoint.index(), checkpoint.term())) {
            log.commit(checkpoint.index());
        } else {
            if (checkpoint.term() > term()) {
                enterTerm(checkpoint.term(), null);
            }
            log.reset(checkpoint);
            output.write(new Write.Reset(checkpoint));
        }
        // Another member has committed more than this one knew of.
        if (!(role instanceof Following)) {
            stepDown();
        }
    }

    /** Drops the log, committed entries too. Only for a history that the group has left, because a voter forgot it. */
    public void abandon(Base next) {
        stepDown();
        log.reset(next);
        output.write(new Write.Reset(next));
    }

    /**
     * Names other voters without anyone's consent, in a term after {@code latestTerm}. Only for the latest log of a group that can
     * never have a quorum again. What only the lost voters had is gone.
     */
    public void impose(List<MemberId> voters, long latestTerm) {
        enterTerm(effects.termAfter(Math.max(term(), latestTerm)), self);
        Entry change = new Entry.Change(term(), Voters.of(voters));
        log.append(change);
        output.write(new Write.Entries(log.lastIndex(), List.of(change)));
    }

    /** The first of the entries that {@link #receive} would replace, or else the index behind the log's last. */
    public long firstReplacedBy(Message.Append append) {
        boolean fits = append.term() >= term()
                && append.previousIndex() >= log.commitIndex()
                && log.has(append.previousIndex(), append.previousTerm());
        int known = fits ? knownEntries(append) : append.entries().size();
        return known < append.entries().size() ? append.previousIndex() + known + 1 : log.lastIndex() + 1;
    }

    public void stepDown() {
        become(new Following(null));
        timer.awaitElection();
    }

    public void receive(MemberId from, Message message) {
        if (message.term() < term()) {
            answerOutdated(from, message);
            return;
        }
        boolean hypothetical =
                message instanceof Message.PreVote || (message instanceof Message.PreVoted answer && answer.granted());
        if (message.term() > term() && !hypothetical) {
            enterTerm(message.term(), null);
        }
        switch (message) {
            case Message.PreVote request -> preVote(from, request);
            case Message.PreVoted answer -> preVoted(from, answer);
            case Message.Vote request -> vote(from, request);
            case Message.Voted answer -> voted(from, answer);
            case Message.Append append -> append(from, append);
            case Message.Trimmed trimmed -> trimmed(from, trimmed);
            case Message.Heartbeat heartbeat -> heartbeat(from, heartbeat);
            case Message.TakeOver _ -> stand();
            case Message.Appended _, Message.Rejected _, Message.Heard _ -> {
                if (role instanceof Leading(Leader leader)) {
                    leader.receive(from, message);
                    leaveIfRemoved();
                }
            }
        }
    }

    /** Tells a deposed leader or a late candidate of the present term. */
    private void answerOutdated(MemberId from, Message message) {
        switch (message) {
            case Message.PreVote _ -> output.send(from, new Message.PreVoted(term(), false));
            case Message.Vote _ -> output.send(from, new Message.Voted(term(), false));
            case Message.Heartbeat _ -> output.send(from, new Message.Heard(term(), 0));
            default -> {}
        }
    }

    // Elections.

    private void sound() {
        become(new Sounding(new HashSet<>(), candidacy()));
        timer.awaitElection();
        Message.PreVote request = new Message.PreVote(term() + 1, log.lastIndex(), log.lastTerm());
        otherVoters().forEach(voter -> output.send(voter, request));
        preVoted(self, new Message.PreVoted(request.term(), true));
    }

    private void preVote(MemberId from, Message.PreVote request) {
        boolean hasLeader = role instanceof Leading
                || (role instanceof Following(MemberId leader)
                        && leader != null
                        && ticksSinceLeader < tuning.loyaltyTicks());
        // While it stores a ballot, an election is under way. With slow disks, each winner would fall to the next.
        boolean granted = request.term() > term()
                && !hasLeader
                && output.isSynced()
                && !log.isLaterThan(request.lastIndex(), request.lastTerm());
        output.send(from, new Message.PreVoted(granted ? request.term() : term(), granted));
    }

    private void preVoted(MemberId from, Message.PreVoted answer) {
        if (role instanceof Sounding sounding && answer.granted() && answer.term() == term() + 1) {
            sounding.granted().add(from);
            if (log.voters().isQuorum(sounding.granted()::contains)) {
                stand();
            }
        }
    }

    /**
     * It asks only once its term and its log are durable. Otherwise it could crash, stand in the same term with a shorter log,
     * and count a vote that was given to the longer one.
     */
    private void stand() {
        enterTerm(effects.termAfter(term()), self);
        become(new Standing(new HashSet<>()));
        Message.Vote request = new Message.Vote(term(), log.lastIndex(), log.lastTerm());
        output.afterSync(() -> {
            if (role instanceof Standing && term() == request.term()) {
                timer.awaitElection();
                otherVoters().forEach(voter -> output.send(voter, request));
                voted(self, new Message.Voted(request.term(), true));
            }
        });
    }

    private void vote(MemberId from, Message.Vote request) {
        boolean free = ballot.vote() == null || from.equals(ballot.vote());
        if (!free || log.isLaterThan(request.lastIndex(), request.lastTerm())) {
            output.send(from, new Message.Voted(term(), false));
            return;
        }
        ballot = new Write.Ballot(term(), from);
        output.write(ballot);
        output.afterSync(() -> {
            timer.awaitElection();
            output.send(from, new Message.Voted(request.term(), true));
        });
    }

    private void voted(MemberId from, Message.Voted answer) {
        if (candidacy() instanceof Standing(Set<MemberId> granted) && answer.granted()) {
            granted.add(from);
            if (log.voters().isQuorum(granted::contains)) {
                Leader leader = new Leader(self, term(), log, output, tuning);
                become(new Leading(leader));
                timer.awaitTurn(self, self, log.voters());
                leader.begin();
            }
        }
    }

    private @Nullable Standing candidacy() {
        return switch (role) {
            case Standing standing -> standing;
            case Sounding sounding -> sounding.candidacy();
            case Following _, Leading _ -> null;
        };
    }

    // Following.

    private void heartbeat(MemberId leader, Message.Heartbeat heartbeat) {
        follow(leader);
        log.commit(heartbeat.commitIndex());
        output.send(leader, new Message.Heard(term(), heartbeat.round()));
    }

    private void append(MemberId leader, Message.Append append) {
        follow(leader);
        if (append.previousIndex() < log.commitIndex()) {
            acknowledge(leader, log.commitIndex());
            return;
        }
        if (!log.has(append.previousIndex(), append.previousTerm())) {
            long hint =
                    Math.max(log.commitIndex(), log.lastPossibleMatch(append.previousIndex(), append.previousTerm()));
            output.send(leader, new Message.Rejected(term(), append.previousIndex(), hint, log.term(hint)));
            return;
        }
        // A repeated or overtaken append must not drop the entries behind its own.
        List<Entry> entries = append.entries();
        int known = knownEntries(append);
        if (known < entries.size()) {
            Write.Entries fresh = new Write.Entries(
                    append.previousIndex() + known + 1, List.copyOf(entries.subList(known, entries.size())));
            log.dropFrom(fresh.firstIndex());
            fresh.entries().forEach(log::append);
            output.write(fresh);
        }
        long sharedIndex = append.previousIndex() + entries.size();
        log.commit(Math.min(append.commitIndex(), sharedIndex));
        acknowledge(leader, sharedIndex);
    }

    private int knownEntries(Message.Append append) {
        List<Entry> entries = append.entries();
        int known = 0;
        while (known < entries.size()
                && log.has(
                        append.previousIndex() + known + 1, entries.get(known).term())) {
            known++;
        }
        return known;
    }

    private void trimmed(MemberId leader, Message.Trimmed trimmed) {
        follow(leader);
        if (log.has(trimmed.index(), trimmed.indexTerm())) {
            log.commit(trimmed.index());
        }
        if (trimmed.index() <= log.commitIndex()) {
            acknowledge(leader, log.commitIndex());
        } else {
            effects.fetchCheckpoint(trimmed.index());
        }
    }

    private void acknowledge(MemberId leader, long index) {
        output.sendAfterSync(leader, new Message.Appended(term(), index, log.term(index)));
    }

    private void follow(MemberId leader) {
        if (role instanceof Leading) {
            throw new IllegalStateException(self + " and " + leader + " both lead in term " + term());
        }
        become(new Following(leader));
        ticksSinceLeader = 0;
        timer.awaitTurn(self, leader, log.voters());
    }

    // Roles.

    /** A follower's timer runs on, so that a candidate that can't win doesn't hold back one that can. */
    private void enterTerm(long term, @Nullable MemberId vote) {
        ballot = new Write.Ballot(term, vote);
        output.write(ballot);
        become(new Following(null));
    }

    private void leaveIfRemoved() {
        if (role instanceof Leading(Leader leader) && leader.isRemoved()) {
            leader.nameHeir();
            stepDown();
        }
    }

    private void become(Role next) {
        if (role instanceof Leading(Leader leader)) {
            leader.end();
        }
        role = next;
    }

    private List<MemberId> otherVoters() {
        return log.voters().all().stream().filter(voter -> !voter.equals(self)).toList();
    }
}
