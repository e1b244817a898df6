package clickledger.server.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.explain.LookUpClicks;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Request;
import clickledger.core.tokens.Role;
import clickledger.server.explain.StoryRoutes.StoredVerdict;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The verdicts or clicks of many click ids in one request, for programs that work through a file. */
public record LookupRoutes(NodeServices node) {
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
            FraudVerdict.Action action,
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

    record ClickLookup(@Nullable List<@Nullable ClickName> clicks) {}

    /** As a void gives it. */
    record ClickName(
            @Nullable String clickId,
            @Nullable String eventTime,
            @Nullable String advertiserId) {}

    /**
     * A name that is in neither list names no click that a void can reach.
     *
     * @param unread the positions of the names to read one by one: the answer was full, their shard was away, or two clicks fit equally
     */
    record FoundClicks(List<FoundClick> clicks, List<Integer> unread) {}

    /** {@code index} is the name's position from 0, and {@code verdictIds} are those that are taken for its id. */
    record FoundClick(
            int index,
            Id advertiserId,
            Id adId,
            Instant eventTime,
            long costMicros,
            LocalDate billingPeriod,
            @JsonProperty("void") boolean isVoid,
            List<String> verdictIds) {
        static FoundClick of(int index, LookUpClicks.Click click, List<String> verdictIds) {
            Charge charge = click.charge();
            return new FoundClick(
                    index,
                    new Id(charge.advertiserId()),
                    new Id(charge.adId()),
                    Instant.ofEpochMilli(charge.eventTimeMs()),
                    charge.costMicros(),
                    LocalDate.ofEpochDay(click.billingPeriod()),
                    click.isVoid(),
                    verdictIds);
        }
    }

    public List<Route> routes() {
        return List.of(
                lookup("/v1/verdicts/lookup", "The verdicts with many click ids, in brief")
                        .takes(VerdictLookup.class)
                        .json(FoundVerdicts.class, this::verdicts),
                lookup("/v1/clicks/lookup", "The clicks that many voids would name")
                        .takes(ClickLookup.class)
                        .json(FoundClicks.class, this::clicks));
    }

    private static Route.Builder lookup(String path, String summary) {
        return Route.post(path, summary).allow(Role.FRAUD, Role.FINANCE).costly();
    }

    private CompletableFuture<FoundVerdicts> verdicts(Call call) {
        List<String> clickIds = some("click_ids", call.json(VerdictLookup.class).clickIds()).stream()
                .map(StoryRoutes::wellFormed)
                .distinct()
                .toList();
        return askOwners(call, clickIds, id -> id, LookUpVerdicts::new).thenApply(answers -> {
            Map<String, VerdictsOfId> found = new HashMap<>();
            answers.forEach(answer -> answer.ids().forEach(read -> found.put(read.clickId(), VerdictsOfId.of(read))));
            return new FoundVerdicts(
                    clickIds.stream().filter(found::containsKey).map(found::get).toList(),
                    clickIds.stream().filter(id -> !found.containsKey(id)).toList());
        });
    }

    private CompletableFuture<FoundClicks> clicks(Call call) {
        List<LookUpClicks.Name> names = some(
                        "clicks", call.json(ClickLookup.class).clicks())
                .stream()
                .map(LookupRoutes::checked)
                .toList();
        return askOwners(call, names.stream().distinct().toList(), LookUpClicks.Name::clickId, LookUpClicks::new)
                .thenApply(answers -> inOrder(names, answers));
    }

    private static FoundClicks inOrder(List<LookUpClicks.Name> names, List<LookUpClicks.Found> answers) {
        Map<LookUpClicks.Name, LookUpClicks.Named> read = new HashMap<>();
        answers.forEach(answer -> answer.named().forEach(named -> read.put(named.name(), named)));
        FoundClicks found = new FoundClicks(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < names.size(); index++) {
            LookUpClicks.Named named = read.get(names.get(index));
            if (named == null) {
                found.unread().add(index);
            } else if (named.click() != null) {
                found.clicks().add(FoundClick.of(index, named.click(), named.verdictIds()));
            }
        }
        return found;
    }

    private static LookUpClicks.Name checked(@Nullable ClickName given) {
        ClickName name = Values.required("click_id", given);
        return new LookUpClicks.Name(
                StoryRoutes.wellFormed(name.clickId()),
                name.eventTime() == null ? null : Values.timeMs("event_time", name.eventTime()),
                name.advertiserId() == null ? null : Values.id("advertiser_id", name.advertiserId()));
    }

    private static <L extends List<?>> L some(String field, @Nullable L given) {
        if (given == null || given.isEmpty() || given.size() > MAX_IDS) {
            throw Problem.invalid(field + " must list 1 to " + MAX_IDS + " ids");
        }
        return given;
    }

    /** A shard that is away holds up only its own ids, so this fails only if no shard answers. It completes off the network threads. */
    private <T, R> CompletableFuture<List<R>> askOwners(
            Call call, List<T> items, Function<T, String> clickId, Function<List<T>, Request<R>> request) {
        NodeServices asked = node.forCall(call);
        List<CompletableFuture<R>> reads = new ArrayList<>();
        items.stream()
                .collect(Collectors.groupingBy(clickId.andThen(node.shardMap()::clickShardOf)))
                .forEach((shard, own) -> reads.add(asked.ask(shard, request.apply(own))));
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .handleAsync(
                        (_, failure) -> {
                            List<R> answers = reads.stream()
                                    .filter(read -> !read.isCompletedExceptionally())
                                    .map(CompletableFuture::resultNow)
                                    .toList();
                            if (answers.isEmpty()) {
                                throw new CompletionException(failure);
                            }
                            return answers;
                        },
                        RenderPool.EXECUTOR);
    }
}
