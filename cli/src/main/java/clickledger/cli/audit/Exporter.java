package clickledger.cli.audit;

import clickledger.cli.api.Output;
import clickledger.cli.api.Progress;
import clickledger.cli.audit.SideBySide.Part;
import clickledger.cli.billing.ColumnPages;
import clickledger.cli.billing.QueryString;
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
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Fetches a sealed period through the HTTP API, a few shards at a time. */
final class Exporter {
    /** The last two count the archive's files: those that were at hand, and the size of the others. */
    record Exported(LocalDate period, String sealHash, int files, long reusedFiles, long fetchedBytes) {}

    private final ClickLedgerClient client;
    private final LocalDate period;
    private final String periodPath;
    private final Output output;
    private final Map<String, Object> turns = new ConcurrentHashMap<>();
    private final LongAdder reusedFiles = new LongAdder();
    private final LongAdder fetchedBytes = new LongAdder();

    Exporter(ClickLedgerClient client, LocalDate period, Output output) {
        this.client = client;
        this.period = period;
        this.periodPath = "/v1/periods/" + period;
        this.output = output;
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
            Progress rows = output.progressOf("rows of the ledger");
            Progress files = output.progressOf("files of the archive");
            List<Part> parts = new ArrayList<>();
            for (int i = 0; i < seal.ledgerShards().size(); i++) {
                parts.addAll(tablesOf(i, Table.ofLedgerShards(), seal, writer, rows::add));
            }
            parts.addAll(creditsOf(seal, writer, rows::add));
            for (int i = 0; i < seal.clickShards().size(); i++) {
                parts.addAll(archiveOf(ShardId.click(i), folder, files));
            }
            SideBySide.run(parts);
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
            Progress rows = output.progressOf("entries");
            List<Part> counts = new ArrayList<>();
            List<Part> parts = new ArrayList<>();
            for (int i = 0; i < seal.ledgerShards().size(); i++) {
                PeriodEntries entries = new PeriodEntries(client, period, ShardId.ledger(i));
                BigInteger sealedMicros = seal.ledgerShards().get(i).costMicros();
                counts.add(() -> rows.expect(entries.readPublishes()));
                parts.add(() -> entries.write(sealedMicros, writer, rows));
            }
            for (int i = 0; i < seal.ledgerShards().size(); i++) {
                parts.addAll(tablesOf(i, List.of(Table.INVOICES, Table.LINES), seal, writer, _ -> {}));
            }
            parts.addAll(creditsOf(seal, writer, _ -> {}));
            SideBySide.run(counts);
            SideBySide.run(parts);
            folder.dropOtherParts(PeriodEntries.PREFIX);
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

    static ColumnPages pagesOf(ClickLedgerClient client, LocalDate period, ShardId shard, Table table) {
        return ColumnPages.of(
                client,
                QueryString.of(
                        "/v1/periods/%s/ledger/%s/%s/columns", period.toString(), shard.toString(), table.label()));
    }

    /** Those of a ledger shard, and its tables of campaigns. */
    private List<Part> tablesOf(
            int shard, List<Table> tables, SealedPeriod seal, ExportWriter writer, LongConsumer rows) {
        return Stream.concat(
                        tables.stream(), Table.ofBudgets(seal.ledgerShards().get(shard)).stream())
                .<Part>map(table -> () -> exportTable(ShardId.ledger(shard), table, writer, rows))
                .toList();
    }

    private List<Part> creditsOf(SealedPeriod seal, ExportWriter writer, LongConsumer rows) {
        return seal.credits() == null
                ? List.of()
                : List.of(() -> exportTable(ShardId.CONTROL, Table.CREDITS, writer, rows));
    }

    private void exportTable(ShardId shard, Table table, ExportWriter writer, LongConsumer rows) throws IOException {
        try (ColumnPages pages = pagesOf(client, period, shard, table)) {
            writer.addTable(shard.index(), table, new TablePages(pages, rows, (_, _) -> {}));
        }
    }

    private List<Part> archiveOf(ShardId shard, ExportFolder folder, Progress progress) {
        List<ArchiveFetcher.Listed> files = new ArchiveFetcher(client).filesOf(periodPath, shard);
        progress.expect(files.size());
        return files.stream()
                .<Part>map(file -> () -> {
                    exportFile(file, folder);
                    progress.add(1);
                })
                .toList();
    }

    private void exportFile(ArchiveFetcher.Listed file, ExportFolder folder) throws IOException {
        String name = file.shard() + "/" + file.name();
        // Shards that have inherited a file may come to it at the same time.
        synchronized (turns.computeIfAbsent(file.sha256(), _ -> new Object())) {
            if (folder.reuse(name, file.sha256())) {
                reusedFiles.increment();
            } else {
                byte[] content = new ArchiveFetcher(client).download(file);
                fetchedBytes.add(content.length);
                folder.add(name, content, file.sha256());
            }
        }
    }
}
