package clickledger.simulation;

import static clickledger.simulation.world.Invariant.COUNTED_EXACTLY_ONCE;
import static clickledger.simulation.world.Invariant.REPLICAS_AGREE;
import static clickledger.simulation.world.Invariant.REVISIONS_ARE_ONLY_APPENDED;
import static clickledger.simulation.world.Invariant.WATERMARK_IS_TRUE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.Truth.Window;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.SimulatedMember;
import clickledger.testkit.CountingModel.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a healed cluster's ledger against the model, and everything that readers saw against both. */
final class LedgerAudit {
    private record Billed(Window window, int period) {}

    private final Inspector inspector;
    private int firstSoundPeriod;
    private final Readers readers;
    private final List<Truth> truths;
    private final Map<Window, List<LedgerEntry>> ledger = new LinkedHashMap<>();

    LedgerAudit(Inspector inspector, Readers readers, List<Truth> truths) {
        this.inspector = inspector;
        this.readers = readers;
        this.truths = truths;
    }

    /** A fast path that voids a click twice takes its window below zero until the recount. From this period on none may. */
    LedgerAudit soundFrom(int period) {
        firstSoundPeriod = period;
        return this;
    }

    /** With {@code miscounting}, the fast path was made to err, so only what follows the recount must be right. */
    void run(boolean miscounting) {
        readLedger();
        ledger.values().forEach(this::checkRevisions);
        checkWhatWasSeenIsKept();
        checkTotals(miscounting);
        if (!miscounting) {
            List<Map<Window, List<Change>>> sources = truths.stream()
                    .map(truth -> truth.changes().stream().collect(groupingBy(Window::of)))
                    .toList();
            readers.counts.forEach(seen -> checkWatermark(seen, sources));
        }
    }

    /** After a wrong value, which readers may have seen and later entries have corrected. */
    void runOnTotals() {
        readLedger();
        checkTotals(true);
    }

    private void readLedger() {
        for (ShardId shard : inspector.world().spec().initialMap().ledgerShards()) {
            for (LedgerEntry entry : agreedEntries(inspector.world().group(shard))) {
                ledger.computeIfAbsent(windowOf(entry), _ -> new ArrayList<>()).add(entry);
            }
        }
    }

    /** Only leaders give entries, so each replica gets to lead. */
    private List<LedgerEntry> agreedEntries(Group group) {
        List<LedgerEntry> agreed = null;
        for (SimulatedMember member : group.members()) {
            List<LedgerEntry> own = new ArrayList<>();
            for (long advertiserId = 1; advertiserId <= Readers.ADVERTISERS; advertiserId++) {
                if (inspector
                        .world()
                        .spec()
                        .initialMap()
                        .ledgerShardOf(advertiserId)
                        .equals(group.shard())) {
                    ReadEntries all = new ReadEntries(advertiserId, null, TimeRange.ALL, null, Readers.EVERYTHING);
                    own.addAll(inspector.askAsLeader(member, all).entries());
                }
            }
            agreed = agreed == null ? own : agreed;
            inspector.checkEqual(
                    own,
                    agreed,
                    REPLICAS_AGREE,
                    "the ledger on node " + member.node().id());
        }
        return agreed;
    }

    private void checkRevisions(List<LedgerEntry> entries) {
        Amounts total = Amounts.ZERO;
        long revision = 0;
        for (LedgerEntry entry : entries) {
            total = total.plus(entry.delta());
            boolean negative = total.clicks() < 0
                    || total.voided() < 0
                    || total.costMicros().signum() < 0;
            inspector.check(
                    entry.revision() == ++revision
                            && entry.total().equals(total)
                            && (!negative || entry.billingPeriod() < firstSoundPeriod),
                    REVISIONS_ARE_ONLY_APPENDED,
                    () -> entry + " doesn't follow in " + entries);
        }
    }

    private void checkWhatWasSeenIsKept() {
        for (LedgerEntry seen : readers.entries) {
            inspector.checkEqual(entry(windowOf(seen), seen.revision()), seen, REVISIONS_ARE_ONLY_APPENDED, "an entry");
        }
        for (Readers.SeenCounts seen : readers.counts) {
            for (CountReads.Window shown : seen.counts().windows()) {
                LedgerEntry entry =
                        entry(new Window(seen.advertiserId(), seen.adId(), shown.startMs()), shown.revision());
                inspector.check(
                        entry != null && entry.total().equals(shown.total()),
                        REVISIONS_ARE_ONLY_APPENDED,
                        () -> "a dashboard showed " + shown + ", and the ledger has " + entry);
            }
        }
    }

    private void checkTotals(boolean miscounting) {
        Map<Billed, Amounts> billed = new HashMap<>();
        for (LedgerEntry entry : ledger.values().stream().flatMap(List::stream).toList()) {
            inspector.check(
                    miscounting || entry.reason() != Reason.RECOUNT,
                    COUNTED_EXACTLY_ONCE,
                    () -> "the recount had to correct the fast path: " + entry);
            billed.merge(new Billed(windowOf(entry), entry.billingPeriod()), entry.delta(), Amounts::plus);
        }
        billed.values().removeIf(Amounts.ZERO::equals);
        List<Change> changes =
                truths.stream().flatMap(truth -> truth.changes().stream()).toList();
        Map<Billed, Amounts> owed =
                Truth.sumBy(changes, change -> new Billed(Window.of(change), change.billingPeriod()));
        inspector.checkEqual(billed, owed, COUNTED_EXACTLY_ONCE, "the ledger");
    }

    private void checkWatermark(Readers.SeenCounts seen, List<Map<Window, List<Change>>> sources) {
        Map<Long, Amounts> shown = new HashMap<>();
        seen.counts().windows().forEach(window -> shown.put(window.startMs(), window.total()));
        for (Window window : ledger.keySet()) {
            if (window.advertiserId() == seen.advertiserId() && window.adId() == seen.adId()) {
                Set<Amounts> possible = Set.of(Amounts.ZERO);
                for (Map<Window, List<Change>> source : sources) {
                    Set<Amounts> own = prefixSums(
                            source.getOrDefault(window, List.of()),
                            seen.counts().watermarkMs());
                    possible = possible.stream()
                            .flatMap(sum -> own.stream().map(sum::plus))
                            .collect(toSet());
                }
                inspector.check(
                        possible.contains(shown.getOrDefault(window.startMs(), Amounts.ZERO)),
                        WATERMARK_IS_TRUE,
                        () -> window + " can't have stood as in " + seen);
            }
        }
    }

    /** A read has each source's changes in order: all that are stamped before the watermark, and maybe more. */
    private static Set<Amounts> prefixSums(List<Change> changes, long watermarkMs) {
        Set<Amounts> sums = new HashSet<>();
        Amounts sum = Amounts.ZERO;
        for (Change change : changes) {
            if (change.stampMs() >= watermarkMs) {
                sums.add(sum);
            }
            sum = sum.plus(Truth.delta(change));
        }
        sums.add(sum);
        return sums;
    }

    private LedgerEntry entry(Window window, long revision) {
        List<LedgerEntry> entries = ledger.getOrDefault(window, List.of());
        return revision <= entries.size() ? entries.get((int) revision - 1) : null;
    }

    private static Window windowOf(LedgerEntry entry) {
        return new Window(entry.advertiserId(), entry.adId(), entry.windowStartMs());
    }
}
