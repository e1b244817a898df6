package clickledger.server.explain;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.store.Row;
import clickledger.core.tokens.Role;
import clickledger.server.billing.SealCache;
import clickledger.server.explain.ClickTrail.ExplainedClick;
import clickledger.server.explain.EntryCauses.CauseCursor;
import clickledger.server.explain.EntryCauses.ExplainedEntry;
import clickledger.server.http.Call;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The steps from an invoice line down to single clicks, and back. The ledger's own route goes from window to revisions. */
public final class ExplainRoutes {
    private static final int CSV_PAGE_ROWS = 10_000;

    private final NodeServices node;
    private final SealCache seals;

    record LineWindows(List<BilledWindow> windows, @Nullable String nextCursor) {}

    /** What one window bills on one invoice, which is less than its total if it was revised in another period. */
    record BilledWindow(Instant start, long clicks, long voided, BigInteger costMicros) {
        static BilledWindow of(Sealing.WindowSum window) {
            return new BilledWindow(
                    Instant.ofEpochMilli(window.window().minute() * Row.MINUTE_MS),
                    window.total().clicks(),
                    window.total().voided(),
                    window.total().costMicros());
        }
    }

    record WindowCursor(int minute) {}

    public ExplainRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    public List<Route> routes() {
        return List.of(
                Route.get(
                                "/v1/periods/{period}/invoices/{advertiser}/lines/{ad}/{service_period}",
                                "The windows behind an invoice line")
                        .allow(Role.ADVERTISER, Role.FINANCE)
                        .paged()
                        .json(LineWindows.class, this::windows),
                Route.get(
                                "/v1/advertisers/{advertiser}/ledger/{entry_id}",
                                "The clicks and verdicts that caused a ledger entry")
                        .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                        .paged()
                        .costly()
                        .json(ExplainedEntry.class, this::causes),
                Route.get("/v1/advertisers/{advertiser}/ledger/{entry_id}/causes.csv", "All of those causes, as CSV")
                        .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                        .to(Csv.CONTENT_TYPE, this::causesAsCsv),
                Route.get("/v1/explain", "The ledger entries and invoices that one click has changed")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .query(StoryRoutes.CLICK_ID, StoryRoutes.EVENT_TIME)
                        .costly()
                        .json(
                                ExplainedClick.class,
                                call -> new ClickTrail(node.forCall(call), seals, call.caller())
                                        .follow(
                                                StoryRoutes.clickId(call),
                                                call.optionalTimeMs(StoryRoutes.EVENT_TIME.name()))));
    }

    private CompletableFuture<LineWindows> windows(Call call) {
        InvoiceReads.ReadLineWindows line = new InvoiceReads.ReadLineWindows(
                call.period("period"), call.id("advertiser"), call.id("ad"), call.period("service_period"));
        int limit = call.limit();
        int fromMinute = Objects.requireNonNullElse(call.cursor(WindowCursor.class), new WindowCursor(0))
                .minute();
        return seals.of(line.period())
                .thenCompose(_ -> node.forCall(call).askLedger(line.advertiserId(), line))
                .thenApply(sums -> {
                    List<Sealing.WindowSum> rest = sums.windows().stream()
                            .filter(sum -> sum.window().minute() >= fromMinute)
                            .toList();
                    return new LineWindows(
                            rest.stream().limit(limit).map(BilledWindow::of).toList(),
                            rest.size() > limit
                                    ? Cursors.encode(new WindowCursor(
                                            rest.get(limit).window().minute()))
                                    : null);
                });
    }

    private CompletableFuture<ExplainedEntry> causes(Call call) {
        CauseCursor from = Objects.requireNonNullElse(call.cursor(CauseCursor.class), CauseCursor.START);
        int limit = call.limit();
        return entry(call).thenCompose(entry -> entry.page(from, limit));
    }

    private CompletableFuture<Reply> causesAsCsv(Call call) {
        return entry(call)
                .thenCompose(entry -> new Download()
                        .add(() -> Csv.rows(List.of(Cause.COLUMNS)))
                        .add(
                                cursor -> entry.list(
                                        cursor == null
                                                ? CauseCursor.START
                                                : Call.decodeCursor(cursor, CauseCursor.class),
                                        CSV_PAGE_ROWS),
                                EntryCauses.Listing::nextCursor,
                                page -> Csv.guardedRows(
                                        page.causes().stream().map(Cause::row).toList()))
                        .attachment(Csv.CONTENT_TYPE, "causes-" + entry.entry().entryId(node.spec()) + ".csv"));
    }

    private CompletableFuture<EntryCauses> entry(Call call) {
        return EntryCauses.find(node.forCall(call), call.caller(), call.id("advertiser"), call.text("entry_id"));
    }
}
