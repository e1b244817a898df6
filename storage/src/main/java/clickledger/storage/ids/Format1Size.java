package clickledger.storage.ids;

import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Verdict;
import clickledger.core.model.VerdictRows;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The size of an open segment's rows in the form of release 0.1.0, which {@link SegmentCursor} reads. That release rolled a
 * segment by this size, and a roll closes a batch, so a replay of its log must measure in the same way.
 */
final class Format1Size {
    static final int FULL_BYTES = 48 << 20;

    private static final int GROUP_ROWS = 16;

    /** Stands for a click that is older than every kept segment. */
    private static final KnownClick FORGOTTEN = new KnownClick(0, 0, 0, 0, 0);

    private final SourceDictionary sources = new SourceDictionary();
    private final ByteWriter numbers = new ByteWriter(64);
    private int rows;
    private long bytes;

    /** Call it after each entry, while {@code clicks} still gives the click that each of its duplicates repeats. */
    long of(SegmentBuffer segment, Function<String, @Nullable KnownClick> clicks) {
        BufferedRows view = segment.view();
        for (; rows < segment.rows(); rows++) {
            long stampMs = view.stampAt(rows);
            numbers.truncate(0);
            if (rows % GROUP_ROWS == 0 || stampMs != view.stampAt(rows - 1)) {
                numbers.writeUnsigned(stampMs);
            }
            if (view.isVerdict(rows)) {
                addVerdict(view.verdictAt(rows), stampMs);
            } else {
                AttemptRows attempt = view.attemptAt(rows);
                addAttempt(attempt, stampMs);
                if (RowMarks.kindOf(view.marks().marks()[rows]) == RowMarks.DUPLICATE) {
                    KnownClick click = clicks.apply(ClickIds.unpack(attempt.array(), attempt.start()));
                    numbers.writeUnsigned(segment.segmentsBackOf(rows));
                    addClick(Objects.requireNonNullElse(click, FORGOTTEN), attempt, stampMs);
                }
            }
            bytes += numbers.size();
        }
        return bytes;
    }

    private void addVerdict(Verdict verdict, long stampMs) {
        Long ageMs = verdict.eventTimeMs() == null ? null : stampMs - verdict.eventTimeMs();
        VerdictRows.append(
                numbers,
                new Verdict(
                        verdict.verdictId(),
                        verdict.clickId(),
                        verdict.action(),
                        verdict.reason(),
                        ageMs,
                        verdict.author()));
    }

    private void addAttempt(AttemptRows attempt, long stampMs) {
        bytes += 1 + attempt.idLength();
        addFields(KnownClick.of(attempt, stampMs), stampMs);
        int length = attempt.sourceLength();
        if (length != AttemptRows.NO_SOURCE) {
            int number = sources.numberOf(attempt.array(), attempt.end() - length, attempt.end());
            numbers.writeUnsigned(number == SourceDictionary.ABSENT ? length : number);
            bytes += number == SourceDictionary.ABSENT ? length : 0;
        }
    }

    private void addClick(KnownClick click, AttemptRows duplicate, long stampMs) {
        numbers.writeUnsigned(stampMs - click.stampMs());
        if (!click.equals(KnownClick.of(duplicate, click.stampMs()))) {
            addFields(click, stampMs);
        }
    }

    private void addFields(KnownClick click, long stampMs) {
        numbers.writeUnsigned(click.advertiserId());
        numbers.writeUnsigned(click.adId());
        numbers.writeSigned(stampMs - click.eventTimeMs());
        numbers.writeUnsigned(click.costMicros());
    }
}
