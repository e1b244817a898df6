package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.core.model.ClickIds;
import clickledger.server.http.ColumnNames;
import clickledger.server.http.Values;
import clickledger.server.ingest.StrayField;
import clickledger.server.ingest.StrayValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Files of verdicts, to send or to retract. A plain list of click ids is enough; the rest has defaults. */
public final class VerdictFiles {
    static final List<String> REQUIRED_COLUMNS = List.of("click_id");
    static final List<String> OPTIONAL_COLUMNS = List.of(
            "verdict_id", "action", "reason", "public_reason", "event_time", "advertiser_id", "received_at", "status");

    /** The {@link ColumnNames#key keys} of what else a file of clicks, a listing or a revision's causes say of a click. */
    private static final Set<String> OF_A_CLICK = Set.of("adid", "costmicros", "costdelta", "currency", "source");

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
    private final Map<Path, VerdictIds> ids = new HashMap<>();

    public VerdictFiles(List<Path> files, Defaults defaults) {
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

    VerdictRow read(InputRow row, Path file, Verdict.Action action) {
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
        refuseStrays(row, action);
        Verdict verdict = new Verdict(
                ownId != null ? ownId : idsOf(file).of(advertiserId, eventTime),
                clickId,
                action,
                reason != null ? reason : defaults.reason(),
                eventTime,
                advertiserId,
                publicReason != null ? publicReason : defaults.publicReason());
        return new VerdictRow(verdict, ownId != null ? null : idsOf(file), isListedDuplicate(row));
    }

    /** As the API does. But a row that is a copy of its click has the click's fields, which then neither narrow nor price the void. */
    private static void refuseStrays(InputRow row, Verdict.Action action) {
        // That column is read only to spot a listing's duplicates, so its other values are a stray's.
        List<String> names = Stream.concat(
                        row.strays().stream(), Stream.of("status").filter(row.cells()::containsKey))
                .toList();
        boolean copiesClick = row.cells().containsKey("event_time")
                && (row.cells().containsKey("received_at")
                        || names.stream().map(ColumnNames::key).anyMatch("adid"::equals));
        Set<StrayValue> said = names.stream().flatMap(row::meaningsOf).collect(Collectors.toSet());
        for (String name : names) {
            StrayField stray =
                    copiesClick && OF_A_CLICK.contains(ColumnNames.key(name)) ? StrayField.NOTE : StrayField.of(name);
            if (stray.spoilsVerdict(row.cells()::containsKey)) {
                throw new BadRow(stray.refusal(name));
            }
            if (action == Verdict.Action.VOID
                    && row.meaningsOf(name).anyMatch(meaning -> meaning.contradictsAVoid(said))) {
                throw new BadRow(StrayValue.refusalOfVoid(name, row.text(name)));
            }
        }
    }

    private VerdictIds idsOf(Path file) {
        String stem = defaults.verdictId();
        return ids.computeIfAbsent(file, _ -> stem == null ? VerdictIds.ofFile(file) : VerdictIds.named(stem));
    }

    private static boolean isListedDuplicate(InputRow row) {
        Cell status = row.cells().get("status");
        return status != null
                && status.text().equals("duplicate")
                && row.cells().containsKey("received_at");
    }
}
