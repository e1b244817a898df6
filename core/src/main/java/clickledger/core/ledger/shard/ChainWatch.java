package clickledger.core.ledger.shard;

import clickledger.core.io.Format;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OutvotedException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Compares this replica's hash chains with the other replicas', which made theirs from the same log. A head covers all
 * of its period's entries so far, so a wrong one shows in every later comparison. A replica that a majority contradicts
 * gives up its state.
 */
final class ChainWatch {
    private static final long INTERVAL_MS = 5000;
    private static final int KEPT_PUBLISHES = 64;

    /** Asks any replica. It fails with {@code NOT_FOUND} unless that publish is one of the replica's latest. */
    @Format("ledger.read-heads")
    record ReadHeads(long publish) implements Request<Heads> {}

    /** The chains of the open periods and of the last closed one, as they stood after a publish. */
    @Format("ledger.heads")
    record Heads(List<Chain> chains) {
        /** Replicas need not know of the same periods, since one may have started later. */
        boolean contradicts(Heads other) {
            return chains.stream()
                    .anyMatch(own ->
                            other.chains.stream().anyMatch(its -> its.period() == own.period() && !its.equals(own)));
        }
    }

    private final ReplicaContext context;
    private final NavigableMap<Long, Heads> latest = new TreeMap<>();
    private long confirmed;

    ChainWatch(ReplicaContext context) {
        this.context = context;
        compareLater();
    }

    void published(long publish, List<Chain> chains) {
        latest.put(publish, new Heads(chains));
        latest.headMap(publish - KEPT_PUBLISHES).clear();
    }

    Heads heads(ReadHeads request) {
        Heads heads = latest.get(request.publish());
        if (heads == null) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND, "publish " + request.publish() + " is not among this replica's latest");
        }
        return heads;
    }

    /** By then the others have made that publish too. */
    private void compareLater() {
        long publish = latest.isEmpty() ? 0 : latest.lastKey();
        context.loop().schedule(INTERVAL_MS, () -> {
            Map.Entry<Long, Heads> own = latest.ceilingEntry(publish);
            if (own != null && own.getKey() > confirmed) {
                context.loop().orStop(compare(own.getKey(), own.getValue()));
            }
            compareLater();
        });
    }

    private CompletableFuture<Done> compare(long publish, Heads own) {
        List<Integer> voters = context.voters();
        int majority = voters.size() / 2 + 1;
        List<Integer> others =
                voters.stream().filter(node -> node != context.node()).toList();
        return Futures.each(
                        others,
                        node -> context.shards()
                                .callReplica(node, context.shard(), new ReadHeads(publish), INTERVAL_MS)
                                .handle((heads, _) -> Optional.ofNullable(heads)))
                .thenCompose(answers -> {
                    List<Heads> heard =
                            answers.stream().flatMap(Optional::stream).toList();
                    List<Heads> against =
                            heard.stream().filter(own::contradicts).toList();
                    if (1 + heard.size() - against.size() >= majority) {
                        confirmed = Math.max(confirmed, publish);
                    }
                    boolean outvoted = against.stream()
                            .anyMatch(one -> against.stream()
                                            .filter(other -> !other.contradicts(one))
                                            .count()
                                    >= majority);
                    return outvoted ? giveUp(publish) : CompletableFuture.completedFuture(Done.DONE);
                });
    }

    /** A young shard's other replicas have no checkpoint to copy until they are told to take one. */
    private CompletableFuture<Done> giveUp(long publish) {
        return context.shards()
                .callLeader(context.shard(), new SaveCheckpoint(), INTERVAL_MS)
                .handle((_, failure) -> {
                    if (failure != null) {
                        return Done.DONE;
                    }
                    throw new OutvotedException(
                            "its entries up to publish " + publish + " differ from a majority's, so it copies theirs");
                });
    }
}
