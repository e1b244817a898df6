package clickledger.storage.ids;

import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.RawSegment;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An archive on the heap, filled through {@link RawSegment} as the real one is. */
final class ModelArchive implements ArchivedRows {
    record VerdictRow(long position, long stampMs, Verdict verdict) {}

    private record Content(Map<Long, Row> attempts, List<VerdictRow> verdicts) {}

    private final Map<Long, Content> segments = new HashMap<>();
    int reads;

    /** Archives the segment, and returns its rows in order. */
    List<Object> add(RawSegment segment) {
        Content content = new Content(new LinkedHashMap<>(), new ArrayList<>());
        List<Object> rows = new ArrayList<>();
        segment.scan(new RawSegment.Visitor() {
            @Override
            public void attempt(long position, long stampMs, AttemptRows row) {
                content.attempts().put(position, new Row(position, stampMs, row.toAttempt()));
                rows.add(content.attempts().get(position));
            }

            @Override
            public void verdict(long position, long stampMs, Verdict verdict) {
                content.verdicts().add(new VerdictRow(position, stampMs, verdict));
                rows.add(content.verdicts().getLast());
            }
        });
        segments.put(segment.info().number(), content);
        return rows;
    }

    @Override
    public boolean holds(long segment) {
        return segments.containsKey(segment);
    }

    @Override
    public List<Row> attemptsAt(long segment, long[] positions) {
        reads++;
        return Arrays.stream(positions)
                .mapToObj(segments.get(segment).attempts()::get)
                .toList();
    }

    @Override
    public void scan(long segment, RawSegment.Visitor visitor) {
        for (Row row : segments.get(segment).attempts().values()) {
            AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(row.attempt())));
            packed.next();
            visitor.attempt(row.position(), row.stampMs(), packed);
        }
        for (VerdictRow row : segments.get(segment).verdicts()) {
            visitor.verdict(row.position(), row.stampMs(), row.verdict());
        }
    }

    @Override
    public Search search(long segment) {
        throw new UnsupportedOperationException();
    }
}
