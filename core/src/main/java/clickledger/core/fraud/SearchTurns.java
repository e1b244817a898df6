package clickledger.core.fraud;

import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One caller's way to the turns of {@link ClickLogs#turnsFor}. No line gets all turns. So the callers whose searches may hang
 * share a line, and leave a turn to the others however many they are. On the loop only.
 */
final class SearchTurns {
    private static final long SLOW_MS = 5000;
    private static final long SUSPECT_FOR_MS = 60_000;

    private final Loop loop;
    private final FairQueue turns;
    private final String ownLine;
    private String line;
    private long suspectUntilMs = Long.MIN_VALUE;

    /** For previews, and other work that has one caller for all its pieces. */
    SearchTurns(Loop loop, FairQueue turns, String caller) {
        this(loop, turns, caller, caller);
    }

    private SearchTurns(Loop loop, FairQueue turns, String ownLine, String firstLine) {
        this.loop = loop;
        this.turns = turns;
        this.ownLine = ownLine;
        line = firstLine;
    }

    /** A rule gets its own line once one of its searches has ended. */
    static SearchTurns ofRule(Loop loop, FairQueue turns, long id) {
        return new SearchTurns(loop, turns, "rule " + id, "untried rules");
    }

    <R> CompletableFuture<R> run(Supplier<CompletableFuture<R>> search) {
        return turns.run(loop.elapsedMs() < suspectUntilMs ? "slow searches" : line, () -> {
            long beganMs = loop.elapsedMs();
            return search.get().whenComplete((_, _) -> {
                line = ownLine;
                if (loop.elapsedMs() - beganMs >= SLOW_MS) {
                    suspectUntilMs = loop.elapsedMs() + SUSPECT_FOR_MS;
                }
            });
        });
    }
}
