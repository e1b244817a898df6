package clickledger.server.billing;

import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.PeriodReads.LaterChange;
import clickledger.core.ledger.PeriodReads.LaterChanges;
import clickledger.core.ledger.PeriodReads.ReadLaterChanges;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.budgets.BudgetRequests.LaterOverdelivery;
import clickledger.core.ledger.budgets.BudgetRequests.PeriodOverdelivery;
import clickledger.core.ledger.budgets.BudgetRequests.ReadLaterOverdelivery;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Futures;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.server.billing.InvoiceRoutes.Invoice;
import clickledger.server.budgets.CampaignRoutes;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Route;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Why a sealed day's dashboard differs from its invoice, and which invoices bill the difference. It is no part of any invoice. */
public record AfterSealRoute(NodeServices node, SealCache seals) {
    private static final int CREDITS_A_PAGE = 2000;

    /**
     * One advertiser's day. The role {@code fraud} is shown no invoices, credits or overdelivery.
     *
     * @param invoice the day's own, if it has one
     * @param invoiced what that bills for the day's own clicks
     * @param now the same and all {@code changes}, which is what the counts show
     */
    record AfterSeal(
            Id advertiserId,
            LocalDate period,
            Instant watermark,
            @Nullable InvoiceLink invoice,
            Amounts invoiced,
            List<ChangeAfterSeal> changes,
            Amounts now,
            List<CreditsAfterSeal> credits,
            List<OverdeliveryAfterSeal> overdelivery) {}

    /** The day's entries of one reason that a later period bills. That has no invoice until it is {@code sealed}, nor if all its changes cancel. */
    record ChangeAfterSeal(
            LocalDate billingPeriod,
            Reason reason,
            long clicksDelta,
            long voidedDelta,
            BigInteger costDeltaMicros,
            boolean sealed,
            @Nullable InvoiceLink invoice) {}

    /** The credits and charges of one kind that name the day as their service period, and that a later period bills. */
    record CreditsAfterSeal(
            LocalDate billingPeriod,
            GivenCredit.Kind kind,
            long creditCount,
            BigInteger creditsMicros,
            boolean sealed,
            @Nullable InvoiceLink invoice) {}

    /** The overdelivery that a later period credits for the campaigns' own day of this date. It belongs to no one ad. */
    record OverdeliveryAfterSeal(
            LocalDate billingPeriod,
            BigInteger overdeliveryMicros,
            boolean sealed,
            @Nullable InvoiceLink invoice) {}

    record InvoiceLink(String series, long number, String url) {
        static InvoiceLink to(Invoice invoice) {
            return new InvoiceLink(
                    invoice.series(),
                    invoice.number(),
                    "/v1/periods/" + invoice.period() + "/invoices/" + invoice.advertiserId());
        }
    }

    private record CreditKey(int period, GivenCredit.Kind kind) {}

    private record Found(
            long advertiserId,
            int day,
            LaterChanges clicks,
            Map<CreditKey, CreditSum> credits,
            List<PeriodOverdelivery> overdelivery,
            int oldestUnsealed) {
        List<Integer> sealedPeriods() {
            return Stream.of(
                            Stream.of(day),
                            clicks.changes().stream().map(LaterChange::billingPeriod),
                            credits.keySet().stream().map(CreditKey::period),
                            overdelivery.stream().map(PeriodOverdelivery::period))
                    .flatMap(periods -> periods)
                    .filter(this::isSealed)
                    .distinct()
                    .toList();
        }

        boolean isSealed(int period) {
            return period < oldestUnsealed;
        }
    }

    static String pathOf(long advertiserId, int period) {
        return "/v1/advertisers/" + advertiserId + "/periods/" + BillingCalendar.name(period) + "/changes";
    }

    public Route route() {
        return Route.get(
                        "/v1/advertisers/{advertiser}/periods/{period}/changes",
                        "What has changed in an advertiser's day after its seal, and the invoices that bill it")
                .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                .query(Parameter.optional("ad_id", "Only this ad."))
                .json(AfterSeal.class, this::read);
    }

    private CompletableFuture<AfterSeal> read(Call call) {
        ReadLaterChanges asked =
                new ReadLaterChanges(call.id("advertiser"), call.optionalId("ad_id"), call.period("period"));
        return seals.of(asked.day())
                .thenCompose(seal -> find(call, asked, seal))
                .thenCompose(found -> invoices(call, found).thenApply(invoices -> view(found, invoices)));
    }

    /** Seals are read first, so that a period which is told as sealed has all its changes. */
    private CompletableFuture<Found> find(Call call, ReadLaterChanges asked, Seal seal) {
        return seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS)
                .thenCompose(open -> node.forCall(call)
                        .askLedger(asked.advertiserId(), asked)
                        .thenCompose(clicks -> credits(call, asked, seal)
                                .thenCombine(
                                        overdelivery(call, asked, clicks.watermarkMs()),
                                        (credits, overdelivery) -> new Found(
                                                asked.advertiserId(),
                                                asked.day(),
                                                clicks,
                                                credits,
                                                overdelivery,
                                                open.period()))));
    }

    private CompletableFuture<List<PeriodOverdelivery>> overdelivery(
            Call call, ReadLaterChanges asked, long watermarkMs) {
        if (!seesInvoices(call) || asked.adId() != null || !node.allows(FormatGate.BUDGETS)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return CampaignRoutes.askMetered(
                        node.forCall(call),
                        node.shardMap().ledgerShardOf(asked.advertiserId()),
                        new ReadLaterOverdelivery(asked.advertiserId(), asked.day(), watermarkMs))
                .thenApply(LaterOverdelivery::periods);
    }

    private CompletableFuture<Map<CreditKey, CreditSum>> credits(Call call, ReadLaterChanges asked, Seal seal) {
        Map<CreditKey, CreditSum> sums =
                new TreeMap<>(Comparator.comparingInt(CreditKey::period).thenComparing(CreditKey::kind));
        if (!seesInvoices(call)) {
            return CompletableFuture.completedFuture(sums);
        }
        Seal.Credits sealed = seal.credits();
        long lastSealed =
                sealed == null ? 0 : sealed.firstNumber() + sealed.sum().count() - 1;
        CreditRequests.ListEntries later = new CreditRequests.ListEntries(
                call.caller().name(), asked.advertiserId(), null, lastSealed, CREDITS_A_PAGE, true);
        return CreditPage.forEach(node.forCall(call), later, entry -> {
                    GivenCredit credit = entry.credit();
                    if (Objects.equals(credit.servicePeriod(), asked.day())
                            && (asked.adId() == null || asked.adId().equals(credit.adId()))) {
                        CreditKey key =
                                new CreditKey(entry.billingPeriod(node.spec().calendar()), credit.kind());
                        sums.merge(key, CreditSum.of(credit.amountMicros()), CreditSum::plus);
                    }
                })
                .thenApply(_ -> sums);
    }

    private CompletableFuture<Map<Integer, InvoiceLink>> invoices(Call call, Found found) {
        return Futures.each(
                        seesInvoices(call) ? found.sealedPeriods() : List.<Integer>of(),
                        period -> seals.of(period)
                                .thenCompose(
                                        seal -> SealedInvoices.find(node.forCall(call), seal, found.advertiserId())))
                .thenApply(invoices -> invoices.stream()
                        .flatMap(Optional::stream)
                        .collect(Collectors.toMap(
                                invoice -> (int) invoice.period().toEpochDay(), InvoiceLink::to)));
    }

    private static boolean seesInvoices(Call call) {
        return call.caller().role() != Role.FRAUD;
    }

    private static AfterSeal view(Found found, Map<Integer, InvoiceLink> invoices) {
        LaterChanges clicks = found.clicks();
        List<ChangeAfterSeal> changes = clicks.changes().stream()
                .map(change -> new ChangeAfterSeal(
                        LocalDate.ofEpochDay(change.billingPeriod()),
                        change.reason(),
                        change.delta().clicks(),
                        change.delta().voided(),
                        change.delta().costMicros(),
                        found.isSealed(change.billingPeriod()),
                        invoices.get(change.billingPeriod())))
                .toList();
        List<CreditsAfterSeal> credits = new ArrayList<>();
        found.credits()
                .forEach((key, sum) -> credits.add(new CreditsAfterSeal(
                        LocalDate.ofEpochDay(key.period()),
                        key.kind(),
                        sum.count(),
                        sum.micros(),
                        found.isSealed(key.period()),
                        invoices.get(key.period()))));
        return new AfterSeal(
                new Id(found.advertiserId()),
                LocalDate.ofEpochDay(found.day()),
                Instant.ofEpochMilli(clicks.watermarkMs()),
                invoices.get(found.day()),
                clicks.billed(),
                changes,
                clicks.changes().stream().map(LaterChange::delta).reduce(clicks.billed(), Amounts::plus),
                credits,
                found.overdelivery().stream()
                        .map(sum -> new OverdeliveryAfterSeal(
                                LocalDate.ofEpochDay(sum.period()),
                                sum.micros(),
                                found.isSealed(sum.period()),
                                invoices.get(sum.period())))
                        .toList());
    }
}
