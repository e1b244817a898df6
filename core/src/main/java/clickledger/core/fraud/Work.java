package clickledger.core.fraud;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.io.Since;
import java.util.List;

/**
 * What a new leader needs to go on with a rule. Voids are logged here before they are sent, so every void that any
 * leader may ever send is either stored or in the outbox.
 *
 * @param step rises with each change of the rule, and so shows a proposal that rests on an older state
 * @param voidsFrom for each click shard, a position before the rule's first void that is not withdrawn; empty until it is known
 * @param outbox for each click shard, the clicks whose voids may not be stored yet; or empty
 * @param reviewed how many of the {@link Review.Asked requests for a review} are answered
 */
record Work(
        long step,
        Pass pass,
        List<Long> voidsFrom,
        List<List<ClickKey>> outbox,
        @Since(1) long reviewed) {
    Work withVoidsFrom(List<Long> positions) {
        return new Work(step, pass, positions, outbox, reviewed);
    }

    Work next() {
        return new Work(step + 1, pass, voidsFrom, outbox, reviewed);
    }

    Work next(Pass newPass, List<Long> newVoidsFrom, List<List<ClickKey>> newOutbox) {
        return new Work(step + 1, newPass, newVoidsFrom, newOutbox, reviewed);
    }

    Work withReviewed(long times) {
        return new Work(step, pass, voidsFrom, outbox, times);
    }
}
