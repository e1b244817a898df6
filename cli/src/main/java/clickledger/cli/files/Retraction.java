package clickledger.cli.files;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.cli.api.Output;
import clickledger.cli.files.ListedVoids.Listed;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.core.model.RuleVerdictIds;
import clickledger.server.ingest.UnknownFields;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * {@code void --retract}. For each row it reads which voids the click id has, and retracts the row's by their exact verdict ids.
 * So a late try withdraws nothing new. It need not find every void that the file ever gave: {@link LeftVoids} reports the rest.
 */
final class Retraction implements VerdictKind<VerdictFileRow> {
    private static final Outcome DUPLICATE = new Outcome(Outcome.Status.DUPLICATE, null, null);
    private static final String SENDERS_UNKNOWN =
            "other tokens may have sent it too, which the cluster can't tell past a click id's first "
                    + ListedVoids.MAX_WITH_REPEATS + " verdicts";

    private final VerdictFiles files;
    private final boolean withdrawsAll;
    private final LeftVoids left;
    private final VoidListings listings;
    private String sender = "";

    /** @param withdrawsAll whether a row means every sender's void on its click id */
    Retraction(VerdictFiles files, boolean withdrawsAll, LeftVoids left, VoidListings listings) {
        this.files = files;
        this.withdrawsAll = withdrawsAll;
        this.left = left;
        this.listings = listings;
    }

    @Override
    public void start(ClickLedgerClient client, Output output) {
        sender = VerdictFiles.senderOf(client);
    }

    @Override
    public UnknownColumns unknownColumns() {
        return files.unknownColumns(UnknownFields.Item.RETRACTION);
    }

    @Override
    public VerdictFileRow item(InputRow row, Path file) {
        // A row that is no verdict, such as one with the action "allow", is refused here as it was when it was sent.
        VerdictFiles.actionOf(row);
        return files.read(row, file, Verdict.Action.RETRACT);
    }

    @Override
    public CompletableFuture<Outcome> submit(ClickLedgerClient client, VerdictFileRow row) {
        return listings.thenSend(client, row.verdict().clickId(), listed -> retract(client, row, listed));
    }

    @Override
    public void conclude(ClickLedgerClient client, Upload.Summary summary, Output output) throws IOException {
        left.report(client, summary, output);
    }

    private CompletableFuture<Outcome> retract(ClickLedgerClient client, VerdictFileRow row, ListedVoids listed) {
        Verdict own = row.verdict();
        // A listing's duplicate may repeat anyone's click, and only release 0.2.0 gave it a void.
        boolean meansItsId = !row.isListedDuplicate();
        if (meansItsId) {
            left.checkLater(own.clickId());
        }
        List<Listed> ofRow = voidsOfRow(client, row, listed);
        CompletableFuture<Outcome> outcome = completedFuture(meansItsId ? noVoid(row) : DUPLICATE);
        for (Listed given : listed.voids()) {
            if (ofRow.contains(given) || (withdrawsAll && meansItsId && !given.isOfARule())) {
                Outcome refusal = refusalIfShared(row, given, listed);
                outcome = outcome.thenCombine(
                        refusal == null ? withdraw(client, row, given) : completedFuture(refusal),
                        Retraction::weightier);
            }
        }
        boolean stemSpellsARules = row.ids() != null && RuleVerdictIds.isOne(own.verdictId());
        if (listed.mayLackSome()
                && !stemSpellsARules
                && listed.voids().stream().noneMatch(given -> given.verdictId().equals(own.verdictId()))) {
            outcome = outcome.thenCombine(
                    meansOnlyItsOwn(row) && listed.mayLackLiveOnes() && !listed.listsRepeats()
                            ? completedFuture(refusal(row, SENDERS_UNKNOWN))
                            : withdrawUnlisted(client, row),
                    Retraction::weightier);
        }
        return outcome;
    }

    /** Two people who send from one path give one void. Either's retraction would undo the other's. */
    private @Nullable Outcome refusalIfShared(VerdictFileRow row, Listed given, ListedVoids listed) {
        if (!meansOnlyItsOwn(row) || given.hasEnded()) {
            return null;
        }
        List<String> senders = listed.sendersOf(given);
        if (senders.size() > 1) {
            return refusal(row, "it was sent by " + String.join(" and by ", senders));
        }
        return listed.listsRepeats() ? null : refusal(row, SENDERS_UNKNOWN);
    }

    private boolean meansOnlyItsOwn(VerdictFileRow row) {
        return !withdrawsAll && row.hasDefaultId();
    }

    private static Outcome refusal(VerdictFileRow row, String reason) {
        return new Outcome(
                Outcome.Status.REJECTED,
                "conflict",
                "its void stays, since " + reason + "; to withdraw it for all of them, add --verdict-id "
                        + requireNonNull(row.ids()).stem());
    }

    /** The void with the row's verdict id, and those that its file gave the same click, or a time in the future, while the row read otherwise. */
    private List<Listed> voidsOfRow(ClickLedgerClient client, VerdictFileRow row, ListedVoids listed) {
        VerdictIds ids = row.ids();
        if (ids == null) {
            return listed.voids().stream().filter(row::names).toList();
        }
        List<Listed> ofFile = listed.voids().stream()
                .filter(given -> !given.isOfARule() && (row.names(given) || ids.gave(given)))
                .filter(given -> !row.hasDefaultId() || listed.sendersOf(given).contains(sender))
                .toList();
        Instant click = ofFile.stream().allMatch(row::names) ? null : clickOf(client, row, ofFile);
        List<String> misdated = ofFile.stream().anyMatch(given -> given.waits() && !row.names(given))
                ? ListedVoids.read(client, listed.clickId()).voids().stream()
                        .filter(given -> given.waits() && given.namesTheFuture())
                        .map(Listed::verdictId)
                        .toList()
                : List.of();
        return ofFile.stream()
                .filter(given -> row.names(given)
                        || (click != null && click.equals(given.clickEventTime()))
                        || misdated.contains(given.verdictId()))
                .toList();
    }

    /** A row whose void has found a click means that click, whichever its id and time would name now. Null if unknown. */
    private static @Nullable Instant clickOf(ClickLedgerClient client, VerdictFileRow row, List<Listed> ofFile) {
        Instant voided = ofFile.stream()
                .filter(row::names)
                .map(Listed::clickEventTime)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        try {
            NamedClick named = voided == null ? NamedClick.find(client, row.verdict()) : null;
            return named == null ? voided : named.eventTime();
        } catch (ApiException failure) {
            if (NamedClick.hasTooManyAttempts(failure) || "conflict".equals(failure.code())) {
                return null;
            }
            throw failure;
        }
    }

    private static CompletableFuture<Outcome> withdraw(ClickLedgerClient client, VerdictFileRow row, Listed given) {
        if (given.isWithdrawn()) {
            return completedFuture(DUPLICATE);
        }
        return client.submit(row.as(given.verdictId(), Verdict.Action.RETRACT)).thenApply(outcome -> {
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
    private static CompletableFuture<Outcome> withdrawUnlisted(ClickLedgerClient client, VerdictFileRow row) {
        return client.submit(row.as(row.verdict().verdictId(), Verdict.Action.RETRACT_IF_FOUND))
                .thenComposeAsync(
                        outcome -> "void_came_later".equals(outcome.code()) || "may_be_repeat".equals(outcome.code())
                                ? client.submit(row.verdict())
                                : completedFuture(outcome),
                        Thread::startVirtualThread);
    }

    private Outcome noVoid(VerdictFileRow row) {
        String detail = withdrawsAll
                ? "no void of the last 60 days names this click_id, a rule's aside"
                : "no void that " + (row.hasDefaultId() ? "your token" : "a sender")
                        + " gave this click_id in the last 60 days has the verdict id "
                        + row.verdict().verdictId()
                        + (row.ids() == null
                                ? ""
                                : "; if another token, path or --verdict-id gave it, pass its stem as --verdict-id");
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
