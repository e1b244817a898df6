package clickledger.core.explain;

import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.model.FraudVerdict;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What readers may ask of a click shard's present state. Call it on the loop. */
public interface ShardState {
    long stampMs();

    /** The position from which batches tell the turns of changes, or 0 if they don't yet. */
    long turnsFrom();

    /** The result tells on any thread what the verdicts on a click id have done, up to now or later. */
    Function<String, VerdictStory> verdictStories();

    VoidStates voidStates(String clickId);

    /** What senders have withdrawn here of the voids of the rule with this salt. */
    Search.Withdrawn withdrawnOf(String salt);

    /** The result tells on any thread where the void with a verdict's key was stored, or -1 if none holds it. */
    ToLongFunction<FraudVerdict> voidPositions();
}
