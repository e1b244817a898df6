package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.server.http.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends files of verdicts. A plain list of click ids is enough; the rest has defaults.
 *
 * @param verdictId for rows that have none. Without it, the file's name, so that the same file can retract its voids
 * @param retract whether to withdraw each row's void instead of giving it
 */
public record VerdictFiles(
        @Nullable String verdictId,
        @Nullable String reason,
        @Nullable String publicReason,
        boolean retract) {
    private static final int MAX_ID_CHARACTERS = 128;

    public void send(List<Path> files, FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        new Upload<>(new Verdicts(), options, output).run(files, cluster);
    }

    private final class Verdicts implements Upload.Kind<Verdict> {
        @Override
        public List<String> requiredColumns() {
            return List.of("click_id");
        }

        @Override
        public List<String> optionalColumns() {
            return List.of("verdict_id", "action", "reason", "public_reason", "event_time");
        }

        @Override
        public Verdict item(InputRow row, Path file) {
            String id = row.optionalText("verdict_id");
            String why = row.optionalText("reason");
            String publicWhy = row.optionalText("public_reason");
            return new Verdict(
                    id != null ? id : verdictId != null ? verdictId : idOf(file),
                    row.storedId("click_id"),
                    action(row.optionalText("action")),
                    why != null ? why : reason,
                    row.optionalTime("event_time"),
                    null,
                    publicWhy != null ? publicWhy : publicReason);
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Verdict verdict) {
            return client.submit(verdict);
        }

        private Verdict.Action action(@Nullable String text) {
            return switch (text == null ? "void" : text.toLowerCase(Locale.ROOT)) {
                case "void" -> retract ? Verdict.Action.RETRACT : Verdict.Action.VOID;
                case "retract" -> Verdict.Action.RETRACT;
                default ->
                    throw new BadRow("action " + Values.quote(String.valueOf(text)) + " is neither void nor retract");
            };
        }

        private static String idOf(Path file) {
            String name = String.valueOf(file.getFileName()).replaceAll("[^ -~]", "_");
            return name.substring(0, Math.min(name.length(), MAX_ID_CHARACTERS));
        }
    }
}
