package clickledger.core.clicks;

import clickledger.core.clicks.archive.SoundCopies;
import clickledger.core.clicks.backfill.BackfilledIds;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.ids.SegmentReplay;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.KnownLineages;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.clicks.verdicts.Links;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.clicks.verdicts.VoidChanges;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.io.ScratchStore;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.Map;

/** Judges archived rows again, by the code that judged them first, to make lost verdict histories. It blocks. */
final class HistoryReplay implements SegmentReplay.Listener {
    /** A retraction's void, that void's key and its click each lie up to two months further back. */
    private static final long LEAD_IN_MS = 3 * ClickRules.KEY_MEMORY_MS;

    private final IdIndex ids;
    private final Verdicts verdicts;
    private final AttemptStatuses statuses = new AttemptStatuses();
    private final Tally unread = new Tally(ClickShardStatus.Counters.ZERO);
    private final Lineages lineages = new KnownLineages().searching();

    // Of the attempts that are being stored.
    private Links links = Links.NONE;
    private long firstPosition;

    private HistoryReplay(IdIndex ids, VerdictStore scratch) {
        this.ids = ids;
        verdicts = new Verdicts(scratch, VoidChanges.UNHEARD);
    }

    /**
     * Replays as much as the rebuild needs of the rows before {@code endPosition}.
     *
     * @throws DamagedFileException if the archive lacks some of them
     */
    static VerdictStore.Rebuilt run(
            VerdictStore.Rebuild rebuild,
            IdIndex.Factory indexes,
            ClusterSpec spec,
            FileStore files,
            SoundCopies archive,
            long endPosition) {

        long fromMs = rebuild.oldestMs() - LEAD_IN_MS;
        byte[] start = archive.lastBefore(fromMs)
                .map(before -> indexes.stateBefore(before.number() + 1, before.endPosition()))
                .orElse(null);
        try (ScratchStore scratch = new ScratchStore(files);
                IdIndex ids = indexes.open(spec, scratch, archive, start)) {
            HistoryReplay replay = new HistoryReplay(ids, rebuild.scratch());
            while (ids.nextPosition() < endPosition && rebuild.reached(archive.firstStampMs(ids.openSegment()))) {
                ids.checkpointSaved(SegmentReplay.replay(archive, ids, replay));
            }
        }
        return rebuild.finish();
    }

    @Override
    public void coming(AttemptRows attempts, Repeats repeats, long stampMs) {
        links = new BackfilledIds(ids.history(), attempts, repeats.duplicates(), stampMs).links(verdicts, lineages);
        firstPosition = ids.nextPosition();
    }

    @Override
    public void attempts(AttemptColumns rows, int[] duplicates, long position, long stampMs) {
        statuses.start();
        statuses.judge(rows, duplicates, stampMs, unread);
        verdicts.addAttempts(
                rows, statuses::of, links.from(position - firstPosition), new Moment(position, stampMs), ids);
    }

    @Override
    public void verdicts(List<VerdictRow> rows) {
        long stampMs = rows.getFirst().stampMs();
        List<FraudVerdict> given = rows.stream().map(VerdictRow::verdict).toList();
        VoidLookups.Result found = new VoidLookups.Search(ids, given, Map.of(), stampMs).finish(ids.history());
        Writes.VerdictGroup group = new Writes.VerdictGroup(given, stampMs, Writes.Found.of(found.candidates()));
        BackfilledIds backfilled = new BackfilledIds(ids.history(), new AttemptRows(new byte[0]), new int[0], stampMs);
        List<List<Candidate>> candidates = Writes.Found.byIndex(
                new EntryVoids(id -> ids.find(id, stampMs), stampMs).find(List.of(group), backfilled, lineages),
                given.size());
        for (int i = 0; i < given.size(); i++) {
            verdicts.add(given.get(i), new Moment(rows.get(i).position(), stampMs), candidates.get(i));
        }
        verdicts.commit(stampMs);
    }
}
