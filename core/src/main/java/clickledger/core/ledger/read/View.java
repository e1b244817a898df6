package clickledger.core.ledger.read;

import clickledger.core.io.DamagedFileException;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.store.MergedCursor;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.replica.Refusal;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a ledger shard has published, at one moment. It is immutable, so reads run on any thread.
 *
 * @param runs in order; together they hold every publish once
 */
public record View(List<SortedRun> runs, long watermarkMs) {
    /** The figures after a publish. Publish 0 is the empty ledger. */
    public record Moment(long publish, long watermarkMs) {}

    public long lastPublish() {
        return runs.isEmpty() ? 0 : runs.getLast().summary().lastPublish();
    }

    public SortedRun runOf(long publish) {
        int low = 0;
        int high = runs.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).summary().lastPublish() < publish) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return runs.get(low);
    }

    /** It has no digest if the run can't be read. A quiet shard's may be on a cold disk that is away, and today's reads must not need that. */
    public PublishMark markOf(long publish) {
        try {
            return publish == 0
                    ? PublishMark.NONE
                    : PublishMark.of(runOf(publish).publish(publish));
        } catch (DamagedFileException | UncheckedIOException | Refusal _) {
            return new PublishMark(publish, 0);
        }
    }

    /** Refuses a cursor that rests on a publish which this ledger doesn't have. */
    public void require(PublishMark mark) {
        if (mark.publish() > lastPublish() || (mark.digest() != 0 && mark.differsFrom(markOf(mark.publish())))) {
            throw new Refusal(
                    Refusal.Code.INVALID, "cursor is from a history that this ledger has lost; start again without it");
        }
    }

    public List<SortedRun> runs(Predicate<RunSummary> wanted) {
        return runs.stream().filter(run -> wanted.test(run.summary())).toList();
    }

    /** The first publishes of the last run that begins before this watermark, and of the next. It reads no file. */
    List<Long> runStartsAround(long atMs) {
        int earlier = runs(run -> run.firstWatermarkMs() < atMs).size();
        return runs.stream()
                .skip(Math.max(0, earlier - 1))
                .limit(2)
                .map(run -> run.summary().firstPublish())
                .toList();
    }

    public RowCursor entries(Predicate<RunSummary> wanted) {
        return MergedCursor.over(runs(wanted));
    }

    /** The present, or the last moment at which the watermark was at most {@code asOfMs}. */
    public Moment moment(@Nullable Long asOfMs) {
        if (asOfMs == null || asOfMs >= watermarkMs) {
            return new Moment(lastPublish(), watermarkMs);
        }
        List<SortedRun> earlier = runs(run -> run.firstWatermarkMs() <= asOfMs);
        if (earlier.isEmpty()) {
            return after(0, asOfMs);
        }
        SortedRun run = earlier.getLast();
        long low = run.summary().firstPublish();
        long high = run.summary().lastPublish();
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (run.watermarkMs(middle) <= asOfMs) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return after(low, asOfMs);
    }

    /**
     * The figures after a publish stand until the next, while the watermark moves on without a number. The next publish's
     * ranges begin where it had got to.
     */
    private Moment after(long publish, long asOfMs) {
        if (publish == lastPublish()) {
            return new Moment(publish, asOfMs);
        }
        Publish next = runOf(publish + 1).publish(publish + 1);
        long quietThroughMs = next.sources().values().stream()
                .mapToLong(Publish.SourceRange::fromMs)
                .min()
                .orElse(next.watermarkMs());
        return new Moment(publish, Math.min(asOfMs, quietThroughMs));
    }
}
