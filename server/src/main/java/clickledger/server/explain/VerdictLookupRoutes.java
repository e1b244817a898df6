package clickledger.server.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.io.FormatGate;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Refusal;
import clickledger.core.tokens.Role;
import clickledger.server.explain.StoryRoutes.StoredVerdict;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The verdicts on many click ids in one request, for programs that work through a file. */
public record VerdictLookupRoutes(NodeServices node) {
    /** So many of the longest fit into a body. */
    private static final int MAX_IDS = 200;

    record VerdictLookup(@Nullable List<@Nullable String> clickIds) {}

    /** @param unread the ids to ask for again, since the answer was full or their shard was away */
    record FoundVerdicts(List<VerdictsOfId> lists, List<String> unread) {}

    record VerdictsOfId(
            String clickId, List<BriefVerdict> verdicts, long standingVoids, long waitingVoids, boolean listsRepeats) {
        static VerdictsOfId of(LookUpVerdicts.OfId read) {
            VoidStates voids = read.voids();
            return new VerdictsOfId(
                    read.clickId(),
                    read.verdicts().stream()
                            .map(stored -> BriefVerdict.of(stored, voids))
                            .toList(),
                    voids.standing(),
                    voids.waitingVoids(read.verdicts()),
                    voids.tellsRepeats());
        }
    }

    record BriefVerdict(
            String status,
            String verdictId,
            Verdict.Action action,
            @Nullable Instant eventTime,
            @Nullable Id advertiserId,
            String author,
            @Nullable Instant clickEventTime,
            VoidStates.@Nullable State state) {
        static BriefVerdict of(AnsweredVerdict stored, VoidStates voids) {
            StoredVerdict whole = StoredVerdict.of(stored);
            return new BriefVerdict(
                    whole.status(),
                    whole.verdictId(),
                    whole.action(),
                    whole.eventTime(),
                    whole.advertiserId(),
                    whole.author(),
                    whole.clickEventTime(),
                    voids.stateOf(stored));
        }
    }

    public List<Route> routes() {
        return List.of(Route.post("/v1/verdicts/lookup", "The verdicts with many click ids, in brief")
                .allow(Role.FRAUD, Role.FINANCE)
                .takes(VerdictLookup.class)
                .costly()
                .json(FoundVerdicts.class, this::lookUp));
    }

    private CompletableFuture<FoundVerdicts> lookUp(Call call) {
        List<@Nullable String> given = call.json(VerdictLookup.class).clickIds();
        if (given == null || given.isEmpty() || given.size() > MAX_IDS) {
            throw Problem.invalid("click_ids must list 1 to " + MAX_IDS + " ids");
        }
        List<String> clickIds =
                given.stream().map(StoryRoutes::wellFormed).distinct().toList();
        if (!node.allows(FormatGate.VERDICT_LOOKUP)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, "until the upgrade is finished, read each id with GET /v1/verdicts");
        }
        NodeServices asked = node.forCall(call);
        List<CompletableFuture<LookUpVerdicts.Found>> reads = new ArrayList<>();
        clickIds.stream()
                .collect(Collectors.groupingBy(node.shardMap()::clickShardOf))
                .forEach((shard, ids) -> reads.add(asked.ask(shard, new LookUpVerdicts(ids))));
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .handleAsync((_, failure) -> answer(clickIds, reads, failure), RenderPool.EXECUTOR);
    }

    /** A shard that is away holds up only its own ids. */
    private static FoundVerdicts answer(
            List<String> clickIds, List<CompletableFuture<LookUpVerdicts.Found>> reads, @Nullable Throwable failure) {
        Map<String, VerdictsOfId> found = new HashMap<>();
        reads.stream()
                .filter(read -> !read.isCompletedExceptionally())
                .flatMap(read -> read.resultNow().ids().stream())
                .forEach(read -> found.put(read.clickId(), VerdictsOfId.of(read)));
        if (found.isEmpty()) {
            throw new CompletionException(failure);
        }
        return new FoundVerdicts(
                clickIds.stream().filter(found::containsKey).map(found::get).toList(),
                clickIds.stream().filter(id -> !found.containsKey(id)).toList());
    }
}
