package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;

/** Makes sure that exports agree on the archive files that they share, so that none bills from a rewritten past. */
final class SharedFiles {
    private record Copy(LocalDate period, String sha256) {}

    private final Map<String, Copy> first = new HashMap<>();

    void add(Export export) {
        LocalDate period = export.seal().period();
        for (int shard = 0; shard < export.seal().clickShards().size(); shard++) {
            String folder = Export.clickFolder(shard);
            export.under(folder).forEach((name, sha256) -> {
                Copy earlier = first.putIfAbsent(ExportedArchive.stem(name), new Copy(period, sha256));
                if (earlier != null && !earlier.sha256().equals(sha256)) {
                    throw new BrokenArchiveException(
                            folder + name,
                            "of " + period + " differs from the same segment in the export of " + earlier.period());
                }
            });
        }
    }
}
