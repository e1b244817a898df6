package clickledger.cluster.time;

import clickledger.cluster.time.ClockReading.State;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the cluster time. It runs on the monotonic clock, and heartbeats keep the copies together. Wall
 * clocks only slew it and bound it, because all of them may follow one bad time server, and a stamp can't be taken back.
 * It leaps only for an operator, or by up to half a day after a full stop. {@code docs/time.md} has the rules.
 *
 * <p>It has no thread of its own, and is safe for any.
 */
public final class NodeClock {
    /** Clocks this close count as the same. */
    static final long TOLERANCE_MS = 2000;

    static final long SAVE_EVERY_MS = 5000;

    /** A millisecond in this many is the slew of 0.1%. */
    private static final long SLEW_EVERY_MS = 1000;
    /** Nodes slew at different moments. If they followed each other's every millisecond, the slews would add up. */
    private static final long DEAD_BAND_MS = 250;
    /** Three rounds of heartbeats, in which a node whose clock has kept running would be heard. */
    private static final long AWAIT_OTHERS_MS = 1500;

    /** A longer pause between two rounds may be a fault of the monotonic clock, and must not renew the allowance. */
    private static final long LONGEST_ROUND_MS = 15_000;

    /** How long senders get to follow a step. */
    private static final long STEP_EVERY_MS = 60_000;
    /** Leaves a backlog's clicks valid if they had come 6 h late, and are half an hour out of order. */
    private static final long MAX_STEP_MS = ClickRules.MAX_AGE_MS - 6 * 3_600_000 - 30 * 60_000;
    /** After a restore, senders get this long to repeat the clicks that had come so late that any leap would make them too old. */
    private static final long REPLAY_MS = 15 * 60_000;
    /** A local cluster that seems to have rested for longer more likely has a wrong clock. */
    private static final long LONGEST_LOCAL_REST_MS = 365 * RecentLeaps.DAY_MS;

    private final Surroundings around;
    private final PeerClocks peers = new PeerClocks();

    // Read without the lock for each write.
    private volatile long offsetMs;

    private State state;
    private long confirmations;
    private RecentLeaps leaps = RecentLeaps.none(0);
    private LeapWindow window = LeapWindow.CLOSED;
    private @Nullable Saved saved;
    private @Nullable Long openGapFromMs;
    private BooleanSupplier isFounded = () -> true;

    private long majorityWallOffsetMs;
    private List<Integer> agreeingWalls = List.of();
    private boolean wallsAgree;
    private long wallsAgreeSinceMs;
    private long tickedAtMs;
    private long runningSinceMs;
    private long slewedAtMs;

    /**
     * What a clock is given.
     *
     * @param local whether it follows the wall clock forward at any time, as a laptop needs after its sleep
     * @param isQuorum whether these nodes are as many as a shard can serve on
     * @param carriesEveryShard whether these nodes are most of the voters of each shard
     * @param save must not block. A lost save only makes the next full stop seem longer
     */
    public record Surroundings(
            int self,
            boolean local,
            LongSupplier wallMs,
            LongSupplier elapsedMs,
            IntSupplier members,
            Predicate<List<Integer>> isQuorum,
            Predicate<List<Integer>> carriesEveryShard,
            Consumer<Kept> save) {}

    /** What outlasts a stop. */
    public record Kept(Saved time, RecentLeaps leaps) {
        /** What a restored cluster starts with. */
        public static Kept at(long timeMs) {
            return new Kept(new Saved(timeMs, 0, 0, 0), RecentLeaps.none(0));
        }
    }

    /**
     * Where the time stood.
     *
     * @param lagMs how far it was behind the majority's wall clock. Only 0.4.1 reads it, on a node that goes back
     */
    @Format("time.node-clock")
    public record Saved(
            long timeMs,
            long confirmations,
            long leaptMs,
            @Since(2) long lagMs) {}

    public NodeClock(Surroundings around, @Nullable Kept kept) {
        this.around = around;
        long elapsedMs = elapsedMs();
        majorityWallOffsetMs = around.wallMs().getAsLong() - elapsedMs;
        slewedAtMs = elapsedMs;
        tickedAtMs = elapsedMs;
        state = kept == null ? State.UNSET : State.STOPPED;
        if (kept != null) {
            saved = kept.time();
            offsetMs = kept.time().timeMs() - elapsedMs;
            confirmations = kept.time().confirmations();
            leaps = kept.leaps().raisedTo(kept.time().leaptMs(), false);
        }
    }

    /**
     * For a restored cluster. Its time stands until it is founded, since nothing can be sent again before. Until {@link
     * #gapAccepted}, it makes no leap that would cost the clicks from the snapshot on.
     */
    public synchronized void awaitGap(long completeThroughMs, BooleanSupplier isFounded) {
        openGapFromMs = completeThroughMs;
        this.isFounded = isFounded;
    }

    public synchronized void gapAccepted() {
        openGapFromMs = null;
    }

    public synchronized OptionalLong openGapFromMs() {
        return openGapFromMs == null ? OptionalLong.empty() : OptionalLong.of(openGapFromMs);
    }

    /** For this node's next heartbeat. */
    public synchronized ClockReading reading() {
        return reading(elapsedMs());
    }

    /** Notes the answer, just received, to a call that was sent at {@code sentElapsedMs}. */
    public synchronized void heard(int node, ClockReading reading, long sentElapsedMs) {
        long elapsedMs = elapsedMs();
        ClockReading before = peers.lastOf(node, elapsedMs);
        // Only a node that has watched a confirmation knows that no leap by a full stop is hidden in it.
        if (before != null && before.confirmations() == confirmations && reading.confirmations() > confirmations) {
            leaps = leaps.raisedTo(before.leaptMs(), false).raisedTo(reading.leaptMs(), true);
        }
        peers.note(node, reading, sentElapsedMs, elapsedMs);
        adjust(elapsedMs);
    }

    /** Call it with each round of heartbeats. */
    public synchronized void tick() {
        long elapsedMs = elapsedMs();
        leaps = leaps.after(Math.clamp(elapsedMs - tickedAtMs, 0, LONGEST_ROUND_MS));
        tickedAtMs = elapsedMs;
        adjust(elapsedMs);
        if (state != State.RUNNING) {
            return;
        }
        long timeMs = elapsedMs + offsetMs;
        if (saved == null
                || Math.abs(timeMs - saved.timeMs()) >= SAVE_EVERY_MS
                || confirmations != saved.confirmations()) {
            // The last node to stop has only its own wall clock.
            long lagMs = wallsAgree || saved == null ? behindMs() : saved.lagMs();
            saved = new Saved(timeMs, confirmations, leaps.totalMs(), Math.max(0, lagMs));
            around.save().accept(new Kept(saved, leaps));
        }
    }

    /** The cluster time, if this node has it, and its wall clock is within 2 s of a majority of the voters'. */
    public synchronized OptionalLong trustedNowMs(List<Integer> voters) {
        long elapsedMs = elapsedMs();
        return state == State.RUNNING && agreesWithMost(voters, elapsedMs)
                ? OptionalLong.of(elapsedMs + offsetMs)
                : OptionalLong.empty();
    }

    /** Whether its wall clock is within 2 s of most of those that it has read lately on these nodes. One unread shows nothing. */
    public synchronized boolean agreesWithThoseRead(List<Integer> nodes) {
        long elapsedMs = elapsedMs();
        List<Integer> read = nodes.stream()
                .filter(node -> node == around.self() || peers.wallMs(node, elapsedMs) != null)
                .toList();
        return read.isEmpty() || agreesWithMost(read, elapsedMs);
    }

    private boolean agreesWithMost(List<Integer> nodes, long elapsedMs) {
        long wallMs = around.wallMs().getAsLong();
        int agreeing = 0;
        for (int node : nodes) {
            Long theirsMs = peers.wallMs(node, elapsedMs);
            if (node == around.self() || (theirsMs != null && Math.abs(theirsMs - wallMs) <= TOLERANCE_MS)) {
                agreeing++;
            }
        }
        return agreeing > nodes.size() / 2;
    }

    /** How far the cluster time is behind this node's wall clock; 0 if that is 2 s or less. */
    public long lagMs() {
        long lagMs = around.wallMs().getAsLong() - elapsedMs() - offsetMs;
        return lagMs > TOLERANCE_MS ? lagMs : 0;
    }

    public synchronized ClockStatus status() {
        long elapsedMs = elapsedMs();
        return new ClockStatus(
                state == State.RUNNING ? Long.valueOf(elapsedMs + offsetMs) : null,
                elapsedMs + majorityWallOffsetMs,
                leaps.totalMs());
    }

    /**
     * Moves the cluster time to the majority's wall clock, forward or back, if that shows about the given time. A time on the way
     * there is a step, which gives senders the chance to work off their backlogs.
     */
    public synchronized ClockStatus confirm(long statedMs) {
        long elapsedMs = elapsedMs();
        adjust(elapsedMs);
        // It overrules all nodes, and a shard's quorum may be a minority of them.
        if (state != State.RUNNING || !wallsAgree || !isMostNodes(agreeingWalls)) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node hears no majority whose clocks agree");
        }
        long wallMs = elapsedMs + majorityWallOffsetMs;
        if (Math.abs(statedMs - wallMs) <= ClickRules.MAX_AHEAD_MS) {
            if (isHeldByGap(elapsedMs)) {
                requireSendersCanFollow(wallMs, elapsedMs);
            }
            leapTo(majorityWallOffsetMs, true);
            noteConfirmations(confirmations + 1);
            window = LeapWindow.CLOSED;
        } else if (statedMs < wallMs && isStep(statedMs - elapsedMs - offsetMs, elapsedMs)) {
            requireSendersCanFollow(statedMs, elapsedMs);
            leapTo(Math.max(offsetMs, statedMs - elapsedMs), true);
        } else {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "the machines' clocks say " + Instant.ofEpochMilli(wallMs) + ", which is over 5 min from "
                            + Instant.ofEpochMilli(statedMs) + "; if they are wrong, set them right instead");
        }
        tick();
        return status();
    }

    /** To name the cluster time itself is the repeat of a step, if there was one. Otherwise it says that the machines are wrong. */
    private boolean isStep(long byMs, long elapsedMs) {
        boolean mayRepeat = isHeldByGap(elapsedMs) || leaps.hasOperatorsInLast(ClickRules.MAX_AHEAD_MS);
        return byMs > (mayRepeat ? -ClickRules.MAX_AHEAD_MS : ClickRules.MAX_AHEAD_MS);
    }

    /** Only the operator knows that all senders have got as far as the cluster time, so each of its words allows one step. */
    private void requireSendersCanFollow(long toMs, long elapsedMs) {
        if (toMs - elapsedMs - offsetMs <= ClickRules.MAX_AHEAD_MS) {
            return;
        }
        long farthestMs = elapsedMs + farthestOffsetMs();
        long wallMs = elapsedMs + majorityWallOffsetMs;
        // To confirm the machines' time says nothing of the senders, so before any step they may not have begun.
        boolean skipsReplay =
                toMs == wallMs && leaps.totalMs() == 0 && toMs > Objects.requireNonNull(openGapFromMs) + MAX_STEP_MS;
        // This is worth a retry, since the next step is soon due, and a node hears of a gap's acceptance a moment
        // later.
        if (toMs > farthestMs || skipsReplay) {
            String why = isHeldByGap(elapsedMs)
                    ? "this cluster was restored, and that leap could make the clicks that it lacks too old;"
                            + " first have them sent again, and accept the gap with clickledger gap."
                    : "that step could make the clicks that senders still hold too old; first have them sent.";
            Instant latest = Instant.ofEpochMilli(Math.min(farthestMs, wallMs - 2 * ClickRules.MAX_AHEAD_MS));
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    why + " If they get retry, confirm a time on the way, for now at most "
                            + latest.truncatedTo(ChronoUnit.MINUTES));
        }
    }

    private long farthestOffsetMs() {
        return offsetMs + Math.max(0, MAX_STEP_MS - leaps.sumOfLastMs(STEP_EVERY_MS));
    }

    private void leapTo(long toOffsetMs, boolean isOperators) {
        leaps = leaps.raisedTo(leaps.totalMs() + toOffsetMs - offsetMs, isOperators);
        offsetMs = toOffsetMs;
    }

    private void noteConfirmations(long count) {
        if (count > confirmations) {
            leaps = leaps.confirmed();
        }
        confirmations = count;
    }

    private boolean isHeldByGap(long elapsedMs) {
        return openGapFromMs != null && elapsedMs + majorityWallOffsetMs - openGapFromMs > ClockStatus.STEP_MS;
    }

    private boolean awaitsReplay(long elapsedMs) {
        return openGapFromMs != null && elapsedMs - runningSinceMs < REPLAY_MS;
    }

    /** Leaps with no operator, if the lag is over {@code leastMs}. A lag beyond the allowance stays whole, as a wrong clock's must. */
    private void catchUp(long leastMs, long elapsedMs) {
        long behindMs = behindMs();
        if (behindMs <= leastMs
                || !(around.local() || window.isOpen())
                || ((isHeldByGap(elapsedMs) || awaitsReplay(elapsedMs)) && behindMs > ClickRules.MAX_AHEAD_MS)
                || !wallsSpeakForAll()) {
            return;
        }
        if (around.local() && behindMs <= LONGEST_LOCAL_REST_MS) {
            leapTo(Math.min(majorityWallOffsetMs, farthestOffsetMs()), false);
        } else if (behindMs + leaps.sumOfLastMs(RecentLeaps.DAY_MS) <= ClockStatus.STEP_MS) {
            leapTo(majorityWallOffsetMs, false);
        }
    }

    /** Nodes that were added and have yet to start must not hold up those that serve. */
    private boolean wallsSpeakForAll() {
        return wallsAgree
                && (isMostNodes(agreeingWalls) || around.carriesEveryShard().test(agreeingWalls));
    }

    private boolean isMostNodes(List<Integer> nodes) {
        return nodes.size() > around.members().getAsInt() / 2;
    }

    private long behindMs() {
        return majorityWallOffsetMs - offsetMs;
    }

    private void adjust(long elapsedMs) {
        if (awaitsFounding()) {
            offsetMs = Objects.requireNonNull(openGapFromMs) - elapsedMs;
        }
        List<ClockReading> heard = everyone(elapsedMs);
        watchWallClocks(heard, elapsedMs);
        slew(elapsedMs);
        if (state != State.RUNNING) {
            runningSinceMs = elapsedMs;
            start(heard, elapsedMs);
        }
        if (state == State.RUNNING) {
            heard.stream()
                    .filter(peer -> peer.state() == State.RUNNING && peer.confirmations() > confirmations)
                    .findFirst()
                    .ifPresent(peer -> adopt(peer, elapsedMs));
            follow(elapsedMs);
            catchUp(TOLERANCE_MS, elapsedMs);
        }
    }

    private void watchWallClocks(List<ClockReading> heard, long elapsedMs) {
        long wallMs = reachedByMost(heard.stream().mapToLong(ClockReading::wallMs));
        majorityWallOffsetMs = wallMs - elapsedMs;
        List<Integer> agreeing = peers.withWallNear(wallMs, TOLERANCE_MS, elapsedMs);
        if (Math.abs(heard.getLast().wallMs() - wallMs) <= TOLERANCE_MS) {
            agreeing.add(around.self());
        }
        agreeingWalls = agreeing;
        wallsAgreeSinceMs = wallsAgree ? wallsAgreeSinceMs : elapsedMs;
        wallsAgree = agreeing.size() > heard.size() / 2 && around.isQuorum().test(agreeing);
    }

    private void slew(long elapsedMs) {
        long mostMs = (elapsedMs - slewedAtMs) / SLEW_EVERY_MS;
        slewedAtMs += mostMs * SLEW_EVERY_MS;
        if (window.isOpen() && !awaitsReplay(elapsedMs) && wallsSpeakForAll()) {
            window = window.after(mostMs * SLEW_EVERY_MS);
        }
        // A node that hears no majority would follow its own wall clock, and later lead the others astray.
        if (state == State.RUNNING && wallsAgree) {
            offsetMs = Math.clamp(majorityWallOffsetMs, offsetMs - mostMs, offsetMs + mostMs);
        }
    }

    /** Joins a node whose clock has kept running. If there is none, the cluster has had a full stop. */
    private void start(List<ClockReading> heard, long elapsedMs) {
        for (ClockReading peer : heard) {
            boolean missedSomeTime = state == State.STOPPED
                    && peer.confirmations() == confirmations
                    && peer.timeMs() < elapsedMs + offsetMs - TOLERANCE_MS;
            if (peer.state() == State.RUNNING && peer.confirmations() >= confirmations && !missedSomeTime) {
                adopt(peer, elapsedMs);
                return;
            }
        }
        int members = around.members().getAsInt();
        if (awaitsFounding()
                || !wallsAgree
                || (heard.size() < members && elapsedMs - wallsAgreeSinceMs < AWAIT_OTHERS_MS)) {
            return;
        }
        noteConfirmations(
                heard.stream().mapToLong(ClockReading::confirmations).max().orElseThrow());
        List<ClockReading> stopped = heard.stream()
                .filter(node -> node.state() != State.UNSET && node.confirmations() == confirmations)
                .toList();
        if (!stopped.isEmpty()) {
            resume(stopped, heard, elapsedMs);
        } else if (heard.size() > members / 2) {
            offsetMs = majorityWallOffsetMs;
            state = State.RUNNING;
        }
    }

    private void resume(List<ClockReading> stopped, List<ClockReading> heard, long elapsedMs) {
        long wallMs = elapsedMs + majorityWallOffsetMs;
        // A node that missed a confirmation is overruled, but still shows that time has passed since.
        long stoodMs = heard.stream()
                .filter(node -> node.state() == State.RUNNING)
                .mapToLong(node -> Math.min(node.timeMs(), wallMs))
                .reduce(agreedTimeMs(stopped, elapsedMs), Math::max);
        offsetMs = stoodMs - elapsedMs;
        heard.stream()
                .filter(node -> node.confirmations() == confirmations)
                .forEach(node -> leaps = leaps.raisedTo(node.leaptMs(), false));
        window = LeapWindow.openedAt(stoodMs);
        state = State.RUNNING;
        catchUp(0, elapsedMs);
    }

    private void adopt(ClockReading peer, long elapsedMs) {
        offsetMs = peer.timeMs() - elapsedMs;
        noteConfirmations(peer.confirmations());
        window = peer.window();
        state = State.RUNNING;
    }

    private void follow(long elapsedMs) {
        List<ClockReading> running = everyone(elapsedMs).stream()
                .filter(node -> node.state() == State.RUNNING && node.confirmations() == confirmations)
                .toList();
        long agreedOffsetMs = agreedTimeMs(running, elapsedMs) - elapsedMs;
        if (Math.abs(agreedOffsetMs - offsetMs) > DEAD_BAND_MS) {
            offsetMs = agreedOffsetMs;
        }
        // A leap after a full stop goes all the way, so one that leaves a lag is a step.
        boolean isStep = behindMs() > ClickRules.MAX_AHEAD_MS;
        for (ClockReading node : running) {
            window = window.merge(node.window());
            leaps = leaps.raisedTo(node.leaptMs(), isStep);
        }
    }

    /**
     * The latest of the nodes' times, because a suspended machine misses time, and a leap begins on one node. Past the
     * majority's wall clock one node's word is not enough.
     */
    private long agreedTimeMs(List<ClockReading> nodes, long elapsedMs) {
        long latestMs = nodes.stream().mapToLong(ClockReading::timeMs).max().orElseThrow();
        return Math.max(
                reachedByMost(nodes.stream().mapToLong(ClockReading::timeMs)),
                Math.min(latestMs, elapsedMs + majorityWallOffsetMs));
    }

    private static long reachedByMost(LongStream timesMs) {
        long[] sorted = timesMs.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    /** This node's comes last. */
    private List<ClockReading> everyone(long elapsedMs) {
        ClockReading own = reading(elapsedMs);
        List<ClockReading> readings = peers.now(elapsedMs, own.timeMs());
        readings.add(own);
        return readings;
    }

    private boolean awaitsFounding() {
        return state == State.STOPPED
                && saved != null
                && Objects.equals(openGapFromMs, saved.timeMs())
                && !isFounded.getAsBoolean();
    }

    private ClockReading reading(long elapsedMs) {
        return new ClockReading(
                around.wallMs().getAsLong(), elapsedMs + offsetMs, state, confirmations, leaps.totalMs(), window);
    }

    private long elapsedMs() {
        return around.elapsedMs().getAsLong();
    }
}
