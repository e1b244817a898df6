package clickledger.storage.archive;

import clickledger.core.clicks.ids.ArchivedRows.Row;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.List;

/** Rows held as plain records: a segment to write, and a visitor that collects what is read back. */
final class SampleSegment implements RawSegment, RawSegment.Visitor {
    record VerdictRow(long position, long stampMs, FraudVerdict verdict) {}

    static final long FIRST_POSITION = 5_000_000_000L;

    final List<Row> attempts = new ArrayList<>();
    final List<VerdictRow> verdicts = new ArrayList<>();
    private long firstStampMs;
    private long lastStampMs;
    private byte[] packed;

    void add(long stampMs, Attempt attempt) {
        attempts.add(new Row(nextPosition(stampMs), stampMs, attempt));
    }

    void add(long stampMs, FraudVerdict verdict) {
        verdicts.add(new VerdictRow(nextPosition(stampMs), stampMs, verdict));
    }

    private long nextPosition(long stampMs) {
        int rows = attempts.size() + verdicts.size();
        firstStampMs = rows == 0 ? stampMs : firstStampMs;
        lastStampMs = stampMs;
        return FIRST_POSITION + rows;
    }

    @Override
    public SegmentInfo info() {
        return new SegmentInfo(7, FIRST_POSITION, attempts.size(), verdicts.size(), firstStampMs, lastStampMs);
    }

    @Override
    public void scan(Visitor visitor) {
        if (packed == null) {
            packed = AttemptRows.pack(attempts.stream().map(Row::attempt).toList());
        }
        AttemptRows cursor = new AttemptRows(packed);
        for (int i = 0; cursor.next(); i++) {
            visitor.attempt(attempts.get(i).position(), attempts.get(i).stampMs(), cursor);
        }
        verdicts.forEach(row -> visitor.verdict(row.position(), row.stampMs(), row.verdict()));
    }

    @Override
    public void attempt(long position, long stampMs, AttemptRows row) {
        attempts.add(new Row(position, stampMs, row.toAttempt()));
    }

    @Override
    public void verdict(long position, long stampMs, FraudVerdict verdict) {
        verdicts.add(new VerdictRow(position, stampMs, verdict));
    }
}
