package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.RowSearch.Found;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.DamagedFileException;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** An archive on the heap, filled through {@link RawSegment} as the real one is. */
final class ModelArchive implements ArchivedRows {
    final AtomicInteger reads = new AtomicInteger();

    private final Map<Long, Content> segments = new HashMap<>();

    /** Archives the segment, and returns its rows in order. */
    List<Object> add(RawSegment segment) {
        Content content = new Content(
                new Span(
                        segment.info().endPosition(),
                        segment.info().firstStampMs(),
                        segment.info().lastStampMs()),
                new LinkedHashMap<>(),
                new ArrayList<>());
        List<Object> rows = new ArrayList<>();
        segment.scan(new RawSegment.Visitor() {
            @Override
            public void attempt(long position, long stampMs, AttemptRows row) {
                content.attempts().put(position, new Row(position, stampMs, row.toAttempt()));
                rows.add(content.attempts().get(position));
            }

            @Override
            public void verdict(long position, long stampMs, FraudVerdict verdict) {
                content.verdicts().add(new VerdictRow(position, stampMs, verdict));
                rows.add(content.verdicts().getLast());
            }
        });
        segments.put(segment.info().number(), content);
        rows.sort(Comparator.comparingLong(
                row -> row instanceof Row attempt ? attempt.position() : ((VerdictRow) row).position()));
        return rows;
    }

    @Override
    public boolean holds(long segment) {
        return segments.containsKey(segment);
    }

    @Override
    public void keep(RawSegment segment) {
        add(segment);
    }

    @Override
    public Reader open(long segment) {
        reads.incrementAndGet();
        if (!holds(segment)) {
            throw new DamagedFileException("archive segment " + segment, "it is missing");
        }
        return segments.get(segment);
    }

    void lose(long segment) {
        segments.remove(segment);
    }

    private record Content(Span span, Map<Long, Row> attempts, List<VerdictRow> verdicts) implements Reader {
        @Override
        public VerdictRow verdictAt(long position) {
            return verdicts.stream()
                    .filter(row -> row.position() == position)
                    .findAny()
                    .orElseThrow();
        }

        @Override
        public Row attemptAt(long position) {
            return attempts.get(position);
        }

        @Override
        public String idAt(long position) {
            return attemptAt(position).attempt().clickId();
        }

        @Override
        public long eventTimeAt(long position) {
            return attemptAt(position).attempt().eventTimeMs();
        }

        @Override
        public boolean isBackfilledAt(long position) {
            return attemptAt(position).attempt().backfill() != null;
        }

        @Override
        public long stampAt(long position) {
            return attemptAt(position).stampMs();
        }

        @Override
        public KnownClick clickAt(long position) {
            Attempt click = attemptAt(position).attempt();
            long stampMs = stampAt(position);
            return new KnownClick(click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros(), stampMs);
        }

        @Override
        public void scan(RawSegment.Visitor visitor) {
            for (Row row : attempts.values()) {
                AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(row.attempt())));
                packed.next();
                visitor.attempt(row.position(), row.stampMs(), packed);
            }
            verdicts.forEach(row -> visitor.verdict(row.position(), row.stampMs(), row.verdict()));
        }

        @Override
        public Found<Row> attempts(
                ClickFilter filter, RowSearch.Sieve sieve, long fromPosition, long endPosition, int limit) {
            List<Row> rows = attempts.values().stream()
                    .filter(row -> row.position() >= fromPosition && row.position() < endPosition)
                    .filter(row -> filter.matchesAd(row.attempt().adId()) && sieve.passes(row.attempt()))
                    .limit(limit)
                    .toList();
            return new Found<>(rows, rows.size() == limit ? rows.getLast().position() + 1 : endPosition);
        }

        @Override
        public Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit) {
            throw new UnsupportedOperationException();
        }
    }
}
