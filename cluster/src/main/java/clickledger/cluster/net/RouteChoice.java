package clickledger.cluster.net;

import static clickledger.cluster.net.Wiring.DIRECT;

import clickledger.cluster.net.Wiring.Gauge;
import clickledger.core.replica.Request.Lane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route to one node. A late route is only a suspicion, since the node may be dead or busy. So it races against others, and is
 * left only for one by which the node has just answered much sooner. The direct link comes back by a {@link LinkTrial}. It has no thread
 * or clock. Time is counted in looks, so a pause of this process loses no race.
 */
final class RouteChoice {
    static final long LOOK_MS = 50;

    /** A lost packet takes about 200 ms, and is no reason to look for another route. */
    static final long LATE_MS = 300;

    private static final long LATE_COPY_MS = 2000;
    private static final long SHORTEST_RACE_MS = 500;
    private static final long RIVAL_TIMEOUT_MS = 1000;
    private static final int RIVALS = 3;

    /** A queue may be a burst. And a node that has just started may accept one caller long before another. */
    private static final int LOSSES_IF_SLOW = 2;

    private static final int LOSSES_IF_AWAY = 4;
    private static final long LONGEST_PAUSE_MS = 2000;

    /** Enough to leave TCP's slow start behind. */
    private static final int COPY_RACE_BYTES = 2 << 20;

    private static final long COPY_RACE_MS = 15_000;
    private static final long COPY_RACE_GAP_MS = 30_000;

    /** New connections are slow at first. After a move only silence causes another, for a time that doubles with each relapse. */
    private static final long FIRST_REST_MS = 5000;

    private static final long LONGEST_REST_MS = 5 * 60_000;

    /** A lossy link can pass a trial by luck, and takes longer to leave than a silent one. So its first trial waits for so many rests. */
    private static final int RESTS_IF_SLOW = 4;

    private static final long REST_AFTER_TRIAL_MS = 2000;
    private static final long RELAPSE_MS = 20_000;
    private static final long TRIAL_GAP_MS = 3000;

    /** What it may ask and do. A future is only ever looked at. */
    interface Means {
        /** The nodes that may relay, the best first. Only in the {@code lastResort} may their way cross the same cable, or a link that was left. */
        List<Integer> relays(boolean lastResort);

        /** By the present route, behind what waits on that lane. */
        Future<?> ping(Lane lane, long timeoutMs);

        /** Has the relay ping the node, if it can on connections that are in use. */
        Future<?> pingThrough(int relay, Lane lane, boolean lastResort, long timeoutMs);

        /** See {@link Wiring#callAside}. */
        Future<?> pingAside(int via, int sentBytes, int answerBytes, long timeoutMs);

        void closeAside();

        void move(int via, Detours.Cause cause, boolean gently);

        /** Why the direct link has failed a trial. */
        void found(Detours.Cause cause);
    }

    private final Means means;
    private int via = DIRECT;
    private long nowMs;
    private @Nullable Race race;
    private @Nullable LinkTrial trial;

    /** Whether the present route has yet to reach the node, or no route has since it last did. */
    private boolean away = true;

    private int losses;
    private int racesWithoutRival;
    private long nextRaceMs;
    private long nextCopyRaceMs;
    private long asideEndedMs;
    private long firstTrialMs;
    private long restMs;
    private long restUntilMs = -RELAPSE_MS;

    /** The present route against its rivals, the best of which comes first. */
    private final class Race {
        final Lane lane;
        final boolean silent;
        final long startMs = nowMs;
        final Future<?> own;
        final Map<Integer, Future<?>> rivals = new LinkedHashMap<>();
        boolean runsAside;
        long lostAtMs = Long.MAX_VALUE;

        Race(Lane lane, boolean silent, Future<?> own) {
            this.lane = lane;
            this.silent = silent;
            this.own = own;
        }

        List<Integer> answered() {
            return rivals.keySet().stream()
                    .filter(rival -> isAnswered(rivals.get(rival)))
                    .toList();
        }
    }

    RouteChoice(Means means) {
        this.means = means;
    }

    /** Call it every {@link #LOOK_MS}, with {@link Peers#distanceMs}. */
    void look(Gauge gauge, long distanceMs) {
        nowMs += LOOK_MS;
        boolean silent = gauge.urgentWaitMs() >= LATE_MS + distanceMs;
        boolean queued = gauge.dataWaitMs() >= LATE_MS + distanceMs;
        boolean resting = nowMs < restUntilMs;
        if (race != null && race.lane == Lane.BULK && (silent || queued)) {
            endAside();
        }
        if (race != null) {
            judge(race);
        }
        if (race == null && !silent && !queued) {
            away &= gauge.receivedBytes() == 0;
            losses = 0;
            racesWithoutRival = 0;
            if (gauge.bulkWaitMs() >= LATE_COPY_MS && !resting && nowMs >= nextCopyRaceMs) {
                raceCopies();
            }
        } else if (race == null && nowMs >= nextRaceMs) {
            race(queued && !resting ? Lane.DATA : Lane.URGENT, silent, distanceMs);
        }
        if (via != DIRECT && (race == null || !race.runsAside)) {
            tryDirect(gauge, queued && !resting, distanceMs);
        }
    }

    static boolean isAnswered(@Nullable Future<?> ping) {
        return ping != null && ping.state() == Future.State.SUCCESS;
    }

    private void race(Lane lane, boolean silent, long distanceMs) {
        long timeoutMs = RIVAL_TIMEOUT_MS + distanceMs;
        Race begun = new Race(lane, silent, means.ping(lane, 4 * timeoutMs));
        begun.runsAside = silent && via != DIRECT;
        if (begun.runsAside) {
            endAside();
        }
        boolean lastResort = racesWithoutRival % 2 == 1 && (silent || racesWithoutRival > 1);
        for (int relay : nextRelays(lastResort)) {
            // The word of a relay has proved too little if its tunnel passed nothing, as when the node refuses this
            // one.
            begun.rivals.put(
                    relay,
                    begun.runsAside && away
                            ? means.pingAside(relay, 0, 0, 2 * timeoutMs)
                            : means.pingThrough(relay, lane, lastResort, timeoutMs));
        }
        // A small ping would cross a link that is lossy or thin, so that is the last resort.
        if (begun.runsAside) {
            begun.rivals.put(DIRECT, means.pingAside(DIRECT, 0, 0, timeoutMs + distanceMs));
        }
        race = begun;
    }

    /** Copies fill any link, so their queue proves nothing. Each route carries the same bytes on a new connection. */
    private void raceCopies() {
        nextCopyRaceMs = nowMs + COPY_RACE_GAP_MS;
        means.relays(false).stream().findFirst().ifPresent(relay -> {
            endAside();
            Race begun = new Race(Lane.BULK, false, copyAside(via));
            begun.rivals.put(relay, copyAside(relay));
            begun.runsAside = true;
            race = begun;
        });
    }

    private Future<?> copyAside(int relay) {
        return means.pingAside(relay, COPY_RACE_BYTES, COPY_RACE_BYTES, COPY_RACE_MS);
    }

    private List<Integer> nextRelays(boolean lastResort) {
        List<Integer> all = means.relays(lastResort);
        List<Integer> next = new ArrayList<>();
        for (int i = 0; i < Math.min(RIVALS, all.size()); i++) {
            next.add(all.get(all.size() <= RIVALS ? i : (racesWithoutRival / 2 * RIVALS + i) % all.size()));
        }
        return next;
    }

    private void judge(Race run) {
        List<Integer> answered = run.answered();
        if (isAnswered(run.own)) {
            away = false;
            losses = 0;
            end(run, SHORTEST_RACE_MS / 2);
        } else if (!answered.isEmpty()) {
            // A copy's ping shares its link with the copy.
            long allowedMs = (nowMs - run.startMs) * (run.lane == Lane.BULK ? 3 : 2);
            run.lostAtMs = Math.min(run.lostAtMs, run.startMs + Math.max(SHORTEST_RACE_MS, allowedMs));
            if (nowMs >= run.lostAtMs) {
                end(run, 0);
                lose(run, answered.getFirst());
            }
        } else if (run.rivals.values().stream().allMatch(Future::isDone)) {
            away |= run.silent && racesWithoutRival > 0;
            losses = 0;
            end(run, Math.min(LONGEST_PAUSE_MS, LOOK_MS << Math.min(racesWithoutRival++, Byte.SIZE)));
        }
    }

    private void end(Race run, long pauseMs) {
        if (run.runsAside) {
            means.closeAside();
        }
        race = null;
        nextRaceMs = nowMs + pauseMs;
    }

    private void lose(Race run, int winner) {
        int needed = run.silent || run.lane == Lane.BULK ? 1 : LOSSES_IF_SLOW;
        if (++losses >= (away ? LOSSES_IF_AWAY : needed)) {
            restMs = nowMs < restUntilMs + RELAPSE_MS ? Math.min(LONGEST_REST_MS, 2 * restMs) : FIRST_REST_MS;
            restUntilMs = nowMs + restMs;
            if (via == DIRECT && !run.silent) {
                firstTrialMs = nowMs + Math.min(LONGEST_REST_MS, RESTS_IF_SLOW * restMs);
            }
            move(winner, run.silent ? Detours.Cause.SILENT : Detours.Cause.SLOW, false);
        }
    }

    private void tryDirect(Gauge gauge, boolean hurried, long distanceMs) {
        if (trial == null
                && nowMs >= firstTrialMs
                && nowMs >= Math.max(restUntilMs, asideEndedMs + (hurried ? LATE_MS : TRIAL_GAP_MS))) {
            trial = new LinkTrial(means, gauge, distanceMs);
        }
        LinkTrial.Outcome outcome = trial == null ? LinkTrial.Outcome.OPEN : trial.look(gauge, hurried);
        if (outcome == LinkTrial.Outcome.PASSED) {
            restUntilMs = nowMs + REST_AFTER_TRIAL_MS;
            move(DIRECT, Detours.Cause.SLOW, true);
        } else if (outcome != LinkTrial.Outcome.OPEN) {
            means.found(outcome == LinkTrial.Outcome.SILENT ? Detours.Cause.SILENT : Detours.Cause.SLOW);
            endAside();
        }
    }

    private void move(int next, Detours.Cause cause, boolean gently) {
        endAside();
        race = null;
        via = next;
        away = true;
        losses = 0;
        racesWithoutRival = 0;
        // Its connections need the time for their handshakes.
        nextRaceMs = nowMs + RIVAL_TIMEOUT_MS;
        means.move(next, cause, gently);
    }

    /** Calls off a trial, or a race of copies. */
    private void endAside() {
        means.closeAside();
        trial = null;
        asideEndedMs = nowMs;
        if (race != null && race.lane == Lane.BULK) {
            race = null;
        }
    }
}
