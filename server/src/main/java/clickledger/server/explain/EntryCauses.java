package clickledger.server.explain;

import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.ChangeReads.Causes;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Publish;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.server.counts.LedgerRoutes.Entry;
import clickledger.server.http.Caller;
import clickledger.server.http.Cursors;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Values;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Goes from a ledger entry, through its publish, to the clicks and verdicts that each click shard summed into it. */
record EntryCauses(NodeServices node, Caller caller, LedgerEntry entry, Set<Change.Kind> kinds, Publish publish) {
    /** Old clicks are read from Parquet files, a whole segment at a time. */
    private static final long SCAN_TIMEOUT_MS = 25_000;

    private static final Pattern ENTRY_ID = Pattern.compile("(\\d+)-(\\d+)-(\\d{1,9})-(\\d{1,9})");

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

    CompletableFuture<ExplainedEntry> page(CauseCursor from, int limit) {
        List<Integer> shards =
                IntStream.range(0, publish.sources().size()).boxed().toList();
        return Futures.each(shards, shard -> read(shard, from, limit + 1))
                .thenApplyAsync(causes -> join(causes, limit), RenderPool.EXECUTOR);
    }

    private CompletableFuture<Causes> read(int shard, CauseCursor from, int limit) {
        Publish.SourceRange range = publish.sources().get(shard);
        if (range.fromPosition() == range.endPosition()) {
            return CompletableFuture.completedFuture(new Causes(0, Amounts.ZERO, List.of()));
        }
        ChangeReads.ReadCauses request = new ChangeReads.ReadCauses(
                entry,
                kinds,
                range.fromPosition(),
                range.endPosition(),
                shard == from.shard() ? from.position() : 0,
                shard < from.shard() ? 0 : limit);
        return node.shards().callLeader(ShardId.click(shard), request, SCAN_TIMEOUT_MS);
    }

    private ExplainedEntry join(List<Causes> byShard, int limit) {
        List<Salt> salts = new ArrayList<>();
        List<Cause> causes = new ArrayList<>();
        CauseCursor next = null;
        Amounts total = Amounts.ZERO;
        for (int index = 0; index < byShard.size(); index++) {
            ShardId shard = ShardId.click(index);
            Causes found = byShard.get(index);
            Amounts sum = found.total();
            total = total.plus(sum);
            if (found.count() > 0) {
                salts.add(new Salt(shard.toString(), found.count(), sum.clicks(), sum.voided(), sum.costMicros()));
            }
            for (Change change : found.listed()) {
                if (causes.size() < limit) {
                    causes.add(Cause.of(change, shard, caller));
                } else if (next == null) {
                    next = new CauseCursor(index, change.position());
                }
            }
        }
        String evidence = evidence();
        return new ExplainedEntry(
                Entry.of(entry),
                evidence != null || total.equals(entry.delta()),
                evidence,
                salts,
                causes,
                Cursors.encode(next));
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
