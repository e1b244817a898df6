package clickledger.core.clicks.ids;

import clickledger.blocks.AttemptPacker;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.List;

/** Gathers one segment's raw rows, which the archive keeps in two files, and stores them again in the log's order. */
public final class SegmentReplay implements RawSegment.Visitor {
    /** Hears of the rows as they are stored. */
    public interface Listener {
        /** Consecutive attempts with one stamp, just before they are stored. */
        default void coming(AttemptRows attempts, Repeats repeats, long stampMs) {}

        default void attempts(AttemptColumns rows, int[] duplicates, long position, long stampMs) {}

        /** Consecutive verdicts with one stamp, just before they are stored. */
        default void verdicts(List<VerdictRow> rows) {}
    }

    /** Attempts that follow each other and share a stamp. */
    private record Run(long position, long stampMs) {}

    private final AttemptPacker packer = new AttemptPacker();

    /** The attempts of each run that has ended. */
    private final List<byte[]> packed = new ArrayList<>();

    private final List<Run> runs = new ArrayList<>();
    private final List<VerdictRow> verdicts = new ArrayList<>();
    private long runEndPosition = -1;

    private SegmentReplay() {}

    @Override
    public void attempt(long position, long stampMs, AttemptRows row) {
        if (position != runEndPosition || stampMs != runs.getLast().stampMs()) {
            endRun();
            runs.add(new Run(position, stampMs));
        }
        runEndPosition = position + 1;
        row.toAttempt().addTo(packer);
    }

    @Override
    public void verdict(long position, long stampMs, FraudVerdict verdict) {
        verdicts.add(new VerdictRow(position, stampMs, verdict));
    }

    /** Stores an archived segment in the index, as its next one, and writes its locator. */
    public static IdCheckpoint replay(ArchivedRows archive, IdIndex index, Listener listener) {
        SegmentReplay rows = new SegmentReplay();
        archive.open(index.openSegment()).scan(rows);
        rows.appendTo(index, listener);
        index.roll();
        return index.checkpoint().get();
    }

    private void endRun() {
        if (!runs.isEmpty()) {
            packed.add(packer.finish());
        }
    }

    private void appendTo(IdIndex index, Listener listener) {
        endRun();
        int nextVerdict = 0;
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            nextVerdict = appendVerdicts(index, nextVerdict, run.position(), listener);
            AttemptRows attempts = new AttemptRows(packed.get(i));
            index.expire(run.stampMs());
            Repeats repeats = index.lookUp(attempts.again(), run.stampMs()).repeats();
            listener.coming(attempts.again(), repeats, run.stampMs());
            index.appendAttempts(
                    attempts,
                    run.stampMs(),
                    repeats,
                    (rows, duplicates) ->
                            listener.attempts(rows, duplicates, index.nextPosition() - rows.size(), run.stampMs()));
        }
        appendVerdicts(index, nextVerdict, Long.MAX_VALUE, listener);
    }

    private int appendVerdicts(IdIndex index, int from, long beforePosition, Listener listener) {
        int next = from;
        while (next < verdicts.size() && verdicts.get(next).position() < beforePosition) {
            List<VerdictRow> sameStamp = sameStamp(next, beforePosition);
            listener.verdicts(sameStamp);
            sameStamp.forEach(row -> index.appendVerdict(row.verdict(), row.stampMs()));
            next += sameStamp.size();
        }
        return next;
    }

    private List<VerdictRow> sameStamp(int from, long beforePosition) {
        long stampMs = verdicts.get(from).stampMs();
        return verdicts.subList(from, verdicts.size()).stream()
                .takeWhile(row -> row.position() < beforePosition && row.stampMs() == stampMs)
                .toList();
    }
}
