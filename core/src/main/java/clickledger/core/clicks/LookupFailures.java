package clickledger.core.clicks;

import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.concurrent.CompletableFuture;

/** Stops a replica whose lookup of one request's ids has failed, since a restart repairs it, unless that was tried in vain. */
final class LookupFailures {
    private LookupFailures() {}

    /** For a file that is gone, it is one that no gateway tries again by itself, which would hold up its other messages. */
    static Refusal refusalFor(ReplicaContext context, Throwable failure) {
        if (Refusal.unwrap(failure) instanceof DamagedFileException damage && context.hasGivenUpOn(damage.file())) {
            return new Refusal(
                    Refusal.Code.OVERLOADED,
                    "cannot look up a click_id that was sent with this item until " + damage.file()
                            + " is put back from a backup; no replica in reach has a sound copy");
        }
        if (Refusal.unwrap(failure) instanceof Refusal refusal && refusal.code() == Refusal.Code.OVERLOADED) {
            // The file has yet to be copied, and a restart would not bring it sooner.
            return refusal;
        }
        context.loop().orStop(CompletableFuture.failedFuture(failure));
        return Proposer.cannotLookUp(context);
    }

    static void refuse(ReplicaContext context, Throwable failure, CompletableFuture<?> answer) {
        answer.completeExceptionally(refusalFor(context, failure));
    }
}
