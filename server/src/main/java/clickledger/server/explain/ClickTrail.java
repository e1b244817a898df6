package clickledger.server.explain;

import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.billing.InvoiceRoutes.Invoice;
import clickledger.server.billing.SealCache;
import clickledger.server.billing.SealedInvoices;
import clickledger.server.counts.LedgerRoutes.Entry;
import clickledger.server.http.Caller;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Goes from a click id to the entries that it changed, and the invoices that billed them. */
record ClickTrail(NodeServices node, SealCache seals, Caller caller) {
    private static final int ENTRIES_A_PAGE = 1000;

    record ExplainedClick(String clickId, Id advertiserId, Id adId, Instant windowStart, List<BilledChange> changes) {}

    /**
     * Where one change went.
     *
     * @param entry null until it is published
     * @param sealed whether the billing period is
     * @param invoice null until then, if the period billed the advertiser nothing, and for a role that may not read invoices
     */
    record BilledChange(
            Cause cause,
            LocalDate billingPeriod,
            boolean published,
            @Nullable Entry entry,
            boolean sealed,
            @Nullable Invoice invoice) {}

    CompletableFuture<ExplainedClick> follow(String clickId, @Nullable Long eventTimeMs) {
        return node.byMap(map -> follow(map.ancestryOf(map.clickShardOf(clickId)), clickId, eventTimeMs));
    }

    /** Each change reached the ledger from the shard that stored its row. */
    private CompletableFuture<ExplainedClick> follow(Ancestry owner, String clickId, @Nullable Long eventTimeMs) {
        return node.ask(owner.shard(), new ChangeReads.ReadChanges(clickId, eventTimeMs))
                .thenCompose(found -> seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS)
                        .thenCompose(open -> {
                            Change counted = found.changes().getFirst();
                            Attempt click = counted.click();
                            return Futures.each(
                                            found.changes(),
                                            change -> billed(
                                                    change,
                                                    found.restored() && change.equals(counted),
                                                    owner.storerOfPosition(change.position()),
                                                    open.period()))
                                    .thenApply(changes -> new ExplainedClick(
                                            clickId,
                                            new Id(click.advertiserId()),
                                            new Id(click.adId()),
                                            Instant.ofEpochMilli(ClickRules.windowStartMs(click.eventTimeMs())),
                                            changes));
                        }));
    }

    private CompletableFuture<BilledChange> billed(Change change, boolean restored, ShardId shard, int oldestUnsealed) {
        Attempt click = change.click();
        int minute = (int) (click.eventTimeMs() / ClickRules.WINDOW_MS);
        boolean sealed = change.billingPeriod() < oldestUnsealed;
        CompletableFuture<Optional<Invoice>> invoice = sealed && caller.role() != Role.FRAUD
                ? seals.of(change.billingPeriod())
                        .thenCompose(seal -> SealedInvoices.find(node, seal, click.advertiserId()))
                : CompletableFuture.completedFuture(Optional.empty());
        return node.askLedger(
                        click.advertiserId(),
                        new EntryReads.ReadEntriesAt(
                                click.advertiserId(),
                                click.adId(),
                                minute,
                                shard.index(),
                                change.position(),
                                change.turn()))
                .thenCompose(at -> entryOf(change, restored, at)
                        .thenCombine(
                                invoice,
                                (entry, billedOn) -> new BilledChange(
                                        Cause.of(change, shard, caller),
                                        LocalDate.ofEpochDay(change.billingPeriod()),
                                        at.published(),
                                        entry.map(found -> Entry.of(found, node.spec()))
                                                .orElse(null),
                                        sealed,
                                        billedOn.orElse(null))));
    }

    /**
     * A change that the fast path missed is billed by the recount's entry. There is none if only this replica missed it, or if
     * another mistake in the window made up for it.
     */
    private CompletableFuture<Optional<LedgerEntry>> entryOf(Change change, boolean restored, EntryReads.EntriesAt at) {
        Optional<LedgerEntry> published = change.entryAmong(at.entries());
        return (published.isPresent() && !restored) || !at.published()
                ? CompletableFuture.completedFuture(published)
                : recountOf(change, Page.first(ENTRIES_A_PAGE)).thenApply(recount -> recount.or(() -> published));
    }

    private CompletableFuture<Optional<LedgerEntry>> recountOf(Change change, Page page) {
        Attempt click = change.click();
        long startMs = ClickRules.windowStartMs(click.eventTimeMs());
        TimeRange window = new TimeRange(startMs, startMs + ClickRules.WINDOW_MS);
        return node.askLedger(
                        click.advertiserId(),
                        new EntryReads.ReadEntries(
                                click.advertiserId(), click.adId(), window, change.billingPeriod(), page))
                .thenCompose(found -> {
                    Optional<LedgerEntry> recount = found.entries().stream()
                            .filter(entry -> entry.reason() == Reason.RECOUNT)
                            .findFirst();
                    return recount.isPresent() || found.nextCursor() == null
                            ? CompletableFuture.completedFuture(recount)
                            : recountOf(change, new Page(page.limit(), found.nextCursor()));
                });
    }
}
