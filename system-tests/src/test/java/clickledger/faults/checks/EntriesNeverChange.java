package clickledger.faults.checks;

import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent.LedgerRead;
import clickledger.faults.history.SeenEntry;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Promise 3: entries never change, a correction is a new entry, and retried writes create no duplicates. */
record EntriesNeverChange(Evidence evidence, BrokenRules findings) {
    private record Ad(long advertiser, long ad) {}

    private record Bucket(AdWindow window, LocalDate billingPeriod, String reason) {}

    void check() {
        List<LedgerRead> reads = evidence.all(LedgerRead.class);
        Map<Object, SeenEntry> firstSeen = new HashMap<>();
        for (LedgerRead read : reads) {
            checkSequence(read);
            for (SeenEntry entry : read.entries()) {
                for (Object name : List.of(entry.id(), List.of(entry.window(), entry.revision()))) {
                    SeenEntry first = firstSeen.computeIfAbsent(name, _ -> entry);
                    findings.require(CheckedRule.ENTRY_NEVER_CHANGES, first.equals(entry), first, entry, read.span());
                }
            }
        }
        checkNoneVanishes(reads);
        checkAgainstRecount();
    }

    private void checkSequence(LedgerRead read) {
        Map<AdWindow, SeenEntry> newest = new HashMap<>();
        for (SeenEntry entry : read.entries()) {
            SeenEntry before = newest.put(entry.window(), entry);
            findings.require(
                    CheckedRule.REVISIONS_ARE_GAPLESS,
                    entry.revision() == (before == null ? 1 : before.revision() + 1),
                    before,
                    entry,
                    read.span());
            Figures total = (before == null ? Figures.ZERO : before.total()).plus(entry.delta());
            findings.require(
                    CheckedRule.TOTALS_FOLLOW_DELTAS,
                    entry.total().equals(total)
                            && total.clicks() >= 0
                            && total.voided() >= 0
                            && total.costMicros() >= 0,
                    before,
                    entry,
                    read.span());
        }
    }

    private void checkNoneVanishes(List<LedgerRead> reads) {
        Map<Ad, Set<String>> seen = new HashMap<>();
        Evidence.inRealTime(
                reads,
                read -> seen.computeIfAbsent(new Ad(read.advertiser(), read.ad()), _ -> new HashSet<>())
                        .addAll(read.entries().stream().map(SeenEntry::id).toList()),
                read -> {
                    Set<String> missing =
                            new HashSet<>(seen.getOrDefault(new Ad(read.advertiser(), read.ad()), Set.of()));
                    read.entries().forEach(entry -> missing.remove(entry.id()));
                    findings.require(CheckedRule.ENTRY_NEVER_VANISHES, missing.isEmpty(), missing, read.span());
                });
    }

    private void checkAgainstRecount() {
        Evidence.requireEqual(
                findings,
                CheckedRule.ENTRIES_EQUAL_RECOUNT,
                Evidence.sum(
                        evidence.finalEntries().stream(),
                        entry -> new Bucket(entry.window(), entry.billingPeriod(), entry.reason()),
                        SeenEntry::delta),
                Evidence.sum(
                        evidence.changes(),
                        change -> new Bucket(change.window(), change.billingPeriod(), change.reason()),
                        Change::delta));
    }
}
