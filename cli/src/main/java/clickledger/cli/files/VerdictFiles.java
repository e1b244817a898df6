package clickledger.cli.files;

import static java.util.Objects.requireNonNullElse;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.core.model.RuleVerdictIds;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Sends files of verdicts. A plain list of click ids is enough; the rest has defaults.
 *
 * @param verdictId the stem of the {@link VerdictIds ids} of rows that have none
 * @param retract whether to withdraw each row's void instead of giving it
 */
public record VerdictFiles(
        @Nullable String verdictId,
        @Nullable String reason,
        @Nullable String publicReason,
        boolean retract) {
    /**
     * One row.
     *
     * @param ids the file's, if the row gives no id of its own
     * @param formerIds the file's, if {@code --retract} withdraws the row by an id of its own
     * @param isListedDuplicate whether it is an attempt that a listing shows as not billed
     * @param retractionsAbove how many earlier rows retract its verdict
     */
    record Item(
            @JsonUnwrapped Verdict verdict,
            @JsonIgnore @Nullable VerdictIds ids,
            @JsonIgnore @Nullable VerdictIds formerIds,
            @JsonIgnore boolean isListedDuplicate,
            @JsonIgnore int retractionsAbove) {}

    private static final String STAYS_VOID = "stays_void";
    private static final Outcome UNLISTED = tooOld("a void that may be this file's");
    private static final Outcome NO_VOID = new Outcome(Outcome.Status.REJECTED, "no_void", null);
    private static final int FAILED = 3;
    private static final int LOOK_UPS_AT_ONCE = 16;

    public void send(List<Path> files, FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        ExecutorService lookUps = Executors.newFixedThreadPool(
                LOOK_UPS_AT_ONCE, Thread.ofVirtual().factory());
        try {
            new Upload<>(new Verdicts(lookUps, retract ? UndoneFiles.of(files) : UndoneFiles.NONE), options, output)
                    .run(files, cluster);
        } finally {
            lookUps.shutdownNow();
        }
    }

    private final class Verdicts implements Upload.Kind<Item> {
        private final Executor lookUps;
        private final UndoneFiles undone;
        private final Map<Path, VerdictIds> ids = new HashMap<>();

        /** The rows that retract, by stem and click id, in files that may also void. */
        private final Map<List<String>, List<Verdict>> retracted = new HashMap<>();

        /** How often each verdict id and click id was retracted so far, in files that may also void. */
        private final Map<List<String>, Integer> retractions = new HashMap<>();

        /** Of the rows so far that {@code --retract} withdraws by an id of their own, if there are any. */
        private @Nullable CompletableFuture<?> retractedById;

        /** Of the others that it withdraws. */
        private @Nullable CompletableFuture<?> retractedByStem;

        /** Unknown in a dry run. */
        private @Nullable String author;

        Verdicts(Executor lookUps, UndoneFiles undone) {
            this.lookUps = lookUps;
            this.undone = undone;
        }

        @Override
        public List<String> requiredColumns() {
            return List.of("click_id");
        }

        @Override
        public List<String> optionalColumns() {
            return List.of(
                    "verdict_id",
                    "action",
                    "reason",
                    "public_reason",
                    "event_time",
                    "advertiser_id",
                    "received_at",
                    "status");
        }

        @Override
        public void start(ClickLedgerClient client, Output output) throws IOException {
            author = client.get("/v1/whoami").required("name").asString();
        }

        @Override
        public Item item(InputRow row, Path file) {
            String clickId = row.storedId("click_id");
            Instant eventTime = row.optionalTime("event_time");
            Long advertiserId = row.optionalWholeNumber("advertiser_id");
            boolean retracts = retracts(row.optionalText("action"));
            Verdict.Action action = retracts ? Verdict.Action.RETRACT : Verdict.Action.VOID;
            if (!retracts && isListedDuplicate(row) && (eventTime == null || advertiserId == null)) {
                // A vendor may call a kind of fraud so, and to leave that out would bill it.
                throw new BadRow("it may be a listing's duplicate, whose click may be an honest one; delete the row,"
                        + " or to void that click, the status column");
            }
            String id = row.optionalText("verdict_id");
            VerdictIds ofFile = null;
            if (id == null) {
                ofFile = idsOf(file);
                id = ofFile.of(advertiserId, eventTime);
                // A guess that finds no void must not be stored, or it would cancel the file's next void.
                action = retracts ? Verdict.Action.RETRACT_IF_FOUND : action;
                if (!retracts && retracted.containsKey(List.of(ofFile.stem(), clickId))) {
                    // Sent again, the file would withdraw this very void.
                    throw new BadRow(
                            "a row above retracts this click_id, which is for good; to void it again, give a verdict_id");
                }
            }
            String why = row.optionalText("reason");
            String publicWhy = row.optionalText("public_reason");
            Verdict verdict = new Verdict(
                    id,
                    clickId,
                    action,
                    why != null ? why : reason,
                    eventTime,
                    advertiserId,
                    publicWhy != null ? publicWhy : publicReason);
            if (ofFile != null && retracts && !retract) {
                retracted
                        .computeIfAbsent(List.of(ofFile.stem(), clickId), _ -> new ArrayList<>(1))
                        .add(verdict);
            }
            return new Item(
                    verdict,
                    ofFile,
                    ofFile == null && retract ? idsOf(file) : null,
                    isListedDuplicate(row),
                    retractions.getOrDefault(List.of(id, clickId), 0));
        }

        private VerdictIds idsOf(Path file) {
            return ids.computeIfAbsent(
                    file, _ -> verdictId == null ? VerdictIds.ofFile(file, author) : VerdictIds.named(verdictId));
        }

        @Override
        public boolean mayBeRepeat(Outcome outcome) {
            return "retracted".equals(outcome.code()) || STAYS_VOID.equals(outcome.code());
        }

        /** A void that the file itself goes on to retract was not meant to stand, and fails no retraction. */
        @Override
        public boolean isRepeat(ClickLedgerClient client, Item item) {
            Verdict verdict = item.verdict();
            VerdictIds ofFile = item.ids();
            VerdictIds former = item.formerIds();
            if (former != null && retractedByStem != null) {
                retractedByStem.join();
                return failureIfVoidByStem(new FormerVoids(client, former, UndoneFiles.NONE), verdict) == null;
            }
            if (verdict.action() != Verdict.Action.VOID) {
                if (retractedById == null || ofFile == null) {
                    return false;
                }
                retractedById.join();
                return isNoLongerInDoubt(new FormerVoids(client, ofFile, undone), verdict);
            }
            return retractions.getOrDefault(keyOf(verdict), 0) > item.retractionsAbove()
                    || (ofFile != null
                            && retracted.getOrDefault(List.of(ofFile.stem(), verdict.clickId()), List.of()).stream()
                                    .anyMatch(row ->
                                            hasWithdrawn(new FormerVoids(client, ofFile, undone), row, verdict)));
        }

        /** A void would hit the click that it repeats, which may be an honest one of another ad or source. */
        @Override
        public @Nullable String whyLeftOut(Item item) {
            return item.isListedDuplicate() && item.verdict().action() == Verdict.Action.VOID
                    ? "they are a listing's duplicates, which were never billed; to void the clicks that they repeat,"
                            + " delete the status column"
                    : null;
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Item item) {
            Verdict verdict = item.verdict();
            CompletableFuture<Outcome> outcome = mayHitARulesVoid(verdict)
                    ? CompletableFuture.completedFuture(NO_VOID)
                    : submitAnew(client, verdict);
            if (!retract && verdict.action() != Verdict.Action.VOID) {
                retractions.merge(keyOf(verdict), 1, Integer::sum);
            }
            VerdictIds ofFile = item.ids();
            if (ofFile == null && retract) {
                retractedById = retractedById == null ? outcome : CompletableFuture.allOf(retractedById, outcome);
            }
            if (ofFile != null && verdict.action() != Verdict.Action.VOID) {
                outcome = outcome.thenComposeAsync(
                        soFar -> retractFormer(new FormerVoids(client, ofFile, undone), verdict, soFar, lookUps),
                        lookUps);
            }
            VerdictIds former = item.formerIds();
            if (former != null) {
                outcome = outcome.thenApplyAsync(
                        own -> weight(own) == FAILED
                                ? own
                                : requireNonNullElse(
                                        failureIfVoidByStem(new FormerVoids(client, former, UndoneFiles.NONE), verdict),
                                        own),
                        lookUps);
            } else if (retract) {
                retractedByStem = retractedByStem == null ? outcome : CompletableFuture.allOf(retractedByStem, outcome);
            }
            if (ofFile != null && verdict.action() == Verdict.Action.VOID && verdict.eventTime() == null) {
                outcome = outcome.thenCompose(answered ->
                        answered.status() == Outcome.Status.DUPLICATE && answered.code() == null
                                ? CompletableFuture.supplyAsync(
                                        () -> checkedRepeat(new FormerVoids(client, ofFile, undone), verdict, answered),
                                        lookUps)
                                : CompletableFuture.completedFuture(answered));
            }
            // The last release voided a listing's duplicates, so they may have a void to withdraw, but need not.
            return outcome.thenApply(answered -> item.isListedDuplicate() && weight(answered) == 0
                    ? new Outcome(Outcome.Status.DUPLICATE, null, null)
                    : explained(verdict, answered));
        }

        private boolean retracts(@Nullable String action) {
            return switch (action == null ? "void" : action.toLowerCase(Locale.ROOT)) {
                case "void" -> retract;
                case "retract" -> true;
                default ->
                    throw new BadRow("action " + Values.quote(String.valueOf(action)) + " is neither void nor retract");
            };
        }
    }

    /** Whether the stem has given a retraction the id of a rule's void. Only the click's story tells whose that void is. */
    private static boolean mayHitARulesVoid(Verdict verdict) {
        return verdict.action() == Verdict.Action.RETRACT_IF_FOUND && RuleVerdictIds.isOne(verdict.verdictId());
    }

    private static List<String> keyOf(Verdict verdict) {
        return List.of(verdict.verdictId(), verdict.clickId());
    }

    private static boolean isListedDuplicate(InputRow row) {
        Cell status = row.cells().get("status");
        return status != null
                && status.text().equals("duplicate")
                && row.cells().containsKey("received_at");
    }

    /** A row with no time has one verdict id for all clicks with its id. Only its user knows whether the file is a new one. */
    private static Outcome checkedRepeat(FormerVoids former, Verdict row, Outcome duplicate) {
        try {
            return former.missesLatestClick(row)
                    ? new Outcome(
                            Outcome.Status.REJECTED,
                            "conflict",
                            "it repeats this file's void of an earlier click with this id, and the latest one is billed;"
                                    + " to void that too, give its event_time or a new --verdict-id")
                    : duplicate;
        } catch (ApiException failure) {
            if (FormerVoids.hasTooManyAttempts(failure)) {
                return new Outcome(
                        Outcome.Status.REJECTED,
                        "conflict",
                        "it repeats this file's void, and the id has too many attempts to tell whether a later click"
                                + " with it is billed; give the row its event_time");
            }
            return new Outcome(
                    Outcome.Status.RETRY, "unknown", "can't tell which click it has voided: " + failure.getMessage());
        }
    }

    /** If that can't be told, the void is reported as retracted, which it is. */
    private static boolean hasWithdrawn(FormerVoids former, Verdict retraction, Verdict given) {
        try {
            return former.of(retraction).withdrawn().contains(given.verdictId());
        } catch (ApiException _) {
            return false;
        }
    }

    private static CompletableFuture<Outcome> retractFormer(
            FormerVoids former, Verdict row, Outcome soFar, Executor lookUps) {
        CompletableFuture<Outcome> outcome = CompletableFuture.completedFuture(soFar);
        try {
            if (weight(soFar) == FAILED) {
                return outcome;
            }
            FormerVoids.Standing standing = former.of(row);
            if (!standing.withdrawn().isEmpty()) {
                outcome = outcome.thenApply(own -> weightier(own, new Outcome(Outcome.Status.DUPLICATE, null, null)));
            }
            outcome = retractAlso(former.client(), row, standing, outcome);
            if (standing.hasUnlisted()) {
                outcome = outcome.thenApply(own -> weightier(own, UNLISTED));
            } else if (!standing.own().isEmpty()) {
                // A click's story shows an unlisted void only once no listed one stands.
                outcome = outcome.thenApplyAsync(own -> failedIfUnlisted(former, row, own), lookUps);
            }
            FormerVoids.Other other = standing.doubtful();
            return other == null ? outcome : outcome.thenApply(own -> weightier(own, staysVoid(former.ids(), other)));
        } catch (ApiException failure) {
            return CompletableFuture.completedFuture(mayHaveAnother(failure));
        }
    }

    private static Outcome failedIfUnlisted(FormerVoids former, Verdict row, Outcome soFar) {
        try {
            return weight(soFar) != FAILED && former.of(row).hasUnlisted() ? UNLISTED : soFar;
        } catch (ApiException failure) {
            return mayHaveAnother(failure);
        }
    }

    /** The row may have had no id once, or the file may have been cut down to it. Only the user knows which. */
    private static @Nullable Outcome failureIfVoidByStem(FormerVoids former, Verdict row) {
        try {
            return !former.hasVoidFromPath(row)
                    ? null
                    : new Outcome(
                            Outcome.Status.REJECTED,
                            STAYS_VOID,
                            "the click stays void, since this file also voided it in a row with no verdict_id; to withdraw"
                                    + " that too, retract the row without its verdict_id");
        } catch (ApiException failure) {
            return mayHaveAnother(failure);
        }
    }

    private static Outcome mayHaveAnother(ApiException failure) {
        return new Outcome(
                Outcome.Status.RETRY,
                "unknown",
                "can't tell whether this file has another void on the click: " + failure.getMessage());
    }

    /** Only the user knows whether that was this file, sent again, or another. */
    private static Outcome staysVoid(VerdictIds ids, FormerVoids.Other other) {
        VerdictIds its = other.ids();
        return new Outcome(
                Outcome.Status.REJECTED,
                STAYS_VOID,
                "the click stays void, since the token " + other.author()
                        + " gave it a void that may be this file's too; to withdraw that, retract with "
                        + (its == null ? "the verdict_id " + Values.quote(other.verdictId()) : its.option())
                        + ", and to leave it, with " + ids.option());
    }

    private static Outcome tooOld(String which) {
        return new Outcome(
                Outcome.Status.REJECTED,
                "too_old",
                "the click stays void by " + which + ", which is over 60 days old and can't be retracted any more");
    }

    /** If that can't be told, the row stays bad. */
    private static boolean isNoLongerInDoubt(FormerVoids former, Verdict retraction) {
        try {
            return former.of(retraction).doubtful() == null;
        } catch (ApiException _) {
            return false;
        }
    }

    private static CompletableFuture<Outcome> retractAlso(
            ClickLedgerClient client, Verdict row, FormerVoids.Standing standing, CompletableFuture<Outcome> soFar) {
        CompletableFuture<Outcome> outcome = soFar;
        for (String id : standing.own()) {
            Verdict other = new Verdict(id, row.clickId(), row.action(), row.reason(), null, null, row.publicReason());
            outcome = outcome.thenCombine(
                    submitAnew(client, other),
                    (own, answered) -> weightier(
                            own,
                            standing.inEffect().contains(id) && foundNoVoid(answered)
                                    ? tooOld("this file's void " + id)
                                    : answered));
        }
        return outcome;
    }

    private static boolean foundNoVoid(Outcome outcome) {
        return weight(outcome) == 0 || outcome.status() == Outcome.Status.PENDING || "unmatched".equals(outcome.code());
    }

    /** A retraction is meant for the void that is there now, even if an earlier run found none. */
    private static CompletableFuture<Outcome> submitAnew(ClickLedgerClient client, Verdict verdict) {
        CompletableFuture<Outcome> first = client.submit(verdict);
        return verdict.action() != Verdict.Action.RETRACT_IF_FOUND
                ? first
                : first.thenComposeAsync(
                        outcome -> "void_came_later".equals(outcome.code())
                                ? client.submit(new Verdict(
                                        verdict.verdictId(),
                                        verdict.clickId(),
                                        Verdict.Action.RETRACT,
                                        verdict.reason(),
                                        verdict.eventTime(),
                                        verdict.advertiserId(),
                                        verdict.publicReason()))
                                : CompletableFuture.completedFuture(outcome),
                        Thread::startVirtualThread);
    }

    /** Of the answers to one row's retractions: a failure, or else a withdrawal, before any that found nothing. */
    private static Outcome weightier(Outcome one, Outcome other) {
        return weight(other) > weight(one) ? other : one;
    }

    private static int weight(Outcome outcome) {
        return switch (outcome.status()) {
            case REJECTED -> "no_void".equals(outcome.code()) ? 0 : FAILED;
            case RETRY -> FAILED;
            case ACCEPTED -> 2;
            case DUPLICATE, PENDING -> 1;
        };
    }

    /** A row that is stored but does nothing is no success. The advice is in the command's words. */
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
        if ("no_void".equals(code) && mayHitARulesVoid(verdict)) {
            return new Outcome(
                    Outcome.Status.REJECTED,
                    code,
                    "no void of a file has the verdict id " + verdict.verdictId()
                            + "; to withdraw a rule's, give that id as the row's verdict_id, or see clickledger rules retract");
        }
        if ("no_void".equals(code)) {
            return new Outcome(
                    Outcome.Status.REJECTED,
                    code,
                    "no void of the last 60 days has the verdict id " + verdict.verdictId()
                            + "; if another token or path gave it, pass its stem as --verdict-id, and if release 0.2.0"
                            + " did, the file's name (GET /v1/clicks shows the ids)");
        }
        return outcome;
    }

    private static String whyUnmatched(Verdict verdict) {
        if (verdict.action() != Verdict.Action.VOID) {
            return "no void of the last 60 days has this verdict_id; the retraction is stored, and cancels one that comes";
        }
        return "no click" + (verdict.advertiserId() == null ? "" : " of advertiser " + verdict.advertiserId())
                + (verdict.eventTime() == null
                        ? " of the last day has this id, and an older one needs its event_time"
                        : " of the last 60 days has this id and a time within a day of this one")
                + "; the void waits for it for 24 h from when it was first sent";
    }
}
