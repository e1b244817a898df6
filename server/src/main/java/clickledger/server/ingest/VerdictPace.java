package clickledger.server.ingest;

import clickledger.server.http.Problem;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps verdicts in step with clicks. Refused clicks wait at their senders, so their voids would overtake them, and pile up in the
 * shards to wait. While clicks are refused or stand in a queue, each void that had to wait therefore holds its token back until more clicks are
 * stored. A token whose voids find their clicks is never held back. Safe for any thread.
 */
final class VerdictPace {
    /** A fifth of the usual share of voids, so that they fall back to their clicks. */
    private static final int CLICKS_PER_WAITING_VOID = 500;

    /** What a token may save up. Most traffic has a few voids that wait, and its requests come in bursts. */
    private static final int SAVED_CLICKS = 1_000 * CLICKS_PER_WAITING_VOID;

    /** The flood may be the fraud that these voids are meant for, so some always get through. */
    private static final long LONGEST_HOLD_NS = TimeUnit.SECONDS.toNanos(1);

    private final Problem ahead = Problem.overloaded(
            "the cluster is at its capacity, and this token's voids are ahead of their clicks; nothing was stored, so send it again");

    private static final class Sender {
        /** Of one of its recent answers. Requests are charged this as they come, since many may come before the next answer. */
        int waitingVoids;

        long heldUntilClicks;
        long admittedNs;
    }

    /** By the token's name. Guarded by this. */
    private final Map<String, Sender> senders = new HashMap<>();

    /** Called only while clicks are refused or queue. {@code storedClicks} counts all that this node has had stored. */
    synchronized void admit(String token, long storedClicks, long nowNs) {
        Sender sender = senders.get(token);
        if (sender == null || sender.waitingVoids == 0) {
            return;
        }
        if (storedClicks < sender.heldUntilClicks && nowNs - sender.admittedNs < LONGEST_HOLD_NS) {
            throw ahead;
        }
        sender.admittedNs = nowNs;
        sender.heldUntilClicks = Math.clamp(sender.heldUntilClicks, storedClicks - SAVED_CLICKS, storedClicks)
                + (long) sender.waitingVoids * CLICKS_PER_WAITING_VOID;
    }

    synchronized void answered(String token, int waitingVoids) {
        Sender sender = senders.computeIfAbsent(token, _ -> new Sender());
        sender.waitingVoids = Math.max(waitingVoids, sender.waitingVoids / 2);
    }
}
