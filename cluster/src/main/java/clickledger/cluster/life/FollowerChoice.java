package clickledger.cluster.life;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A leader's choice of the followers that compute beside it. It counts time by its looks. */
public final class FollowerChoice {
    /** For so long another choice must have been more even. This doubles with each such move, and a long calm resets it. */
    static final long UNEVEN_MS = 30_000;

    static final long LONGEST_UNEVEN_MS = 16 * 60_000;

    /** Enough for the other leaders to hear of a move. */
    private static final long TURN_MS = 1000;

    /** How far a follower can be relied on, the best first. */
    public enum Health {
        SOUND,
        /** It lags, or its node is slow or about to stop. */
        AVOIDED,
        /** It doesn't answer, or doesn't serve. */
        OUT
    }

    /**
     * A voter, as the leader sees it.
     *
     * @param computes also while it warms
     * @param sharesZone with the leader, so that one outage would take both
     * @param load how many other shards of this kind its node computes, where a lead counts for several
     */
    public record Follower(int node, Health health, boolean computes, boolean sharesZone, long load) {}

    private static final Comparator<Follower> BY_HEALTH = Comparator.comparing(Follower::health);
    private static final Comparator<Follower> WARM_FIRST = Comparator.comparing(follower -> !follower.computes());
    private static final Comparator<Follower> BY_PLACE =
            Comparator.comparing(Follower::sharesZone).thenComparingLong(Follower::load);

    private final long turnMs;
    private long patienceMs = UNEVEN_MS;
    private long unevenMs;
    private long evenMs;

    /** Shards take turns, or all would move to the same light node at once. */
    public FollowerChoice(int shardIndex) {
        turnMs = shardIndex * TURN_MS % UNEVEN_MS;
    }

    /** A majority, so that it can confirm a result, and one of it outlives any minority. */
    public static int computingOf(int voters) {
        return voters / 2 + 1;
    }

    /** Of two followers that are alike, it takes the earlier. {@code sinceMs} is the usual time between two calls. */
    public Set<Integer> choose(List<Follower> followers, long sinceMs) {
        Set<Integer> cheapest =
                first(followers, BY_HEALTH.thenComparing(WARM_FIRST).thenComparing(BY_PLACE));
        Set<Integer> evenest =
                first(followers, BY_HEALTH.thenComparing(BY_PLACE).thenComparing(WARM_FIRST));
        boolean isEven = cheapest.equals(evenest);
        unevenMs = isEven ? 0 : unevenMs + sinceMs;
        evenMs = isEven ? evenMs + sinceMs : 0;
        patienceMs = evenMs >= 4 * patienceMs ? UNEVEN_MS : patienceMs;
        if (unevenMs < patienceMs + turnMs) {
            return cheapest;
        }
        unevenMs = 0;
        patienceMs = Math.min(2 * patienceMs, LONGEST_UNEVEN_MS);
        return evenest;
    }

    private static Set<Integer> first(List<Follower> followers, Comparator<Follower> order) {
        return followers.stream()
                .filter(follower -> follower.health() != Health.OUT)
                .sorted(order)
                .limit(computingOf(followers.size() + 1) - 1L)
                .map(Follower::node)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
