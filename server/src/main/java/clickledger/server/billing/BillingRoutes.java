package clickledger.server.billing;

import clickledger.core.ledger.Page;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Futures;
import clickledger.core.tokens.Role;
import clickledger.server.billing.InvoiceExport.Format;
import clickledger.server.billing.InvoiceRoutes.Invoice;
import clickledger.server.http.Call;
import clickledger.server.http.Cursors;
import clickledger.server.http.Download;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Invoices for people and for accounting systems: an advertiser's list, the printed page, and whole periods as files. */
public final class BillingRoutes {
    private static final int PERIODS_AT_ONCE = 16;

    private final NodeServices node;
    private final SealCache seals;

    record AdvertiserInvoices(
            List<Invoice> invoices, @Nullable String nextCursor) {}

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
            routes.add(export("invoices", format, InvoiceExport::invoices));
            routes.add(export("lines", format, InvoiceExport::lines));
        }
        return routes;
    }

    private Route export(String table, Format format, Function<InvoiceExport, Download> rows) {
        String file = table + "." + Values.nameOf(format);
        return Route.get("/v1/periods/{period}/" + file, "All " + table + " of a sealed period, with a control total")
                .audited()
                .allow(Role.FINANCE)
                .to(
                        format.contentType,
                        call -> seals.of(call.period("period"))
                                .thenCompose(seal -> rows.apply(new InvoiceExport(node, seal, format))
                                        .attachment(
                                                format.contentType, BillingCalendar.name(seal.period()) + "-" + file)));
    }

    private CompletableFuture<Reply> print(Call call) {
        long advertiserId = call.id("advertiser");
        return seals.of(call.period("period"))
                .thenCompose(seal -> SealedInvoices.read(node, seal, advertiserId, Page.first(1))
                        .thenCompose(found -> new InvoicePrint(node, seal, found.invoice()).reply()));
    }

    private CompletableFuture<AdvertiserInvoices> invoicesOfAdvertiser(Call call) {
        long advertiserId = call.id("advertiser");
        int limit = call.limit();
        PeriodCursor cursor = call.cursor(PeriodCursor.class);
        int newest = cursor == null ? Integer.MAX_VALUE : cursor.newestPeriod();
        return seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS)
                .thenCompose(
                        open -> collect(advertiserId, Math.min(newest, open.period() - 1), limit, new ArrayList<>()));
    }

    /** Goes back through the periods until it has one invoice more than the page takes. */
    private CompletableFuture<AdvertiserInvoices> collect(
            long advertiserId, int newest, int limit, List<Invoice> found) {
        if (found.size() > limit) {
            PeriodCursor next = new PeriodCursor((int) found.get(limit).period().toEpochDay());
            return CompletableFuture.completedFuture(
                    new AdvertiserInvoices(found.subList(0, limit), Cursors.encode(next)));
        }
        if (newest < node.spec().firstPeriod()) {
            return CompletableFuture.completedFuture(new AdvertiserInvoices(found, null));
        }
        List<Integer> periods = IntStream.iterate(
                        newest, period -> period >= node.spec().firstPeriod(), period -> period - 1)
                .limit(PERIODS_AT_ONCE)
                .boxed()
                .toList();
        return Futures.each(
                        periods,
                        period -> seals.of(period).thenCompose(seal -> SealedInvoices.find(node, seal, advertiserId)))
                .thenCompose(invoices -> {
                    invoices.forEach(invoice -> invoice.ifPresent(found::add));
                    return collect(advertiserId, newest - periods.size(), limit, found);
                });
    }
}
