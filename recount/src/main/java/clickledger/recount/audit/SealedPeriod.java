package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.KeyTransfer;
import clickledger.recount.PeriodBorders;
import clickledger.recount.Rules;
import clickledger.recount.ServiceDays;
import clickledger.recount.ShardShare;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * What an export's {@code seal.json} says. Older seals lack what may be null.
 *
 * @param unevenDays the lengths in ms of the earlier days that didn't last 24 h
 */
public record SealedPeriod(
        int format,
        @Nullable Integer rulesVersion,
        String clusterId,
        LocalDate period,
        String zone,
        long startMs,
        long endMs,
        long cutMs,
        String currency,
        int currencyDigits,
        long clicks,
        BigInteger costMicros,
        @Nullable Map<LocalDate, Long> unevenDays,
        Recount recount,
        @Nullable List<Gap> gaps,
        List<ClickShard> clickShards,
        List<LedgerShard> ledgerShards,
        @Nullable Credits credits,
        @Nullable BigInteger overdeliveryMicros,
        String previousSealHash) {

    public record Recount(
            long attempts,
            long invalid,
            long duplicates,
            long conflicts,
            long voided,
            long priorPeriodClicks,
            BigInteger priorPeriodCostMicros,
            long unmatchedVerdicts,
            long adjustments,
            long adjustedClicks,
            BigInteger adjustedCostMicros,
            @Nullable Long tooOld,
            @Nullable BigInteger tooOldCostMicros) {}

    /** The cluster was restored from a backup, and lacks what the old one confirmed from {@code completeThroughMs} on. */
    public record Gap(
            String oldClusterId,
            long completeThroughMs,
            String acceptedBy,
            @Nullable Long acceptedAtMs) {}

    public record ClickShard(
            long cutPosition,
            int files,
            String filesSha256,
            @Nullable Long rowsDigestFrom,
            @Nullable String rowsDigest,
            @Nullable List<CarriedFile> carried,
            @Nullable List<KeyTransfer> handOvers,
            @Nullable List<CarriedFile> sources) {
        List<KeyTransfer> handOversOrNone() {
            return Objects.requireNonNullElse(handOvers, List.of());
        }

        /** An export of format 1 has the whole files instead. */
        List<CarriedFile> carriedFiles() {
            return Objects.requireNonNullElse(carried, List.of());
        }
    }

    /** The old attempts, or the old verdicts, that the recount looked up, or its table by source. */
    public record CarriedFile(String name, String sha256, long rows) {}

    /** The period's credits and charges. A seal has this from the cluster's first credit on. */
    public record Credits(long firstNumber, long count, BigInteger amountMicros, String sha256) {}

    public record LedgerShard(
            String chainHead,
            long clicks,
            BigInteger costMicros,
            long invoices,
            long firstInvoiceNumber,
            @Nullable String invoicesRoot,
            @Nullable String evidenceSha256,
            @Nullable Budgets budgets) {}

    /** A ledger shard has this from its first budget change on. {@code changes} counts those of all periods so far, and the hashes are by table. */
    public record Budgets(long changes, BigInteger overdeliveryMicros, Map<String, String> sha256) {}

    private static final int FORMAT = 4;
    private static final long DAY_MS = 86_400_000;
    private static final int SERIES_LENGTH = 8;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public static SealedPeriod parse(byte[] document) {
        try {
            int format = JSON.readTree(document).path("format").asInt(0);
            if (format < 1 || format > FORMAT) {
                throw new BrokenArchiveException(
                        Export.SEAL, "has format " + format + ", and this release reads 1 to " + FORMAT);
            }
            SealedPeriod seal = JSON.readValue(document, SealedPeriod.class);
            if (seal.rulesVersion != null && seal.rulesVersion > Rules.VERSION) {
                throw new BrokenArchiveException(
                        Export.SEAL,
                        "follows version " + seal.rulesVersion + " of the rules, which needs a newer release");
            }
            return seal;
        } catch (JacksonException e) {
            throw new BrokenArchiveException(Export.SEAL, "is no seal: " + e.getOriginalMessage());
        }
    }

    /** Whether its hash fixes the invoices and the evidence themselves, and not only what they must add up to. */
    public boolean commitsToTables() {
        return format >= 2;
    }

    /** The series of its invoices' numbers. */
    public String series() {
        return clusterId.substring(0, Math.min(SERIES_LENGTH, clusterId.length()));
    }

    ServiceDays serviceDays() {
        List<Long> startsMs = new ArrayList<>(List.of(startMs));
        for (int back = 1; back < ServiceDays.COUNT; back++) {
            LocalDate day = period.minusDays(back);
            startsMs.add(
                    unevenDays == null
                            ? day.atStartOfDay(ZoneId.of(zone)).toInstant().toEpochMilli()
                            : startsMs.getLast() - unevenDays.getOrDefault(day, DAY_MS));
        }
        return new ServiceDays(period, startsMs);
    }

    /** Each has the number that follows its elder's. */
    List<KeyTransfer> handOvers() {
        return clickShards.stream()
                .flatMap(shard -> shard.handOversOrNone().stream())
                .distinct()
                .sorted(Comparator.comparingInt(KeyTransfer::child))
                .toList();
    }

    ShardShare clickShare(int shard) {
        return new ShardShare(
                shard,
                clickShards.size() - handOvers().size(),
                clickShards.get(shard).handOversOrNone());
    }

    PeriodBorders borders() {
        return new PeriodBorders(startMs, endMs, cutMs - endMs);
    }
}
