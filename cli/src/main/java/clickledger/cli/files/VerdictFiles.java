package clickledger.cli.files;

import clickledger.blocks.ClickIds;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.server.http.Values;
import clickledger.server.ingest.UnknownFields;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Files of verdicts, to send or to retract. A plain list of click ids is enough; the rest has defaults. */
public final class VerdictFiles {
    static final List<String> REQUIRED_COLUMNS = List.of("click_id");
    static final List<String> OPTIONAL_COLUMNS = List.of(
            "verdict_id", "action", "reason", "public_reason", "event_time", "advertiser_id", "received_at", "status");

    /**
     * For rows that give none of their own.
     *
     * @param verdictId the stem of their {@link VerdictIds ids}
     */
    public record Defaults(
            @Nullable String verdictId,
            @Nullable String reason,
            @Nullable String publicReason) {}

    /** What a retraction does about the voids that other files and senders gave its click ids. */
    public enum OtherVoids {
        REPORT,
        WITHDRAW,
        LEAVE
    }

    private final List<Path> files;
    private final Defaults defaults;
    private final List<String> ignored;
    private final Map<Path, VerdictIds> ids = new HashMap<>();

    public VerdictFiles(List<Path> files, Defaults defaults, List<String> ignored) {
        this.ignored = ignored;
        this.files = files;
        this.defaults = defaults;
    }

    public void send(FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        try (VoidListings listings = new VoidListings()) {
            new Upload<>(new VerdictUpload(this, listings), options, output).run(files, cluster);
        }
    }

    /** Shows what {@link #send} would credit. */
    public void preview(FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        try (VoidListings listings = new VoidListings()) {
            new Upload<>(new VoidPreview(this, listings), options, output).run(files, cluster);
        }
    }

    public void retract(OtherVoids others, FileOptions options, ClusterOptions cluster, Output output)
            throws IOException {
        try (VoidListings listings = new VoidListings();
                LeftVoids left = new LeftVoids(others == OtherVoids.LEAVE, listings)) {
            Retraction retraction = new Retraction(this, others == OtherVoids.WITHDRAW, left, listings);
            new Upload<>(retraction, options, output).run(files, cluster);
        }
    }

    /** The name of the token, which is the author of what it sends. */
    static String senderOf(ClickLedgerClient client) {
        return client.get("/v1/whoami").required("name").asString();
    }

    static Verdict.Action actionOf(InputRow row) {
        // A bad id says more of what is wrong with a row, so it is reported first.
        row.storedId("click_id");
        String action = row.optionalText(WantedFields.ACTION);
        return switch (action == null ? "void" : action.toLowerCase(Locale.ROOT)) {
            case "void" -> Verdict.Action.VOID;
            case "retract" -> Verdict.Action.RETRACT;
            case "" ->
                throw new BadRow("action is missing; in a file that has actions, each row must say void or retract");
            default ->
                throw new BadRow("action " + Values.quote(String.valueOf(action)) + " is neither void nor retract");
        };
    }

    VerdictFileRow read(InputRow row, Path file, Verdict.Action action) {
        String clickId = row.storedId("click_id");
        // Rows share their look-ups, which ids of any length could make too large.
        if (clickId.length() > ClickIds.MAX_LENGTH) {
            throw new BadRow(
                    "click_id has " + clickId.length() + " characters; it must have 1 to " + ClickIds.MAX_LENGTH);
        }
        Instant eventTime = row.optionalTime("event_time");
        Long advertiserId = row.optionalWholeNumber("advertiser_id");
        String ownId = row.optionalText("verdict_id");
        String reason = row.optionalText("reason");
        String publicReason = row.optionalText("public_reason");
        Verdict verdict = new Verdict(
                ownId != null ? ownId : idsOf(file).of(advertiserId, eventTime),
                clickId,
                action,
                reason != null ? reason : defaults.reason(),
                eventTime,
                advertiserId,
                publicReason != null ? publicReason : defaults.publicReason());
        return new VerdictFileRow(verdict, ownId != null ? null : idsOf(file), isListedDuplicate(row));
    }

    UnknownColumns unknownColumns(UnknownFields.Item item) {
        return new UnknownColumns(item, ignored, REQUIRED_COLUMNS, OPTIONAL_COLUMNS, List.of("received_at", "status"));
    }

    private VerdictIds idsOf(Path file) {
        String stem = defaults.verdictId();
        return ids.computeIfAbsent(file, _ -> stem == null ? VerdictIds.ofFile(file) : VerdictIds.named(stem));
    }

    static boolean isListedDuplicate(InputRow row) {
        Cell status = row.cells().get("status");
        return status != null
                && status.text().equals("duplicate")
                && row.cells().containsKey("received_at");
    }
}
