package clickledger.cli.files;

import clickledger.client.Verdict;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * One row of a file of verdicts.
 *
 * @param ids the file's, if the row gives no id of its own
 * @param isListedDuplicate whether it is an attempt that a listing shows as not billed
 */
record VerdictFileRow(
        @JsonUnwrapped Verdict verdict,
        @JsonIgnore @Nullable VerdictIds ids,
        @JsonIgnore boolean isListedDuplicate) {

    /** Whether its verdict id follows from its file's path, and so may be another sender's by chance. */
    boolean hasDefaultId() {
        return ids != null && ids.file() != null;
    }

    /** Whether the void has its verdict id, as this release or 0.3.0 spells that. */
    boolean names(ListedVoids.Listed given) {
        return given.verdictId().equals(verdict.verdictId()) || (ids != null && ids.gaveUnder030(verdict, given));
    }

    Verdict as(String verdictId, Verdict.Action action) {
        return new Verdict(
                verdictId,
                verdict.clickId(),
                action,
                verdict.reason(),
                verdict.eventTime(),
                verdict.advertiserId(),
                verdict.publicReason());
    }
}
