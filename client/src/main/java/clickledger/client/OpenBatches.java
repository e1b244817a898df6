package clickledger.client;

import clickledger.client.http.Routes;
import clickledger.client.http.Way;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Sorts items into one open batch for each leader. A batch closes when it is full, or its first item has lingered. Those that are then too
 * small for a request of their own are joined, and go through a gateway. It reads no clock, and is not thread-safe.
 *
 * <p>A busy sender sends every batch straight to its leader. Among many nodes its batches linger longer, since a request's packets
 * cost more than its items, and each node gets only a small share of those.
 *
 * <p>In a large cluster, gateways that each call every shard would make nodes times shards messages on every beat. So there the leaders
 * are divided into sectors, the more the more items there are, and each request goes through a node of its own sector. And a
 * sender that has only an item or two at a time sends them straight, which costs no more than a gateway's calls would.
 *
 * @param <T> what the caller keeps with each item
 */
public final class OpenBatches<T> {
    /** A request costs a node about as much as forwarding this many items does. */
    static final int FEWEST_DIRECT_ITEMS = 32;

    /** Holds a busy sender to about 1,500 requests a second, until its batches are full. */
    private static final long LINGER_NS_PER_NODE = 666_667;

    private static final int MOST_LINGERS = 4;

    /** Among fewer, all gateways' calls together are too few to matter. */
    private static final int MANY_NODES = 12;

    /** A sender with fewer in the longer linger would gain nothing by it. */
    private static final int FEWEST_LINGERING_ITEMS = 8;

    private static final int MOST_TINY_REQUESTS = 3;

    /** A sender that has something for each node less often than this keeps to one connection. */
    private static final long WARM_NS = 3_000_000_000L;

    private static final int GAPS_IN_THE_MEAN = 8;

    private final Supplier<Routes> routes;
    private final Batch.Kind kind;
    private final int batchItems;
    private final long lingerNs;
    private final Map<Integer, Open<T>> byLeader = new HashMap<>();
    private final List<Closed<T>> closed = new ArrayList<>();

    /** Makes each sender keep to its own gateway in a sector. */
    private final int salt = ThreadLocalRandom.current().nextInt();

    private int nodes;
    private boolean isBusy;
    private long openedNs;

    /** Between the first items of batches. */
    private long meanGapNs = WARM_NS;

    private long currentLingerNs;
    private long countedItems;
    private long countedSinceNs;

    /** A batch to send, and its items' tags in the same order. */
    public record Closed<T>(Batch batch, List<T> tags) {}

    /** A batch that was open when an item joined it. */
    public static final class Open<T> {
        private final int leader;
        private final Batch.Builder lines;
        private final List<T> tags;
        private long sinceNs;
        private boolean isClosed;

        private Open(int leader, Batch.Builder lines, int expectedItems) {
            this.leader = leader;
            this.lines = lines;
            tags = new ArrayList<>(expectedItems);
        }
    }

    OpenBatches(Supplier<Routes> routes, Batch.Kind kind, int batchItems, long lingerNs) {
        this.routes = kind.hasClickIds() ? routes : () -> Routes.NONE;
        this.kind = kind;
        this.batchItems = batchItems;
        this.lingerNs = lingerNs;
        currentLingerNs = lingerNs;
    }

    /** {@code nowNs} is asked only for a batch's first item. */
    public Open<T> add(Click click, T tag, LongSupplier nowNs) {
        byte[] item = Batch.itemOf(click, kind);
        return addItem(item, 0, item.length, tag, nowNs);
    }

    /** The same for an item that {@link Batch.Builder#addJson} takes. */
    public Open<T> add(byte[] json, int offset, int length, T tag, LongSupplier nowNs) {
        Batch.requireObject(json, offset, length);
        return addItem(json, offset, length, tag, nowNs);
    }

    Open<T> addItem(byte[] item, int offset, int length, T tag, LongSupplier nowNs) {
        Routes known = routes.get();
        int leader =
                known.areKnown() ? known.leaderOfKey(ItemIds.keyOf(item, offset, offset + length)) : Routes.NO_NODE;
        Open<T> open = byLeader.get(leader);
        if (open == null) {
            open = new Open<>(leader, new Batch.Builder(kind), 0);
            byLeader.put(leader, open);
        } else if (!open.tags.isEmpty() && !open.lines.hasRoomFor(HeldRows.jsonBytes(item, offset, length))) {
            open = close(open);
        }
        if (open.tags.isEmpty()) {
            open.sinceNs = nowNs.getAsLong();
            nodes = known.nodeCount();
            judgeRate(open.sinceNs);
        }
        countedItems++;
        append(open, item, offset, length, tag);
        return open;
    }

    /** Puts an item behind an earlier one, whatever the routes have become. False if that batch takes no more. */
    boolean addTo(Open<T> open, byte[] item, T tag) {
        boolean fits = !open.isClosed && open.lines.hasRoomFor(HeldRows.jsonBytes(item, 0, item.length));
        if (fits) {
            append(open, item, 0, item.length, tag);
        }
        return fits;
    }

    /** How long until the next batch has lingered, or {@link Long#MAX_VALUE} if there are no items. */
    public long untilLingeredNs(long nowNs) {
        long leastNs = Long.MAX_VALUE;
        for (Open<T> open : byLeader.values()) {
            if (!open.tags.isEmpty()) {
                leastNs = Math.min(leastNs, currentLingerNs - (nowNs - open.sinceNs));
            }
        }
        return leastNs;
    }

    public void closeLingered(long nowNs) {
        closeIf(open -> nowNs - open.sinceNs >= currentLingerNs, isBusy ? 1 : FEWEST_DIRECT_ITEMS);
    }

    public void closeAll() {
        closeIf(open -> true, FEWEST_DIRECT_ITEMS);
    }

    /** The batches that have closed since the last call. */
    public List<Closed<T>> takeClosed() {
        if (closed.isEmpty()) {
            return List.of();
        }
        List<Closed<T>> taken = List.copyOf(closed);
        closed.clear();
        return taken;
    }

    /** The sender is busy if, at its recent rate, the longer linger gives each node enough for a request. */
    private void judgeRate(long nowNs) {
        long gapNs = countedItems == 0 ? WARM_NS : Math.min(nowNs - openedNs, WARM_NS);
        meanGapNs += (gapNs - meanGapNs) / GAPS_IN_THE_MEAN;
        openedNs = nowNs;
        long longerNs =
                Math.max(lingerNs, MOST_LINGERS * Math.min(nodes * LINGER_NS_PER_NODE / MOST_LINGERS, lingerNs));
        long elapsedNs = nowNs - countedSinceNs;
        if (countedItems == 0 || elapsedNs > longerNs) {
            double items = (double) countedItems * longerNs / elapsedNs;
            isBusy = nodes > 0 && items >= FEWEST_DIRECT_ITEMS * nodes;
            currentLingerNs = isBusy || (nodes >= MANY_NODES && items >= FEWEST_LINGERING_ITEMS) ? longerNs : lingerNs;
            countedItems = 0;
            countedSinceNs = nowNs;
        }
    }

    private void append(Open<T> open, byte[] item, int offset, int length, T tag) {
        open.lines.add(item, offset, length);
        open.tags.add(tag);
        if (open.tags.size() == batchItems) {
            close(open);
        }
    }

    private void closeIf(Predicate<Open<T>> isDue, int fewestDirectItems) {
        List<Open<T>> small = new ArrayList<>();
        for (Open<T> open : List.copyOf(byLeader.values())) {
            if (open.tags.size() < fewestDirectItems && !open.tags.isEmpty()) {
                small.add(open);
            } else if (!open.tags.isEmpty() && isDue.test(open)) {
                close(open);
            }
        }
        if (small.stream().anyMatch(isDue)) {
            closeSmall(small);
        }
    }

    private void closeSmall(List<Open<T>> small) {
        if (nodes < MANY_NODES) {
            join(small, Routes.NO_NODE);
            return;
        }
        if (small.size() <= MOST_TINY_REQUESTS && meanGapNs * nodes < WARM_NS) {
            small.forEach(this::close);
            return;
        }
        // The root weighs this sender's requests against all gateways' calls.
        // With powers of two, a busier sender's sectors lie within a quieter one's.
        int items = small.stream().mapToInt(open -> open.tags.size()).sum();
        int sectors = Integer.highestOneBit((int) Math.sqrt(items));
        if (sectors < 2) {
            join(small, Routes.NO_NODE);
            return;
        }
        Routes known = routes.get();
        small.stream()
                .collect(Collectors.groupingBy(open -> open.leader % sectors))
                .forEach((sector, some) -> join(some, known.gatewayOf(sector, sectors, salt)));
    }

    /** Each batch stays whole, and so each id's items stay together. With {@link Routes#NO_NODE} any gateway will do. */
    private void join(List<Open<T>> small, int gateway) {
        Way way = new Way(Way.Kind.GATEWAY, gateway);
        Open<T> joined = small.get(0);
        for (Open<T> next : small.subList(1, small.size())) {
            if (joined.tags.size() + next.tags.size() <= batchItems && joined.lines.takeAllOf(next.lines)) {
                joined.tags.addAll(next.tags);
                renew(next);
            } else {
                close(joined, way);
                joined = next;
            }
        }
        close(joined, way);
    }

    private Open<T> close(Open<T> open) {
        return close(open, Way.to(open.leader));
    }

    private Open<T> close(Open<T> open, Way way) {
        closed.add(new Closed<>(open.lines.buildFor(way), open.tags));
        return renew(open);
    }

    private Open<T> renew(Open<T> open) {
        open.isClosed = true;
        Open<T> next = new Open<>(open.leader, open.lines, open.tags.size());
        byLeader.put(open.leader, next);
        return next;
    }
}
