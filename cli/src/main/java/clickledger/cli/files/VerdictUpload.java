package clickledger.cli.files;

import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.server.ingest.UnknownFields;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends each row as the verdict that it is. A row that is stored but does nothing is no success. */
final class VerdictUpload implements VerdictKind<VerdictUpload.Item> {
    /** {@code retractionsAbove} counts the earlier rows that retract its verdict. */
    record Item(
            @JsonUnwrapped VerdictFileRow row, @JsonIgnore int retractionsAbove) {}

    private final VerdictFiles files;
    private final VoidListings listings;
    private String sender = "";

    /** How often each verdict id and click id was retracted so far. */
    private final Map<List<String>, Integer> retractions = new HashMap<>();

    VerdictUpload(VerdictFiles files, VoidListings listings) {
        this.files = files;
        this.listings = listings;
    }

    @Override
    public UnknownColumns unknownColumns() {
        return files.unknownColumns(UnknownFields.Item.VOID);
    }

    @Override
    public void start(ClickLedgerClient client, Output output) {
        sender = VerdictFiles.senderOf(client);
    }

    @Override
    public Item item(InputRow input, Path file) {
        VerdictFileRow row = files.read(input, file, VerdictFiles.actionOf(input));
        Verdict verdict = row.verdict();
        if (!isVoid(verdict) && row.ids() != null) {
            throw new BadRow("a row that retracts needs the verdict_id of its void; to withdraw what this file has"
                    + " voided, send those rows with --retract");
        }
        if (isVoid(verdict)
                && row.isListedDuplicate()
                && (verdict.eventTime() == null || verdict.advertiserId() == null)) {
            // A vendor may call a kind of fraud so, and to leave that out would bill it.
            throw new BadRow("it may be a listing's duplicate, whose click may be an honest one; delete the row,"
                    + " or to void that click, the status column");
        }
        return new Item(row, retractions.getOrDefault(keyOf(verdict), 0));
    }

    /** A void would hit the click that it repeats, which may be an honest one of another ad or source. */
    @Override
    public @Nullable String whyLeftOut(Item item) {
        return item.row().isListedDuplicate() && isVoid(item.row().verdict())
                ? "they are a listing's duplicates, which were never billed; to void the clicks that they repeat,"
                        + " delete the status column"
                : null;
    }

    @Override
    public CompletableFuture<Outcome> submit(ClickLedgerClient client, Item item) {
        Verdict verdict = item.row().verdict();
        if (!isVoid(verdict)) {
            retractions.merge(keyOf(verdict), 1, Integer::sum);
        }
        VerdictFileRow row = item.row();
        return row.hasDefaultId()
                ? listings.thenSend(client, verdict.clickId(), listed -> send(client, row, asSentBefore(row, listed)))
                : send(client, row, verdict);
    }

    /** A row keeps the id that 0.3.0 gave it. Under a new one it would void its click again, also after a retraction. */
    private Verdict asSentBefore(VerdictFileRow row, ListedVoids listed) {
        return listed.withRepeats().stream()
                .filter(given -> given.author().equals(sender) && row.names(given))
                .findFirst()
                .map(given -> row.as(given.verdictId(), Verdict.Action.VOID))
                .orElse(row.verdict());
    }

    private CompletableFuture<Outcome> send(ClickLedgerClient client, VerdictFileRow row, Verdict verdict) {
        boolean namesNoClick = row.ids() != null && verdict.eventTime() == null;
        return client.submit(verdict)
                .thenCompose(outcome ->
                        namesNoClick && outcome.status() == Outcome.Status.DUPLICATE && outcome.code() == null
                                ? CompletableFuture.supplyAsync(
                                        () -> checkedRepeat(client, verdict, outcome), listings.rowThreads())
                                : CompletableFuture.completedFuture(explained(verdict, outcome)));
    }

    @Override
    public boolean mayBeRepeat(Outcome outcome) {
        return "retracted".equals(outcome.code());
    }

    /** A void that the file itself goes on to retract was not meant to stand. */
    @Override
    public boolean isRepeat(Item item) {
        return retractions.getOrDefault(keyOf(item.row().verdict()), 0) > item.retractionsAbove();
    }

    private static boolean isVoid(Verdict verdict) {
        return verdict.action() == Verdict.Action.VOID;
    }

    private static List<String> keyOf(Verdict verdict) {
        return List.of(verdict.verdictId(), verdict.clickId());
    }

    /** A row with no time has one verdict id for all clicks with its id. Only its user knows whether the file is a new one. */
    private static Outcome checkedRepeat(ClickLedgerClient client, Verdict row, Outcome duplicate) {
        try {
            NamedClick latest = NamedClick.find(client, row);
            return latest == null || latest.isVoid()
                    ? duplicate
                    : new Outcome(
                            Outcome.Status.REJECTED,
                            "conflict",
                            "it repeats this file's void of an earlier click with this id, and the latest one is billed;"
                                    + " to void that too, give its event_time or a new --verdict-id");
        } catch (ApiException failure) {
            if (NamedClick.hasTooManyAttempts(failure)) {
                return new Outcome(
                        Outcome.Status.REJECTED,
                        "conflict",
                        "it repeats this file's void, and the id has too many attempts to tell whether a later click"
                                + " with it is billed; give the row its event_time");
            }
            if ("conflict".equals(failure.code())) {
                return new Outcome(
                        Outcome.Status.REJECTED,
                        "conflict",
                        "it repeats this file's void, but " + failure.getMessage());
            }
            return new Outcome(
                    Outcome.Status.RETRY, "unknown", "can't tell which click it has voided: " + failure.getMessage());
        }
    }

    /** The advice is in the command's words. */
    private static Outcome explained(Verdict verdict, Outcome outcome) {
        String code = outcome.code();
        if (outcome.status() == Outcome.Status.PENDING || "unmatched".equals(code)) {
            return new Outcome(Outcome.Status.PENDING, code, whyUnmatched(verdict));
        }
        if ("retracted".equals(code)) {
            return new Outcome(
                    Outcome.Status.REJECTED,
                    code,
                    "verdict " + verdict.verdictId()
                            + " was retracted, which is for good; to void the click again, give a new --verdict-id or verdict_id");
        }
        return outcome;
    }

    private static String whyUnmatched(Verdict verdict) {
        if (!isVoid(verdict)) {
            return "no void of the last 60 days has this verdict_id; the retraction is stored, and cancels one that comes";
        }
        return "no click" + (verdict.advertiserId() == null ? "" : " of advertiser " + verdict.advertiserId())
                + (verdict.eventTime() == null
                        ? " of the last day has this id, and an older one needs its event_time"
                        : " of the last 60 days has this id and a time within a day of this one")
                + "; the void takes effect only if one comes within 24 h of when it was first sent, or later by a backfill";
    }
}
