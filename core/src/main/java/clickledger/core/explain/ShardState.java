package clickledger.core.explain;

import clickledger.core.clicks.verdicts.VerdictStory;
import java.util.function.Function;

/** What readers may ask of a click shard's present state. Call it on the loop. */
public interface ShardState {
    long stampMs();

    /** The position from which batches tell the turns of changes, or 0 if they don't yet. */
    long turnsFrom();

    /** The result tells on any thread what the verdicts on a click id have done, up to now or later. */
    Function<String, VerdictStory> verdictStories();
}
