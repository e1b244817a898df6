package clickledger.core.clicks.verdicts;

import org.jspecify.annotations.Nullable;

/**
 * What was stored of an id before a position. It stays true and is never changed, so it can be read off the loop, shared, and
 * continued from there.
 *
 * @param fromMs the lineage has the valid attempts that are stamped from then on
 * @param rowsRead what it has cost
 * @param lineage null only if the id has had no backfilled attempt
 */
public record LineageRead(
        String clickId,
        long endPosition,
        long fromMs,
        long rowsRead,
        @Nullable BackfillLineage lineage) {
    /** Where a search begins that knows nothing. */
    static LineageRead nothingOf(String clickId) {
        return new LineageRead(clickId, 0, 0, 0, null);
    }

    boolean answers(BackfillLineage.Question question) {
        return lineage == null ? !question.isBackfilled() : lineage.canTell(question.eventTimeMs());
    }

    LineageRead withoutTimes() {
        return lineage == null ? this : new LineageRead(clickId, endPosition, fromMs, rowsRead, lineage.withoutTimes());
    }
}
