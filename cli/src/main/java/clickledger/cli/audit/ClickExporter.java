package clickledger.cli.audit;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import clickledger.cli.audit.ArchiveFetcher.Listed;
import clickledger.client.ClickLedgerClient;
import clickledger.core.replica.ShardId;
import clickledger.recount.ClickChanges;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import clickledger.recount.audit.ClickExport;
import clickledger.recount.audit.SealedPeriod;
import clickledger.recount.audit.WorkFolder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a sealed period's clicks with their status. The period's folder appears whole, or not at all. */
final class ClickExporter {
    /** @param written false if the folder was there already */
    record Exported(
            LocalDate period, Path folder, boolean written, long clicks, BigInteger costMicros, String sealHash) {}

    // Readers of Parquet folders pass over names that start with an underscore.
    private static final String SEAL = "_seal.json";
    private static final String CHECKSUMS = "_SHA256SUMS";

    private final ClickLedgerClient client;
    private final ArchiveFetcher fetcher;
    private final LocalDate period;
    private final Limits limits;
    private final Consumer<ShardId> onExported;

    ClickExporter(ClickLedgerClient client, LocalDate period, Limits limits, Consumer<ShardId> onExported) {
        this.client = client;
        this.fetcher = new ArchiveFetcher(client);
        this.period = period;
        this.limits = limits;
        this.onExported = onExported;
    }

    Exported exportTo(Path warehouse) throws IOException {
        byte[] document = Exporter.fetchSeal(client, period);
        SealedPeriod seal = SealedPeriod.parse(document);
        Path folder = warehouse.resolve("billing_period=" + period);
        try (WorkFolder work = new WorkFolder(warehouse.resolve(".unfinished-" + period), folder)) {
            boolean isNew = !Files.exists(folder);
            if (isNew) {
                Path draft = limits.byAnyPlan(within -> write(seal, within, work));
                Files.write(draft.resolve(SEAL), document);
                Files.writeString(draft.resolve(CHECKSUMS), checksumsOf(draft));
                for (Path file : filesIn(draft)) {
                    WorkFolder.sync(file);
                }
                WorkFolder.sync(draft);
                Files.move(draft, folder, ATOMIC_MOVE);
                WorkFolder.sync(warehouse);
            } else {
                requireWhole(folder, document);
            }
            return new Exported(period, folder, isNew, seal.clicks(), seal.costMicros(), Hashing.of(document));
        }
    }

    /** Working files have no suffix, so that no reader's pattern finds them. */
    private Path write(SealedPeriod seal, Limits within, WorkFolder work) throws IOException {
        try (ClickExport export = new ClickExport(seal, within, work.draft())) {
            for (int index = 0; index < seal.clickShards().size(); index++) {
                Path archive = Files.createDirectory(work.draft());
                export.add(index, fetch(ShardId.click(index), archive), archive::resolve);
                Scratch.delete(archive);
                onExported.accept(ShardId.click(index));
            }
            ClickChanges.Written written = export.finish();
            Path draft = work.newFolder();
            for (int part = 0; part < written.files().size(); part++) {
                Files.move(
                        written.files().get(part),
                        draft.resolve(String.format(Locale.ROOT, "part-%05d.parquet", part)));
            }
            return draft;
        }
    }

    /** Names each file by its hash, and gives the hashes by name. */
    private Map<String, String> fetch(ShardId shard, Path folder) throws IOException {
        List<Listed> files = fetcher.filesOf("/v1/periods/" + period, shard);
        SideBySide.run(files.stream()
                .<SideBySide.Part>map(file -> () -> Files.write(folder.resolve(file.sha256()), fetcher.download(file)))
                .toList());
        return files.stream().collect(Collectors.toMap(Listed::name, Listed::sha256));
    }

    private static void requireWhole(Path folder, byte[] seal) throws IOException {
        if (!Files.isRegularFile(folder.resolve(CHECKSUMS))
                || !Files.readString(folder.resolve(CHECKSUMS)).equals(checksumsOf(folder))) {
            throw new IOException(
                    folder + " doesn't hold just the files that an export wrote; move it away, and export again");
        }
        if (!Hashing.of(folder.resolve(SEAL)).equals(Hashing.of(seal))) {
            throw new IOException(folder + " holds the clicks of another seal; move it away, and export again");
        }
    }

    private static String checksumsOf(Path folder) throws IOException {
        SortedMap<String, String> hashes = new TreeMap<>();
        for (Path file : filesIn(folder)) {
            hashes.put(file.getFileName().toString(), Hashing.of(file));
        }
        hashes.remove(CHECKSUMS);
        return Hashing.list(hashes);
    }

    /** Hidden ones are a file manager's or a reader's own. */
    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(Files::isRegularFile)
                    .filter(file -> !file.getFileName().toString().startsWith("."))
                    .toList();
        }
    }
}
