package clickledger.bench.rig.past;

import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import java.util.ArrayList;
import java.util.List;

/** Writes the last days' Parquet files and locators, through the id index as a replica does. */
final class RealDays implements ArchivedRows {
    private static final long BUDGET_BYTES = 64 << 20;

    private final Past past;
    private final FileStore files;
    private final ArchiveFormat format = new ParquetArchive();
    private final List<ArchivedSegment> written = new ArrayList<>();
    private final long firstSegment;

    record Result(IdCheckpoint ids, List<ArchiveState.Day> days) {}

    RealDays(Past past, FileStore files) {
        this.past = past;
        this.files = files;
        firstSegment = past.firstSegment(past.firstRealDay());
    }

    Result write() {
        IdIndex.Factory indexes = SegmentedIdIndex.factory(BUDGET_BYTES, BUDGET_BYTES);
        byte[] before = indexes.stateBefore(firstSegment, past.firstPosition(firstSegment));
        List<ArchiveState.Day> days = new ArrayList<>();
        try (IdIndex ids = indexes.open(past.spec(), files, this, before)) {
            for (int day = past.firstRealDay(); day < past.days(); day++) {
                while (ids.openSegment() < past.firstSegment(day + 1)) {
                    fill(ids);
                    keep(ids.roll());
                }
                List<ArchivedSegment> own = written.subList(written.size() - past.segmentsPerRealDay(), written.size());
                days.add(ArchiveState.Day.write(files, past.period(day), own, List.of()));
            }
            IdCheckpoint saved = ids.checkpoint().get();
            ids.checkpointSaved(saved);
            return new Result(saved, days);
        }
    }

    /** The verdict finds no click, so it changes no count. */
    private void fill(IdIndex ids) {
        long segment = ids.openSegment();
        long stampMs = past.stampMs(segment);
        byte[] rows = AttemptRows.pack(past.clicks(segment));
        ids.expire(stampMs);
        ids.appendAttempts(
                new AttemptRows(rows),
                stampMs,
                ids.lookUp(new AttemptRows(rows), stampMs).repeats(),
                (_, _) -> {});
        ids.appendVerdict(
                new FraudVerdict(
                        "past-" + segment, "unseen-" + segment, FraudVerdict.Action.VOID, null, stampMs, "past"),
                stampMs);
    }

    @Override
    public boolean holds(long segment) {
        return segment < firstSegment + written.size();
    }

    @Override
    public void keep(RawSegment rows) {
        ArchivedSegment segment = format.write(files, ShardId.click(0), rows, null);
        written.add(segment.withDigest(format.digest(files, segment)));
    }

    @Override
    public Reader open(long segment) {
        return format.open(files, written.get((int) (segment - firstSegment)));
    }
}
