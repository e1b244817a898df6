package clickledger.sealing;

import static clickledger.support.Command.clickledger;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.support.Command;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A copy of an export for a test to change. Its list of checksums is always made to match. */
record ForgedExport(Path folder) {
    static ForgedExport copy(Path export, Path folder) throws IOException {
        for (Path file : files(export)) {
            Path copy = folder.resolve(export.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
        return new ForgedExport(folder);
    }

    static List<Path> files(Path export) throws IOException {
        try (Stream<Path> paths = Files.walk(export)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    interface FooterChange {
        /** It may add to {@code before}, which is the file up to its footer. */
        void apply(FileMetaData footer, ByteArrayOutputStream before) throws IOException;
    }

    static void changeFooter(Path file, FooterChange change) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int trailerAt = bytes.length - 8;
        int footerAt = trailerAt
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(trailerAt);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerAt, trailerAt - footerAt));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, footerAt);
        change.apply(footer, out);
        int newFooterAt = out.size();
        Util.writeFileMetaData(footer, out);
        out.write(ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size() - newFooterAt)
                .put(bytes, 0, 4)
                .array());
        Files.write(file, out.toByteArray());
    }

    /** Makes it what 0.2.0 would have sealed and exported. */
    ForgedExport asFormat1() throws IOException {
        changeSeal(seal -> {
            seal.put("format", 1).remove(List.of("rules_version", "series", "gaps"));
            seal.get("click_shards")
                    .forEach(shard -> ((ObjectNode) shard)
                            .remove(List.of("rows_digest_from", "rows_digest", "carried", "sources")));
            seal.get("ledger_shards")
                    .forEach(shard -> ((ObjectNode) shard).remove(List.of("invoices_root", "evidence_sha256")));
        });
        for (Path file : named("sources-")) {
            Files.delete(file);
        }
        return change("invoices-", "ALTER TABLE t DROP salt; ALTER TABLE t DROP series");
    }

    /** Runs SQL on each Parquet file whose name starts so, as the table {@code t}. */
    ForgedExport change(String prefix, String sql) throws IOException {
        for (Path file : named(prefix)) {
            try (Database database = new Database(new Limits(1, 1 << 28, 0), folder.resolveSibling("spill"))) {
                database.execute("CREATE TABLE t AS FROM '%1$s'; %2$s; COPY t TO '%1$s' (WRITE_BLOOM_FILTER false)"
                        .formatted(file, sql));
            }
        }
        return this;
    }

    ForgedExport changeSeal(Consumer<ObjectNode> change) throws IOException {
        ObjectNode seal = (ObjectNode) JsonMapper.shared().readTree(folder.resolve("seal.json"));
        change.accept(seal);
        Files.writeString(folder.resolve("seal.json"), seal + "\n");
        return this;
    }

    /** Makes the seal vouch for the archive files as they are now, as a cluster with a rewritten archive would. */
    ForgedExport resealArchive() throws IOException {
        SortedMap<String, String> all = hashes();
        return changeSeal(seal -> {
            for (int shard = 0; shard < seal.get("click_shards").size(); shard++) {
                String prefix = "click-" + shard + "/";
                SortedMap<String, String> own = new TreeMap<>();
                all.subMap(prefix, prefix + "~")
                        .forEach((name, hash) -> own.put(name.substring(prefix.length()), hash));
                ObjectNode sealed = (ObjectNode) seal.get("click_shards").get(shard);
                for (JsonNode carried : Stream.concat(
                                sealed.path("carried").valueStream(),
                                sealed.path("sources").valueStream())
                        .toList()) {
                    String name = carried.get("name").asString();
                    ((ObjectNode) carried)
                            .put("sha256", own.remove(name))
                            .put(
                                    "rows",
                                    Long.parseLong(sql("SELECT count(*) FROM '" + prefix + name + "'")
                                            .getFirst()));
                }
                sealed.put("files_sha256", Hashing.of(Hashing.list(own)));
            }
        });
    }

    List<Path> named(String prefix) throws IOException {
        return files(folder).stream()
                .filter(file -> file.getFileName().toString().startsWith(prefix))
                .toList();
    }

    /** Runs SQL as if in the export's folder, and gives the values of its last statement. */
    List<String> sql(String script) {
        List<String> values = new ArrayList<>();
        try (Database database = new Database(new Limits(1, 1 << 28, 1 << 28), folder.resolveSibling("spill"))) {
            database.query("SET file_search_path = '" + folder + "';" + script, row -> {
                for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                    values.add(row.getString(column));
                }
            });
        }
        return values;
    }

    /** The clicks and their cost, by the SQL of docs/audit.md. */
    List<Long> totalByTheManual() throws IOException {
        return sql(scriptOf("audit.md")).stream().map(Long::valueOf).toList();
    }

    /** Runs a query of the tables that the manual's script makes. */
    List<String> afterTheManuals(String query) throws IOException {
        return sql(scriptOf("audit.md") + ";" + query);
    }

    /** The SQL of a page of the manual. */
    static String scriptOf(String page) throws IOException {
        return Files.readString(Path.of("../docs", page)).replaceAll("(?s).*```sql(.*?)```.*", "$1");
    }

    /** With the hash of its seal as the trusted one, and after these other arguments. */
    Command verify(Object... before) throws IOException {
        Files.writeString(folder.resolve("SHA256SUMS"), Hashing.list(hashes()));
        return clickledger(
                "verify --seal-hash " + Hashing.of(folder.resolve("seal.json")),
                Stream.concat(Stream.of(before), Stream.of(folder)).toArray());
    }

    private SortedMap<String, String> hashes() throws IOException {
        SortedMap<String, String> hashes = new TreeMap<>();
        files(folder).forEach(file -> hashes.put(folder.relativize(file).toString(), Hashing.of(file)));
        hashes.remove("SHA256SUMS");
        return hashes;
    }
}
