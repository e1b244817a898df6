package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.ClickChanges;
import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.OldRows;
import clickledger.recount.SegmentFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Turns a sealed period's archive into its clicks with their status, one click shard at a time. */
public final class ClickExport implements AutoCloseable {
    private final SealedPeriod seal;
    private final Limits limits;
    private final Path work;
    private final ClickChanges changes;
    private final boolean idsChangeHands;

    /** @param work a folder for working files, on the disk to which the result will be moved */
    public ClickExport(SealedPeriod seal, Limits limits, Path work) {
        this.seal = seal;
        this.limits = limits;
        this.work = work;
        this.changes = new ClickChanges(seal.borders(), limits, work);
        this.idsChangeHands = seal.handOvers().stream()
                .anyMatch(handOver -> handOver.stampMs() > seal.borders().firstStampMs());
    }

    /**
     * Takes the files that the cluster lists for a shard, which must be those that the seal names.
     *
     * @param hashes their SHA-256 by name, which the caller has checked
     * @param byHash where the file with a hash lies
     */
    public void add(int shard, Map<String, String> hashes, Function<String, Path> byHash) {
        Export archive = Export.ofClickShard(seal, shard, hashes, byHash);
        OldRows.Carried carried;
        List<SegmentFiles> segments;
        try (Database database = new Database(limits, work.resolve("spill"))) {
            carried = new CarriedCheck(archive, shard, database).checkAlone();
            segments = ExportedArchive.segments(archive, shard, database);
        }
        changes.add(seal.clickShare(shard), segments, carried, archive::path);
        if (!idsChangeHands) {
            changes.writeTurns();
        }
    }

    /** Fails unless the rows add up to the seal. */
    public ClickChanges.Written finish() {
        ClickChanges.Written written = changes.finish();
        if (written.clicks() != seal.clicks() || !written.costMicros().equals(seal.costMicros())) {
            throw new BrokenArchiveException(
                    Export.SEAL,
                    "bills " + seal.clicks() + " clicks of " + seal.costMicros() + " micros, but its archive gives "
                            + written.clicks() + " of " + written.costMicros());
        }
        return written;
    }

    @Override
    public void close() {
        changes.close();
    }
}
