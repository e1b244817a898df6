package clickledger.core.explain;

import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.Attempt;
import java.util.function.Predicate;

/** What readers may ask of a click shard's present state. Call it on the loop. */
public interface ShardState {
    long stampMs();

    Verdicts.Story verdictStory(String clickId);

    Predicate<Attempt> voidTest();
}
