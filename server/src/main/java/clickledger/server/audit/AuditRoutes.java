package clickledger.server.audit;

import clickledger.blocks.ColumnPage;
import clickledger.cluster.machine.NodeThreads;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.core.sealing.SealDocument;
import clickledger.core.tokens.Role;
import clickledger.recount.audit.Table;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that an auditor needs of a sealed period. {@code clickledger export} reads these. */
public final class AuditRoutes {
    private static final String PARQUET = "application/vnd.apache.parquet";

    /** The carried files are listed first, as if they were a segment. */
    private static final long CARRIED = -1;

    private static final int FORMATTING_THREADS = 2;
    private static final int MAX_WAITING_PAGES = 64;

    private final ThreadPoolExecutor formatting = NodeThreads.own(new ThreadPoolExecutor(
            FORMATTING_THREADS,
            FORMATTING_THREADS,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_WAITING_PAGES),
            Thread.ofPlatform().name("export-", 0).daemon().factory(),
            (_, _) -> {
                throw new Refusal(Refusal.Code.OVERLOADED, "too many pages are being exported; ask again soon");
            }));
    private final NodeServices node;
    private final SealCache seals;

    record ArchiveFileView(String name, long sizeBytes, String sha256) {
        static ArchiveFileView of(ArchiveFile file) {
            return new ArchiveFileView(file.ref().name(), file.ref().sizeBytes(), file.sha256());
        }
    }

    record ArchiveFileList(
            List<ArchiveFileView> files, @Nullable String nextCursor) {}

    /** Every value is text, so that no reader rounds it. */
    record TableRows(
            List<String> columns,
            List<List<String>> rows,
            @Nullable String nextCursor) {}

    /** {@code skip} counts the files of that segment that were listed already. */
    record FileCursor(long segment, int skip) {}

    public AuditRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
        formatting.allowCoreThreadTimeOut(true);
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/periods/{period}/seal", "The seal, as the bytes whose SHA-256 is seal_hash")
                        .allow(Role.FINANCE)
                        .to(Json.CONTENT_TYPE, this::seal),
                Route.get(
                                "/v1/periods/{period}/archive/{shard}",
                                "The files of one click shard that the recount read, and those that it wrote")
                        .audited()
                        .allow(Role.FINANCE)
                        .paged()
                        .json(ArchiveFileList.class, this::files),
                new OpenArchiveRoute(node, seals).route(),
                Route.get("/v1/archive/{shard}/{name}", "One Parquet file of a click shard's archive")
                        .audited()
                        .allow(Role.FRAUD, Role.FINANCE)
                        .query(Parameter.optional(
                                "copy", "Which replica's copy to send: 0 (the default), 1 and so on."))
                        .to(PARQUET, this::file),
                Route.get(
                                "/v1/periods/{period}/ledger/{shard}/{table}",
                                "One ledger shard's entries, publishes, adjustments, invoices, lines or tables of campaigns of a sealed period, or control-0's credits")
                        .audited()
                        .allow(Role.FINANCE)
                        .paged()
                        .json(TableRows.class, this::asText),
                Route.get("/v1/periods/{period}/ledger/{shard}/{table}/columns", "The same as columns, for the command")
                        .audited()
                        .allow(Role.FINANCE)
                        .query(Parameter.CURSOR)
                        .to(
                                ColumnPage.CONTENT_TYPE,
                                call -> read(call, Call.MAX_LIMIT).thenApply(Reply::columns)));
    }

    private CompletableFuture<Reply> seal(Call call) {
        return seals.of(call.period("period"))
                .thenApply(seal -> Reply.of(200, Json.CONTENT_TYPE, SealDocument.bytes(node.spec(), seal)));
    }

    private CompletableFuture<ArchiveFileList> files(Call call) {
        ShardId shard = shard(call, ShardId.Kind.CLICK);
        FileCursor given = call.cursor(FileCursor.class);
        FileCursor from = given == null ? new FileCursor(CARRIED, 0) : given;
        int limit = call.limit();
        return seals.of(call.period("period")).thenCompose(seal -> {
            Seal.ArchiveCut cut = seal.archives()
                    .get(node.shardNamed(shard.toString(), seal.archives().shards(ShardId.Kind.CLICK)));
            List<ArchiveFileView> carried = from.segment() == CARRIED ? carried(cut, from.skip()) : List.of();
            if (carried.size() > limit) {
                return CompletableFuture.completedFuture(new ArchiveFileList(
                        carried.subList(0, limit), Cursors.encode(new FileCursor(CARRIED, from.skip() + limit))));
            }
            // What lies before and between the ranges may be years of segments.
            OptionalLong next = Stream.concat(cut.attempts().stream(), cut.verdicts().stream())
                    .filter(range -> range.last() >= from.segment())
                    .mapToLong(range -> Math.max(range.first(), from.segment()))
                    .min();
            return next.isEmpty()
                    ? CompletableFuture.completedFuture(new ArchiveFileList(carried, null))
                    : node.ask(shard, new ReadManifest(Long.MIN_VALUE, seal.cutMs(), next.getAsLong()))
                            .thenApply(manifest -> page(carried, manifest, cut, from, limit));
        });
    }

    private static List<ArchiveFileView> carried(Seal.ArchiveCut cut, int skip) {
        return cut.keptFiles().stream()
                .skip(Math.max(0, skip))
                .map(file -> new ArchiveFileView(file.ref().name(), file.ref().sizeBytes(), file.sha256()))
                .toList();
    }

    private static ArchiveFileList page(
            List<ArchiveFileView> first, ArchiveManifest manifest, Seal.ArchiveCut cut, FileCursor from, int limit) {
        List<ArchiveFileView> page = new ArrayList<>(first);
        for (ArchivedSegment segment : manifest.segments()) {
            List<ArchiveFile> read = segment.files().stream()
                    .filter(file -> (file.equals(segment.attempts()) ? cut.attempts() : cut.verdicts())
                            .stream().anyMatch(range -> range.holds(segment.number())))
                    .toList();
            for (int i = segment.number() == from.segment() ? Math.max(0, from.skip()) : 0; i < read.size(); i++) {
                if (page.size() == limit) {
                    return new ArchiveFileList(page, Cursors.encode(new FileCursor(segment.number(), i)));
                }
                page.add(ArchiveFileView.of(read.get(i)));
            }
        }
        return new ArchiveFileList(
                page,
                manifest.more()
                        ? Cursors.encode(
                                new FileCursor(manifest.segments().getLast().number() + 1, 0))
                        : null);
    }

    private CompletableFuture<Reply> file(Call call) {
        ShardId shard = shard(call, ShardId.Kind.CLICK);
        String name = call.text("name");
        String copy = call.optionalText("copy");
        if (copy != null && !copy.matches("[0-9]{1,3}")) {
            throw new Refusal(Refusal.Code.INVALID, "copy must be a whole number from 0 to 999");
        }
        ArchiveDownload download = new ArchiveDownload(node.shards(), shard, name);
        Reply.Chunks pieces =
                () -> download.next().thenApply(piece -> Optional.of(piece).filter(bytes -> bytes.length > 0));
        // The first piece is read before the status is sent, so that a missing file is a 404.
        return download.first(copy == null ? 0 : Integer.parseInt(copy))
                .thenApply(start -> new Reply(200, PARQUET, Map.of(), start, pieces));
    }

    private CompletableFuture<TableRows> asText(Call call) {
        Table table = tableOf(call);
        return read(call, call.limit()).thenApply(bytes -> {
            ColumnPage page = new ColumnPage(bytes);
            return new TableRows(table.columns(), AuditTables.asText(table, page), page.nextCursor());
        });
    }

    private static Table tableOf(Call call) {
        String label = call.text("table");
        return Arrays.stream(Table.values())
                .filter(known -> known.label().equals(label))
                .findAny()
                .orElseThrow(() -> new Refusal(Refusal.Code.NOT_FOUND, "an export has no such table"));
    }

    private CompletableFuture<byte[]> read(Call call, int limit) {
        Table table = tableOf(call);
        ShardId shard = table == Table.CREDITS
                ? node.shardNamed(call.text("shard"), List.of(ShardId.CONTROL))
                : shard(call, ShardId.Kind.LEDGER);
        Page page = new Page(limit, call.optionalText("cursor"));
        return seals.of(call.period("period"))
                .thenCompose(seal ->
                        new AuditTables(node.forCall(call), call.caller(), seal, shard, formatting).read(table, page));
    }

    private ShardId shard(Call call, ShardId.Kind kind) {
        return node.shardNamed(call.text("shard"), node.shardMap().shards(kind));
    }
}
