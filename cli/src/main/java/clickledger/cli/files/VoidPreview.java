package clickledger.cli.files;

import clickledger.cli.api.Output;
import clickledger.cli.billing.Wording;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.core.replica.Refusal;
import clickledger.server.http.Problem;
import clickledger.server.ingest.VerdictTexts;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds the click that each row of a file of voids names, and adds up what would be credited. It sends no verdict. */
final class VoidPreview implements VerdictKind<VoidPreview.Item> {
    private static final Outcome VOIDS = new Outcome(Outcome.Status.ACCEPTED, null, null);
    private static final Outcome NO_EFFECT = new Outcome(Outcome.Status.DUPLICATE, null, null);
    private static final Outcome UNMATCHED =
            new Outcome(Outcome.Status.PENDING, "unmatched", "it names no click that a void can reach now");

    /** {@code click} is set before the row's outcome, if the row names one. */
    record Item(
            @JsonUnwrapped VerdictFileRow row, @JsonIgnore AtomicReference<@Nullable NamedClick> click) {}

    record Total(long clicks, BigInteger costMicros) {
        Total plus(Total other) {
            return new Total(clicks + other.clicks, costMicros.add(other.costMicros));
        }
    }

    /** {@code periods} are those that billed the clicks. */
    record Report(
            long rows,
            @JsonUnwrapped Total total,
            String currency,
            SortedMap<String, Total> periods,
            long noEffect,
            long unmatched,
            long bad) {}

    private final VerdictUpload sending;
    private final VoidListings listings;
    private final Set<String> voided = new HashSet<>();
    private final Set<List<String>> keys = new HashSet<>();
    private final SortedMap<String, Total> periods = new TreeMap<>();
    private @Nullable ClickNames names;

    VoidPreview(VerdictFiles files, VoidListings listings) {
        sending = new VerdictUpload(files, listings);
        this.listings = listings;
    }

    @Override
    public UnknownColumns unknownColumns() {
        return sending.unknownColumns();
    }

    @Override
    public void start(ClickLedgerClient client, Output output) throws IOException {
        JsonNode status = client.get("/v1/status");
        if (!status.hasNonNull("now")) {
            throw new IOException("the cluster can't tell its time, on which a void's reach depends; try again");
        }
        names = new ClickNames(client, listings);
    }

    @Override
    public Item item(InputRow row, Path file) {
        return new Item(sending.item(row, file).row(), new AtomicReference<>());
    }

    @Override
    public @Nullable String whyLeftOut(Item item) {
        return item.row().verdict().action() == Verdict.Action.VOID
                ? sending.whyLeftOut(new VerdictUpload.Item(item.row(), 0))
                : "they retract voids, and the preview leaves out what that would charge";
    }

    @Override
    public CompletableFuture<Outcome> submit(ClickLedgerClient client, Item item) {
        Verdict verdict = item.row().verdict();
        try {
            VerdictTexts.checkVoid(verdict.verdictId(), verdict.reason(), verdict.publicReason());
        } catch (Problem problem) {
            return CompletableFuture.completedFuture(
                    new Outcome(Outcome.Status.REJECTED, "invalid", problem.getMessage()));
        }
        return Objects.requireNonNull(names)
                .find(verdict)
                .thenApply(click -> {
                    click.ifPresent(item.click()::set);
                    return click.isPresent() ? VOIDS : UNMATCHED;
                })
                .exceptionally(failure -> Refusal.unwrap(failure) instanceof ClickNames.Tie tie
                        ? new Outcome(Outcome.Status.REJECTED, "ambiguous", tie.getMessage())
                        : VoidListings.outcomeOf(failure));
    }

    @Override
    public Outcome settle(Item item, Outcome outcome) {
        NamedClick click = item.click().get();
        if (click == null) {
            return outcome;
        }
        Verdict verdict = item.row().verdict();
        String name = click.eventTime().toEpochMilli() + " " + verdict.clickId();
        boolean hasNewKey = keys.add(List.of(verdict.verdictId(), verdict.clickId()));
        if (voided.contains(name) || click.isVoid()) {
            return NO_EFFECT;
        }
        if (!hasNewKey || click.verdictIds().contains(verdict.verdictId())) {
            return new Outcome(
                    Outcome.Status.REJECTED,
                    "conflict",
                    "verdict " + verdict.verdictId()
                            + " has been used for this click id; to void the click, give a new --verdict-id or verdict_id");
        }
        voided.add(name);
        periods.merge(click.billingPeriod(), new Total(1, BigInteger.valueOf(click.costMicros())), Total::plus);
        return outcome;
    }

    @Override
    public void conclude(ClickLedgerClient client, Upload.Summary summary, Output output) {
        Total total = periods.values().stream().reduce(new Total(0, BigInteger.ZERO), Total::plus);
        Report report = new Report(
                summary.rows(),
                total,
                Wording.currency(client),
                periods,
                summary.duplicate(),
                summary.pending(),
                summary.bad() + summary.unconfirmed());
        output.report(report, _ -> {
            output.line(
                    "would void %,d clicks, cost %s %s",
                    total.clicks(), Wording.money(total.costMicros()), report.currency());
            periods.forEach((period, part) -> output.line(
                    "  billed to %s: %,d clicks, cost %s", period, part.clicks(), Wording.money(part.costMicros())));
            output.line(
                    "of %,d rows, %,d would credit nothing more, %,d name no click and %,d are bad or unanswered",
                    report.rows(), report.noEffect(), report.unmatched(), report.bad());
            output.line("nothing was changed; leave out --preview to void them");
        });
    }
}
