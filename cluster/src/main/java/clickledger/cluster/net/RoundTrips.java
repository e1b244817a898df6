package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * How far the nodes are from each other, by the quickest heartbeats, so that no queue or pause counts. Each node tells the others a
 * steady figure for each of its links. So all choose by the same table, and jitter changes no choice. For any thread.
 */
public final class RoundTrips {
    /** Nodes that share a shard trade two heartbeats a second. */
    private static final int RECENT_BEATS = 64;

    private static final int PAST_BEATS = 1200;

    /** The first ones open the connection, and run cold code. */
    private static final int BEATS_UNTIL_TOLD = 8;

    /** A shorter round trip is none, and a smaller change is not told. */
    private static final long GRAIN_MS = 3;

    /** More than lies between the zones of one region. */
    private static final long LEAST_GAIN_MS = 8;

    private final int self;
    private final Map<Integer, Link> links = new ConcurrentHashMap<>();
    private final Map<Integer, Map<Integer, Trip>> told = new ConcurrentHashMap<>();

    /**
     * What a node tells of one link.
     *
     * @param detourMs what a new route has added, until {@code ms} follows. It moves no lead, since the link may soon be back
     */
    public record Trip(int node, long ms, long detourMs) {
        public Trip(int node, long ms) {
            this(node, ms, 0);
        }
    }

    /** The least of the last {@code span} values, and of up to as many before them. */
    private static final class Least {
        private final int span;
        private long count;
        private long earlier = Long.MAX_VALUE;
        private long later = Long.MAX_VALUE;

        Least(int span) {
            this.span = span;
        }

        long take(long value) {
            if (count++ % span == 0) {
                earlier = later;
                later = value;
            }
            later = Math.min(later, value);
            return Math.min(earlier, later);
        }
    }

    private static final class Link {
        final Member to;
        final Least recent = new Least(RECENT_BEATS);
        final Least past = new Least(PAST_BEATS);
        volatile Least onRoute = new Least(RECENT_BEATS);
        volatile long recentMs;
        volatile long detourMs;
        volatile long pastMs;
        volatile long steadyMs;

        Link(Member to) {
            this.to = to;
        }

        void take(long tookMs) {
            long leastMs = recent.take(tookMs);
            recentMs = Math.max(leastMs, onRoute.take(tookMs));
            // A long way may get a longer route for good. A machine next door doesn't move.
            pastMs = past.count > 0 && pastMs <= GRAIN_MS ? Math.min(pastMs, tookMs) : past.take(tookMs);
            boolean isSettling = recent.count <= RECENT_BEATS;
            if (recent.count >= BEATS_UNTIL_TOLD
                    && (isSettling || Math.abs(leastMs - steadyMs) > steadyMs / 8 + GRAIN_MS)) {
                steadyMs = leastMs;
            }
            detourMs = recentMs - leastMs;
        }
    }

    public RoundTrips(int self) {
        this.self = self;
    }

    /** A node's new machine may be elsewhere, so it has no past. */
    public void answered(Member node, long tookMs) {
        links.compute(node.id(), (_, known) -> {
            Link link = known != null && known.to.equals(node) ? known : new Link(node);
            link.take(tookMs);
            return link;
        });
    }

    /** The next answer comes by another route, of which the earlier ones say nothing. */
    void rerouted(int node) {
        Link link = links.get(node);
        if (link != null) {
            link.onRoute = new Least(RECENT_BEATS);
        }
    }

    /** What to tell the others. In one site that is nothing. */
    public List<Trip> own(List<Member> members) {
        links.values().removeIf(link -> !members.contains(link.to));
        return links.values().stream()
                .map(link -> new Trip(link.to.id(), link.steadyMs, link.detourMs))
                .filter(trip -> trip.ms() + trip.detourMs() > GRAIN_MS)
                .sorted(Comparator.comparingInt(Trip::node))
                .toList();
    }

    /** Takes a node's word, this one's too. */
    public void heard(int node, List<Trip> trips) {
        if (trips.isEmpty()) {
            told.remove(node);
        } else {
            told.put(node, trips.stream().collect(Collectors.toMap(Trip::node, trip -> trip)));
        }
    }

    /** The longer of the two ends' words, since one that has just started has none. It follows a rise within about a minute. */
    public long betweenMs(int one, int other) {
        return Math.max(told(one, other).ms(), told(other, one).ms());
    }

    /** How long a write from this node travels, by the present routes: to the leader, and from there to a majority of those that serve. */
    long writeWayMs(int leader, List<Integer> voters, Predicate<Integer> serves) {
        List<Integer> serving = voters.stream().filter(serves).toList();
        return presentMs(self, leader) + reachMs(leader, serving, voters.size() / 2, this::presentMs);
    }

    /** This node's own measure of the last minute on the present route, or 0. */
    public long recentMs(int node) {
        Link link = links.get(node);
        return link == null ? 0 : link.recentMs;
    }

    /** The least that any node of that one's zone has taken to answer this one in the last 10 to 20 minutes, or ever if it is next door. */
    public long leastMs(int node) {
        Link judged = links.get(node);
        return links.values().stream()
                .filter(link -> judged != null && link.to.zone().equals(judged.to.zone()))
                .mapToLong(link -> link.pastMs)
                .min()
                .orElse(0);
    }

    /** For one sort, during which it keeps its order. It leaves the nodes of one site as they are. */
    public Comparator<Integer> nearestFirst() {
        Map<Integer, Long> ranks = new HashMap<>();
        return Comparator.comparingLong(
                node -> ranks.computeIfAbsent(node, _ -> betweenMs(self, node) / LEAST_GAIN_MS));
    }

    /** Those of the nodes that are about as near to this one as any of them. */
    public List<Integer> nearest(List<Integer> nodes) {
        return aboutAsGood(nodes, _ -> true, node -> betweenMs(self, node));
    }

    /**
     * Those of a shard's voters that would commit about as quickly as any that {@code mayLead}. The voters that don't serve count
     * half. So an outage moves a lead only where that gains, and it needn't move again afterwards.
     */
    public List<Integer> nearestToMajority(
            List<Integer> voters, Predicate<Integer> serves, Predicate<Integer> mayLead) {
        if (told.isEmpty()) {
            return voters;
        }
        List<Integer> serving = voters.stream().filter(serves).toList();
        int followers = voters.size() / 2;
        return aboutAsGood(
                voters,
                serves.and(mayLead),
                node -> (reachMs(node, serving, followers, this::betweenMs)
                                + reachMs(node, voters, followers, this::betweenMs))
                        / 2);
    }

    /** How long so many of the others take to answer that node. */
    private static long reachMs(
            int node, Collection<Integer> others, int count, ToLongBiFunction<Integer, Integer> ms) {
        return others.stream()
                .filter(other -> other != node)
                .mapToLong(other -> ms.applyAsLong(node, other))
                .sorted()
                .limit(count)
                .max()
                .orElse(0);
    }

    private static List<Integer> aboutAsGood(
            List<Integer> nodes, Predicate<Integer> setsTheBar, ToLongFunction<Integer> ms) {
        long limitMs = nodes.stream()
                .filter(setsTheBar)
                .mapToLong(ms)
                .map(bestMs -> bestMs + Math.max(LEAST_GAIN_MS, bestMs / 3))
                .min()
                .orElse(Long.MAX_VALUE);
        return nodes.stream().filter(node -> ms.applyAsLong(node) <= limitMs).toList();
    }

    private long presentMs(int from, int to) {
        Trip trip = told(from, to);
        return trip.ms() + trip.detourMs();
    }

    private Trip told(int by, int of) {
        return told.getOrDefault(by, Map.of()).getOrDefault(of, new Trip(of, 0));
    }
}
