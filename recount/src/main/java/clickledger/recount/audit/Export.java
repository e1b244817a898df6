package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.SegmentFiles;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An exported period whose files are exactly those of its list of checksums, and have names that its seal allows. */
final class Export {
    static final String SEAL = "seal.json";
    static final String CHECKSUMS = "SHA256SUMS";
    static final Pattern NAME = Pattern.compile("(?:[\\w-]+/)?[\\w-]+\\.\\w+");

    private static final Pattern CHECKSUM = Pattern.compile("([0-9a-f]{64})  (" + NAME.pattern() + ")");

    private final Function<String, Path> locate;
    private final SortedMap<String, String> hashes = new TreeMap<>();
    private final SealedPeriod seal;

    Export(Path folder, int threads) throws IOException {
        this.locate = folder::resolve;
        readChecksums(folder);
        checkHashes(threads);
        firstFile(folder, name -> !hashes.containsKey(name)).ifPresent(name -> {
            throw new BrokenArchiveException(name, "is not listed in " + CHECKSUMS);
        });
        if (!hashes.containsKey(SEAL)) {
            throw new BrokenArchiveException(SEAL, "is missing");
        }
        seal = sealOf(folder);
        if (under("empty/").isEmpty() && !under("ledger/").isEmpty()) {
            throw new IOException(
                    folder + " is an export of the ledger only. Its files match " + CHECKSUMS
                            + ", but it has no clicks to recount; export the period without --ledger-only, into another folder");
        }
        checkNames();
    }

    private Export(SealedPeriod seal, Map<String, String> hashes, Function<String, Path> byHash) {
        this.seal = seal;
        this.hashes.putAll(hashes);
        this.locate = name -> byHash.apply(Objects.requireNonNull(hashes.get(name), name));
    }

    /** Just one click shard's files, which the caller has found to have these hashes. */
    static Export ofClickShard(
            SealedPeriod seal, int shard, Map<String, String> hashes, Function<String, Path> byHash) {
        Map<String, String> inFolder = new HashMap<>();
        hashes.forEach((name, hash) -> inFolder.put(clickFolder(shard) + name, hash));
        return new Export(seal, inFolder, byHash);
    }

    /** Checks nothing else of the export. */
    static SealedPeriod sealOf(Path folder) throws IOException {
        return SealedPeriod.parse(Files.readAllBytes(folder.resolve(SEAL)));
    }

    /** Looks through every file but the list of checksums. A reader's patterns follow links, so this does too. */
    static Optional<String> firstFile(Path folder, Predicate<String> wanted) throws IOException {
        try (Stream<Path> paths = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            return paths.filter(path -> !Files.isDirectory(path))
                    .map(path -> folder.relativize(path).toString())
                    .filter(name -> !name.equals(CHECKSUMS) && wanted.test(name))
                    .findFirst();
        }
    }

    static String emptyFile(SegmentFiles.Kind kind) {
        return "empty/" + kind.label() + ".parquet";
    }

    static String clickFolder(int shard) {
        return "click-" + shard + "/";
    }

    static String tablePrefix(int shard, Table table) {
        return (table == Table.CREDITS ? "control-" : "ledger-") + shard + "/" + table.label() + "-";
    }

    /** Names a table's files in a message. */
    static BrokenArchiveException wrong(int shard, Table table, String problem) {
        return new BrokenArchiveException(tablePrefix(shard, table) + "*.parquet", problem);
    }

    SealedPeriod seal() {
        return seal;
    }

    String sealHash() {
        return Objects.requireNonNull(hashes.get(SEAL));
    }

    int files() {
        return hashes.size() + 1;
    }

    long sizeBytes() {
        return hashes.keySet().stream()
                .mapToLong(name -> path(name).toFile().length())
                .sum();
    }

    Path path(String name) {
        return locate.apply(name);
    }

    /** The hashes of the files whose names start with the prefix, by the rest of their names. */
    SortedMap<String, String> under(String prefix) {
        SortedMap<String, String> found = new TreeMap<>();
        hashes.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((name, hash) -> found.put(name.substring(prefix.length()), hash));
        return found;
    }

    /** The names of the files of one ledger shard's table. */
    List<String> parts(int shard, Table table) {
        String prefix = tablePrefix(shard, table);
        List<String> parts =
                under(prefix).keySet().stream().map(rest -> prefix + rest).toList();
        if (parts.isEmpty()) {
            throw wrong(shard, table, "is missing");
        }
        return parts;
    }

    /** Each table that the seal calls for, with its shard's number. */
    void forEachTable(ObjIntConsumer<Table> action) {
        for (int shard = 0; shard < seal.ledgerShards().size(); shard++) {
            for (Table table : Table.ofLedgerShards()) {
                action.accept(table, shard);
            }
            for (Table table : Table.ofBudgets(seal.ledgerShards().get(shard))) {
                action.accept(table, shard);
            }
        }
        if (seal.credits() != null) {
            action.accept(Table.CREDITS, 0);
        }
    }

    /** SQL for the rows of one ledger shard's table. */
    String table(int shard, Table table) {
        return Database.parquet(parts(shard, table).stream().map(this::path).toList());
    }

    /** The same for all ledger shards. */
    String table(Table table) {
        return Database.parquet(IntStream.range(0, seal.ledgerShards().size())
                .boxed()
                .flatMap(shard -> parts(shard, table).stream())
                .map(this::path)
                .toList());
    }

    /** The other checks cover the contents of exactly these files. */
    private void checkNames() {
        Set<String> unknown = new TreeSet<>(hashes.keySet());
        unknown.remove(SEAL);
        for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
            if (!unknown.remove(emptyFile(kind))) {
                throw new BrokenArchiveException(emptyFile(kind), "is missing");
            }
        }
        for (int shard = 0; shard < seal.clickShards().size(); shard++) {
            String prefix = clickFolder(shard);
            unknown.removeIf(name -> name.startsWith(prefix));
        }
        forEachTable((table, shard) -> {
            int numberAt = tablePrefix(shard, table).length();
            parts(shard, table).stream()
                    .filter(name -> name.substring(numberAt).matches("\\d+\\.parquet"))
                    .forEach(unknown::remove);
        });
        if (!unknown.isEmpty()) {
            throw new BrokenArchiveException(unknown.iterator().next(), "is no part of the sealed period");
        }
    }

    private void checkHashes(int threads) {
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("verify-", 0).factory())) {
            hashes.entrySet().stream()
                    .map(file -> CompletableFuture.runAsync(() -> check(file.getKey(), file.getValue()), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void readChecksums(Path folder) throws IOException {
        if (!Files.isRegularFile(path(CHECKSUMS))) {
            throw new BrokenArchiveException(CHECKSUMS, "is missing from " + folder);
        }
        String text = Files.readString(path(CHECKSUMS), ISO_8859_1);
        text.lines()
                .map(CHECKSUM::matcher)
                .filter(Matcher::matches)
                .forEach(line -> hashes.put(line.group(2), line.group(1)));
        if (!Hashing.list(hashes).equals(text)) {
            throw new BrokenArchiveException(CHECKSUMS, "is not a sorted list of hashes and names");
        }
    }

    private void check(String name, String hash) {
        if (!Files.isRegularFile(path(name))) {
            throw new BrokenArchiveException(name, "is missing, though " + CHECKSUMS + " lists it");
        }
        if (!Hashing.of(path(name)).equals(hash)) {
            throw new BrokenArchiveException(name, "doesn't have the hash that " + CHECKSUMS + " lists");
        }
    }
}
