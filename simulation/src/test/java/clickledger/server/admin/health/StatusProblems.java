package clickledger.server.admin.health;

import clickledger.server.billing.SealCache;
import clickledger.server.http.NodeServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the survey and the diagnosis that ship. */
public final class StatusProblems {
    private StatusProblems() {}

    /** What {@code status} would print on that node. */
    public static CompletableFuture<List<String>> of(NodeServices node) {
        return Survey.take(node, new SealCache(node))
                .thenApply(survey -> Diagnosis.of(survey).stream()
                        .flatMap(check -> check.problems().stream())
                        .toList());
    }
}
