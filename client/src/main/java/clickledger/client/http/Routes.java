package clickledger.client.http;

import clickledger.blocks.ClickIds;
import java.net.URI;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a node has said of who leads which ids. These are hints: every node forwards what is not its own, so a wrong one costs a hop and
 * never a count. Immutable.
 */
public final class Routes {
    /** In place of a node's id, which starts from 1. */
    public static final int NO_NODE = 0;

    public static final Routes NONE = new Routes(NO_NODE, List.of(), Ranges.UNKNOWN, Ranges.UNKNOWN);

    private static final int PARTITION_BITS = 9;
    private static final long ADVERTISER_MODULUS = 1_000_003;
    private static final long ADVERTISER_MULTIPLIER = 618_041;

    final List<Node> nodes;
    private final int speaker;
    private final Ranges clicks;
    private final Ranges advertisers;

    record Node(int id, BaseUrl url, String state) {
        /** A later release may add states, and those are all reasons to stay away. */
        boolean isReady() {
            return state.equals("ready");
        }
    }

    private Routes(int speaker, List<Node> nodes, Ranges clicks, Ranges advertisers) {
        this.speaker = speaker;
        this.nodes = nodes;
        this.clicks = clicks;
        this.advertisers = advertisers;
    }

    /** Throws a {@link RuntimeException} unless this is an answer of {@code GET /v1/routes}. */
    public static Routes parse(byte[] json) {
        JsonNode answer = JsonMapper.shared().readTree(json);
        return new Routes(
                answer.required("node").intValue(),
                answer.required("nodes")
                        .valueStream()
                        .map(node -> new Node(
                                node.required("id").intValue(),
                                BaseUrl.of(URI.create(node.required("url").stringValue())),
                                node.required("state").stringValue()))
                        .toList(),
                Ranges.parse(answer.required("clicks")),
                Ranges.parse(answer.required("advertisers")));
    }

    public int nodeCount() {
        return nodes.size();
    }

    public boolean areKnown() {
        return speaker != NO_NODE;
    }

    public int leaderOfClick(byte[] id, int offset, int length) {
        return leaderOfKey(ClickIds.key(id, offset, length));
    }

    public int leaderOfKey(long clickKey) {
        return clicks.leaderOf(clickKey);
    }

    /** One of the ready nodes whose id leaves {@code sector} when divided by {@code sectors}, or {@link #NO_NODE}. */
    public int gatewayOf(int sector, int sectors, int choice) {
        List<Node> fit = nodes.stream()
                .filter(node -> node.id % sectors == sector && node.isReady())
                .toList();
        return fit.isEmpty() ? NO_NODE : fit.get(Math.floorMod(choice, fit.size())).id;
    }

    public int leaderOfAdvertiser(long id) {
        int mixed = (int) (id % ADVERTISER_MODULUS * ADVERTISER_MULTIPLIER % ADVERTISER_MODULUS);
        return advertisers.leaderOf(Integer.toUnsignedLong(mixed << (Integer.SIZE - PARTITION_BITS)));
    }

    /** If not, a load balancer or a proxy stands before the nodes, and the user means requests to pass it. */
    boolean cameStraightFrom(BaseUrl asked) {
        return nodes.stream().anyMatch(node -> node.id == speaker && node.url.isSamePlaceAs(asked));
    }

    /** A node that is cut off takes all others for down. */
    boolean seeAMajority() {
        return 2 * nodes.stream().filter(node -> !node.state.equals("down")).count() > nodes.size();
    }

    private static final class Ranges {
        static final Ranges UNKNOWN = new Ranges(new long[] {0}, new int[] {NO_NODE});

        private final long[] starts;
        private final int[] leaders;

        Ranges(long[] starts, int[] leaders) {
            this.starts = starts;
            this.leaders = leaders;
        }

        static Ranges parse(JsonNode ranges) {
            return ranges.isEmpty()
                    ? UNKNOWN
                    : new Ranges(
                            ranges.valueStream()
                                    .mapToLong(range -> range.required("from").longValue())
                                    .toArray(),
                            ranges.valueStream()
                                    .mapToInt(range -> range.path("node").intValue(NO_NODE))
                                    .toArray());
        }

        /** Keys are random, so the search takes no branch that depends on one. */
        int leaderOf(long key) {
            int first = 0;
            for (int count = starts.length; count > 1; count -= count >> 1) {
                int half = count >> 1;
                first += half & ~(int) ((key - starts[first + half]) >> (Long.SIZE - 1));
            }
            return leaders[first];
        }
    }
}
