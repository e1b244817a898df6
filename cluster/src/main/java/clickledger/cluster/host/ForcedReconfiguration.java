package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.Directory;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard go on from the most advanced log that is left, after most of its voters have lost theirs. Only an operator can know
 * that those won't come back, and says so with a {@link LostDisksConsent}. The shard may have moved since any log was
 * written, so no log tells where the latest is, and every node of the cluster must answer. It runs on the node's loop.
 */
final class ForcedReconfiguration {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedReconfiguration.class);
    private static final long TIMEOUT_MS = 1000;
    private static final long RESCUE_TIMEOUT_MS = 120_000;

    /** The latest log first, and the lowest node among equals, so that all nodes choose the same. */
    private static final Comparator<Remains> BEST_FIRST = Comparator.comparingLong(Remains::lastTerm)
            .thenComparingLong(Remains::lastIndex)
            .reversed()
            .thenComparingInt(remains -> remains.member().node());

    /** For a voter. A node that has no replica of the shard starts one. */
    @Format(value = "revival.ask", since = 2)
    record Ask(ShardId shard) implements Request<Remains> {}

    /** What a node has of a shard. */
    @Format(value = "revival.remains", since = 2)
    record Remains(MemberId member, long term, long lastIndex, long lastTerm) {
        static Remains of(RaftMember member) {
            Log log = member.log();
            return new Remains(
                    member.self(),
                    member.status().term(),
                    log.lastIndex(),
                    log.baseAt(log.lastIndex()).term());
        }
    }

    /** For any node. It starts no replica. */
    @Format(value = "revival.search", since = 4)
    record Search(ShardId shard) implements Request<Found> {}

    /**
     * @param remains null if the node has no replica of the shard
     * @param nodes those that it knows of, since the asker's roster may be old
     */
    @Format(value = "revival.found", since = 4)
    record Found(@Nullable Remains remains, List<Integer> nodes) {
        static Found of(Remains remains) {
            return new Found(remains, List.of());
        }
    }

    /** Tells a node from which log the shard goes on, so that it keeps what its retired logs hold beyond that. */
    @Format(value = "revival.rescue-retired", since = 2)
    record RescueRetired(ShardId shard, long lastIndex, long lastTerm) implements Request<Done> {}

    private final HostServices services;
    private final Map<ShardId, ReplicaKeeper> keepers;
    private final LostDisksConsent consent;
    private final Consumer<ShardId> onAsked;
    private final BooleanSupplier knowsItsReplicas;

    /** {@code onAsked} hears of each shard in which another node counts this one as a voter. */
    ForcedReconfiguration(
            HostServices services,
            Map<ShardId, ReplicaKeeper> keepers,
            LostDisksConsent consent,
            Consumer<ShardId> onAsked,
            BooleanSupplier knowsItsReplicas) {
        this.knowsItsReplicas = knowsItsReplicas;
        this.consent = consent;
        this.onAsked = onAsked;
        this.services = services;
        this.keepers = keepers;
    }

    void serve() {
        services.transport()
                .serve(Ask.class, (_, ask) -> CompletableFuture.supplyAsync(() -> answer(ask), services.loop()));
        services.transport()
                .serve(
                        Search.class,
                        (_, search) -> CompletableFuture.supplyAsync(() -> answer(search), services.loop()));
        services.transport()
                .serve(
                        RescueRetired.class,
                        (from, ask) ->
                                Steps.done().thenComposeAsync(_ -> noteLoss(ask.shard(), from), services.loop()));
    }

    /** One call at a time. */
    CompletableFuture<?> check() {
        return consent.look().thenCompose(_ -> Futures.each(List.copyOf(keepers.values()), this::revive));
    }

    private Remains answer(Ask ask) {
        onAsked.accept(ask.shard());
        return remainsOf(ask.shard());
    }

    private Found answer(Search search) {
        boolean hasNone = knowsItsReplicas.getAsBoolean() && !keepers.containsKey(search.shard());
        return new Found(hasNone ? null : remainsOf(search.shard()), knownNodes());
    }

    private Remains remainsOf(ShardId shard) {
        ReplicaKeeper keeper = keepers.get(shard);
        RaftMember member = keeper == null ? null : keeper.member();
        if (member == null) {
            throw ReplicaInstance.catchingUp(shard, services.self());
        }
        return Remains.of(member);
    }

    private CompletableFuture<Done> noteLoss(ShardId shard, int survivor) {
        if (survivor != services.self()) {
            consent.useUp(shard);
        }
        return services.loop().blocking(() -> {
            if (!new RetiredLogs(services.machine().data(), shard).paths().isEmpty()) {
                services.mends().add(shard, MendHistory.LOST_DISKS, "it goes on without this node's retired log");
            }
            return Done.DONE;
        });
    }

    /** This node need not be a voter: a newcomer that was catching up may have the latest log. */
    private CompletableFuture<Done> revive(ReplicaKeeper keeper) {
        ShardId shard = keeper.shard;
        RaftMember member = keeper.member();
        if (!consent.holdsFor(shard)
                || member == null
                || !keeper.keepsItsLog()
                || member.status().voterNodes().isEmpty()) {
            return Steps.done();
        }
        // The voters come first, so that a sound shard troubles no other node.
        return poll(member, unlessRemoved(member.status().voterNodes().stream()), node -> ask(node, shard))
                .thenCompose(_ -> consent.holdsFor(shard)
                        ? poll(member, knownNodes(), node -> call(node, new Search(shard)))
                                .thenCompose(found -> decide(member, found))
                        : Steps.done());
    }

    /** Gives the answers by node, and ends the consent if they show that it is not for this loss. */
    private CompletableFuture<Map<Integer, Found>> poll(
            RaftMember member, List<Integer> nodes, IntFunction<CompletableFuture<Found>> question) {
        ShardId shard = member.shard();
        Map<Integer, Found> answers = new TreeMap<>();
        return Futures.each(
                        nodes,
                        node -> question.apply(node).handle((found, failure) -> {
                            if (failure == null) {
                                answers.put(node, found);
                                Remains remains = found.remains();
                                consent.noteAnswer(shard, node, remains == null ? null : remains.member());
                            } else {
                                LOG.warn(
                                        "{} can go on without lost disks only once all nodes answer, and node {} doesn't: {}",
                                        shard,
                                        node,
                                        Refusal.of(failure).getMessage());
                            }
                            return Done.DONE;
                        }))
                .thenApply(_ -> {
                    List<MemberId> present =
                            logsIn(answers).stream().map(Remains::member).toList();
                    if (member.log().voters().isQuorum(present::contains)) {
                        consent.useUp(shard);
                    }
                    return answers;
                });
    }

    private CompletableFuture<Found> ask(int node, ShardId shard) {
        return call(node, new Ask(shard)).thenApply(Found::of);
    }

    private <R> CompletableFuture<R> call(int node, Request<R> request) {
        return services.loop().adopt(services.transport().call(node, request, TIMEOUT_MS));
    }

    private CompletableFuture<Done> decide(RaftMember member, Map<Integer, Found> answers) {
        List<Remains> logs = logsIn(answers);
        List<Integer> seats =
                unlessRemoved(Stream.concat(member.status().voterNodes().stream(), Stream.of(services.self())));
        List<MemberId> voters = logs.stream()
                .map(Remains::member)
                .filter(log -> seats.contains(log.node()))
                .toList();
        List<Integer> known = unlessRemoved(Stream.concat(
                knownNodes().stream(), answers.values().stream().flatMap(found -> found.nodes().stream())));
        // A node that is away may have a log, and more in it.
        if (!answers.keySet().containsAll(known) || voters.size() < seats.size()) {
            return Steps.done();
        }
        Remains best = logs.stream().min(BEST_FIRST).orElseThrow();
        if (!mayGoOnFrom(best, member)) {
            return Steps.done();
        }
        // First, since a replica drops its retired logs once it serves.
        RescueRetired rescue = new RescueRetired(member.shard(), best.lastIndex(), best.lastTerm());
        return services.loop()
                .adopt(Futures.each(
                        logs, log -> services.transport().call(log.member().node(), rescue, RESCUE_TIMEOUT_MS)))
                .thenApply(_ -> {
                    if (mayGoOnFrom(best, member)) {
                        impose(
                                member,
                                voters,
                                logs.stream().mapToLong(Remains::term).max().orElseThrow());
                    }
                    return Done.DONE;
                });
    }

    private static List<Remains> logsIn(Map<Integer, Found> answers) {
        return answers.values().stream()
                .map(Found::remains)
                .filter(Objects::nonNull)
                .toList();
    }

    private List<Integer> knownNodes() {
        return services.peers().directory().knownNodes();
    }

    /** A node that has been removed never answers again. */
    private List<Integer> unlessRemoved(Stream<Integer> nodes) {
        Directory directory = services.peers().directory();
        return nodes.distinct().filter(node -> !directory.hasRemoved(node)).toList();
    }

    private boolean mayGoOnFrom(Remains best, RaftMember member) {
        return consent.holdsFor(member.shard()) && best.equals(Remains.of(member));
    }

    private void impose(RaftMember member, List<MemberId> present, long latestTerm) {
        long lastIndex = member.log().lastIndex();
        consent.useUp(member.shard());
        member.impose(present, latestTerm);
        services.mends()
                .add(
                        member.shard(),
                        MendHistory.LOST_DISKS,
                        "most of its voters had lost their logs, so it goes on from this node's entry " + lastIndex
                                + ". What only the lost disks held is gone");
    }
}
