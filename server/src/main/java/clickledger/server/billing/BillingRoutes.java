package clickledger.server.billing;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Page;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetNumbering;
import clickledger.core.tokens.Role;
import clickledger.server.billing.InvoiceExport.Format;
import clickledger.server.billing.InvoiceRoutes.Invoice;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Invoices for people and for accounting systems: an advertiser's list and statements, the printed page, and whole periods and months as files. */
public final class BillingRoutes {

    private final NodeServices node;
    private final SealCache seals;

    record AdvertiserInvoices(
            List<Invoice> invoices, @Nullable String nextCursor) {}

    /** The invoices of a month's sealed periods, oldest first. It is final once the month's last period is sealed. */
    record Statement(
            Id advertiserId,
            String month,
            String currency,
            @JsonProperty("final") boolean isFinal,
            @Nullable LocalDate sealedThrough,
            @JsonUnwrapped InvoiceSum sum,
            List<Invoice> invoices) {}

    record PeriodCursor(int newestPeriod) {}

    public BillingRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    public List<Route> routes() {
        List<Route> routes = new ArrayList<>();
        routes.add(Route.get("/v1/advertisers/{advertiser}/invoices", "An advertiser's invoices, newest first")
                .allow(Role.ADVERTISER, Role.FINANCE)
                .paged()
                .json(AdvertiserInvoices.class, this::invoicesOfAdvertiser));
        routes.add(Route.get("/v1/periods/{period}/invoices/{advertiser}/print", "One invoice, as a page to print")
                .allow(Role.ADVERTISER, Role.FINANCE)
                .to(InvoicePrint.CONTENT_TYPE, this::print));
        for (Format format : Format.values()) {
            routes.add(export("invoices", format, (export, _) -> export.invoices()));
            routes.add(export("lines", format, (export, _) -> export.lines()));
            routes.add(export("credits", format, InvoiceExport::credits));
            routes.add(export("overdelivery", format, (export, _) -> export.overdelivery()));
        }
        routes.add(Route.get(
                        "/v1/advertisers/{advertiser}/statements/{month}",
                        "An advertiser's invoices of one month, and their sum")
                .allow(Role.ADVERTISER, Role.FINANCE)
                .json(Statement.class, this::statement));
        routes.add(Route.get("/v1/months/{month}/statements.csv", "All statements of a month, with a control total")
                .audited()
                .allow(Role.FINANCE)
                .to(Csv.CONTENT_TYPE, this::statements));
        routes.add(Route.get("/v1/periods/{period}/journal.csv", "A sealed period's sums by service day and reason")
                .audited()
                .allow(Role.FINANCE)
                .to(Csv.CONTENT_TYPE, this::journal));
        return routes;
    }

    private CompletableFuture<Statement> statement(Call call) {
        long advertiserId = call.id("advertiser");
        return SealedMonth.of(call, node, seals)
                .thenCompose(month -> invoicesIn(month.periods(), advertiserId, call)
                        .thenApply(invoices -> new Statement(
                                new Id(advertiserId),
                                month.name().toString(),
                                node.spec().currency(),
                                month.isFinal(),
                                month.sealedThrough(),
                                invoices.stream().map(InvoiceSum::of).reduce(InvoiceSum.ZERO, InvoiceSum::plus),
                                invoices)));
    }

    private CompletableFuture<List<Invoice>> invoicesIn(List<Integer> periods, long advertiserId, Call call) {
        if (periods.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return node.forCall(call)
                .askLedger(
                        advertiserId, new InvoiceReads.ListInvoicesOf(advertiserId, periods.getLast(), periods.size()))
                .thenCompose(found -> numbered(
                        advertiserId,
                        found.invoices().stream()
                                .filter(invoice -> periods.contains(invoice.period()))
                                .toList(),
                        periods.size()))
                .thenApply(newestFirst -> newestFirst.invoices().reversed());
    }

    private CompletableFuture<Reply> statements(Call call) {
        return SealedMonth.of(call, node, seals)
                .thenCompose(month -> Futures.each(month.periods(), seals::of)
                        .thenCompose(ofMonth -> new StatementExport(node.forCall(call), month, ofMonth)
                                .download()
                                .attachment(Csv.CONTENT_TYPE, month.name() + "-statements.csv")));
    }

    private CompletableFuture<Reply> journal(Call call) {
        return seals.of(call.period("period"))
                .thenCompose(seal -> new JournalExport(node.forCall(call), seal)
                        .download(call.caller())
                        .attachment(Csv.CONTENT_TYPE, BillingCalendar.name(seal.period()) + "-journal.csv"));
    }

    private Route export(String table, Format format, BiFunction<InvoiceExport, Caller, Download> rows) {
        String file = table + "." + Values.nameOf(format);
        return Route.get("/v1/periods/{period}/" + file, "All " + table + " of a sealed period, with a control total")
                .audited()
                .allow(Role.FINANCE)
                .to(
                        format.contentType,
                        call -> seals.of(call.period("period"))
                                .thenCompose(seal -> rows.apply(
                                                new InvoiceExport(node.forCall(call), seal, format), call.caller())
                                        .attachment(
                                                format.contentType, BillingCalendar.name(seal.period()) + "-" + file)));
    }

    private CompletableFuture<Reply> print(Call call) {
        long advertiserId = call.id("advertiser");
        return seals.of(call.period("period"))
                .thenCompose(seal -> SealedInvoices.read(node.forCall(call), seal, advertiserId, Page.first(1))
                        .thenCompose(found ->
                                new InvoicePrint(node.forCall(call), seal, found.invoice()).reply(call.caller())));
    }

    private CompletableFuture<AdvertiserInvoices> invoicesOfAdvertiser(Call call) {
        long advertiserId = call.id("advertiser");
        int limit = call.limit();
        PeriodCursor cursor = call.cursor(PeriodCursor.class);
        int newest = cursor == null ? Integer.MAX_VALUE : cursor.newestPeriod();
        return seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS).thenCompose(open -> {
            int from = Math.min(newest, open.period() - 1);
            return from < node.spec().firstPeriod()
                    ? CompletableFuture.completedFuture(new AdvertiserInvoices(List.of(), null))
                    : node.forCall(call)
                            .askLedger(advertiserId, new InvoiceReads.ListInvoicesOf(advertiserId, from, limit + 1))
                            .thenCompose(found -> numbered(advertiserId, found.invoices(), limit));
        });
    }

    /** An invoice past the limit is where the next page starts. */
    private CompletableFuture<AdvertiserInvoices> numbered(
            long advertiserId, List<InvoiceReads.Invoice> found, int limit) {
        List<Integer> periods =
                found.stream().limit(limit).map(InvoiceReads.Invoice::period).toList();
        return node.ask(
                        ShardId.CONTROL,
                        new GetNumbering(
                                node.shardMap().ledgerShardOf(advertiserId).index(), periods))
                .thenApplyAsync(
                        numbering -> {
                            List<Invoice> page = new ArrayList<>();
                            for (GetNumbering.Numbering period : numbering.periods()) {
                                InvoiceReads.Invoice invoice = found.get(page.size());
                                page.add(Invoice.of(
                                        invoice,
                                        period.series(),
                                        period.firstNumber() + invoice.number() - 1,
                                        node.spec().currency()));
                            }
                            return new AdvertiserInvoices(
                                    page,
                                    found.size() > limit
                                            ? Cursors.encode(new PeriodCursor(
                                                    found.get(limit).period()))
                                            : null);
                        },
                        RenderPool.EXECUTOR);
    }
}
