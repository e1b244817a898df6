package clickledger.cluster.time;

import clickledger.cluster.time.ClockReading.State;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * It leaps only for an operator, or for traffic after a full stop. {@code docs/time.md} has the rules.
 *
 * <p>It has no thread of its own, and is safe for any.
 */
public final class NodeClock {
    /** Clocks this close count as the same. */
    static final long TOLERANCE_MS = 2000;

    static final long SHORT_STOP_MS = 5 * 60_000;
    static final long STEADY_MS = 15 * 60_000;
    static final long SAVE_EVERY_MS = 5000;

    /** A millisecond in this many is the slew of 0.1%. */
    private static final long SLEW_EVERY_MS = 1000;
    /** Nodes slew at different moments. If they followed each other's every millisecond, the slews would add up. */
    private static final long DEAD_BAND_MS = 250;
    /** Three rounds of heartbeats, in which a node whose clock has kept running would be heard. */
    private static final long AWAIT_OTHERS_MS = 1500;
    /** Half of a click's day. The other half is for clicks that were late already, and for the time that their replay takes. */
    private static final long LEAP_PAST_GAP_MS = ClickRules.MAX_AGE_MS / 2;

    private final Surroundings around;
    private final PeerClocks peers = new PeerClocks();
    private final ClockCatchUp pull;
    private final LeadWatch leads;
    private final Map<ShardId, Long> ledTerms = new HashMap<>();

    // These two are read without the lock for each write.
    private volatile long offsetMs;
    private volatile PullWindow window = PullWindow.CLOSED;

    private State state;
    private long confirmations;
    private long leaptMs;
    private @Nullable Saved saved;
    private @Nullable Long openGapFromMs;
    private BooleanSupplier isFounded = () -> true;

    private long majorityWallOffsetMs;
    private long agreeingWalls;
    private boolean wallsAgree;
    private long wallsAgreeSinceMs;
    private long steadyWallOffsetMs;
    private long steadySinceMs;
    private long slewedAtMs;

    /**
     * What a clock is given.
     *
     * @param local whether any click pulls it at once, as a laptop needs after its sleep
     * @param isQuorum whether these nodes are as many as a shard can serve on
     * @param save must not block. A lost save only makes the next full stop seem longer
     */
    public record Surroundings(
            int self,
            boolean local,
            LongSupplier wallMs,
            LongSupplier elapsedMs,
            IntSupplier members,
            Predicate<List<Integer>> isQuorum,
            Consumer<Saved> save) {}

    /**
     * What outlasts a stop.
     *
     * @param lagMs how far the time was behind the majority's wall clock
     */
    @Format("time.node-clock")
    public record Saved(
            long timeMs,
            long confirmations,
            long leaptMs,
            @Since(2) long lagMs) {}

    public NodeClock(Surroundings around, @Nullable Saved saved) {
        this.around = around;
        this.saved = saved;
        pull = new ClockCatchUp(around.local());
        leads = new LeadWatch(around.self(), around.local());
        long elapsedMs = elapsedMs();
        majorityWallOffsetMs = around.wallMs().getAsLong() - elapsedMs;
        steadyWallOffsetMs = majorityWallOffsetMs;
        steadySinceMs = elapsedMs;
        slewedAtMs = elapsedMs;
        state = saved == null ? State.UNSET : State.STOPPED;
        if (saved != null) {
            offsetMs = saved.timeMs() - elapsedMs;
            confirmations = saved.confirmations();
            leaptMs = saved.leaptMs();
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
        peers.note(node, reading, sentElapsedMs, elapsedMs);
        adjust(elapsedMs);
    }

    /** Call it before each {@link #tick}, with the lead of every click shard, or with none if any is in doubt. */
    public synchronized void led(List<LeadWatch.Lead> clickLeads) {
        leads.note(clickLeads, elapsedMs());
    }

    /** Call it with each round of heartbeats. */
    public synchronized void tick() {
        long elapsedMs = elapsedMs();
        adjust(elapsedMs);
        if (state != State.RUNNING) {
            return;
        }
        boolean isCaughtUp = majorityWallOffsetMs - offsetMs <= TOLERANCE_MS;
        if (isCaughtUp) {
            pull.caughtUp();
        }
        // A local cluster's first click after a sleep pulls at once, whoever leads.
        pull.review(offsetMs, elapsedMs, (around.local() && isCaughtUp) || leads.coversEveryShard(elapsedMs));
        if (around.local() || (window.isOpen() && elapsedMs - steadySinceMs >= STEADY_MS)) {
            followPull(elapsedMs);
        }
        long timeMs = elapsedMs + offsetMs;
        if (saved == null
                || Math.abs(timeMs - saved.timeMs()) >= SAVE_EVERY_MS
                || confirmations != saved.confirmations()) {
            // The last node to stop has only its own wall clock.
            long lagMs = wallsAgree || saved == null ? majorityWallOffsetMs - offsetMs : saved.lagMs();
            saved = new Saved(timeMs, confirmations, leaptMs, Math.max(0, lagMs));
            around.save().accept(saved);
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

    /** Notes attempts that a shard's leader was offered in that term. It reads them only while they could pull. */
    public void offered(ShardId shard, long term, AttemptRows attempts) {
        PullWindow seen = window;
        if (seen.awaitsFirstAttempt() || ((seen.isOpen() || around.local()) && lagMs() > 0)) {
            note(shard, term, attempts);
        }
    }

    public synchronized ClockStatus status() {
        long elapsedMs = elapsedMs();
        return new ClockStatus(
                state == State.RUNNING ? Long.valueOf(elapsedMs + offsetMs) : null,
                elapsedMs + majorityWallOffsetMs,
                (around.local() || window.isOpen()) && !isHeldByGap(elapsedMs),
                leaptMs);
    }

    /**
     * Moves the cluster time to the majority's wall clock, forward or back, if that shows about the given time. While a gap
     * holds it, it also goes to a given time on the way there.
     */
    public synchronized ClockStatus confirm(long statedMs) {
        long elapsedMs = elapsedMs();
        adjust(elapsedMs);
        // It overrules all nodes, and a shard's quorum may be a minority of them.
        if (state != State.RUNNING
                || !wallsAgree
                || agreeingWalls <= around.members().getAsInt() / 2) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node hears no majority whose clocks agree");
        }
        long wallMs = elapsedMs + majorityWallOffsetMs;
        if (isHeldByGap(elapsedMs)
                && statedMs >= elapsedMs + offsetMs - ClickRules.MAX_AHEAD_MS
                && statedMs < wallMs - ClickRules.MAX_AHEAD_MS) {
            requireGapSurvives(statedMs, elapsedMs);
            leapTo(Math.max(offsetMs, statedMs - elapsedMs));
            tick();
            return status();
        }
        if (Math.abs(statedMs - wallMs) > ClickRules.MAX_AHEAD_MS) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "the machines' clocks say " + Instant.ofEpochMilli(wallMs) + ", which is over 5 min from "
                            + Instant.ofEpochMilli(statedMs) + "; if they are wrong, set them right instead");
        }
        requireGapSurvives(wallMs, elapsedMs);
        leapTo(majorityWallOffsetMs);
        confirmations++;
        window = PullWindow.CLOSED;
        pull.clear();
        tick();
        return status();
    }

    /** Only the operator knows that all senders have got as far as the cluster time, so each of its words allows one step. */
    private void requireGapSurvives(long toMs, long elapsedMs) {
        if (!isHeldByGap(elapsedMs) || toMs - elapsedMs - offsetMs <= ClickRules.MAX_AHEAD_MS) {
            return;
        }
        long farthestMs = pull.farthestMs(offsetMs, elapsedMs);
        long wallMs = elapsedMs + majorityWallOffsetMs;
        // To confirm the machines' time says nothing of the senders, so before any step they may not have begun.
        boolean skipsReplay = toMs == wallMs
                && leaptMs == 0
                && toMs > Objects.requireNonNull(openGapFromMs) + ClockCatchUp.MAX_STEP_MS;
        // This is worth a retry, since a node hears of the acceptance a moment later.
        if (toMs > farthestMs || skipsReplay) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "this cluster was restored, and that leap could make the clicks that it lacks too old;"
                            + " first have them sent again, and accept the gap with clickledger gap. If they get retry,"
                            + " confirm a time on the way, for now at most "
                            + Instant.ofEpochMilli(Math.min(farthestMs, wallMs - 2 * ClickRules.MAX_AHEAD_MS))
                                    .truncatedTo(ChronoUnit.MINUTES));
        }
    }

    private void leapTo(long toOffsetMs) {
        leaptMs += Math.max(0, toOffsetMs - offsetMs);
        offsetMs = toOffsetMs;
    }

    private synchronized void note(ShardId shard, long term, AttemptRows attempts) {
        long elapsedMs = elapsedMs();
        window = window.afterAttempt();
        if (state != State.RUNNING) {
            return;
        }
        // A new leader takes the retries that have piled up for new clicks, so it must watch them for a while.
        if (!Objects.equals(ledTerms.put(shard, term), term)) {
            pull.clear();
        }
        pull.note(attempts, elapsedMs + majorityWallOffsetMs + ClickRules.MAX_AHEAD_MS, offsetMs, elapsedMs);
        if (around.local()) {
            followPull(elapsedMs);
        }
    }

    private boolean isHeldByGap(long elapsedMs) {
        return openGapFromMs != null && elapsedMs + majorityWallOffsetMs - openGapFromMs > LEAP_PAST_GAP_MS;
    }

    private void followPull(long elapsedMs) {
        if (wallsAgree && !isHeldByGap(elapsedMs)) {
            leapTo(pull.step(offsetMs, majorityWallOffsetMs, elapsedMs));
        }
    }

    private void adjust(long elapsedMs) {
        if (awaitsFounding()) {
            offsetMs = Objects.requireNonNull(openGapFromMs) - elapsedMs;
        }
        List<ClockReading> heard = everyone(elapsedMs);
        watchWallClocks(heard, elapsedMs);
        slew(elapsedMs);
        if (state != State.RUNNING) {
            start(heard, elapsedMs);
        }
        if (state == State.RUNNING) {
            heard.stream()
                    .filter(peer -> peer.state() == State.RUNNING && peer.confirmations() > confirmations)
                    .findFirst()
                    .ifPresent(peer -> adopt(peer, elapsedMs));
            follow(elapsedMs);
        }
    }

    private void watchWallClocks(List<ClockReading> heard, long elapsedMs) {
        long wallMs = reachedByMost(heard.stream().mapToLong(ClockReading::wallMs));
        majorityWallOffsetMs = wallMs - elapsedMs;
        List<Integer> agreeing = peers.withWallNear(wallMs, TOLERANCE_MS, elapsedMs);
        if (Math.abs(heard.getLast().wallMs() - wallMs) <= TOLERANCE_MS) {
            agreeing.add(around.self());
        }
        agreeingWalls = agreeing.size();
        wallsAgreeSinceMs = wallsAgree ? wallsAgreeSinceMs : elapsedMs;
        wallsAgree = agreeingWalls > heard.size() / 2 && around.isQuorum().test(agreeing);
        if (Math.abs(majorityWallOffsetMs - steadyWallOffsetMs) > TOLERANCE_MS) {
            steadyWallOffsetMs = majorityWallOffsetMs;
            steadySinceMs = elapsedMs;
            pull.clear();
        }
    }

    private void slew(long elapsedMs) {
        long mostMs = (elapsedMs - slewedAtMs) / SLEW_EVERY_MS;
        slewedAtMs += mostMs * SLEW_EVERY_MS;
        // While clicks at the machines' time get retry, the outage is not over.
        if (majorityWallOffsetMs - offsetMs <= ClickRules.MAX_AHEAD_MS) {
            window = window.after(mostMs * SLEW_EVERY_MS);
        }
        steadyWallOffsetMs += Math.clamp(majorityWallOffsetMs - steadyWallOffsetMs, -mostMs, mostMs);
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
        confirmations =
                heard.stream().mapToLong(ClockReading::confirmations).max().orElseThrow();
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
        long timeMs = stoodMs + Math.max(0, gainAtStartMs(wallMs - stoodMs));
        offsetMs = timeMs - elapsedMs;
        stopped.forEach(node -> leaptMs = Math.max(leaptMs, node.leaptMs()));
        // After a short stop too: machines may boot with the time at which they stopped, and be set right later.
        window = PullWindow.openedAt(timeMs);
        state = State.RUNNING;
    }

    /** The lag from before the stop is no part of its length. A small one ends with a short stop, and a large one stays. */
    private long gainAtStartMs(long behindMs) {
        long lagMs = saved != null && saved.confirmations() == confirmations ? saved.lagMs() : 0;
        long stopMs = behindMs - lagMs;
        if (stopMs > SHORT_STOP_MS + SAVE_EVERY_MS) {
            return 0;
        }
        return Math.min(lagMs, behindMs) <= SHORT_STOP_MS + SAVE_EVERY_MS ? behindMs : stopMs;
    }

    private void adopt(ClockReading peer, long elapsedMs) {
        offsetMs = peer.timeMs() - elapsedMs;
        confirmations = peer.confirmations();
        window = peer.window();
        state = State.RUNNING;
    }

    private void follow(long elapsedMs) {
        List<ClockReading> running = everyone(elapsedMs).stream()
                .filter(node -> node.state() == State.RUNNING && node.confirmations() == confirmations)
                .toList();
        for (ClockReading node : running) {
            window = window.merge(node.window());
            leaptMs = Math.max(leaptMs, node.leaptMs());
        }
        long agreedOffsetMs = agreedTimeMs(running, elapsedMs) - elapsedMs;
        if (Math.abs(agreedOffsetMs - offsetMs) > DEAD_BAND_MS) {
            offsetMs = agreedOffsetMs;
        }
    }

    /**
     * The latest of the nodes' times, because a suspended machine misses time, and a pull begins on one node. Past the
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
                around.wallMs().getAsLong(), elapsedMs + offsetMs, state, confirmations, leaptMs, window);
    }

    private long elapsedMs() {
        return around.elapsedMs().getAsLong();
    }
}
