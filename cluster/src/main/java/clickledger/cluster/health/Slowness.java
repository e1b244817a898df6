package clickledger.cluster.health;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether this node is clearly slower than its peers, by what they see of it and of each other. A node judges only itself, so
 * one whose own view is bad can't condemn another. Rounds of evidence go in, and a verdict comes out. It has no thread or clock.
 */
final class Slowness {
    static final long ROUND_MS = 500;

    /** A time is late if it is over so many times the usual one, plus the margin. */
    private static final int FACTOR = 3;

    private static final int CORE_WAITS_OF_A_PROBE = 3;
    private static final int CORE_WAITS_OF_A_WRITE = 2;

    /** A single pause spoils up to two rounds. */
    private static final int WINDOW_ROUNDS = 8;

    private static final int BAD_ROUNDS_OF_SLOW = 5;
    private static final int BAD_ROUNDS_OF_CALM = 2;

    /** A node may be quick only while it has no work. So the calm that clears it doubles with each relapse. */
    static final long FIRST_CALM_MS = 10_000;

    private static final long LONGEST_CALM_MS = 10 * 60_000;

    /** A node that has been quick for so many times that calm starts afresh. */
    private static final int CALMS_TO_FORGET = 6;

    /**
     * What one peer has seen in a round.
     *
     * @param worstMs the longest round trip between it and this node
     * @param bestMs the shortest
     * @param usualMs the longest between it and a middling one of its other peers, if that were as far away as this node
     * @param usualBestMs the shortest
     * @param diskMs how long its own disk takes
     * @param coreWaitMs how long 10 ms of its own work wait for a core
     * @param distanceMs how much of each round trip the distance explains
     * @param otherZone its zone, or null if that is this node's
     */
    record Witness(
            long worstMs,
            long bestMs,
            long usualMs,
            long usualBestMs,
            long diskMs,
            long coreWaitMs,
            long distanceMs,
            @Nullable String otherZone) {
        /** Without the distance. A long way also jitters, and its route may change a little. */
        Witness fromNearby() {
            return new Witness(
                    worstMs - distanceMs - distanceMs / 2,
                    bestMs - distanceMs - distanceMs / 4,
                    usualMs - distanceMs,
                    usualBestMs - distanceMs,
                    diskMs,
                    coreWaitMs,
                    0,
                    otherZone);
        }
    }

    /**
     * All that is known of a round.
     *
     * @param pauseMs how late this node's own timer has been
     * @param overworked whether its own work fills its cores, so that any node would pause as much in its place
     * @param stall what stands still on it, if anything
     */
    record Round(
            List<Witness> witnesses,
            long diskMs,
            long coreWaitMs,
            long pauseMs,
            boolean overworked,
            @Nullable String stall) {}

    enum Cause {
        STALL,
        STARVED,
        PAUSES,
        DELAY,
        LOSS,
        DISK
    }

    record Finding(Cause cause, String detail) {}

    private sealed interface State {}

    private record Quick(long forMs) implements State {}

    private record Slow(Finding finding, long calmForMs) implements State {}

    private final long marginMs;
    private final ArrayDeque<Optional<Finding>> window = new ArrayDeque<>();
    private State state = new Quick(0);

    /** Zero until it is first slow. */
    private long neededCalmMs;

    Slowness(long marginMs) {
        this.marginMs = marginMs;
    }

    Optional<Finding> verdict() {
        return state instanceof Slow slow ? Optional.of(slow.finding()) : Optional.empty();
    }

    void take(Round round) {
        window.add(Optional.ofNullable(examine(round)));
        if (window.size() > WINDOW_ROUNDS) {
            window.removeFirst();
        }
        List<Finding> bad = window.stream().flatMap(Optional::stream).toList();
        state = switch (state) {
            case Quick(long forMs) when bad.size() < BAD_ROUNDS_OF_SLOW -> new Quick(forMs + ROUND_MS);
            case Quick(long forMs) -> {
                neededCalmMs = forMs >= CALMS_TO_FORGET * neededCalmMs
                        ? FIRST_CALM_MS
                        : Math.min(LONGEST_CALM_MS, 2 * neededCalmMs);
                yield new Slow(commonest(bad), 0);
            }
            case Slow(Finding finding, long _)
            when bad.size() > BAD_ROUNDS_OF_CALM ->
                new Slow(count(bad, finding.cause()) > 0 ? finding : commonest(bad), 0);
            case Slow(Finding finding, long calmForMs) ->
                calmForMs < neededCalmMs ? new Slow(finding, calmForMs + ROUND_MS) : new Quick(0);
        };
    }

    private @Nullable Finding examine(Round round) {
        List<Witness> all = round.witnesses();
        if (round.stall() != null) {
            return new Finding(Cause.STALL, round.stall());
        }
        if (all.isEmpty()) {
            return null;
        }
        // The system runs a thread that has slept before the busy ones, so a starved node may still answer probes in
        // time.
        if (!round.overworked() && most(all, witness -> isLate(round.coreWaitMs(), witness.coreWaitMs()))) {
            return new Finding(
                    Cause.STARVED,
                    "other programs leave it short of CPU (10 ms of work wait " + round.coreWaitMs()
                            + " ms for a core, and on the others " + median(all, Witness::coreWaitMs) + ")");
        }
        boolean pausesMore = isLate(
                round.pauseMs(), median(all, witness -> witness.fromNearby().usualMs()));
        // Work explains only the waits for a core, and the node's own timer shows how long one takes.
        long oneWaitMs = round.overworked() ? round.pauseMs() : 0;
        long excusedMs = CORE_WAITS_OF_A_PROBE * oneWaitMs;
        // The shortest times show a delay also where all nodes are busy, and their longest ones hide it.
        if (mostWays(all, witness -> isLate(witness.bestMs() - excusedMs, witness.usualBestMs())) && !pausesMore) {
            return new Finding(
                    Cause.DELAY,
                    "its network has a delay" + times("at least", all, Witness::bestMs, Witness::usualBestMs));
        }
        // The timer misses some of the waits, so work leaves only what is as late as a lost packet unexplained.
        Predicate<Witness> answersLate = round.overworked()
                ? witness -> witness.worstMs() - excusedMs >= Probes.LOST_PACKET_MS
                        && isLate(witness.worstMs() - excusedMs, witness.usualMs())
                : witness ->
                        isLate(witness.worstMs(), witness.usualMs()) || isLate(witness.bestMs(), witness.usualBestMs());
        if (mostWays(all, answersLate)) {
            String times = times("up to", all, Witness::worstMs, Witness::usualMs);
            return pausesMore
                            || FACTOR * round.pauseMs()
                                    >= median(
                                            all, witness -> witness.fromNearby().worstMs())
                    ? new Finding(Cause.PAUSES, "it pauses, or is short of CPU" + times)
                    : new Finding(Cause.LOSS, "its network loses or holds up packets" + times);
        }
        if (most(all, witness -> isLate(round.diskMs() - CORE_WAITS_OF_A_WRITE * oneWaitMs, witness.diskMs()))) {
            return new Finding(
                    Cause.DISK,
                    "its disk takes " + round.diskMs() + " ms, and the others' " + median(all, Witness::diskMs));
        }
        return null;
    }

    private static String times(
            String bound, List<Witness> all, ToLongFunction<Witness> own, ToLongFunction<Witness> usual) {
        return " (it answers in " + bound + " " + median(all, own) + " ms, the others in " + median(all, usual) + ")";
    }

    /** A slow node must do better than just short of the limit, or one that hovers there would come and go. */
    private boolean isLate(long tookMs, long usualMs) {
        return tookMs > FACTOR * usualMs + (state instanceof Slow ? marginMs * 2 / 3 : marginMs);
    }

    private static boolean most(List<Witness> all, Predicate<Witness> agrees) {
        return Stalls.isMost(all.stream().filter(agrees).count(), all.size());
    }

    /** If only one other zone finds the round trips late, and a witness elsewhere doesn't, the link to that zone is at fault. */
    private static boolean mostWays(List<Witness> all, Predicate<Witness> isLate) {
        List<Witness> late =
                all.stream().map(Witness::fromNearby).filter(isLate).toList();
        if (!Stalls.isMost(late.size(), all.size())) {
            return false;
        }
        String zone = late.getFirst().otherZone();
        Predicate<Witness> isThere = witness -> zone != null && zone.equals(witness.otherZone());
        return !late.stream().allMatch(isThere) || all.stream().allMatch(isThere);
    }

    private static long median(List<Witness> all, ToLongFunction<Witness> figure) {
        return all.stream().mapToLong(figure).sorted().toArray()[all.size() / 2];
    }

    private static Finding commonest(List<Finding> findings) {
        return findings.reversed().stream()
                .max(Comparator.comparingLong(finding -> count(findings, finding.cause())))
                .orElseThrow();
    }

    private static long count(List<Finding> findings, Cause cause) {
        return findings.stream().filter(finding -> finding.cause() == cause).count();
    }
}
