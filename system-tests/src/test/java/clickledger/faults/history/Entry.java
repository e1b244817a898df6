package clickledger.faults.history;

import java.time.LocalDate;

/** A ledger entry as it was read. */
public record Entry(
        String id,
        Window window,
        long revision,
        String reason,
        Figures delta,
        Figures total,
        LocalDate billingPeriod,
        long watermarkMs,
        long recordedAtMs) {}
