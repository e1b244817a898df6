package clickledger.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The search of a member whose disk may be an old copy for its <em>floor</em>: an end of a log that covers all that was or can
 * still be committed with the promises that it has forgotten. docs/internals/forks.md has the rules.
 *
 * <p>A leader that a quorum confirms tells the floor. Without one, a survey finds it in two passes. The first finds the highest
 * term. In the second each witness enters a later one, the <em>fence</em>, so that no forgotten promise can count after its answer.
 *
 * <p>Even then it takes part only once every quorum has another member that knows this run. The machine that it ran on before may still
 * have the disk as it was, with a boot mark.
 */
final class Doubt {
    /** After so many election timeouts a pass begins anew, since the latest log that it has heard may be gone for good. */
    private static final int PASS_TIMEOUTS = 8;

    private final MemberId self;
    private final Log log;
    private final Tuning tuning;
    private final MemberEffects effects;
    private final LongSupplier ownTerm;
    private final LongConsumer onFloor;

    /** Only in memory: an image would bring a stored one back. */
    private @Nullable Base floor;

    /** Those of the latest result, which may be later than the floor. */
    private Voters voters = Voters.UNKNOWN;

    private boolean takesPart;
    private @Nullable Pass pass;
    private long passes;
    private long fence;
    private int ticksToAsk;

    /** @param onFloor hears of each new floor, with the term that the member must take as one in which it has voted */
    Doubt(MemberId self, Log log, Tuning tuning, MemberEffects effects, LongSupplier ownTerm, LongConsumer onFloor) {
        this.self = self;
        this.log = log;
        this.tuning = tuning;
        this.effects = effects;
        this.ownTerm = ownTerm;
        this.onFloor = onFloor;
    }

    boolean takesPart() {
        return takesPart;
    }

    /** Says whether it has begun to take part just now. */
    boolean joinIfKnown() {
        if (takesPart || floor == null) {
            return false;
        }
        takesPart = isKnownTo(voters.current()) && isKnownTo(voters.outgoing());
        return takesPart;
    }

    /** Whether a log with this last entry reaches the floor. */
    boolean isReachedBy(long lastIndex, long lastTerm) {
        return floor != null && !floor.isLaterThan(lastIndex, lastTerm);
    }

    /** With a floor it goes on asking while no leader is heard: the floor's only holder may have died. */
    void tick(boolean hearsLeader) {
        if (hearsLeader) {
            pass = null;
            return;
        }
        if (pass != null) {
            pass.ticks++;
            endIfEnough(pass);
        }
        if (--ticksToAsk <= 0) {
            int longestTicks = PASS_TIMEOUTS * (tuning.electionTicks() + effects.distanceTicks());
            ask(pass == null || pass.ticks > longestTicks ? new Pass() : pass);
        }
    }

    void hear(Inquiry asked, Testimony testimony) {
        if (testimony.lead() == Testimony.Lead.CONFIRMED) {
            setFloor(testimony.term(), testimony.end());
        } else if (pass != null && pass.inquiry.equals(asked)) {
            if (fence == 0 && testimony.lead() == Testimony.Lead.HEARD) {
                // A fence would depose a leader that can tell the floor itself.
                pass = null;
            } else {
                pass.add(testimony);
                endIfEnough(pass);
            }
        }
    }

    private void ask(Pass next) {
        pass = next;
        ticksToAsk = tuning.probeTicks();
        next.nodesAsked = effects.inquire(next.inquiry);
        endIfEnough(next);
    }

    private void endIfEnough(Pass current) {
        if (!current.hasHeardEnough() || current.awaitsMore()) {
            return;
        }
        if (fence == 0) {
            fence = current.highestTerm + 1;
            ask(new Pass());
        } else {
            setFloor(Math.max(current.highestTerm, fence), current.latest);
        }
    }

    /**
     * Each result is enough by itself, so it keeps the lowest. To take another would use up its vote in the term that it names,
     * and with slow disks that could spoil every election.
     */
    private void setFloor(long term, Base end) {
        pass = null;
        ticksToAsk = tuning.electionTicks();
        voters = end.voters();
        if (!isReachedBy(end.index(), end.term())) {
            floor = end;
            onFloor.accept(term);
        }
    }

    private boolean isKnownTo(List<MemberId> list) {
        List<MemberId> others =
                list.stream().filter(voter -> voter.node() != self.node()).toList();
        List<MemberId> knowing = others.stream().filter(effects::knowsThisRun).toList();
        return knowing.size() == others.size() || Voters.of(list).isQuorum(knowing::contains);
    }

    /** The answers to one inquiry. */
    private final class Pass {
        final Inquiry inquiry = new Inquiry(++passes, fence);
        final Map<MemberId, Testimony> heard = new HashMap<>();
        long highestTerm = ownTerm.getAsLong();
        Base latest = log.end();
        int nodesAsked;
        int ticks;

        void add(Testimony testimony) {
            heard.put(testimony.witness(), testimony);
            highestTerm = Math.max(highestTerm, testimony.term());
            Base end = testimony.end();
            // A newcomer's log ends where a founder's begins, and names no voters.
            boolean tellsVoters =
                    latest.voters().equals(Voters.UNKNOWN) && !latest.isLaterThan(end.index(), end.term());
            if (tellsVoters || end.isLaterThan(latest.index(), latest.term())) {
                latest = end;
            }
        }

        /** By the voters of the latest log, since its own may be from before any number of changes. */
        boolean hasHeardEnough() {
            Voters voters = latest.voters();
            return !voters.equals(Voters.UNKNOWN) && isEnoughOf(voters.current()) && isEnoughOf(voters.outgoing());
        }

        /** A short wait for the rest costs little, and may find a later log if more than one disk has gone back. */
        boolean awaitsMore() {
            boolean complete = heard.size() >= nodesAsked
                    || (!heard.isEmpty() && hasAllOthersOf(latest.voters().all()));
            return !complete && ticks < tuning.probeTicks();
        }

        /** It never counts itself toward a majority: it may have been the only one of that majority to hold an entry. */
        private boolean isEnoughOf(List<MemberId> voters) {
            return Voters.of(voters).isQuorum(heard::containsKey) || hasAllOthersOf(voters);
        }

        private boolean hasAllOthersOf(List<MemberId> voters) {
            return voters.stream()
                    .allMatch(voter -> voter.equals(self)
                            || heard.values().stream().anyMatch(testimony -> testimony.answersFor(voter)));
        }
    }
}
