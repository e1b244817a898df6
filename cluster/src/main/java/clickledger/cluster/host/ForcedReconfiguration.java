package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.machine.Steps;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard go on from the most advanced log that is left, after most of its voters have lost theirs. Only an operator can know
 * that those won't come back, and says so with a {@link LostDisksConsent}. It runs on the node's loop.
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

    /** Tells a node from which log the shard goes on, so that it keeps what its retired logs hold beyond that. */
    @Format(value = "revival.rescue-retired", since = 2)
    record RescueRetired(ShardId shard, long lastIndex, long lastTerm) implements Request<Done> {}

    private final HostServices services;
    private final Map<ShardId, ReplicaKeeper> keepers;
    private final LostDisksConsent consent;
    private final Consumer<ShardId> onAsked;

    /** {@code onAsked} hears of each shard in which another node counts this one as a voter. */
    ForcedReconfiguration(
            HostServices services,
            Map<ShardId, ReplicaKeeper> keepers,
            LostDisksConsent consent,
            Consumer<ShardId> onAsked) {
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
        ReplicaKeeper keeper = keepers.get(ask.shard());
        RaftMember member = keeper == null ? null : keeper.member();
        if (member == null) {
            throw ReplicaInstance.catchingUp(ask.shard(), services.self());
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

    private CompletableFuture<Done> revive(ReplicaKeeper keeper) {
        RaftMember member = keeper.member();
        if (!consent.holdsFor(keeper.shard)
                || member == null
                || !member.status().voterNodes().contains(services.self())) {
            return Steps.done();
        }
        return Futures.each(member.status().voterNodes(), node -> ask(node, keeper.shard))
                .thenCompose(answers -> {
                    List<Remains> heard =
                            answers.stream().flatMap(Optional::stream).toList();
                    List<MemberId> present = heard.stream().map(Remains::member).toList();
                    present.forEach(log -> consent.noteAnswer(keeper.shard, log));
                    if (member.log().voters().isQuorum(present::contains)) {
                        consent.useUp(keeper.shard);
                    }
                    // A node that is away may have its log, and more in it.
                    return heard.size() == answers.size() ? decide(member, heard) : Steps.done();
                });
    }

    private CompletableFuture<Optional<Remains>> ask(int node, ShardId shard) {
        return services.loop()
                .adopt(services.transport().call(node, new Ask(shard), TIMEOUT_MS))
                .thenApply(Optional::of)
                .exceptionally(failure -> {
                    LOG.warn(
                            "{} can go on without lost disks only once all its nodes answer: {}",
                            shard,
                            Refusal.of(failure).getMessage());
                    return Optional.empty();
                });
    }

    private CompletableFuture<Done> decide(RaftMember member, List<Remains> all) {
        List<MemberId> present = all.stream().map(Remains::member).toList();
        Remains best = all.stream().min(BEST_FIRST).orElseThrow();
        if (!mayGoOnFrom(best, member)) {
            return Steps.done();
        }
        // First, since a replica drops its retired logs once it serves.
        RescueRetired rescue = new RescueRetired(member.shard(), best.lastIndex(), best.lastTerm());
        return services.loop()
                .adopt(Futures.each(present, each -> services.transport().call(each.node(), rescue, RESCUE_TIMEOUT_MS)))
                .thenApply(_ -> {
                    if (mayGoOnFrom(best, member)) {
                        impose(
                                member,
                                present,
                                all.stream().mapToLong(Remains::term).max().orElseThrow());
                    }
                    return Done.DONE;
                });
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
