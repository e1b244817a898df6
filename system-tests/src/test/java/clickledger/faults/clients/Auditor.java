package clickledger.faults.clients;

import clickledger.faults.history.Aftermath;
import clickledger.faults.history.Aftermath.ShardExtent;
import clickledger.faults.history.Aftermath.Statement;
import clickledger.faults.history.Figures;
import clickledger.faults.history.ModelCalendar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fetches the seals, the invoices and the raw archive through the API, as {@code docs/audit.md} describes. */
public final class Auditor {
    private final Supplier<Endpoint> anyNode;
    private final ModelCalendar billing;
    private final Path folder;

    Auditor(Supplier<Endpoint> anyNode, ModelCalendar billing, Path folder) {
        this.anyNode = anyNode;
        this.billing = billing;
        this.folder = folder;
    }

    public static String sha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    Aftermath collect(long settledNs, List<LocalDate> sealed) throws IOException, SQLException {
        JsonNode cuts = JsonMapper.shared().readTree(seal(sealed.getLast())).required("click_shards");
        Map<LocalDate, Map<String, String>> wrongFiles = new TreeMap<>();
        for (LocalDate period : sealed) {
            wrongFiles.put(period, copyArchive(period));
        }
        try (RawArchive archive = new RawArchive(folder)) {
            List<ShardExtent> extents = new ArrayList<>();
            for (int shard = 0; shard < cuts.size(); shard++) {
                extents.add(archive.extent(
                        shard, firstPosition(shard, cuts.get(shard)), Watcher.number(cuts.get(shard), "cut_position")));
            }
            List<Statement> statements = new ArrayList<>();
            for (LocalDate period : sealed) {
                List<JsonNode> invoices = list("/v1/periods/" + period + "/invoices", "invoices");
                statements.add(new Statement(
                        period,
                        sha256(seal(period)),
                        invoices.stream()
                                .map(invoice -> Watcher.number(invoice, "number"))
                                .toList(),
                        invoices.stream().map(Watcher::figures).reduce(Figures.ZERO, Figures::plus),
                        archive.billedToOthers(billing, period),
                        wrongFiles.get(period)));
            }
            return new Aftermath(settledNs, archive.recordedRows(), extents, statements);
        }
    }

    private Map<String, String> copyArchive(LocalDate period) throws IOException {
        int shards = JsonMapper.shared()
                .readTree(seal(period))
                .required("click_shards")
                .size();
        Map<String, String> wrongFiles = new TreeMap<>();
        for (int shard = 0; shard < shards; shard++) {
            String name = "click-" + shard;

            for (JsonNode listed : list("/v1/periods/" + period + "/archive/" + name, "files")) {
                String fileName = listed.required("name").asString();
                // An inherited file is kept once, with the shard that stored it.
                Path file = Files.createDirectories(folder.resolve(fileName.replaceFirst(".*?(click-\\d+)-.*", "$1")))
                        .resolve(fileName);
                if (!Files.exists(file)) {
                    Files.write(file, download("/v1/archive/" + name + "/" + file.getFileName()));
                }
                String hash = sha256(Files.readAllBytes(file));
                if (!hash.equals(listed.required("sha256").asString())) {
                    wrongFiles.put(file.getFileName().toString(), hash);
                }
            }
        }
        return wrongFiles;
    }

    private byte[] seal(LocalDate period) {
        return download("/v1/periods/" + period + "/seal");
    }

    private byte[] download(String path) {
        return RecoveryWait.answer(path, () -> anyNode.get().download(path));
    }

    private List<JsonNode> list(String path, String field) {
        return Endpoint.items(RecoveryWait.answer(path, () -> anyNode.get().pages(path)), field);
    }

    private static long firstPosition(int shard, JsonNode cut) {
        return cut.path("hand_overs")
                .valueStream()
                .filter(birth -> Watcher.number(birth, "child") == shard)
                .mapToLong(birth -> Watcher.number(birth, "position"))
                .findAny()
                .orElse(0);
    }
}
