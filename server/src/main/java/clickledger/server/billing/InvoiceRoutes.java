package clickledger.server.billing;

import clickledger.core.io.Cursors;
import clickledger.core.io.Since;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.server.counts.LedgerQueries;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.CampaignId;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads of a sealed period's invoices. */
public final class InvoiceRoutes {
    private final NodeServices node;
    private final SealCache seals;

    /** An invoice without its lines. Its series and number name it together. {@code amountDue} is the cost less the credits and the overdelivery, in the currency's minor unit. */
    public record Invoice(
            String series,
            long number,
            Id advertiserId,
            LocalDate period,
            String currency,
            long clicks,
            long voided,
            BigInteger costMicros,
            long creditCount,
            BigInteger creditsMicros,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            BigInteger overdeliveryMicros,

            BigInteger amountDue,
            BigInteger roundingMicros) {

        public static Invoice of(InvoiceReads.Invoice invoice, Seal seal) {
            return of(invoice, ClusterSpec.seriesOf(seal.clusterId()), invoice.number(), seal.currency());
        }

        static Invoice of(InvoiceReads.Invoice invoice, String series, long number, String currency) {
            return new Invoice(
                    series,
                    number,
                    new Id(invoice.advertiserId()),
                    LocalDate.ofEpochDay(invoice.period()),
                    currency,
                    invoice.total().clicks(),
                    invoice.total().voided(),
                    invoice.total().costMicros(),
                    invoice.creditSum().count(),
                    invoice.creditSum().micros(),
                    invoice.overdelivery() == null
                            ? null
                            : invoice.overdelivery().micros(),
                    invoice.amountDue(),
                    invoice.roundingMicros());
        }
    }

    /** What one ad's clicks of one day are billed. */
    public record Line(Id adId, LocalDate servicePeriod, long clicks, long voided, BigInteger costMicros) {
        public static Line of(InvoiceReads.Line line) {
            return new Line(
                    new Id(line.adId()),
                    LocalDate.ofEpochDay(line.servicePeriod()),
                    line.total().clicks(),
                    line.total().voided(),
                    line.total().costMicros());
        }
    }

    /** The cost beyond a campaign's limits on one of its days, less what earlier invoices have credited of it. It lowers the bill. */
    record OverdeliveryLine(CampaignId campaignId, LocalDate day, BigInteger amountMicros) {
        static OverdeliveryLine of(Overdelivery line) {
            return new OverdeliveryLine(
                    new CampaignId(line.campaignId()), LocalDate.ofEpochDay(line.day()), line.micros());
        }
    }

    /** {@code changesUrl} leads to what has changed in its day since, so that the invoice itself never changes. */
    record InvoiceWithLines(
            @JsonUnwrapped Invoice invoice,
            String changesUrl,
            List<Line> lines,
            List<CreditRoutes.CreditLine> credits,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<OverdeliveryLine> overdelivery,

            @Nullable String nextCursor) {}

    /** An invoice's lines, credits and overdelivery are paged side by side. Each part is null once its list has ended. */
    record LinesAndCredits(
            @Nullable String lines,
            @Nullable String credits,
            @Since(5) @Nullable String overdelivery) {}

    record Invoices(List<Invoice> invoices, @Nullable String nextCursor) {}

    /** The list goes through the ledger shards in order, and so in order of invoice number. */
    record InvoiceCursor(int period, int shard, @Nullable String withinShard) {}

    public InvoiceRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/periods/{period}/invoices", "A sealed period's invoices, in order of number")
                        .audited()
                        .allow(Role.FINANCE)
                        .paged()
                        .json(Invoices.class, this::invoices),
                Route.get(
                                "/v1/periods/{period}/invoices/{advertiser}",
                                "One invoice, with a page of its lines, its credits and its overdelivery")
                        .allow(Role.ADVERTISER, Role.FINANCE)
                        .paged()
                        .rowsOfUpTo(CreditPage.ROW_BYTES)
                        .json(InvoiceWithLines.class, this::invoice));
    }

    private CompletableFuture<InvoiceWithLines> invoice(Call call) {
        long advertiserId = call.id("advertiser");

        Page page = LedgerQueries.page(call);
        // Where only lines are left, the cursor is the ledger shard's own.
        LinesAndCredits at = Optional.ofNullable(page.cursor())
                .flatMap(text -> Cursors.decode(LinesAndCredits.class.getSimpleName(), text, LinesAndCredits.class))
                .orElse(new LinesAndCredits(page.cursor(), null, null));
        boolean isFirst = page.cursor() == null;
        boolean hasLines = isFirst || at.lines() != null;
        NodeServices reader = node.forCall(call);
        return seals.of(call.period("period"))
                .thenCompose(seal -> SealedInvoices.read(
                                reader,
                                seal,
                                advertiserId,
                                hasLines ? new Page(page.limit(), at.lines()) : Page.first(1))
                        .thenCompose(found -> {
                            boolean hasCredits = found.invoice().credits() != null && (isFirst || at.credits() != null);
                            CompletableFuture<CreditPage> credits = hasCredits
                                    ? CreditPage.billed(
                                                    reader,
                                                    call.caller(),
                                                    seal.period(),
                                                    advertiserId,
                                                    new Page(page.limit(), at.credits()))
                                            .thenApply(read -> read.endingWithin(page.limit()))
                                    : CompletableFuture.completedFuture(CreditPage.EMPTY);
                            InvoiceReads.InvoiceWithLines lines = hasLines
                                    ? found
                                    : new InvoiceReads.InvoiceWithLines(found.invoice(), List.of(), null);
                            CompletableFuture<BudgetRequests.OverdeliveryLines> overdelivery =
                                    isFirst || at.overdelivery() != null
                                            ? SealedInvoices.overdelivery(
                                                    reader, found.invoice(), new Page(page.limit(), at.overdelivery()))
                                            : CompletableFuture.completedFuture(BudgetRequests.OverdeliveryLines.NONE);
                            return credits.thenCompose(read -> overdelivery.thenCompose(excess -> LedgerQueries.view(
                                    lines.lines(), () -> view(call.caller(), seal, lines, read, excess))));
                        }));
    }

    private InvoiceWithLines view(
            Caller caller,
            Seal seal,
            InvoiceReads.InvoiceWithLines found,
            CreditPage credits,
            BudgetRequests.OverdeliveryLines overdelivery) {
        return new InvoiceWithLines(
                Invoice.of(found.invoice(), seal),
                AfterSealRoute.pathOf(found.invoice().advertiserId(), seal.period()),
                found.lines().stream().map(Line::of).toList(),
                CreditRoutes.CreditLine.all(credits.entries(), node.spec().calendar(), caller),
                found.invoice().overdelivery() == null
                        ? null
                        : overdelivery.lines().stream()
                                .map(OverdeliveryLine::of)
                                .toList(),
                credits.nextCursor() == null && overdelivery.nextCursor() == null
                        ? found.nextCursor()
                        : Cursors.encode(new LinesAndCredits(
                                found.nextCursor(), credits.nextCursor(), overdelivery.nextCursor())));
    }

    private CompletableFuture<Invoices> invoices(Call call) {
        int period = call.period("period");
        int limit = call.limit();
        InvoiceCursor cursor = call.cursor(InvoiceCursor.class);
        if (cursor != null && (cursor.period() != period || cursor.shard() < 0)) {
            throw Problem.invalid("cursor is not a next_cursor of this period's invoices");
        }
        return seals.of(period)
                .thenCompose(seal -> fill(
                        call,
                        seal,
                        cursor == null ? new InvoiceCursor(period, 0, null) : cursor,
                        limit,
                        new ArrayList<>()));
    }

    /** Fills the page from shard after shard. Shards without invoices are passed over, so no page is empty. */
    private CompletableFuture<Invoices> fill(Call call, Seal seal, InvoiceCursor at, int limit, List<Invoice> page) {
        ShardId shard = ShardId.ledger(at.shard());
        if (!seal.ledgers().has(shard)) {
            return CompletableFuture.completedFuture(new Invoices(page, null));
        }
        Seal.LedgerClose close = seal.ledgers().get(shard);
        InvoiceCursor nextShard = new InvoiceCursor(at.period(), at.shard() + 1, null);
        if (close.invoices() == 0) {
            return fill(call, seal, nextShard, limit, page);
        }
        if (page.size() == limit) {
            return CompletableFuture.completedFuture(new Invoices(page, Cursors.encode(at)));
        }
        InvoiceReads.ListInvoices read = new InvoiceReads.ListInvoices(
                seal.period(), close.firstInvoiceNumber(), new Page(limit - page.size(), at.withinShard()));
        return node.forCall(call)
                .ask(shard, read)
                .thenComposeAsync(
                        found -> {
                            found.invoices().forEach(invoice -> page.add(Invoice.of(invoice, seal)));
                            InvoiceCursor next = found.nextCursor() == null
                                    ? nextShard
                                    : new InvoiceCursor(at.period(), at.shard(), found.nextCursor());
                            return fill(call, seal, next, limit, page);
                        },
                        RenderPool.EXECUTOR);
    }
}
