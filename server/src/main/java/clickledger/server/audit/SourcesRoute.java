package clickledger.server.audit;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A sealed period's sums by source. It adds up the click shards' tables that the seal names, one period at a time. */
public final class SourcesRoute {
    private static final Limits LIMITS = new Limits(1, 256 << 20, 4L << 30);
    private static final int MAX_WAITING = 16;
    private static final int COPIES_TRIED = 3;

    private final ThreadPoolExecutor merging = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("export-sources").daemon().factory(),
            (_, _) -> {
                throw new Refusal(Refusal.Code.OVERLOADED, "too many tables are being exported; ask again soon");
            });
    private final NodeServices node;
    private final SealCache seals;
    private final Path scratchParent;

    public SourcesRoute(NodeServices node, Path scratchParent) {
        this.node = node;
        this.seals = new SealCache(node);
        this.scratchParent = scratchParent;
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
                .thenApplyAsync(this::download, merging)
                .thenCompose(file -> file.attachment(Csv.CONTENT_TYPE, BillingCalendar.name(period) + "-sources.csv"));
    }

    private Download download(Seal seal) {
        try (Scratch scratch = new Scratch(scratchParent)) {
            List<Path> tables = new ArrayList<>();
            for (ShardId shard : seal.archives().shards(ShardId.Kind.CLICK)) {
                List<CarriedFile> files = seal.archives().get(shard).sources();
                if (files == null) {
                    throw new Refusal(
                            Refusal.Code.NOT_FOUND,
                            "period " + BillingCalendar.name(seal.period())
                                    + " has no sums by source, since it was sealed before the upgrade to format version 3 was finished");
                }
                files.forEach(file -> tables.add(fetch(shard, file, scratch.resolve(shard.toString()))));
            }
            SourcesCsv csv = new SourcesCsv(seal, scratch.resolve("sources.csv"));
            if (!tables.isEmpty()) {
                try (Database database = new Database(LIMITS, scratch.resolve("spill"))) {
                    SourceTable.merge(tables, database, SourceTable.MAX_ROWS, csv::add);
                }
            }
            return csv.finish();
        }
    }

    private Path fetch(ShardId shard, CarriedFile file, Path target) {
        for (int copy = 0; copy < COPIES_TRIED; copy++) {
            ArchiveDownload download =
                    new ArchiveDownload(node.shards(), shard, file.ref().name());
            try (OutputStream out = Files.newOutputStream(target)) {
                for (byte[] piece = download.first(copy).join();
                        piece.length > 0;
                        piece = download.next().join()) {
                    out.write(piece);
                }
            } catch (IOException e) {
                throw new UncheckedIOException("can't write " + target, e);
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
