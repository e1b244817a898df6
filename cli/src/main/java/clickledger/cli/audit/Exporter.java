package clickledger.cli.audit;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import clickledger.core.replica.ShardId;
import clickledger.recount.Hashing;
import clickledger.recount.audit.ExportFolder;
import clickledger.recount.audit.ExportWriter;
import clickledger.recount.audit.SealedPeriod;
import clickledger.recount.audit.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Fetches a sealed period through the HTTP API, a few shards at a time. */
final class Exporter {
    /** The last two count the archive's files: those that were at hand, and the size of the others. */
    record Exported(LocalDate period, String sealHash, int files, long reusedFiles, long fetchedBytes) {}

    private final ClickLedgerClient client;
    private final LocalDate period;
    private final String periodPath;
    private final Consumer<ShardId> onExported;
    private final Map<String, Object> turns = new ConcurrentHashMap<>();
    private final LongAdder reusedFiles = new LongAdder();
    private final LongAdder fetchedBytes = new LongAdder();

    Exporter(ClickLedgerClient client, LocalDate period, Consumer<ShardId> onExported) {
        this.client = client;
        this.period = period;
        this.periodPath = "/v1/periods/" + period;
        this.onExported = onExported;
    }

    /** Fetches no archive file of which the folder or one of the neighbouring exports has a sound copy. */
    Exported exportTo(Path path, List<Path> neighbours) throws IOException {
        byte[] document = fetchSeal(client, period);
        SealedPeriod seal = SealedPeriod.parse(document);
        if (Files.exists(path.resolve("ledger"))) {
            throw new IOException(path + " holds an export of the ledger only; give a full one a folder of its own");
        }
        try (ExportFolder folder = new ExportFolder(path, document, neighbours)) {
            ExportWriter writer = new ExportWriter(folder);
            List<Callable<ShardId>> parts = new ArrayList<>();
            for (int i = 0; i < seal.ledgerShards().size(); i++) {
                ShardId shard = ShardId.ledger(i);
                List<Table> tables =
                        withBudgets(Table.ofLedgerShards(), seal.ledgerShards().get(i));
                parts.add(() -> exportLedger(shard, tables, writer));
            }
            if (seal.credits() != null) {
                parts.add(() -> exportLedger(ShardId.CONTROL, List.of(Table.CREDITS), writer));
            }
            for (int i = 0; i < seal.clickShards().size(); i++) {
                ShardId shard = ShardId.click(i);
                parts.add(() -> exportArchive(shard, folder));
            }
            SideBySide.run(parts, onExported);
            return new Exported(
                    period, Hashing.of(document), writer.finish(seal), reusedFiles.sum(), fetchedBytes.sum());
        }
    }

    /** The entries with their ids and revisions, the invoices and the credits, but nothing of the archive. */
    Exported exportLedgerTo(Path path) throws IOException {
        byte[] document = fetchSeal(client, period);
        SealedPeriod seal = SealedPeriod.parse(document);
        if (Files.exists(path.resolve("empty"))) {
            throw new IOException(path + " holds a full export; give --ledger-only a folder of its own");
        }
        try (ExportFolder folder = new ExportFolder(path, document, List.of())) {
            ExportWriter writer = new ExportWriter(folder);
            new PeriodEntries(client, period).write(seal.ledgerShards().size(), writer);
            for (int i = 0; i < seal.ledgerShards().size(); i++) {
                onExported.accept(exportLedger(
                        ShardId.ledger(i),
                        withBudgets(
                                List.of(Table.INVOICES, Table.LINES),
                                seal.ledgerShards().get(i)),
                        writer));
            }
            if (seal.credits() != null) {
                onExported.accept(exportLedger(ShardId.CONTROL, List.of(Table.CREDITS), writer));
            }
            return new Exported(period, Hashing.of(document), folder.finish(), 0, 0);
        }
    }

    static byte[] fetchSeal(ClickLedgerClient client, LocalDate period) {
        Response document = client.request("GET", "/v1/periods/" + period + "/seal", null);
        if (document.status() != 200) {
            throw ApiException.of(document);
        }
        return document.body();
    }

    private ShardId exportLedger(ShardId shard, List<Table> tables, ExportWriter writer) throws IOException {
        for (Table table : tables) {
            Iterator<List<String>> rows = client.list(
                            periodPath + "/ledger/" + shard + "/" + table.label() + "?limit=10000", "rows")
                    .map(row -> row.valueStream().map(JsonNode::stringValue).toList())
                    .iterator();
            writer.addTable(shard.index(), table, rows);
        }
        return shard;
    }

    private static List<Table> withBudgets(List<Table> tables, SealedPeriod.LedgerShard shard) {
        return Stream.concat(tables.stream(), Table.ofBudgets(shard).stream()).toList();
    }

    private ShardId exportArchive(ShardId shard, ExportFolder folder) throws IOException {
        ArchiveFetcher fetcher = new ArchiveFetcher(client);
        for (ArchiveFetcher.Listed file : fetcher.filesOf(periodPath, shard)) {
            String name = shard + "/" + file.name();
            // Shards that have inherited a file come to it at the same time.
            synchronized (turns.computeIfAbsent(file.sha256(), _ -> new Object())) {
                if (folder.reuse(name, file.sha256())) {
                    reusedFiles.increment();
                } else {
                    byte[] content = fetcher.download(file);
                    fetchedBytes.add(content.length);
                    folder.add(name, content);
                }
            }
        }
        return shard;
    }
}
