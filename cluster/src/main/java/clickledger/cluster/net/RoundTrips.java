package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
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
    private final Map<Integer, Map<Integer, Long>> told = new ConcurrentHashMap<>();

    /** What a node tells of one link. */
    public record Trip(int node, long ms) {}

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
        volatile long recentMs;
        volatile long pastMs;
        volatile long steadyMs;

        Link(Member to) {
            this.to = to;
        }

        void take(long tookMs) {
            recentMs = recent.take(tookMs);
            // A long way may get a longer route for good. A machine next door doesn't move.
            pastMs = past.count > 0 && pastMs <= GRAIN_MS ? Math.min(pastMs, tookMs) : past.take(tookMs);
            boolean isSettling = recent.count <= RECENT_BEATS;
            if (recent.count >= BEATS_UNTIL_TOLD
                    && (isSettling || Math.abs(recentMs - steadyMs) > steadyMs / 8 + GRAIN_MS)) {
                steadyMs = recentMs;
            }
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

    /** What to tell the others. In one site that is nothing. */
    public List<Trip> own(List<Member> members) {
        links.values().removeIf(link -> !members.contains(link.to));
        return links.values().stream()
                .map(link -> new Trip(link.to.id(), link.steadyMs))
                .filter(trip -> trip.ms() > GRAIN_MS)
                .sorted(Comparator.comparingInt(Trip::node))
                .toList();
    }

    /** Takes a node's word, this one's too. */
    public void heard(int node, List<Trip> trips) {
        if (trips.isEmpty()) {
            told.remove(node);
        } else {
            told.put(node, trips.stream().collect(Collectors.toMap(Trip::node, Trip::ms)));
        }
    }

    /** The longer of the two ends' words, since one that has just started has none. It follows a rise within about a minute. */
    public long betweenMs(int one, int other) {
        return Math.max(toldMs(one, other), toldMs(other, one));
    }

    /** This node's own measure of the last minute, or 0. */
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
                node -> (reachMs(node, serving, followers) + reachMs(node, voters, followers)) / 2);
    }

    /** How long so many of the others take to answer that node. */
    private long reachMs(int node, Collection<Integer> others, int count) {
        return others.stream()
                .filter(other -> other != node)
                .mapToLong(other -> betweenMs(node, other))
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

    private long toldMs(int by, int of) {
        return told.getOrDefault(by, Map.of()).getOrDefault(of, 0L);
    }
}
