package clickledger.testkit;

import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes well-formed files. Whenever {@code errs} says so, the first attempt in them costs a micro too much. */
public record MiswritingArchive(ArchiveFormat real, BooleanSupplier errs) implements ArchiveFormat {
    @Override
    public ArchivedSegment write(FileStore store, ShardId shard, RawSegment segment, @Nullable ArchivedSegment listed) {
        return real.write(store, shard, errs.getAsBoolean() ? new WrongRows(segment) : segment, listed);
    }

    @Override
    public ArchivedRows.Reader open(FileStore store, ArchivedSegment segment) {
        return real.open(store, segment);
    }

    @Override
    public void scan(String name, byte[] content, RawSegment.Visitor visitor) {
        real.scan(name, content, visitor);
    }

    @Override
    public RowsDigest digest(FileStore store, ArchivedSegment segment) {
        return real.digest(store, segment);
    }

    @Override
    public ArchivedSegment describe(
            FileStore store, long number, @Nullable FileRef attempts, @Nullable FileRef verdicts) {
        return real.describe(store, number, attempts, verdicts);
    }

    private record WrongRows(RawSegment right) implements RawSegment {
        @Override
        public SegmentInfo info() {
            return right.info();
        }

        @Override
        public void scan(Visitor visitor) {
            right.scan(new Visitor() {
                private long error = 1;

                @Override
                public void attempt(long position, long stampMs, AttemptRows row) {
                    Attempt a = row.toAttempt();
                    AttemptRows written = new AttemptRows(AttemptRows.pack(List.of(new Attempt(
                            a.clickId(),
                            a.advertiserId(),
                            a.adId(),
                            a.eventTimeMs(),
                            a.costMicros() + error,
                            a.source()))));
                    error = 0;
                    written.next();
                    visitor.attempt(position, stampMs, written);
                }

                @Override
                public void verdict(long position, long stampMs, FraudVerdict verdict) {
                    visitor.verdict(position, stampMs, verdict);
                }
            });
        }
    }
}
