package clickledger.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group, as in Ongaro's thesis, with pre-votes and joint consensus. Messages, ticks and finished
 * writes go in, and {@link MemberEffects} come out. After each call its host looks at {@link #log} for committed entries, and at
 * {@link #leader}. It is for one thread. If a call throws, the member must be made again from its disk.
 *
 * <p>Any member may vote and stand, whatever its own log says of it, since that log may lack the change that made it a
 * voter. Only the votes of those whom the candidate's log names count.
 *
 * <p>A member whose disk may be an old copy starts in {@link Doubt}. It only testifies until it has a floor, votes for no log
 * below that, and stands once its own has reached it.
 */
public final class Raft {
    private final MemberId self;
    private final Tuning tuning;
    private final MemberEffects effects;
    private final MemberOutput output;
    private final Log log;
    private final LogIntake intake;
    private final ElectionTimer timer;
    private Write.Ballot ballot;
    private Role role = new Following(null);
    private int ticksSinceLeader;

    /** Null once the log is proven. */
    private @Nullable Doubt doubt;

    /** A shorter way out of the doubt, for a log that can be old only if it has run on another host. */
    private @Nullable Homecoming homecoming;

    private boolean hasTakenFloor;

    private sealed interface Role {}

    private record Following(@Nullable MemberId leader) implements Role {}

    /** Gathers pre-votes for the next term. If it stood in this one, it still counts the votes that slow disks send late. */
    private record Sounding(Set<MemberId> granted, @Nullable Candidacy candidacy) implements Role {}

    private record Standing(Candidacy candidacy) implements Role {}

    private record Leading(RaftLeader leader) implements Role {}

    /** @param proven whether {@code stored} is known to hold all that was ever synced. Otherwise the member starts in doubt */
    public Raft(MemberId self, DurableState stored, boolean proven, Tuning tuning, MemberEffects effects) {
        this.self = self;
        this.tuning = tuning;
        this.effects = effects;
        output = new MemberOutput(effects);
        log = new Log(stored.base(), stored.entries());
        ballot = stored.ballot();
        if (ballot.term() < log.lastTerm()) {
            ballot = new Write.Ballot(log.lastTerm(), null);
        }
        intake = new LogIntake(log, output, effects, this::term, this::proveAtFloor);
        timer = new ElectionTimer(tuning, effects);
        timer.awaitTurn(self, null, log.voters());
        doubt = proven ? null : new Doubt(self, log, tuning, effects, this::term, this::takeFloor);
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
    public @Nullable RaftLeader leader() {
        return role instanceof Leading(RaftLeader leader) ? leader : null;
    }

    public boolean isInDoubt() {
        return doubt != null;
    }

    /** Whether it is in a doubt that a bare majority may be unable to end. */
    public boolean mayNeedAWord() {
        return doubt != null && (homecoming == null || homecoming.haveVotersChanged());
    }

    /** Whether it reads messages, which one in doubt does only once it has a floor, and others know its run. */
    public boolean takesPart() {
        return doubt == null || doubt.takesPart();
    }

    public void tick() {
        if (role instanceof Leading(RaftLeader leader)) {
            if (!leader.tick()) {
                stepDown();
            }
            return;
        }
        ticksSinceLeader = Math.min(ticksSinceLeader + 1, tuning.loyaltyTicks());
        if (doubt != null) {
            doubt.tick(hasLeader());
            joinIfKnown();
            endHomecomingIfOver();
        } else if (timer.tick() && output.isSynced()) {
            sound();
        }
    }

    /** Reports that the first {@code writes} of this object's writes are durable. */
    public void synced(long writes) {
        output.synced(writes);
        joinIfKnown();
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
            proveAtFloor();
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
        proveAtFloor();
    }

    /**
     * Gives an empty log the group's first voters, if this member is one of them. All that are ever told must be told the same. They
     * then have the same first entry, as if a leader of term 1 had sent it, so it promises nothing and ends no doubt.
     */
    public void found(List<MemberId> voters) {
        if (log.lastIndex() >= 0 || !log.voters().equals(Voters.UNKNOWN) || !voters.contains(self)) {
            return;
        }
        if (term() == 0) {
            enterTerm(1, null);
        }
        Entry first = new Entry.Change(1, Voters.of(voters));
        log.append(first);
        output.write(new Write.Entries(0, List.of(first)));
        if (homecoming != null) {
            homecoming.founded(log.end());
        }
        proveAtFloor();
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
        prove();
    }

    /** The first of the entries that {@link #receive} would replace, or else the index behind the log's last. */
    public long firstReplacedBy(Message.Append append) {
        return intake.firstReplacedBy(append);
    }

    public void stepDown() {
        become(new Following(null));
        timer.awaitElection();
    }

    /** The {@code run} differs between two of the sender's messages if it has been in doubt between them */
    public void receive(MemberId from, long run, Message message) {
        if (!takesPart()) {
            return;
        }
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
            case Message.Voted answer -> voted(from, run, answer);
            case Message.Recheck _ -> recheck(from);
            case Message.Rechecked _ -> rechecked(from, run);
            case Message.Append append -> {
                follow(from);
                intake.append(from, append);
            }
            case Message.Trimmed trimmed -> {
                follow(from);
                intake.trimmed(from, trimmed);
            }
            case Message.Heartbeat heartbeat -> heartbeat(from, heartbeat);
            case Message.TakeOver _ -> {
                if (doubt == null) {
                    stand();
                }
            }
            case Message.Appended _, Message.Rejected _, Message.Heard _ -> {
                if (role instanceof Leading(RaftLeader leader)) {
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
            case Message.Vote _, Message.Recheck _ -> output.send(from, new Message.Voted(term(), false));
            case Message.Heartbeat _ -> output.send(from, new Message.Heard(term(), 0));
            default -> {}
        }
    }

    // Doubt.

    /**
     * Says, before any other call, that the log was proven before its process stopped. It may have run elsewhere since, so it is in
     * doubt until a quorum of its voters, itself included, {@link MemberEffects#vouches vouches} for it.
     */
    public void comeHome() {
        doubt = new Doubt(self, log, tuning, effects, this::term, this::takeFloor);
        homecoming = new Homecoming(self, log.end());
        endHomecomingIfOver();
    }

    /**
     * Answers a member in doubt, unless it leads and steps down first. {@code reply} must not call the member.
     *
     * @param lost see {@link Testimony#lost}
     */
    public void testify(long fence, List<Long> lost, Consumer<Testimony> reply) {
        if (fence > term()) {
            enterTerm(fence, null);
        }
        if (role instanceof Leading(RaftLeader leader)) {
            leader.confirm(() -> reply.accept(new Testimony(self, term(), log.end(), Testimony.Lead.CONFIRMED, lost)));
        } else {
            Testimony.Lead lead = hasLeader() ? Testimony.Lead.HEARD : Testimony.Lead.NONE;
            Testimony testimony = new Testimony(self, term(), log.end(), lead, lost);
            output.afterSync(() -> reply.accept(testimony));
        }
    }

    /** Takes an answer to {@link MemberEffects#inquire}. */
    public void hear(Inquiry asked, Testimony testimony) {
        if (homecoming != null) {
            homecoming.hear(testimony);
            endHomecomingIfOver();
        }
        // Under the same voters a floor would take more of them, and a survey would use up a term for nothing.
        if (doubt != null && mayNeedAWord()) {
            doubt.hear(asked, testimony);
        }
    }

    private void endHomecomingIfOver() {
        if (homecoming != null && homecoming.isOver(effects::vouches)) {
            homecoming = null;
            doubt = null;
        }
    }

    /**
     * Ends any doubt, on an operator's word that the disk is no old copy. A false word can lose committed entries.
     *
     * @param leastTerm should be past any term that it may have forgotten
     */
    public void trust(long leastTerm) {
        if (mayNeedAWord()) {
            enterTerm(Math.max(leastTerm, term()), self);
            prove();
        }
    }

    private void prove() {
        if (doubt != null) {
            doubt = null;
            homecoming = null;
            output.write(new Write.Proven());
        }
    }

    /** It may have voted in that term, and forgotten. Its first floor always writes, by which hosts know its run for a new one. */
    private void takeFloor(long ofTerm) {
        if (ofTerm > term() || !hasTakenFloor) {
            enterTerm(Math.max(ofTerm, term()), self);
        } else if (ballot.vote() == null) {
            ballot = new Write.Ballot(term(), self);
            output.write(ballot);
        }
        hasTakenFloor = true;
        proveAtFloor();
        joinIfKnown();
    }

    private void joinIfKnown() {
        if (doubt != null && doubt.joinIfKnown()) {
            proveAtFloor();
        }
    }

    private void proveAtFloor() {
        if (doubt != null && doubt.takesPart() && reachesFloor(log.lastIndex(), log.lastTerm())) {
            output.afterSync(this::prove);
        }
    }

    private boolean reachesFloor(long lastIndex, long lastTerm) {
        return doubt == null || doubt.isReachedBy(lastIndex, lastTerm);
    }

    // Elections.

    private boolean hasLeader() {
        return role instanceof Leading
                || (role instanceof Following(MemberId leader)
                        && leader != null
                        && ticksSinceLeader < tuning.loyaltyTicks());
    }

    private boolean mayVoteFor(long lastIndex, long lastTerm) {
        return !log.isLaterThan(lastIndex, lastTerm) && reachesFloor(lastIndex, lastTerm);
    }

    private void sound() {
        become(new Sounding(new HashSet<>(), candidacy()));
        timer.awaitElection();
        Message.PreVote request = new Message.PreVote(term() + 1, log.lastIndex(), log.lastTerm());
        otherVoters().forEach(voter -> output.send(voter, request));
        preVoted(self, new Message.PreVoted(request.term(), true));
    }

    private void preVote(MemberId from, Message.PreVote request) {
        // While it stores a ballot, an election is under way. With slow disks, each winner would fall to the next.
        boolean granted = request.term() > term()
                && !hasLeader()
                && output.isSynced()
                && mayVoteFor(request.lastIndex(), request.lastTerm());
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
        become(new Standing(new Candidacy(self, log.voters())));
        Message.Vote request = new Message.Vote(term(), log.lastIndex(), log.lastTerm());
        output.afterSync(() -> {
            if (role instanceof Standing && term() == request.term()) {
                timer.awaitElection();
                otherVoters().forEach(voter -> output.send(voter, request));
                voted(self, 0, new Message.Voted(request.term(), true));
            }
        });
    }

    private void vote(MemberId from, Message.Vote request) {
        boolean free = ballot.vote() == null || from.equals(ballot.vote());
        if (!free || !mayVoteFor(request.lastIndex(), request.lastTerm())) {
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

    private void voted(MemberId from, long run, Message.Voted answer) {
        Candidacy candidacy = candidacy();
        if (candidacy == null || !answer.granted() || !candidacy.count(from, run)) {
            return;
        }
        if (candidacy.isWon()) {
            lead();
        } else {
            become(new Standing(candidacy));
            timer.awaitElection();
            candidacy.supporters().forEach(voter -> output.send(voter, new Message.Recheck(term())));
        }
    }

    private void recheck(MemberId candidate) {
        timer.awaitElection();
        // Behind the write by which a host knows a new run.
        output.sendAfterSync(candidate, new Message.Rechecked(term()));
    }

    private void rechecked(MemberId from, long run) {
        Candidacy candidacy = candidacy();
        if (candidacy != null) {
            candidacy.recheck(from, run);
            if (candidacy.isWon()) {
                lead();
            }
        }
    }

    private void lead() {
        RaftLeader leader = new RaftLeader(self, term(), log, output, tuning);
        become(new Leading(leader));
        timer.awaitTurn(self, self, log.voters());
        leader.begin();
    }

    private @Nullable Candidacy candidacy() {
        return switch (role) {
            case Standing standing -> standing.candidacy();
            case Sounding sounding -> sounding.candidacy();
            case Following _, Leading _ -> null;
        };
    }

    // Following.

    private void heartbeat(MemberId leader, Message.Heartbeat heartbeat) {
        follow(leader);
        // The index may rest on an acknowledgement that this disk has forgotten, and so name another entry here.
        if (doubt == null) {
            log.commit(heartbeat.commitIndex());
        }
        output.send(leader, new Message.Heard(term(), heartbeat.round()));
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
        if (role instanceof Leading(RaftLeader leader) && leader.isRemoved()) {
            leader.nameHeir();
            stepDown();
        }
    }

    private void become(Role next) {
        if (role instanceof Leading(RaftLeader leader)) {
            leader.end();
        }
        role = next;
    }

    private List<MemberId> otherVoters() {
        return log.voters().all().stream().filter(voter -> !voter.equals(self)).toList();
    }
}
