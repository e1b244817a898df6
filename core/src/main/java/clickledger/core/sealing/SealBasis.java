package clickledger.core.sealing;

import static clickledger.core.replica.Futures.each;
import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.ledger.Sealing;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the shards still have the history that a seal rests on. A shard loses that only in a fork, or with most of its disks.
 * Clicks that are then stored again would be billed twice, and a ledger shard could close no later period.
 */
final class SealBasis {
    private static final long TIMEOUT_MS = 10_000;

    /** Takes the newest seal out of the chain, if it has this hash. Its period is then sealed anew. */
    @Format(value = "periods.withdraw", since = 2)
    record Withdraw(String hash) {}

    /** A shard's leader, or one of its replicas. */
    private record Asked(
            ReplicaContext context, ShardId shard, @Nullable Integer node) {
        <R> CompletableFuture<R> call(Request<R> request) {
            return node == null
                    ? context.shards().callLeader(shard, request, TIMEOUT_MS)
                    : context.shards().callReplica(node, shard, request, TIMEOUT_MS);
        }
    }

    private final ControlContext control;
    private final ReplicaContext context;
    private final BillingCalendar calendar;

    SealBasis(ControlContext control) {
        this.control = control;
        context = control.replica();
        calendar = context.spec().calendar();
    }

    /** Fails unless every shard stands behind the newest seal, and withdraws it if one has lost its part. */
    CompletableFuture<Done> requireKept(SealChain chain) {
        Seal newest = chain.last();
        return requireKept(
                chain,
                newest == null
                        ? List.of()
                        : Stream.concat(
                                        newest.archives().shards(ShardId.Kind.CLICK).stream(),
                                        newest.ledgers().shards(ShardId.Kind.LEDGER).stream())
                                .toList());
    }

    /** The same for some shards. */
    CompletableFuture<Done> requireKept(SealChain chain, List<ShardId> shards) {
        Seal newest = chain.last();
        if (newest == null || !newest.clusterId().equals(context.spec().clusterId())) {
            return completedFuture(Done.DONE);
        }
        return each(
                        shards,
                        shard -> shard.kind() == ShardId.Kind.CLICK
                                        && !newest.archives().has(shard)
                                ? completedFuture(true)
                                : confirmed(shard, asked -> keeps(asked, newest, chain)))
                .thenCompose(kept -> kept.contains(false)
                        ? withdraw(newest, shards.get(kept.indexOf(false)))
                        : completedFuture(Done.DONE));
    }

    /** Fails if the recount is of another history. A node that kept running may hold its work on that. */
    CompletableFuture<Done> requireCurrent(Recounter recounter, int period, Seal.ArchiveCut cut) {
        int node = recounter.node();
        return confirmed(recounter.shard(), asked -> hasCut(asked, period, cut)).thenApply(current -> {
            if (current) {
                return Done.DONE;
            }
            Futures.mayBeRefused(context.shards().callNode(node, new Recounting.Forget(recounter.shard()), TIMEOUT_MS));
            recounter.moveOn();
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "node " + node + " recounted other rows than the archive of " + recounter.shard() + " has");
        });
    }

    private CompletableFuture<Done> withdraw(Seal seal, ShardId loser) {
        String why = loser + " has lost the history in which " + BillingCalendar.name(seal.period()) + " was sealed";
        return control.propose(new Withdraw(seal.hash())).thenApply(withdrawn -> {
            if (withdrawn.equals(true)) {
                context.mended(
                        Derived.RECOUNT,
                        why + ", so seal " + seal.hash() + " is withdrawn and made anew. Check that day's invoices");
            }
            throw new Refusal(Refusal.Code.CONFLICT, why);
        });
    }

    /**
     * The leader's yes will do. A follower that lags says no too, as it answers without a read barrier. So a no needs a quorum, and
     * no replica that serves may say otherwise.
     */
    private CompletableFuture<Boolean> confirmed(ShardId shard, Function<Asked, CompletableFuture<Boolean>> question) {
        IntFunction<CompletableFuture<Boolean>> ask = node -> question.apply(new Asked(context, shard, node));
        return question.apply(new Asked(context, shard, null))
                .thenCompose(yes -> yes
                        ? completedFuture(true)
                        : new ReplicaPoll<>(context.shards(), shard, "history", ask).unanimousIf(false));
    }

    private CompletableFuture<Boolean> keeps(Asked asked, Seal seal, SealChain chain) {
        return asked.shard().kind() == ShardId.Kind.LEDGER
                ? asked.call(new Sealing.AskClosed(seal.period(), asked.node() == null))
                        .thenApply(Sealing.IsClosed::closed)
                : hasCut(asked, seal.period(), seal.archives().get(asked.shard()))
                        .thenCompose(hasRows -> hasRows ? hasCarried(asked, seal, chain) : completedFuture(hasRows));
    }

    /**
     * They are logged after the rows, and no other recount would write the same bytes. A shard that has the last that were logged
     * has all before them. Those may be an earlier seal's, but not of one from before format version 2, which nothing has watched.
     */
    private CompletableFuture<Boolean> hasCarried(Asked asked, Seal newest, SealChain chain) {
        for (Seal seal : chain.seals().reversed()) {
            if (!seal.archives().has(asked.shard())) {
                break;
            }
            if (!seal.equals(newest) && !(seal.statesDays() && seal.clusterId().equals(newest.clusterId()))) {
                break;
            }
            List<CarriedFile> carried = seal.archives().get(asked.shard()).keptFiles();
            if (!carried.isEmpty()) {
                List<FileRef> files = carried.stream().map(CarriedFile::ref).toList();
                return asked.call(new RecountEvidence.AskKept(seal.period(), files, asked.node() == null))
                        .thenApply(RecountEvidence.IsKept::kept);
            }
        }
        return completedFuture(true);
    }

    /** Whether the archive has as many rows before the period's cut, and the same ones in the period. */
    private CompletableFuture<Boolean> hasCut(Asked asked, int period, Seal.ArchiveCut cut) {
        Long from = cut.rowsDigestFrom();
        if (from == null) {
            return completedFuture(true);
        }
        return lastSegments(asked, calendar.startMs(period - 1), calendar.cutMs(period))
                .thenApply(segments -> {
                    long end = segments.isEmpty() ? 0 : segments.getLast().endPosition();
                    long digest = 0;
                    for (ArchivedSegment segment : segments) {
                        RowsDigest rows = segment.digest();
                        if (segment.firstPosition() >= from) {
                            if (rows == null) {
                                return end == cut.cutPosition();
                            }
                            digest += rows.attempts() + rows.verdicts();
                        }
                    }
                    return end == cut.cutPosition() && Objects.equals(digest, cut.rowsDigest());
                });
    }

    /** The segments of a range. It begins earlier if it would be empty otherwise. */
    private CompletableFuture<List<ArchivedSegment>> lastSegments(Asked asked, long fromMs, long cutMs) {
        return new ReadManifest(fromMs, cutMs).allPages(asked::call).thenCompose((ArchiveManifest manifest) -> {
            if (manifest.archivedThroughMs() < cutMs) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, asked.shard() + " is not archived up to the cut");
            }
            return manifest.segments().isEmpty() && fromMs > context.spec().createdAtMs()
                    ? lastSegments(asked, fromMs - (cutMs - fromMs), cutMs)
                    : completedFuture(manifest.segments());
        });
    }
}
