package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Gathers one segment's raw rows, which the archive keeps in two files, and stores them again in the log's order. */
final class SegmentReplay implements RawSegment.Visitor {
    /** Attempts that follow each other and share a stamp. They end where the next run starts. */
    private record Run(long position, long stampMs, int offset) {}

    private record VerdictRow(long position, long stampMs, Verdict verdict) {}

    private final ByteWriter attempts = new ByteWriter(1024);
    private final List<Run> runs = new ArrayList<>();
    private final List<VerdictRow> verdicts = new ArrayList<>();
    private long runEndPosition = -1;

    @Override
    public void attempt(long position, long stampMs, AttemptRows row) {
        if (position != runEndPosition || stampMs != runs.getLast().stampMs()) {
            runs.add(new Run(position, stampMs, attempts.size()));
        }
        runEndPosition = position + 1;
        attempts.write(row.array(), row.start(), row.end() - row.start());
    }

    @Override
    public void verdict(long position, long stampMs, Verdict verdict) {
        verdicts.add(new VerdictRow(position, stampMs, verdict));
    }

    void appendTo(IdIndex index) {
        int nextVerdict = 0;
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            nextVerdict = appendVerdicts(index, nextVerdict, run.position());
            int end = i + 1 < runs.size() ? runs.get(i + 1).offset() : attempts.size();
            index.expire(run.stampMs());
            Repeats repeats = index.lookUp(new AttemptRows(attempts.array(), run.offset(), end), run.stampMs())
                    .repeats();
            index.appendAttempts(
                    new AttemptRows(attempts.array(), run.offset(), end), run.stampMs(), repeats, (_, _) -> {});
        }
        appendVerdicts(index, nextVerdict, Long.MAX_VALUE);
    }

    private int appendVerdicts(IdIndex index, int from, long beforePosition) {
        int next = from;
        for (; next < verdicts.size() && verdicts.get(next).position() < beforePosition; next++) {
            index.appendVerdict(verdicts.get(next).verdict(), verdicts.get(next).stampMs());
        }
        return next;
    }
}
