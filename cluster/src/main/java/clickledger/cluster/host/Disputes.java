package clickledger.cluster.host;

import clickledger.core.replica.Claim;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica remembers from run to run of its replays after disputed claims. It runs on the node's loop. */
final class Disputes {
    private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);

    /** What is disputed again so soon after a replay has a cause that replays don't remove. */
    private static final long BETWEEN_REPLAYS_MS = 3_600_000;

    private final HostServices services;
    private final ShardId shard;
    private long nextReplayMs = Long.MIN_VALUE;

    /** By name, what it claimed in a dispute that no vote decided, until the replay shows whether it was wrong. */
    private Map<String, Claim> doubted = Map.of();

    private String whoDiffers = "";

    /** The last entry that it had applied when it last replayed for lack of a second replica. */
    private long remadeThrough = -1;

    Disputes(HostServices services, ShardId shard) {
        this.services = services;
        this.shard = shard;
    }

    boolean hasReplayedLately() {
        return services.nowMs() < nextReplayMs;
    }

    /** Unless it was outvoted, it may be the one that is right. */
    void replays(List<Claim> claims, boolean outvoted) {
        nextReplayMs = services.nowMs() + BETWEEN_REPLAYS_MS;
        if (outvoted) {
            tellWrong(claims.getFirst(), "a majority's");
        } else {
            LOG.warn(
                    "{} replays its log, since {} differs from another replica's",
                    shard,
                    claims.getFirst().name());
            doubted = claims.stream().collect(Collectors.toMap(Claim::name, claim -> claim));
            whoDiffers = "another replica's";
        }
    }

    /** No other replica can make the same, so it does that itself. */
    void replaysAlone(List<Claim> claims, long appliedIndex) {
        LOG.warn("{} replays its log, since a checkpoint is needed that no other replica can confirm", shard);
        remadeThrough = appliedIndex;
        doubted = claims.stream().collect(Collectors.toMap(Claim::name, claim -> claim));
        whoDiffers = "what it made of the same log again";
    }

    boolean hasReplayedAlone(long index) {
        return index <= remadeThrough;
    }

    void remade(Claim claim) {
        Claim before = doubted.get(claim.name());
        if (before != null && !before.equals(claim)) {
            tellWrong(before, whoDiffers);
        }
    }

    private void tellWrong(Claim claim, String whose) {
        doubted = Map.of();
        String what = claim.name() + " differs from " + whose + ", so it replayed its log";
        LOG.error("{}: {}", shard, what);
        services.incidents().replicaFailed();
        services.mends().add(shard, claim.kind(), what);
    }
}
