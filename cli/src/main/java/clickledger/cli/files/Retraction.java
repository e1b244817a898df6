package clickledger.cli.files;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.cli.api.Output;
import clickledger.cli.files.ListedVoids.Listed;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.core.model.RuleVerdictIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * {@code void --retract}. For each row it reads which voids the click id has, and retracts the row's by their exact verdict ids.
 * So a late try withdraws nothing new. It need not find every void that the file ever gave: {@link LeftVoids} reports the rest.
 *
 * @param withdrawsAll whether a row means every sender's void on its click id
 */
record Retraction(VerdictFiles files, boolean withdrawsAll, LeftVoids left, Executor lookUps)
        implements Upload.Kind<VerdictRow> {
    private static final Outcome DUPLICATE = new Outcome(Outcome.Status.DUPLICATE, null, null);

    @Override
    public List<String> requiredColumns() {
        return VerdictFiles.REQUIRED_COLUMNS;
    }

    @Override
    public List<String> optionalColumns() {
        return VerdictFiles.OPTIONAL_COLUMNS;
    }

    @Override
    public VerdictRow item(InputRow row, Path file) {
        // A row that is no verdict, such as one with the action "allow", is refused here as it was when it was sent.
        VerdictFiles.actionOf(row);
        return files.read(row, file, Verdict.Action.RETRACT);
    }

    @Override
    public CompletableFuture<Outcome> submit(ClickLedgerClient client, VerdictRow row) {
        return completedFuture(row).thenComposeAsync(_ -> retractOrExplain(client, row), lookUps);
    }

    @Override
    public void conclude(ClickLedgerClient client, Upload.Summary summary, Output output) throws IOException {
        left.report(client, summary, output);
    }

    private CompletableFuture<Outcome> retractOrExplain(ClickLedgerClient client, VerdictRow row) {
        try {
            return retract(client, row);
        } catch (ApiException failure) {
            return switch (String.valueOf(failure.code())) {
                case "unauthorized", "forbidden" -> throw failure;
                case "invalid" ->
                    completedFuture(new Outcome(Outcome.Status.REJECTED, "invalid", failure.getMessage()));
                default ->
                    completedFuture(new Outcome(
                            Outcome.Status.RETRY, "unknown", "can't read its voids: " + failure.getMessage()));
            };
        }
    }

    private CompletableFuture<Outcome> retract(ClickLedgerClient client, VerdictRow row) {
        Verdict own = row.verdict();
        ListedVoids listed = ListedVoids.read(client, own.clickId());
        // A listing's duplicate may repeat anyone's click, and only release 0.2.0 gave it a void.
        boolean meansItsId = !row.isListedDuplicate();
        if (meansItsId) {
            left.checkLater(own.clickId());
        }
        List<Listed> ofRow = voidsOfRow(client, row, listed.voids());
        CompletableFuture<Outcome> outcome = completedFuture(meansItsId ? noVoid(row) : DUPLICATE);
        for (Listed given : listed.voids()) {
            if (ofRow.contains(given) || (withdrawsAll && meansItsId && !given.isOfARule())) {
                outcome = outcome.thenCombine(withdraw(client, own, given), Retraction::weightier);
            }
        }
        boolean stemSpellsARules = row.ids() != null && RuleVerdictIds.isOne(own.verdictId());
        if (listed.mayLackSome() && !stemSpellsARules && ofRow.stream().noneMatch(given -> hasId(given, own))) {
            outcome = outcome.thenCombine(withdrawUnlisted(client, own), Retraction::weightier);
        }
        return outcome;
    }

    /** The void with the row's verdict id, and those that its file gave the same click while the row read otherwise. */
    private static List<Listed> voidsOfRow(ClickLedgerClient client, VerdictRow row, List<Listed> voids) {
        Verdict own = row.verdict();
        VerdictIds ids = row.ids();
        if (ids == null) {
            return voids.stream().filter(given -> hasId(given, own)).toList();
        }
        List<Listed> ofFile = voids.stream()
                .filter(given -> !given.isOfARule() && (hasId(given, own) || ids.gave(given)))
                .toList();
        Instant click = ofFile.stream().allMatch(given -> hasId(given, own)) ? null : clickOf(client, own, ofFile);
        return ofFile.stream()
                .filter(given -> hasId(given, own) || (click != null && click.equals(given.clickEventTime())))
                .toList();
    }

    /** A row whose void has found a click means that click, whichever its id and time would name now. Null if unknown. */
    private static @Nullable Instant clickOf(ClickLedgerClient client, Verdict own, List<Listed> ofFile) {
        Instant voided = ofFile.stream()
                .filter(given -> hasId(given, own))
                .map(Listed::clickEventTime)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        try {
            NamedClick named = voided == null ? NamedClick.find(client, own) : null;
            return named == null ? voided : named.eventTime();
        } catch (ApiException failure) {
            if (NamedClick.hasTooManyAttempts(failure) || "conflict".equals(failure.code())) {
                return null;
            }
            throw failure;
        }
    }

    private static boolean hasId(Listed given, Verdict own) {
        return given.verdictId().equals(own.verdictId());
    }

    private static CompletableFuture<Outcome> withdraw(ClickLedgerClient client, Verdict own, Listed given) {
        if (given.isWithdrawn()) {
            return completedFuture(DUPLICATE);
        }
        return client.submit(retraction(own, given.verdictId(), Verdict.Action.RETRACT))
                .thenApply(outcome -> {
                    if (outcome.status() != Outcome.Status.PENDING && !"unmatched".equals(outcome.code())) {
                        return outcome;
                    }
                    return given.clickEventTime() == null && !given.standsOrWaits()
                            ? DUPLICATE
                            : new Outcome(
                                    Outcome.Status.REJECTED,
                                    "too_old",
                                    "the click stays void: its void " + given.verdictId()
                                            + " is over 60 days old, and can't be retracted any more");
                });
    }

    /** A plain retraction that finds no void would be stored, and cancel the file's next void. */
    private static CompletableFuture<Outcome> withdrawUnlisted(ClickLedgerClient client, Verdict own) {
        return client.submit(retraction(own, own.verdictId(), Verdict.Action.RETRACT_IF_FOUND))
                .thenComposeAsync(
                        outcome -> "void_came_later".equals(outcome.code())
                                ? client.submit(own)
                                : completedFuture(outcome),
                        Thread::startVirtualThread);
    }

    private static Verdict retraction(Verdict row, String verdictId, Verdict.Action action) {
        return new Verdict(
                verdictId,
                row.clickId(),
                action,
                row.reason(),
                row.eventTime(),
                row.advertiserId(),
                row.publicReason());
    }

    private Outcome noVoid(VerdictRow row) {
        String detail = withdrawsAll
                ? "no void of the last 60 days names this click_id, a rule's aside"
                : "no void that a sender gave this click_id in the last 60 days has the verdict id "
                        + row.verdict().verdictId()
                        + (row.ids() == null
                                ? ""
                                : "; was the file sent from another path, or with another --verdict-id?");
        return new Outcome(Outcome.Status.REJECTED, "no_void", detail);
    }

    /** Of the answers to one row's retractions: a failure, or else a withdrawal, before any that found nothing. */
    private static Outcome weightier(Outcome one, Outcome other) {
        return weight(other) > weight(one) ? other : one;
    }

    private static int weight(Outcome outcome) {
        return switch (outcome.status()) {
            case REJECTED, RETRY -> "no_void".equals(outcome.code()) ? 0 : 3;
            case ACCEPTED -> 2;
            case DUPLICATE, PENDING -> 1;
        };
    }
}
