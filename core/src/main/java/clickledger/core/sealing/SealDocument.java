package clickledger.core.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.backup.Gap;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.io.Sha256;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A seal as the one line of JSON whose SHA-256 is the seal's hash, so that anyone can check it with {@code sha256sum}.
 * These bytes never change for a given seal.
 */
public final class SealDocument {
    /** A retraction reaches a void of 60 days before, and that a click of 60 days before it. */
    private static final int SERVICE_DAYS = 130;

    private SealDocument() {}

    public static byte[] bytes(ClusterSpec spec, Seal seal) {
        ObjectNode document = JsonNodeFactory.instance
                .objectNode()
                .put("format", formatOf(seal))
                .put("cluster_id", seal.clusterId())
                .put("period", BillingCalendar.name(seal.period()))
                .put("zone", spec.calendar().zone())
                .put("start_ms", seal.startMs())
                .put("end_ms", seal.endMs())
                .put("cut_ms", seal.cutMs())
                .put("currency", seal.currency())
                .put("currency_digits", spec.currencyDigits())
                .put("clicks", seal.clicks())
                .put("cost_micros", seal.costMicros());
        if (seal.commitsToTables()) {
            document.put("rules_version", seal.rulesVersion()).put("series", ClusterSpec.seriesOf(seal.clusterId()));
            writeGaps(document.putArray("gaps"), Objects.requireNonNull(seal.gaps()));
        }
        if (seal.statesDays()) {
            writeUnevenDays(document.putObject("uneven_days"), spec.calendar(), seal.period());
        }
        writeRecount(document.putObject("recount"), seal.recount());
        ArrayNode archives = document.putArray("click_shards");
        for (Seal.ArchiveCut cut : seal.archives().values()) {
            ObjectNode shard = archives.addObject()
                    .put("cut_position", cut.cutPosition())
                    .put("files", cut.files())
                    .put("files_sha256", cut.filesHash());
            writeRanges(shard.putArray("attempt_segments"), cut.attempts());
            writeRanges(shard.putArray("verdict_segments"), cut.verdicts());
            if (cut.rowsDigest() != null) {
                shard.put("rows_digest_from", cut.rowsDigestFrom())
                        .put("rows_digest", HexFormat.of().toHexDigits(cut.rowsDigest()));
            }
            if (cut.births() != null) {
                writeBirths(shard.putArray("hand_overs"), cut.births());
            }
            if (cut.carried() != null) {
                writeCarried(shard.putArray("carried"), cut.carried());
            }
            if (cut.sources() != null) {
                writeCarried(shard.putArray("sources"), cut.sources());
            }
        }
        ArrayNode ledgers = document.putArray("ledger_shards");
        for (Seal.LedgerClose close : seal.ledgers().values()) {
            ObjectNode shard = ledgers.addObject()
                    .put("chain_head", close.chainHead())
                    .put("clicks", close.clicks())
                    .put("cost_micros", close.costMicros())
                    .put("invoices", close.invoices())
                    .put("first_invoice_number", close.firstInvoiceNumber());
            if (seal.commitsToTables()) {
                shard.put("invoices_root", close.invoicesRoot()).put("evidence_sha256", close.evidenceHash());
            }
            if (close.budgets() != null) {
                ObjectNode hashes = shard.putObject("budgets")
                        .put("changes", close.budgets().changes())
                        .put("overdelivery_micros", close.overdelivery().micros())
                        .putObject("sha256");
                close.budgets().sha256().forEach(hashes::put);
            }
        }
        if (seal.credits() != null) {
            document.putObject("credits")
                    .put("first_number", seal.credits().firstNumber())
                    .put("count", seal.credits().sum().count())
                    .put("amount_micros", seal.credits().sum().micros())
                    .put("sha256", seal.credits().sha256());
        }
        if (seal.hasBudgets()) {
            document.put("overdelivery_micros", seal.overdelivery().micros());
        }
        document.put("previous_seal_hash", seal.previousHash());
        return (document + "\n").getBytes(UTF_8);
    }

    /** The oldest that can hold it, so that an older verifier refuses only what it can't check. */
    private static int formatOf(Seal seal) {
        if (seal.hasBudgets()) {
            return 4;
        }
        if (seal.credits() != null
                || !seal.births().isEmpty()
                || seal.archives().values().stream().anyMatch(cut -> cut.sources() != null)) {
            return 3;
        }
        return seal.commitsToTables() ? 2 : 1;
    }

    static String hash(ClusterSpec spec, Seal seal) {
        return Sha256.hex(List.of(bytes(spec, seal)));
    }

    /** They fix the borders of the days that prior-period lines are for, whatever a reader's zone rules say. */
    private static void writeUnevenDays(ObjectNode into, BillingCalendar calendar, int period) {
        for (int day = period - SERVICE_DAYS; day < period; day++) {
            long lengthMs = calendar.startMs(day + 1) - calendar.startMs(day);
            if (lengthMs != BillingCalendar.DAY_MS) {
                into.put(BillingCalendar.name(day), lengthMs);
            }
        }
    }

    private static void writeRecount(ObjectNode into, Reconciliation recount) {
        into.put("attempts", recount.attempts())
                .put("invalid", recount.invalid())
                .put("duplicates", recount.duplicates())
                .put("conflicts", recount.conflicts())
                .put("voided", recount.voided())
                .put("prior_period_clicks", recount.priorPeriodClicks())
                .put("prior_period_cost_micros", recount.priorPeriodCostMicros())
                .put("unmatched_verdicts", recount.unmatchedVerdicts())
                .put("adjustments", recount.adjustments())
                .put("adjusted_clicks", recount.adjustedClicks())
                .put("adjusted_cost_micros", recount.adjustedCostMicros());
        if (recount.tooOld() != null) {
            into.put("too_old", recount.tooOld()).put("too_old_cost_micros", recount.tooOldCostMicros());
        }
    }

    private static void writeGaps(ArrayNode into, List<Gap> gaps) {
        gaps.forEach(gap -> into.addObject()
                .put("old_cluster_id", gap.oldClusterId())
                .put("complete_through_ms", gap.completeThroughMs())
                .put("accepted_by", gap.acceptedBy())
                .put("accepted_at_ms", gap.acceptedAtMs()));
    }

    private static void writeBirths(ArrayNode into, List<Birth> births) {
        births.forEach(birth -> into.addObject()
                .put("parent", birth.parent().index())
                .put("child", birth.child().index())
                .put("from_key", birth.keys().from())
                .put("border_key", birth.border())
                .put("end_key", birth.keys().end())
                .put("stamp_ms", birth.stampMs())
                .put("position", birth.position()));
    }

    private static void writeCarried(ArrayNode into, List<CarriedFile> files) {
        files.forEach(file -> into.addObject()
                .put("name", file.ref().name())
                .put("sha256", file.sha256())
                .put("rows", file.rows()));
    }

    private static void writeRanges(ArrayNode into, List<Seal.Segments> ranges) {
        ranges.forEach(range -> into.addArray().add(range.first()).add(range.last()));
    }
}
