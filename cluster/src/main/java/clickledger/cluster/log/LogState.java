package clickledger.cluster.log;

import clickledger.raft.Base;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.util.ArrayList;
import java.util.List;

/** What a log's records add up to, apart from the entries themselves. Recovery and the writer both advance it. */
final class LogState {
    final MemberId self;

    /** The oldest first. */
    final List<LogSegment> segments = new ArrayList<>();

    Write.Ballot ballot;
    Base base;
    long nextIndex;

    private LogEpochs runs;
    private Mark last;

    LogState(LogRecord.Start start) {
        self = start.self();
        ballot = start.ballot();
        base = start.base();
        nextIndex = start.nextIndex();
        runs = start.runs();
        last = new Mark(start.run(), runs.mark().count());
    }

    LogEpochs runs() {
        runs = runs.extendedTo(last);
        return runs;
    }

    /** What a file that the run begins now must say. */
    LogRecord.Start start(long run) {
        return new LogRecord.Start(self, run, runs(), ballot, base, nextIndex);
    }

    /** Whether nothing is missing between these records and that file. */
    boolean leadsTo(LogRecord.Start start) {
        return runs().equals(start.runs());
    }

    void apply(LogRecord record) {
        switch (record) {
            case LogRecord.Start start -> {
                endAt(segments, nextIndex - 1);
                runs = start.runs();
                last = new Mark(start.run(), runs.mark().count());
                ballot = start.ballot();
                base = start.base();
                nextIndex = start.nextIndex();
                return;
            }
            case LogRecord.Ballot(Write.Ballot cast) -> ballot = cast;
            case LogRecord.Append append -> nextIndex = append.index() + 1;
            case LogRecord.Truncation(long firstIndex) -> {
                nextIndex = firstIndex;
                endClosedSegmentsAt(firstIndex - 1);
            }
            case LogRecord.Reset(Base checkpoint) -> {
                base = checkpoint;
                nextIndex = checkpoint.index() + 1;
                endClosedSegmentsAt(checkpoint.index());
            }
            case LogRecord.Trim(Base checkpoint) -> base = checkpoint;
        }
        last = new Mark(last.run(), last.count() + 1);
    }

    /** Takes out the segments that hold nothing that the log still needs. The last always stays. */
    List<LogSegment> takeObsolete() {
        List<LogSegment> obsolete = new ArrayList<>();
        while (segments.size() > 1 && segments.getFirst().lastIndex <= base.index()) {
            segments.getFirst().drop();
            obsolete.add(segments.removeFirst());
        }
        return obsolete;
    }

    private void endClosedSegmentsAt(long index) {
        endAt(segments.subList(0, segments.size() - 1), index);
    }

    private static void endAt(List<LogSegment> ending, long index) {
        for (int i = ending.size() - 1; i >= 0 && ending.get(i).lastIndex > index; i--) {
            ending.get(i).lastIndex = index;
        }
    }
}
