package clickledger.server.explain;

import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.ChangeReads.Causes;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Publish;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.server.counts.LedgerRoutes.Entry;
import clickledger.server.http.Caller;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Values;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Goes from a ledger entry, through its publish, to the clicks and verdicts that each click shard summed into it. */
record EntryCauses(NodeServices node, Caller caller, LedgerEntry entry, Set<Change.Kind> kinds, Publish publish) {
    /** A click that has left the index is searched for in up to a day's Parquet files. */
    private static final long SCAN_TIMEOUT_MS = 25_000;

    /** A page ends early at this, so that it stays within the room that its read has reserved. */
    private static final long REASON_BYTES_A_PAGE = 1 << 20;

    private static final Pattern ENTRY_ID = Pattern.compile("(\\d+)-(\\d+)-(\\d{1,9})-(\\d{1,9})(?:-([0-9a-f]{8}))?");

    /**
     * An entry and what caused it.
     *
     * @param complete whether the salts add up to the entry, as they must unless the fast path miscounted
     * @param evidence what the recount found, for a {@code recount} entry, which has no causes
     */
    record ExplainedEntry(
            Entry entry,
            boolean complete,
            @Nullable String evidence,
            List<Salt> salts,
            List<Cause> causes,
            @Nullable String nextCursor) {}

    /** One click shard's partial count. */
    record Salt(String salt, long changes, long clicks, long voided, BigInteger costMicros) {}

    /** Causes are listed by shard, and then in the order of its log. */
    record CauseCursor(int shard, long position) {
        static final CauseCursor START = new CauseCursor(0, 0);
    }

    static CompletableFuture<EntryCauses> find(NodeServices node, Caller caller, long advertiserId, String entryId) {
        Matcher parts = ENTRY_ID.matcher(entryId);
        if (!parts.matches() || Values.id("entry_id", parts.group(1)) != advertiserId) {
            throw Problem.invalid("entry_id must be that of an entry of advertiser " + advertiserId);
        }
        EntryReads.ReadEntry read = new EntryReads.ReadEntry(
                advertiserId,
                Values.id("entry_id", parts.group(2)),
                Integer.parseInt(parts.group(3)),
                Long.parseLong(parts.group(4)));
        return node.askLedger(advertiserId, read)
                .thenApply(found -> requireSeries(found, node.spec(), parts.group(5)))
                .thenCompose(found -> node.askLedger(
                                advertiserId,
                                new EntryReads.ReadPublish(found.entry().publish()))
                        .thenApply(publish -> new EntryCauses(
                                node,
                                caller,
                                found.entry(),
                                Change.kindsIn(found.entry(), found.publishedTogether()),
                                publish)));
    }

    private static EntryReads.FoundEntry requireSeries(
            EntryReads.FoundEntry found, ClusterSpec spec, @Nullable String series) {
        LedgerEntry entry = found.entry();
        if (!spec.restoredSeriesOf(entry.advertiserId(), entry.publish()).equals(Optional.ofNullable(series))) {
            throw Problem.notFound(
                    "the ledger has no such entry, but has that revision of the window as " + entry.entryId(spec));
        }
        return found;
    }

    /** Some causes, and where the next start. */
    record Listing(List<Cause> causes, @Nullable String nextCursor) {}

    private static final class Filling {
        final List<Cause> causes = new ArrayList<>();
        final int limit;
        long reasonBytes;

        Filling(int limit) {
            this.limit = limit;
        }

        boolean isFull() {
            return causes.size() == limit || reasonBytes >= REASON_BYTES_A_PAGE;
        }
    }

    CompletableFuture<ExplainedEntry> page(CauseCursor from, int limit) {
        List<ShardId> shards = publish.sources().shards(ShardId.Kind.CLICK);
        return Futures.each(
                        shards, shard -> sum(shard, publish.sources().get(shard).fromPosition(), 0, Amounts.ZERO))
                .thenApply(ByShard::inIdOrder)
                .thenCompose(salts -> list(from, shard -> salts.get(shard).changes() > 0, new Filling(limit))
                        .thenApply(listing -> explained(salts.values(), listing)));
    }

    /** Without the sums, which take a pass over all causes. */
    CompletableFuture<Listing> list(CauseCursor from, int limit) {
        return list(from, _ -> true, new Filling(limit));
    }

    private CompletableFuture<Salt> sum(ShardId shard, long position, long count, Amounts total) {
        if (position >= publish.sources().get(shard).endPosition()) {
            return CompletableFuture.completedFuture(
                    new Salt(shard.toString(), count, total.clicks(), total.voided(), total.costMicros()));
        }
        return step(shard, position, 0)
                .thenComposeAsync(
                        step -> sum(shard, step.nextPosition(), count + step.count(), total.plus(step.total())),
                        RenderPool.EXECUTOR);
    }

    /** It looks for one cause more than the page takes, so that the last page has no cursor. */
    private CompletableFuture<Listing> list(CauseCursor at, Predicate<ShardId> hasCauses, Filling page) {
        ShardId shard = ShardId.click(at.shard());
        if (!publish.sources().has(shard)) {
            return CompletableFuture.completedFuture(new Listing(page.causes, null));
        }
        Publish.SourceRange range = publish.sources().get(shard);
        long position = Math.max(at.position(), range.fromPosition());
        if (position >= range.endPosition() || !hasCauses.test(shard)) {
            return list(new CauseCursor(at.shard() + 1, 0), hasCauses, page);
        }
        return step(shard, position, page.limit + 1 - page.causes.size())
                .thenComposeAsync(
                        step -> {
                            for (Change change : step.listed()) {
                                if (page.isFull()) {
                                    return CompletableFuture.completedFuture(new Listing(
                                            page.causes,
                                            Cursors.encode(new CauseCursor(at.shard(), change.position()))));
                                }
                                page.causes.add(Cause.of(change, shard, caller));
                                page.reasonBytes += change.reasonBytes();
                            }
                            return list(new CauseCursor(at.shard(), step.nextPosition()), hasCauses, page);
                        },
                        RenderPool.EXECUTOR);
    }

    private CompletableFuture<Causes> step(ShardId shard, long position, int limit) {
        return node.shards()
                .callLeader(
                        shard,
                        new ChangeReads.ReadCauses(
                                entry, kinds, publish.sources().get(shard), position, limit, publish.turn()),
                        SCAN_TIMEOUT_MS);
    }

    private ExplainedEntry explained(List<Salt> salts, Listing listing) {
        Amounts total = salts.stream()
                .map(salt -> new Amounts(salt.clicks(), salt.voided(), salt.costMicros()))
                .reduce(Amounts.ZERO, Amounts::plus);
        String evidence = evidence();
        return new ExplainedEntry(
                Entry.of(entry, node.spec()),
                evidence != null || total.equals(entry.delta()),
                evidence,
                salts.stream().filter(salt -> salt.changes() > 0).toList(),
                listing.causes(),
                listing.nextCursor());
    }

    private @Nullable String evidence() {
        return publish.adjustments().stream()
                .filter(made -> made.advertiserId() == entry.advertiserId()
                        && made.adId() == entry.adId()
                        && made.minute() == entry.minute())
                .map(Adjustment::evidence)
                .findAny()
                .orElse(null);
    }
}
