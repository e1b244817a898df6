package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.PeriodBorders;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** What an export's {@code seal.json} says. */
public record SealedPeriod(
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
        Recount recount,
        List<ClickShard> clickShards,
        List<LedgerShard> ledgerShards,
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
            BigInteger adjustedCostMicros) {}

    public record ClickShard(long cutPosition, int files, String filesSha256) {}

    public record LedgerShard(
            String chainHead, long clicks, BigInteger costMicros, long invoices, long firstInvoiceNumber) {}

    private static final int FORMAT = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public static SealedPeriod parse(byte[] document) {
        try {
            int format = JSON.readTree(document).path("format").asInt(0);
            if (format != FORMAT) {
                throw new BrokenArchiveException(
                        Export.SEAL, "has format " + format + ", and this release reads " + FORMAT);
            }
            return JSON.readValue(document, SealedPeriod.class);
        } catch (JacksonException e) {
            throw new BrokenArchiveException(Export.SEAL, "is no seal: " + e.getOriginalMessage());
        }
    }

    PeriodBorders borders() {
        return new PeriodBorders(startMs, endMs, cutMs - endMs);
    }
}
