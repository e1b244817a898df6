package clickledger.cli.audit;

import clickledger.cli.api.Progress;
import clickledger.cli.audit.ArchiveFetcher.Listed;
import clickledger.client.ClickLedgerClient;
import clickledger.recount.audit.WorkFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Copies the archive files of the days that are not sealed yet, and adds to those of an earlier run. */
record OpenExporter(ClickLedgerClient client, Progress progress) {
    /** The folder has every row that was received from {@code from} until {@code completeThrough}. */
    record Exported(Instant from, Instant completeThrough, int files, int newFiles) {}

    Exported exportTo(Path folder, @Nullable LocalDate firstPeriod) throws IOException {
        List<JsonNode> pages = client.pages(
                        "/v1/archive?limit=10000" + (firstPeriod == null ? "" : "&period=" + firstPeriod))
                .toList();
        ArchiveFetcher fetcher = new ArchiveFetcher(client);
        Set<String> names = new HashSet<>();
        List<SideBySide.Part> downloads = new ArrayList<>();
        try (WorkFolder work = new WorkFolder(folder.resolve(".unfinished"), folder)) {
            for (JsonNode page : pages) {
                for (JsonNode entry : page.required("files")) {
                    Listed file = Listed.of(page.required("shard").stringValue(), entry);
                    Path target = folder.resolve(file.name().startsWith("attempts") ? "attempts" : "verdicts")
                            .resolve(file.name());
                    // A new shard lists the files that it has inherited too.
                    if (names.add(file.name())
                            && target.toFile().length()
                                    != entry.required("size_bytes").longValue()) {
                        downloads.add(() -> {
                            WorkFolder.install(Files.write(work.draft(), fetcher.download(file)), target);
                            progress.add(1);
                        });
                    }
                }
            }
            progress.expect(downloads.size());
            SideBySide.run(downloads);
        }
        return new Exported(
                timeOf(pages.getFirst(), "from"),
                Collections.min(pages.stream()
                        .map(page -> timeOf(page, "archived_through"))
                        .toList()),
                names.size(),
                downloads.size());
    }

    private static Instant timeOf(JsonNode page, String field) {
        return Instant.parse(page.required(field).stringValue());
    }
}
