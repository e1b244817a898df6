package clickledger.server.ingest;

import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes that take credits and charges. They work on a thread of their own, so that no click waits for them. */
public final class CreditGateway {
    private final NodeServices node;
    private final SideIntake intake;

    /** What {@link CreditReader} takes, for the API description. */
    record CreditItem(
            String creditId,
            Id advertiserId,
            long amountMicros,
            GivenCredit.Kind kind,
            String reason,
            @Nullable String publicReason,
            @Nullable Id adId,
            @Nullable LocalDate servicePeriod,
            @Nullable String currency,
            @Nullable String note) {}

    /** What sending would answer. The sums are of the items that would be accepted, and neither is negative. */
    record CreditPreview(@JsonUnwrapped WriteAnswer answer, BigInteger creditedMicros, BigInteger chargedMicros) {}

    public CreditGateway(NodeServices node) {
        this.node = node;
        intake = new SideIntake(node, "credits");
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/credits", "Credit or charge advertisers on their next invoice")
                        .audited()
                        .allow(Role.CREDITS)
                        .query(DeclaredNames.PARAMETER)
                        .takesBatchesOf(CreditItem.class, SideIntake.MAX_BODY_BYTES, _ -> intake.requireRoom())
                        .to(
                                WriteAnswer.class,
                                call -> take(call, false)
                                        .thenApply(SideIntake.Taken::answer)
                                        .thenApply(answer ->
                                                Reply.of(answer.httpStatus(), Json.CONTENT_TYPE, answer.toJson()))),
                Route.post("/v1/credits/preview", "What these credits would do. It changes nothing")
                        .allow(Role.CREDITS, Role.FINANCE)
                        .query(DeclaredNames.PARAMETER)
                        .takesBatchesOf(CreditItem.class, SideIntake.MAX_BODY_BYTES, _ -> intake.requireRoom())
                        .to(
                                CreditPreview.class,
                                call -> take(call, true)
                                        .thenApply(CreditGateway::preview)
                                        .thenApply(preview -> Reply.of(
                                                preview.answer().httpStatus(),
                                                Json.CONTENT_TYPE,
                                                Json.write(preview)))));
    }

    private CompletableFuture<SideIntake.Taken<CreditPart>> take(Call call, boolean preview) {
        return intake.take(
                call,
                new CreditReader(node.spec().currency(), DeclaredNames.of(call, CreditReader.FIELDS)),
                (part, leftMs) -> ShardQueue.callLeader(
                                node.shards(),
                                ShardId.CONTROL,
                                CreditRequests.Store.of(call.caller().name(), part.credits(), preview),
                                leftMs)
                        .thenApplyAsync(
                                outcomes -> outcomes.notAccepted().stream()
                                        .map(part::resultOf)
                                        .toList(),
                                intake.thread()));
    }

    /** Nothing was stored, so the shard could not see that an item repeats the id of an earlier part's. */
    private static CreditPreview preview(SideIntake.Taken<CreditPart> taken) {
        List<ItemResult> results = taken.results();
        BitSet notAccepted = new BitSet();
        results.forEach(result -> notAccepted.set(result.index()));
        Map<String, GivenCredit> accepted = new HashMap<>();
        for (ParsedBatch.Routed<CreditPart> routed : taken.batch().parts()) {
            CreditPart part = routed.part();
            for (int item = 0; item < part.items(); item++) {
                GivenCredit credit = part.credits().get(item);
                GivenCredit first =
                        notAccepted.get(part.indexOf(item)) ? null : accepted.putIfAbsent(credit.id(), credit);
                if (first != null) {
                    results.add(part.resultOf(CreditRequests.NotAccepted.ofRepeat(item, first, credit)));
                }
            }
        }
        return new CreditPreview(taken.answer(), sum(accepted.values(), 1), sum(accepted.values(), -1));
    }

    private static BigInteger sum(Collection<GivenCredit> credits, int sign) {
        return credits.stream()
                .map(credit -> BigInteger.valueOf(Math.max(0, sign * credit.amountMicros())))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
