package clickledger.cluster.host;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.group.Membership;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A {@link Departure} for a replica whose disk has no room for a log, so that it has no member to be ruled on. It serves for one
 * try, during which no log is opened. It runs on the node's loop.
 */
final class DepartureWithoutLog {
    private static final long TIMEOUT_MS = 2000;
    private static final long PAUSE_MS = 1000;

    private final HostServices services;
    private final ShardId shard;
    private final Rescue rescue;
    private final Base end;
    private final Comparison comparison;
    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

    /** @param end the last entry that the replica is known to have had */
    DepartureWithoutLog(HostServices services, ShardFolder folder, Rescue rescue, Base end) {
        this.services = services;
        this.rescue = rescue;
        this.end = end;
        shard = folder.shard();
        comparison = Comparison.ofLeaving(
                services, folder, rescue, after -> services.identity().commandsAfter(shard, after));
    }

    /** Whether the disk is that full, and no replica in reach counts on this one. */
    static boolean isCalledFor(HostServices services, ShardId shard) {
        return services.space().freeBytes() < LogFolder.SEGMENT_BYTES
                && services.peers().nodes().stream()
                        .flatMap(node -> node.replicas().stream())
                        .noneMatch(replica -> replica.shard().equals(shard)
                                && replica.voters().contains(services.self()));
    }

    /** Whether it is unwanted, and the shard has all its rows. It doesn't fail. */
    CompletableFuture<Boolean> mayGo(BooleanSupplier cancelled) {
        return rescue.savesAnything()
                .thenCompose(saves -> Steps.repeat(() -> !outcome.isDone(), () -> step(saves, cancelled)))
                .thenCompose(_ -> outcome)
                .exceptionally(_ -> false);
    }

    private CompletableFuture<Done> step(boolean saves, BooleanSupplier cancelled) {
        return isUnwanted().thenCompose(unwanted -> {
            if (!unwanted || cancelled.getAsBoolean()) {
                outcome.complete(false);
            } else if (!saves || (comparison.isDone() && rescue.isIdle())) {
                outcome.complete(true);
            } else {
                return comparison
                        .goOn(services.catchUpPace().until(cancelled))
                        .thenCompose(_ -> services.loop().after(PAUSE_MS));
            }
            return Steps.done();
        });
    }

    /** It asks as an incarnation that no log has. */
    private CompletableFuture<Boolean> isUnwanted() {
        MemberId nobody = new MemberId(services.self(), Long.MAX_VALUE);
        return services.loop()
                .adopt(Lineage.apply(
                        services,
                        shard,
                        nobody,
                        end,
                        TIMEOUT_MS + 2 * services.peers().distanceMs()))
                .thenApply(ruling ->
                        ruling.standing() == Membership.Standing.UNWANTED && ruling.commitIndex() >= end.index());
    }
}
