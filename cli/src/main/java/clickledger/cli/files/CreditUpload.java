package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.billing.Wording;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Credit;
import clickledger.client.Outcome;
import clickledger.core.io.Sha256;
import clickledger.server.http.Values;
import clickledger.server.ingest.UnknownFields;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Previews or enters the credits of files, and adds up their money. */
public final class CreditUpload {
    /** For rows that give none of their own. */
    public record Defaults(
            @Nullable String kind,
            @Nullable String reason,
            @Nullable String publicReason) {}

    /**
     * The figures are of the accepted rows, and only {@code duplicateMicros} of the others.
     *
     * @param confirmed of the accepted rows and the duplicates, each id once. After a lost answer, new credits are duplicates
     * @param largest by its amount, whatever the sign
     */
    record Report(
            @JsonUnwrapped Upload.Summary summary,
            boolean applied,
            String currency,
            BigInteger creditedMicros,
            BigInteger chargedMicros,
            BigInteger duplicateMicros,
            long advertisers,
            @Nullable Credit largest,
            Sums confirmed) {}

    record Sums(BigInteger creditedMicros, BigInteger chargedMicros) {
        static final Sums ZERO = new Sums(BigInteger.ZERO, BigInteger.ZERO);

        Sums plus(Credit credit) {
            return new Sums(
                    creditedMicros.add(BigInteger.valueOf(Math.max(0, credit.amountMicros()))),
                    chargedMicros.add(BigInteger.valueOf(Math.max(0, -credit.amountMicros()))));
        }
    }

    private final Defaults defaults;
    private final List<String> ignored;
    private final boolean apply;
    private final LongSet advertisers = new LongOpenHashSet();
    private final MessageDigest digest = Sha256.newDigest();

    /** The hashes of the ids that a preview has taken, and of their credits. The cluster sees a repeat only within one request. */
    private final Long2LongMap previewed = new Long2LongOpenHashMap();

    /** Their hashes. */
    private final LongSet confirmedIds = new LongOpenHashSet();

    private String currency = "";
    private Sums accepted = Sums.ZERO;
    private Sums confirmed = Sums.ZERO;
    private BigInteger duplicateMicros = BigInteger.ZERO;
    private @Nullable Credit largest;

    public CreditUpload(Defaults defaults, List<String> ignored, boolean apply) {
        this.ignored = ignored;
        this.defaults = defaults;
        this.apply = apply;
    }

    public void run(List<Path> files, FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        new Upload<>(new Rows(), options, output).run(files, cluster);
    }

    private final class Rows implements Upload.Kind<Credit> {
        @Override
        public List<String> requiredColumns() {
            return List.of("credit_id", "advertiser_id", "amount_micros");
        }

        @Override
        public List<String> optionalColumns() {
            return List.of(
                    "kind", "reason", "public_reason", "ad_id", "service_period", "currency", "number", "received_at");
        }

        @Override
        public UnknownColumns unknownColumns() {
            return new UnknownColumns(
                    UnknownFields.Item.CREDIT,
                    ignored,
                    requiredColumns(),
                    optionalColumns(),
                    List.of("number", "received_at"));
        }

        @Override
        public void start(ClickLedgerClient client, Output output) {
            currency = Wording.currency(client);
        }

        @Override
        public boolean isTotal(InputRow row) {
            return new Cell("total", Cell.Form.STRAY).equals(row.cells().get("type"))
                    && !row.cells().containsKey("credit_id")
                    && !row.cells().containsKey("advertiser_id");
        }

        @Override
        public Credit item(InputRow row, Path file) {
            String publicReason = row.optionalText("public_reason");
            return new Credit(
                    row.newId("credit_id"),
                    row.wholeNumber("advertiser_id"),
                    row.signedNumber("amount_micros"),
                    kindOf(orDefault(row, "kind", defaults.kind())),
                    orDefault(row, "reason", defaults.reason()),
                    publicReason == null ? defaults.publicReason() : publicReason,
                    row.optionalWholeNumber("ad_id"),
                    row.optionalDay("service_period"),
                    row.optionalText("currency"));
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Credit credit) {
            return apply ? client.submit(credit) : client.preview(credit);
        }

        @Override
        public Outcome settle(Credit credit, Outcome answered) {
            Outcome outcome = apply ? answered : afterRowsAbove(credit, answered);
            if (outcome.status() == Outcome.Status.ACCEPTED) {
                count(credit);
            } else if (outcome.status() == Outcome.Status.DUPLICATE) {
                duplicateMicros = duplicateMicros.add(BigInteger.valueOf(credit.amountMicros()));
            }
            if (outcome.confirmed() && confirmedIds.add(hash(credit.creditId()))) {
                confirmed = confirmed.plus(credit);
            }
            return outcome;
        }

        @Override
        public void conclude(ClickLedgerClient client, Upload.Summary summary, Output output) {
            output.report(
                    new Report(
                            summary,
                            apply,
                            currency,
                            accepted.creditedMicros,
                            accepted.chargedMicros,
                            duplicateMicros,
                            advertisers.size(),
                            largest,
                            confirmed),
                    _ -> print(summary, output));
        }
    }

    /** Where a row above would take the id, the cluster has compared this one only with the others of its request. */
    private Outcome afterRowsAbove(Credit credit, Outcome answered) {
        if (!answered.confirmed() && !"conflict".equals(answered.code())) {
            return answered;
        }
        long id = hash(credit.creditId());
        long content = hash(Arrays.asList(
                        credit.advertiserId(),
                        credit.amountMicros(),
                        credit.kind(),
                        credit.reason().length(),
                        credit.reason(),
                        Objects.requireNonNullElse(credit.publicReason(), ""),
                        credit.adId(),
                        credit.servicePeriod())
                .toString());
        if (!previewed.containsKey(id)) {
            if (answered.status() == Outcome.Status.ACCEPTED) {
                previewed.put(id, content);
            }
            return answered;
        }
        return previewed.get(id) == content
                ? new Outcome(Outcome.Status.DUPLICATE, null, null)
                : new Outcome(
                        Outcome.Status.REJECTED, "conflict", "an earlier row has this credit_id, and other content");
    }

    private long hash(String text) {
        return ByteBuffer.wrap(digest.digest(text.getBytes(UTF_8))).getLong();
    }

    private void count(Credit credit) {
        accepted = accepted.plus(credit);
        advertisers.add(credit.advertiserId());
        if (largest == null || Math.abs(credit.amountMicros()) > Math.abs(largest.amountMicros())) {
            largest = credit;
        }
    }

    private void print(Upload.Summary summary, Output output) {
        output.line(
                "%s",
                apply
                        ? summary.text()
                        : summary.text().replace("accepted", "new").replace("unconfirmed", "unanswered"));
        if (apply && !confirmed.equals(accepted)) {
            output.line(
                    "these rows have credited %s and charged %s %s in all, now or earlier, each credit_id once",
                    Wording.money(confirmed.creditedMicros), Wording.money(confirmed.chargedMicros), currency);
            output.line("a duplicate was entered earlier, or by this run if an answer was lost on the way");
            return;
        }
        output.line(
                apply
                        ? "credited %s and charged %s %s, to %,d advertisers"
                        : "would credit %s and charge %s %s, to %,d advertisers",
                Wording.money(accepted.creditedMicros),
                Wording.money(accepted.chargedMicros),
                currency,
                advertisers.size());
        if (largest != null) {
            output.line(
                    "the largest is %s: a %s of %s for advertiser %d",
                    largest.creditId(),
                    largest.amountMicros() > 0 ? "credit" : "charge",
                    Wording.money(BigInteger.valueOf(largest.amountMicros()).abs()),
                    largest.advertiserId());
        }
        if (summary.duplicate() > 0) {
            output.line(
                    "the duplicates count once, and are left out above; their amounts add up to %s",
                    Wording.money(duplicateMicros));
        }
        if (!apply) {
            output.line("nothing was changed; add --apply to enter them");
        }
    }

    private static String orDefault(InputRow row, String field, @Nullable String byDefault) {
        String own = row.optionalText(field);
        if (own == null && byDefault == null) {
            throw new BadRow(field + " is missing; give it in a column, or for all rows with --" + field);
        }
        return Objects.requireNonNullElse(own, byDefault);
    }

    private static Credit.Kind kindOf(String text) {
        for (Credit.Kind kind : Credit.Kind.values()) {
            if (kind.name().equalsIgnoreCase(text)) {
                return kind;
            }
        }
        throw new BadRow("kind must be one of goodwill, pricing, overdelivery, fraud, not " + Values.quote(text));
    }
}
