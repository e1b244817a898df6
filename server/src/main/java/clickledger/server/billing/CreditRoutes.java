package clickledger.server.billing;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.model.BillingCalendar;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Route;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads of the ledger of credits and charges. */
public final class CreditRoutes {
    private static final Parameter PERIOD = Parameter.optional("period", "Only those that are billed to this period.");
    private static final Parameter CREDIT_ID = Parameter.optional("credit_id", "Only the one with this id.");
    private static final Parameter AFTER = Parameter.optional("after", "Only those with a higher number than this.");

    private final NodeServices node;

    /** One entry. A positive amount lowers the bill. An advertiser is shown neither {@code reason} nor {@code author}. */
    record CreditLine(
            long number,
            String creditId,
            Id advertiserId,
            long amountMicros,
            GivenCredit.Kind kind,
            @Nullable String reason,
            @Nullable String publicReason,
            @Nullable Id adId,
            @Nullable LocalDate servicePeriod,
            LocalDate billingPeriod,
            @Nullable String author,
            Instant receivedAt) {

        static List<CreditLine> all(List<CreditEntry> entries, BillingCalendar calendar, Caller reader) {
            return entries.stream()
                    .map(entry -> of(entry, calendar, reader.role() != Role.ADVERTISER))
                    .toList();
        }

        static CreditLine of(CreditEntry entry, BillingCalendar calendar, boolean forStaff) {
            GivenCredit credit = entry.credit();
            return new CreditLine(
                    entry.number(),
                    credit.id(),
                    new Id(credit.advertiserId()),
                    credit.amountMicros(),
                    credit.kind(),
                    forStaff ? credit.reason() : null,
                    credit.publicReason(),
                    credit.adId() == null ? null : new Id(credit.adId()),
                    credit.servicePeriod() == null ? null : LocalDate.ofEpochDay(credit.servicePeriod()),
                    LocalDate.ofEpochDay(entry.billingPeriod(calendar)),
                    forStaff ? entry.author() : null,
                    Instant.ofEpochMilli(entry.stampMs()));
        }
    }

    record CreditList(List<CreditLine> credits, @Nullable String nextCursor) {}

    public CreditRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/credits", "Credits and charges, in order of number")
                        .audited()
                        .allow(Role.CREDITS, Role.FINANCE)
                        .query(PERIOD, CREDIT_ID, AFTER, Parameter.optional("advertiser_id", "Only this advertiser's."))
                        .paged()
                        .rowsOfUpTo(CreditPage.ROW_BYTES)
                        .json(CreditList.class, call -> list(call, call.optionalId("advertiser_id"))),
                Route.get(
                                "/v1/advertisers/{advertiser}/credits",
                                "An advertiser's credits and charges, in order of number")
                        .allow(Role.ADVERTISER, Role.CREDITS, Role.FINANCE)
                        .query(PERIOD, CREDIT_ID, AFTER)
                        .paged()
                        .rowsOfUpTo(CreditPage.ROW_BYTES)
                        .json(CreditList.class, call -> list(call, call.id("advertiser"))));
    }

    private CompletableFuture<CreditList> list(Call call, @Nullable Long advertiserId) {
        Integer period = call.optionalPeriod(PERIOD.name());
        String creditId = call.optionalText(CREDIT_ID.name());
        String given = call.optionalText(AFTER.name());
        long after = Math.max(
                given == null || given.equals("0") ? 0 : call.id(AFTER.name()),
                CreditPage.numberOf(call.optionalText(Parameter.CURSOR.name())));
        BillingCalendar calendar = node.spec().calendar();
        Caller caller = call.caller();
        Predicate<CreditEntry> isWanted = entry -> entry.number() > after
                && (advertiserId == null || advertiserId == entry.credit().advertiserId())
                && (period == null || period == entry.billingPeriod(calendar));
        return CreditPage.read(
                        node.forCall(call),
                        creditId == null
                                ? new CreditRequests.ListEntries(
                                        caller.name(), advertiserId, period, after, call.limit())
                                : new CreditRequests.Find(caller.name(), creditId))
                .thenApply(page -> creditId == null ? page.endingWithin(call.limit()) : page)
                .thenApply(page -> new CreditList(
                        CreditLine.all(page.entries().stream().filter(isWanted).toList(), calendar, caller),
                        page.nextCursor()));
    }
}
