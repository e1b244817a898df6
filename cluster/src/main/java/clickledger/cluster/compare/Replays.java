package clickledger.cluster.compare;

import clickledger.core.replica.Mends;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica remembers from run to run of why it replayed its log. It runs on the node's loop. */
public final class Replays {
    private static final Logger LOG = LoggerFactory.getLogger(Replays.class);

    /** What is disputed again so soon after a replay has a cause that replays don't remove. */
    private static final long BETWEEN_REPLAYS_MS = 3_600_000;

    private final ShardId shard;
    private final Mends mends;
    private long nextReplayMs = Long.MIN_VALUE;

    /** By name, its digests that no quorum decided on, until the replay shows whether they were wrong. */
    private Map<String, StateDigest> doubted = Map.of();

    /** What its last two runs that ended in a replay had made, and no quorum had confirmed. The later comes last. */
    private List<Map<String, StateDigest>> earlierRuns = List.of();

    private String whoDiffers = "";

    /** The last entry that it had applied when it last replayed for lack of a second replica. */
    private long remadeThrough = -1;

    /** What the runs before one run had made. */
    record Earlier(List<Map<String, StateDigest>> runs, long remadeThrough) {
        /** A replay may err too, so it proves nothing where it differs from the runs before. A further one then decides. */
        boolean hasRemade(long index, StateDigest digest) {
            return index <= remadeThrough
                    && (hasMade(digest) || runs.stream().noneMatch(run -> run.containsKey(digest.name())));
        }

        boolean hasMade(StateDigest digest) {
            return runs.stream().anyMatch(run -> digest.equals(run.get(digest.name())));
        }
    }

    public Replays(ShardId shard, Mends mends) {
        this.shard = shard;
        this.mends = mends;
    }

    public boolean hasReplayedLately(long nowMs) {
        return nowMs < nextReplayMs;
    }

    /** Unless it was outvoted, it may be the one that is right. */
    void afterDispute(List<StateDigest> digests, boolean outvoted, long nowMs) {
        nextReplayMs = nowMs + BETWEEN_REPLAYS_MS;
        StateDigest first = digests.getFirst();
        if (outvoted) {
            tellWrong(first, "a majority's");
        } else {
            LOG.warn("{} replays its log, since {} differs from another replica's", shard, first.name());
            doubt(digests, "another replica's");
        }
    }

    /** No other replica makes the same, so it does that itself. */
    void alone(List<StateDigest> digests, long appliedIndex) {
        LOG.warn("{} replays its log, since a checkpoint is needed that no other replica can confirm", shard);
        remadeThrough = appliedIndex;
        doubt(digests, "what it made of the same log again");
    }

    /** For a run that begins. One that has ended may still answer, and must not find its own digests among the earlier ones. */
    Earlier earlier() {
        return new Earlier(earlierRuns, remadeThrough);
    }

    void made(StateDigest digest) {
        StateDigest before = doubted.get(digest.name());
        if (before != null && before.value() != digest.value()) {
            tellWrong(before, whoDiffers);
        }
    }

    private void doubt(List<StateDigest> digests, String whose) {
        doubted = digests.stream().collect(Collectors.toMap(StateDigest::name, digest -> digest));
        earlierRuns = earlierRuns.isEmpty() ? List.of(doubted) : List.of(earlierRuns.getLast(), doubted);
        whoDiffers = whose;
    }

    private void tellWrong(StateDigest digest, String whose) {
        doubted = Map.of();
        String what = digest.name() + " differs from " + whose + ", so it replayed its log";
        LOG.error("{}: {}", shard, what);
        mends.mended(digest.kind(), what);
    }
}
