package clickledger.core.clicks;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.LogDigests;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ReplicaContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Has a scratch machine store made-up clicks, so that the JVM compiles a leader's work. On a new node a child would otherwise begin
 * in the interpreter, with all the clicks that have waited for it. It writes no file and shares no state with the replica. It blocks.
 */
public final class Rehearsal {
    private static final int ENTRY_ROWS = 256;
    private static final int SEGMENT_ENTRIES = 32;

    /** Each pass begins anew, which bounds its memory to a few megabytes. */
    private static final int PASS_ROWS = 4 * SEGMENT_ENTRIES * ENTRY_ROWS;

    private static final int MAX_PASSES = 6;
    private static final int ROWS_PER_RETRY = 32;

    /** Long enough that some retries must be looked up in files, as all of a child's first ones must. */
    private static final long ENTRY_MS = 1000;

    private final ReplicaContext context;
    private final ClickShard.Builder parts;
    private final MemoryFileStore files = new MemoryFileStore();
    private final ScratchArchive archive = new ScratchArchive();
    private final IdIndex ids;
    private final ClickMachine machine;

    private Rehearsal(ReplicaContext context, ClickShard.Builder parts) {
        this.context = context;
        this.parts = parts;
        ClusterSpec spec = context.spec();
        ids = parts.ids().open(spec, files, archive, null);
        machine = new ClickMachine(
                spec,
                ClickMachine.State.initial(spec),
                ids,
                // An empty store touches no file until it is flushed.
                parts.verdicts().open(context, null, spec.createdAtMs()),
                new LogDigests(0, Set.of()),
                _ -> {},
                _ -> {},
                archive::keep);
        machine.sums().lead(true);
    }

    /** Gives each pass's counts. It takes no more rows than a segment has, so tests and simulations pay nothing for it. */
    public static List<ClickShardStatus.Counters> run(ReplicaContext context, ClickShard.Builder parts) {
        List<ClickShardStatus.Counters> passes = new ArrayList<>();
        while (passes.size() < Math.min(MAX_PASSES, context.spec().segmentRows() / PASS_ROWS)) {
            passes.add(new Rehearsal(context, parts).pass());
        }
        return passes;
    }

    private ClickShardStatus.Counters pass() {
        try (ids) {
            for (int entry = 1; entry <= PASS_ROWS / ENTRY_ROWS; entry++) {
                store((entry - 1) * ENTRY_ROWS, machine.stampMs() + ENTRY_MS);
                if (entry % SEGMENT_ENTRIES == 0) {
                    var _ = machine.settle();
                    ids.checkpointSaved(ids.checkpoint().get());
                }
            }
            return machine.counters();
        }
    }

    private void store(int firstRow, long stampMs) {
        List<Attempt> attempts = new ArrayList<>();
        for (int row = firstRow; row < firstRow + ENTRY_ROWS; row++) {
            attempts.add(click(row % ROWS_PER_RETRY == ROWS_PER_RETRY - 1 ? row / 4 * 2 : row));
        }
        StoreAttempts request = new StoreAttempts(AttemptRows.pack(attempts), ENTRY_ROWS);
        IdIndex.Probe probe = ids.probe(new AttemptRows(request.rows()));
        probe.reads().forEach(Runnable::run);
        ids.finish(probe);
        List<Writes.VerdictGroup> voids = List.of(voidOf(click(firstRow / 2)));
        Lineages lineages = machine.lineages().searching();
        IdDecisions findings = machine.lookUp(
                () -> new AttemptRows(request.rows()), List.of(probe), voids, Map.of(), lineages, lineages, stampMs);
        Writes writes = new Writes(
                Boundaries.NONE,
                request.digest(),
                stampMs,
                false,
                voids,
                new long[0],
                findings,
                machine.takeRowCounts());
        ByteWriter rows = new ByteWriter(request.rows().length);
        rows.write(request.rows(), 0, request.rows().length);
        ClickEntry entry = (ClickEntry) ClickEntry.decode(ClickEntry.encode(writes, rows));
        var _ = machine.apply(entry);
    }

    private Writes.VerdictGroup voidOf(Attempt click) {
        List<FraudVerdict> given = List.of(
                new FraudVerdict("void", click.clickId(), FraudVerdict.Action.VOID, "rehearsed", null, "nobody"));
        VoidLookups.Result found =
                new VoidLookups.Search(ids, given, Map.of(), machine.stampMs()).finish(ids.history());
        return new Writes.VerdictGroup(given, machine.stampMs(), Writes.Found.of(found.candidates()));
    }

    /** Every second one is of a hot ad. */
    private Attempt click(int number) {
        long mixed = HashCommon.murmurHash3(number + 1L);
        long ad = number % 2 == 0 ? 1 : 1 + (mixed >>> 44);
        String id = new UUID(mixed, HashCommon.murmurHash3(mixed)).toString();
        return new Attempt(
                id,
                1 + ad / 8,
                ad,
                context.spec().createdAtMs() - number,
                1 + (mixed & 0xFFFFF),
                "source-" + (mixed & 0xFF));
    }

    private final class ScratchArchive implements ArchivedRows {
        private final List<ArchivedSegment> segments = new ArrayList<>();

        @Override
        public boolean holds(long segment) {
            return segment < segments.size();
        }

        @Override
        public void keep(RawSegment segment) {
            segments.add(parts.archive().write(files, context.shard(), segment, null));
        }

        @Override
        public Reader open(long segment) {
            return parts.archive().open(files, segments.get((int) segment));
        }
    }
}
