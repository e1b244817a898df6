package clickledger.core.clicks;

import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.clicks.archive.LogDigests;
import clickledger.core.clicks.backfill.BackfilledIds;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.outbox.ClosedBatches;
import clickledger.core.clicks.salting.Batches;
import clickledger.core.clicks.salting.HeavyHitters;
import clickledger.core.clicks.salting.RowCounts;
import clickledger.core.clicks.verdicts.BackfillLineage;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.KnownLineages;
import clickledger.core.clicks.verdicts.LineageRead;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.clicks.verdicts.Links;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.Rejudging;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.explain.Search.Withdrawn;
import clickledger.core.explain.ShardState;
import clickledger.core.io.Since;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns a click shard's log into statuses, numbered batches and rolled segments. All three are a function of the
 * entries alone, so every replica and every replay gives the same.
 */
final class ClickMachine implements ShardState {

    /** The machine between two entries, with no batch and no segment open. */
    record State(
            long stampMs,
            long batches,
            Counters counters,
            HeavyHitters.State heavyHitters,
            @Since(2) long turnsFrom,
            @Since(3) @Nullable List<Withdrawn> withdrawals) {
        static State initial(ClusterSpec spec) {
            return new State(spec.createdAtMs(), 0, Counters.ZERO, HeavyHitters.State.empty(), 0, null);
        }
    }

    private final IdIndex ids;

    private final LogDigests digests;
    private final Consumer<ClosedBatches.Closed> onClose;
    private final Consumer<RawSegment> onSegment;

    private final HeavyHitters heavyHitters;
    private final Batches sums;
    private final Tally tally;
    private final Changes changes;
    private final VerdictStore verdictStore;
    private final Verdicts verdicts;
    private final KnownLineages lineages = new KnownLineages();
    private final RuleWithdrawals withdrawals;
    private final AttemptStatuses statuses = new AttemptStatuses();

    private long batches;
    private long position;
    private long batchStartPosition;
    private long segmentOpenedMs;
    private int ticksSinceCheckpoint;
    private boolean cutSinceCheckpoint;

    /** Of the latest writes since the checkpoint, with the position of their first row and the batches that they ended. */
    private Boundaries boundaries = Boundaries.NONE;

    private long entryPosition;
    private int batchesEnded;

    ClickMachine(
            ClusterSpec spec,
            State state,
            IdIndex ids,
            VerdictStore verdictStore,
            LogDigests digests,
            Consumer<ClosedBatches.Closed> onClose,
            Consumer<List<DeltaBatch>> onBatch,
            Consumer<RawSegment> onSegment) {
        this.ids = ids;

        this.digests = digests;
        this.onClose = onClose;
        this.onSegment = onSegment;

        heavyHitters = new HeavyHitters(state.heavyHitters());
        sums = new Batches(spec, heavyHitters, onBatch);
        tally = new Tally(state.counters());
        changes = new Changes(spec.calendar(), sums, tally, state.stampMs(), state.turnsFrom());
        this.verdictStore = verdictStore;
        verdicts = new Verdicts(verdictStore, changes);
        withdrawals = new RuleWithdrawals(state.withdrawals());
        batches = state.batches();
        position = ids.nextPosition();
        batchStartPosition = position;
    }

    /** Looks up the ids of an entry that would come next, with that clock. It changes nothing. */
    IdDecisions lookUp(
            Supplier<AttemptRows> attempts,
            List<IdIndex.Probe> probes,
            List<Writes.VerdictGroup> groups,
            Map<String, FiledClick> filed,
            Lineages forAttempts,
            Lineages forVoids,
            long clockMs) {
        return lookUpAfter(new InFlight(ids), attempts, probes, groups, filed, forAttempts, forVoids, clockMs)
                .orElseThrow();
    }

    /**
     * The same for an entry that {@link BoundaryPlanner#mayFollow may follow} those in flight. The index sees their attempts, but
     * histories don't. So it is empty if it needs the history of an id that they have, which is rare.
     */
    Optional<IdDecisions> lookUpAfter(
            InFlight ahead,
            Supplier<AttemptRows> attempts,
            List<IdIndex.Probe> probes,
            List<Writes.VerdictGroup> groups,
            Map<String, FiledClick> filed,
            Lineages forAttempts,
            Lineages forVoids,
            long clockMs) {
        long stampMs = ahead.stampAfter(Math.max(stampMs(), clockMs));
        IdIndex.Lookup lookup = ids.lookUp(attempts.get(), probes, stampMs, ahead.ids());
        Repeats repeats = lookup.repeats();
        BackfilledIds backfilled = new BackfilledIds(ids.history(), attempts.get(), repeats.duplicates(), stampMs);
        Set<String> readIds = new HashSet<>();
        EntryVoids voids = new EntryVoids(id -> lookup.clickOf(id, filed.get(id)), stampMs);
        List<Writes.Found> clicks =
                groups.isEmpty() ? List.of() : voids.find(groups, backfilled, noting(forVoids, readIds));
        readIds.addAll(voids.sweptIds());
        Links links = backfilled.links(verdicts, noting(forAttempts, readIds));
        return readIds.stream().anyMatch(ahead::hasAttemptOf) || backfilled.linksDependOn(ahead::idsWithVerdicts)
                ? Optional.empty()
                : Optional.of(new IdDecisions(
                        position + ahead.rows(), ahead.size(), ids.openSegment(), stampMs, repeats, clicks, links));
    }

    /** Notes the ids that turn out to have a lineage. Ordinary attempts give none to the others. */
    private static Lineages noting(Lineages lineages, Set<String> clickIds) {
        return (history, questions, stampMs) -> {
            Map<BackfillLineage.Question, LineageRead> reads = lineages.answer(history, questions, stampMs);
            reads.values().stream()
                    .filter(read -> read.lineage() != null)
                    .forEach(read -> clickIds.add(read.clickId()));
            return reads;
        };
    }

    KnownLineages lineages() {
        return lineages;
    }

    Writes.Outcome apply(ClickEntry entry) {
        Writes writes = entry.writes();
        Supplier<AttemptRows> attempts = entry::attempts;
        verdicts.follow(entry.upkeep());
        if (changes.advanceTo(writes.stampMs())) {
            closeBatch();
            rollSegment();
            cutSinceCheckpoint = true;
        }
        ids.expire(stampMs());
        if (ids.openRows() == 0) {
            segmentOpenedMs = stampMs();
        }
        boundaries = writes.boundaries();
        sums.sumAs020(boundaries.inferred());
        if (boundaries.inferred()) {
            // A replica that had saved this entry under 0.2.0 has the same histories in other bytes.
            verdictStore.leaveUncompared();
        }
        tally.add(writes.summed());
        entryPosition = position;
        batchesEnded = 0;
        IdDecisions findings = findingsFor(writes, attempts);
        byte[] attemptStatuses = applyAttempts(attempts.get(), findings);
        digests.addAttempts(writes.digest(), attempts, entryPosition, attemptStatuses.length, stampMs());
        List<byte[]> verdictStatuses = applyVerdicts(writes.verdicts(), findings.clicks());
        if (writes.tick()) {
            closeBatch();
            heavyHitters.decay();
            ticksSinceCheckpoint++;
        }
        return new Writes.Outcome(stampMs(), attemptStatuses, verdictStatuses);
    }

    /** Gives the ids that it left as they are. */
    List<String> apply(ClickEntry.Histories entry) {
        if (entry.position() != position) {
            return entry.clickIds();
        }
        entry.histories().forEach(right -> verdicts.replace(right, stampMs()));
        return List.of();
    }

    void apply(ClickEntry.Misses misses) {
        verdicts.noteMisses(misses.names(), stampMs());
    }

    /** Ends a batch at a later stamp. {@link #settle} must follow, since that may be a cut's. */
    void closeBatchAt(long stampMs) {
        var _ = changes.advanceTo(stampMs);
        closeBatch();
    }

    void beginTurns() {
        changes.beginTurns(position);
    }

    @Override
    public long turnsFrom() {
        return changes.turnsFrom();
    }

    Rejudging rejudging() {
        return verdicts.rejudging(ids.history(), new Moment(position, stampMs()));
    }

    boolean checkpointIsDue() {
        return cutSinceCheckpoint || boundaries.rolls();
    }

    /** Whether the log doesn't say if a roll followed the latest writes. See {@link Boundaries#inferred}. */
    boolean rollIsInDoubt() {
        return boundaries.inferred();
    }

    boolean isCutBy(long stampMs) {
        return changes.isCutBy(stampMs);
    }

    boolean batchIsFull() {
        return sums.isFull();
    }

    /** For the leader to log. */
    RowCounts takeRowCounts() {
        return sums.takeCounts();
    }

    /** Whoever needs a closed batch's rows asks for them here. */
    Batches sums() {
        return sums;
    }

    int ticksSinceCheckpoint() {
        return ticksSinceCheckpoint;
    }

    /** Closes the batch and the segment, so that little else is left to save. Call it only where the log says so. */
    State settle() {
        if (position > batchStartPosition) {
            closeBatch();
        }
        rollSegment();
        segmentOpenedMs = stampMs();
        ticksSinceCheckpoint = 0;
        cutSinceCheckpoint = false;
        boundaries = Boundaries.NONE;
        return new State(stampMs(), batches, counters(), heavyHitters.state(), turnsFrom(), withdrawals.saved());
    }

    @Override
    public long stampMs() {
        return changes.stampMs();
    }

    /** Every row stamped before this time is in a rolled segment. */
    long rolledThroughMs() {
        return ids.openRows() == 0 ? stampMs() : segmentOpenedMs;
    }

    long batches() {
        return batches;
    }

    Counters counters() {
        return tally.counters();
    }

    List<HeavyHitters.HotAd> hotAds() {
        return heavyHitters.hotAds();
    }

    @Override
    public Function<String, VerdictStory> verdictStories() {
        return verdicts.reader(stampMs());
    }

    @Override
    public ToLongFunction<FraudVerdict> voidPositions() {
        return verdicts.voidPositions(stampMs());
    }

    @Override
    public VoidStates voidStates(String clickId) {
        return verdicts.voidStates(clickId, stampMs());
    }

    @Override
    public Withdrawn withdrawnOf(String salt) {
        return withdrawals.of(salt);
    }

    RuleWithdrawals withdrawals() {
        return withdrawals;
    }

    /** Only to read. */
    Verdicts verdicts() {
        return verdicts;
    }

    Verdicts.Outlook verdictOutlook() {
        return verdicts.outlook(stampMs());
    }

    /** A roll before the entry moves the rows that its repeats name. The clicks that were found stay the same. */
    private IdDecisions findingsFor(Writes writes, Supplier<AttemptRows> attempts) {
        IdDecisions logged = writes.findings();
        boolean clicksHold = logged.position() == position && logged.stampMs() == stampMs();
        if (clicksHold && logged.segment() == ids.openSegment()) {
            return logged;
        }
        List<IdIndex.Probe> probes = List.of(ids.probe(attempts.get()));
        if (clicksHold) {
            probes.getFirst().believe(logged.repeats());
            Repeats repeats = ids.lookUp(attempts.get(), probes, stampMs()).repeats();
            return new IdDecisions(position, 0, ids.openSegment(), stampMs(), repeats, logged.clicks(), logged.links());
        }
        return lookUp(
                attempts, probes, writes.verdicts(), Map.of(), lineages.searching(), lineages.searching(), stampMs());
    }

    private byte[] applyAttempts(AttemptRows attempts, IdDecisions findings) {
        Repeats repeats = findings.repeats();
        Links links = findings.links() != null
                ? findings.links()
                : new BackfilledIds(ids.history(), attempts, repeats.duplicates(), stampMs())
                        .links(verdicts, lineages.searching());
        statuses.start();
        ids.appendAttempts(attempts, stampMs(), repeats, (rows, duplicates) -> {
            Moment first = new Moment(takePositions(rows.size()), stampMs());
            statuses.judge(rows, duplicates, stampMs(), tally);
            changes.clicked(rows, statuses);
            verdicts.addAttempts(rows, statuses::of, links.from(first.position() - entryPosition), first, ids);
        });
        return statuses.all();
    }

    private List<byte[]> applyVerdicts(List<Writes.VerdictGroup> groups, List<Writes.Found> found) {
        int count = 0;
        for (Writes.VerdictGroup group : groups) {
            count += group.verdicts().size();
        }
        List<List<Candidate>> clicks = Writes.Found.byIndex(found, count);
        List<byte[]> codes = new ArrayList<>();
        int first = 0;
        for (Writes.VerdictGroup group : groups) {
            codes.add(group.isStale(stampMs()) ? new byte[0] : applyVerdicts(group, clicks, first));
            first += group.verdicts().size();
        }
        return codes;
    }

    private byte[] applyVerdicts(Writes.VerdictGroup group, List<List<Candidate>> clicks, int first) {
        byte[] codes = new byte[group.verdicts().size()];
        for (int i = 0; i < codes.length; i++) {
            FraudVerdict verdict = group.verdicts().get(i);
            ids.appendVerdict(verdict, stampMs());
            digests.addVerdict(verdict, position, stampMs());
            if (!group.lulls().isEmpty()) {
                verdicts.recall(verdict.clickId(), group.lulls().get(i), stampMs());
            }
            codes[i] = judge(verdict, clicks.get(first + i)).code();
        }
        verdicts.commit(stampMs());
        tally.verdicts += codes.length;
        return codes;
    }

    private ItemStatus judge(FraudVerdict verdict, List<Candidate> clicks) {
        String salt = RuleWithdrawals.saltOf(verdict);
        Charge voided = salt == null ? null : verdicts.voidClick(verdict, stampMs());
        ItemStatus status = verdicts.add(verdict, new Moment(takePositions(1), stampMs()), clicks);
        if (salt != null && voided != null && status == ItemStatus.ACCEPTED) {
            withdrawals.add(salt, voided);
        }
        return status;
    }

    private long takePositions(int count) {
        int[] ends = boundaries.batchEnds();
        if (batchesEnded < ends.length && entryPosition + ends[batchesEnded] == position) {
            batchesEnded++;
            closeBatch();
        } else if (boundaries.inferred() && sums.isFull()) {
            closeBatch();
        }
        position += count;
        return position - count;
    }

    private void closeBatch() {
        batchStartPosition = position;
        onClose.accept(new ClosedBatches.Closed(++batches, stampMs(), position, sums.digest()));
        sums.close(batches, stampMs(), position);
        if (boundaries.inferred()) {
            tally.add(sums.takeCounts());
        }
    }

    private void rollSegment() {
        if (ids.openRows() > 0) {
            onSegment.accept(ids.roll());
        }
    }
}
