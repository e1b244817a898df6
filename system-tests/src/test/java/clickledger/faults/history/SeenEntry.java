package clickledger.faults.history;

import java.time.LocalDate;

/** A ledger entry as it was read. */
public record SeenEntry(
        String id,
        AdWindow window,
        long revision,
        String reason,
        Figures delta,
        Figures total,
        LocalDate billingPeriod,
        long watermarkMs,
        long recordedAtMs) {}
