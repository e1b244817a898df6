package clickledger.bench.rig.past;

import clickledger.blocks.ByteWriter;
import clickledger.core.control.ControlReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.model.Attempt;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.offload.OffloadKeeper;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.core.sealing.Seals;
import clickledger.core.time.ClusterClock;
import clickledger.storage.runs.PackedRunStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts the past's clicks through a real ledger shard, and the seals through a real control shard. Nothing is recounted. */
final class BilledDays {
    /** At full size a ledger shard's runs stop merging at about this many a day. */
    static final int RUNS_PER_DAY = 2;

    private final Past past;
    private final ClusterSpec spec;
    private final OfflineReplica ledger;
    private final OfflineReplica control;
    private @Nullable Seal previous;

    /** {@code cold} are the ledger's files of the days that are past retention. */
    record Result(Checkpoint ledger, Checkpoint control, List<FileRef> cold) {}

    BilledDays(Past past, FileStore files, FileStore controlFiles) {
        this.past = past;
        spec = past.spec();
        ledger = new OfflineReplica(
                ShardId.ledger(0),
                spec,
                files,
                LedgerReplica.factory(
                        (store, mends) -> new FullRuns(new PackedRunStore(store, mends)), LedgerLimits.DEFAULT));
        control = new OfflineReplica(ShardId.CONTROL, spec, controlFiles, ControlReplica::new);
    }

    Result write(int coldDays, Offloaded offloaded) {
        ledger.lead();
        for (int day = 0; day < past.days(); day++) {
            for (int run = 0; run < RUNS_PER_DAY; run++) {
                ledger.ask(new DeliverBatches(0, List.of(batch(day, run))));
                ledger.checkpoint();
            }
            if (day < past.days() - 1) {
                seal(day);
            }
        }
        control.apply(new ControlContext.Entry("clock", new ClusterClock.Time(past.endMs())));
        if (!offloaded.isEmpty()) {
            control.apply(
                    new ControlContext.Entry(OffloadKeeper.NAME, new Offloaded.Change(Offloaded.NONE, offloaded)));
        }
        return new Result(
                ledger.checkpoint(),
                control.checkpoint(),
                ledger.ask(new ListSealedFiles(past.period(coldDays - 1))).files());
    }

    private DeltaBatch batch(int day, int run) {
        long first = past.firstSegment(day) + past.segmentsOn(day) * run / RUNS_PER_DAY;
        long end = past.firstSegment(day) + past.segmentsOn(day) * (run + 1) / RUNS_PER_DAY;
        ByteWriter rows = new ByteWriter(1024);
        for (long segment = first; segment < end; segment++) {
            for (Attempt click : past.clicks(segment)) {
                DeltaRows.append(
                        rows,
                        click.advertiserId(),
                        click.adId(),
                        (int) (click.eventTimeMs() / ClickRules.WINDOW_MS),
                        spec.calendar().periodOf(click.eventTimeMs()),
                        DeltaRows.ON_TIME,
                        1,
                        click.costMicros());
            }
        }
        return new DeltaBatch(
                (long) day * RUNS_PER_DAY + run + 1, past.stampMs(end), past.firstPosition(end), rows.toArray());
    }

    private void seal(int day) {
        int period = past.period(day);
        Sealing.PartitionSums sums = ledger.ask(new Sealing.SumPartitions(period));
        Sealing.ClosedPeriod closed = ledger.ask(new Sealing.ClosePeriod(period, 0));
        long firstNumber = Seals.firstInvoiceNumbers(ByShard.inIdOrder(List.of(closed)), previous)
                .get(ShardId.ledger(0));
        Sealing.HashedPeriod hashed = ledger.ask(new Sealing.HashPeriod(period, firstNumber));
        long cutPosition = past.firstPosition(past.firstSegment(day + 1));
        Seal.ArchiveCut noFiles = new Seal.ArchiveCut(
                cutPosition, 0, "0".repeat(64), List.of(), List.of(), cutPosition, 0L, List.of(), null, null, null);
        Recounting.Result recount =
                new Recounting.Result(sums.partitions(), closed.priorPeriod(), 0, 0, 0, 0, noFiles, null);
        previous = Seals.of(
                spec,
                period,
                ByShard.inIdOrder(List.of(recount)),
                ByShard.inIdOrder(List.of(hashed)),
                List.of(),
                null,
                previous);
        control.apply(new ControlContext.Entry("periods", previous));
    }

    /** Each run claims more entries than a merge may give, so that they stay as many as they would be at full size. */
    private record FullRuns(RunStore store) implements RunStore {
        @Override
        public SortedRun merge(List<SortedRun> runs) {
            SortedRun run = store.merge(runs);
            RunSummary real = run.summary();
            return openRun(
                    run.file(),
                    new RunSummary(
                            real.firstPublish(),
                            real.lastPublish(),
                            real.firstWatermarkMs(),
                            LedgerLimits.DEFAULT.runEntries() + 1,
                            real.firstMinute(),
                            real.lastMinute(),
                            real.firstPeriod(),
                            real.lastPeriod()));
        }

        @Override
        public Packer pack() {
            return store.pack();
        }

        @Override
        public SortedRun openRun(FileRef file, RunSummary summary) {
            return store.openRun(file, summary);
        }

        @Override
        public Statement.Writer writeStatement(String name) {
            return store.writeStatement(name);
        }

        @Override
        public Statement openStatement(FileRef file) {
            return store.openStatement(file);
        }
    }
}
