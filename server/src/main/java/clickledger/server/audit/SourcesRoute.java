package clickledger.server.audit;

import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.machine.Waits;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.recount.Hashing;
import clickledger.recount.Scratch;
import clickledger.recount.SourceMerge;
import clickledger.recount.SourceTable;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** A sealed period's sums by source. It adds up the click shards' tables that the seal names. */
public final class SourcesRoute {
    private static final int MAX_READS = 16;
    private static final int COPIES_TRIED = 3;

    /** A read that writes no more may use the reserve, which is kept so that days can still be billed. */
    private static final long SMALL_READ_BYTES = 8 << 20;

    /** So all such reads together take at most a quarter of what is free. */
    private static final int SMALL_READS_IN_FREE_SPACE = 4 * MAX_READS;

    private final Semaphore reads = new Semaphore(MAX_READS);
    private final Executor threads = NodeThreads.own(NodeThreads.perTask("export-sources"));

    /** Held for all that takes memory or room on the disk, but for no wait for a replica. */
    private final Object turn = new Object();

    private final NodeServices node;
    private final SealCache seals;
    private final Path scratchParent;
    private final long reserveBytes;

    /** @param reserveBytes the free space that large reads leave to the disk */
    public SourcesRoute(NodeServices node, Path scratchParent, long reserveBytes) {
        this.node = node;
        this.seals = new SealCache(node);
        this.scratchParent = scratchParent;
        this.reserveBytes = reserveBytes;
    }

    public Route route() {
        return Route.get("/v1/periods/{period}/sources.csv", "A sealed period's sums by source and service day")
                .audited()
                .allow(Role.FRAUD, Role.FINANCE)
                .to(Csv.CONTENT_TYPE, this::sources);
    }

    private CompletableFuture<Reply> sources(Call call) {
        int period = call.period("period");
        return seals.of(period)
                .thenApplyAsync(seal -> download(call, seal), threads)
                .thenCompose(file -> file.attachment(Csv.CONTENT_TYPE, BillingCalendar.name(period) + "-sources.csv"));
    }

    private Download download(Call call, Seal seal) {
        if (!reads.tryAcquire()) {
            throw new Refusal(Refusal.Code.OVERLOADED, "too many tables are being exported; ask again soon");
        }
        try (Scratch scratch = new Scratch(scratchParent)) {
            AtomicLong writtenBytes = new AtomicLong();
            LongConsumer beforeWriting = bytes -> {
                call.requireWanted();
                long freeBytes = scratch.freeBytes();
                boolean isSmall = writtenBytes.addAndGet(bytes)
                        <= Math.min(SMALL_READ_BYTES, freeBytes / SMALL_READS_IN_FREE_SPACE);
                if (!isSmall && freeBytes - bytes < reserveBytes) {
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE, "this node has too little free disk to add up the sources");
                }
            };
            SourceMerge merge = new SourceMerge(scratch);
            for (ShardId shard : seal.archives().shards(ShardId.Kind.CLICK)) {
                for (CarriedFile file : tablesOf(seal, shard)) {
                    Path table = fetch(shard, file, scratch.resolve("table"), beforeWriting);
                    synchronized (turn) {
                        beforeWriting.accept(2 * file.ref().sizeBytes());
                        merge.add(table);
                    }
                    Files.delete(table);
                }
            }
            synchronized (turn) {
                SourcesCsv csv = new SourcesCsv(seal, scratch.resolve("sources.csv"), beforeWriting);
                merge.finish(SourceTable.MAX_ROWS, csv::add);
                return csv.finish();
            }
        } catch (IOException | UncheckedIOException e) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node can't use its working files: " + e.getMessage());
        } finally {
            reads.release();
        }
    }

    private static List<CarriedFile> tablesOf(Seal seal, ShardId shard) {
        List<CarriedFile> files = seal.archives().get(shard).sources();
        if (files == null) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "period " + BillingCalendar.name(seal.period())
                            + " has no sums by source, since it was sealed before format version 3");
        }
        return files;
    }

    private Path fetch(ShardId shard, CarriedFile file, Path target, LongConsumer beforeWriting) throws IOException {
        for (int copy = 0; copy < COPIES_TRIED; copy++) {
            ArchiveDownload download =
                    new ArchiveDownload(node.shards(), shard, file.ref().name());
            try (OutputStream out = Files.newOutputStream(target)) {
                for (byte[] piece = Waits.result(download.first(copy));
                        piece.length > 0;
                        piece = Waits.result(download.next())) {
                    beforeWriting.accept(piece.length);
                    out.write(piece);
                }
            }
            if (Hashing.of(target).equals(file.sha256())) {
                return target;
            }
        }
        throw new Refusal(
                Refusal.Code.UNAVAILABLE,
                "no replica gave a sound copy of " + file.ref().name());
    }
}
