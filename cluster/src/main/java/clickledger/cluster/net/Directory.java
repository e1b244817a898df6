package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import clickledger.core.io.FormatGate;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.Birth;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The cluster's members, as this node last learned them, and which machines count. Each replacement raises a node's generation,
 * and only the machine of the highest that has been heard of is that node. Safe for any thread.
 */
public final class Directory {
    /** A request that is answered for any machine, because the answer tells it that it no longer counts. */
    public interface Unguarded {}

    private final int self;
    private final int ownGeneration;
    private final Map<Integer, Integer> generations = new ConcurrentHashMap<>();
    private final Set<Integer> callersAheadOfRoster = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<String> shutOut = new CompletableFuture<>();
    private volatile int formatVersion = FormatVersion.OLDEST_WRITTEN;
    private final AtomicReference<Optional<ShardMap>> shardMap = new AtomicReference<>(Optional.empty());
    private volatile Listing listing = new Listing(List.of(), 0);
    private volatile boolean drained;

    private record Listing(List<Member> members, int lastId) {
        Optional<Member> find(int node) {
            for (Member member : members) {
                if (member.id() == node) {
                    return Optional.of(member);
                }
            }
            return Optional.empty();
        }

        /** A higher id belongs to a node that was added since. */
        boolean hasRemoved(int node) {
            return node <= lastId && find(node).isEmpty();
        }
    }

    public Directory(int self, int ownGeneration, List<Member> members) {
        this.self = self;
        this.ownGeneration = ownGeneration;
        update(members, 0);
    }

    /** Takes the members of a roster, and the highest id that it has given out. */
    public void update(List<Member> current, int lastId) {
        current.forEach(member -> heard(member.id(), member.generation()));
        listing = new Listing(List.copyOf(current), lastId);
        if (listing.hasRemoved(self)) {
            shutOut.complete(removed(self));
        }
    }

    /** The roster's, and any later births that shards have told. Empty without a roster. */
    public Optional<ShardMap> shardMap() {
        return Objects.requireNonNull(shardMap.get());
    }

    /** Takes a roster's map. */
    public void update(ShardMap map) {
        shardMap.updateAndGet(
                known -> Optional.of(map.with(known.map(ShardMap::births).orElse(List.of()))));
    }

    /** Takes what a shard's leader tells, which the roster will have soon. */
    public void hearOf(List<Birth> births) {
        shardMap.updateAndGet(known -> known.map(map -> map.with(births)));
    }

    /** Whether the roster has this node as anything but active. */
    public boolean isDrained() {
        return drained;
    }

    public void setDrained(boolean now) {
        drained = now;
    }

    /** The newest format version that this node may write. */
    public int formatVersion() {
        return formatVersion;
    }

    public boolean allows(FormatGate gate) {
        return gate.isOpenAt(formatVersion);
    }

    /** Shuts this machine out if its release is too old for that version. */
    public void allowFormat(int version) {
        formatVersion = Math.max(version, FormatVersion.OLDEST_WRITTEN);
        if (version > FormatVersion.newest()) {
            shutOut.complete(whyTooOld(version));
        }
    }

    public static String whyTooOld(int version) {
        return "the cluster has finished an upgrade to format version " + version + ", and this release speaks only "
                + FormatVersion.newest() + "; run the newer release on this node";
    }

    public List<Member> members() {
        return listing.members();
    }

    public Optional<Member> find(int node) {
        return listing.find(node);
    }

    /** The members' ids, and those of nodes that have called and are too new for this roster. */
    public List<Integer> knownNodes() {
        return Stream.concat(members().stream().map(Member::id), callersAheadOfRoster.stream())
                .filter(node -> !hasRemoved(node))
                .distinct()
                .sorted()
                .toList();
    }

    /** False for a node that is too new for this roster. */
    public boolean hasRemoved(int node) {
        return listing.hasRemoved(node);
    }

    /** Completes with the reason once this machine learns that it has been replaced or removed, is too old, or is of a second founding. */
    public CompletableFuture<String> shutOut() {
        return shutOut;
    }

    /** What this machine says of itself and of that node when it calls. */
    public Hello hello(String clusterId, int node) {
        return new Hello(Hello.PROTOCOL, clusterId, self, node, ownGeneration, generation(node));
    }

    /** Throws a {@link Refusal} unless both the caller and this machine count. */
    public void admit(Hello caller, Object request) {
        int node = caller.fromNode();
        heard(node, caller.fromGeneration());
        heard(self, caller.toGeneration());
        if (shutOut.isDone()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, shutOut.join());
        }
        if (node > listing.lastId()) {
            callersAheadOfRoster.add(node);
        }
        boolean outdated = caller.fromGeneration() < generation(node);
        if ((outdated || listing.hasRemoved(node)) && !(request instanceof Unguarded)) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, outdated ? replaced(node) : removed(node));
        }
    }

    int generation(int node) {
        return generations.getOrDefault(node, 0);
    }

    private void heard(int node, int generation) {
        if (generation > generation(node)) {
            generations.merge(node, generation, Math::max);
            if (node == self && generation > ownGeneration) {
                shutOut.complete(replaced(self));
            }
        }
    }

    private static String replaced(int node) {
        return "this machine of node " + node + " has been replaced by another";
    }

    private static String removed(int node) {
        return "node " + node + " has been removed from the cluster";
    }
}
