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
record VerdictRow(
        @JsonUnwrapped Verdict verdict,
        @JsonIgnore @Nullable VerdictIds ids,
        @JsonIgnore boolean isListedDuplicate) {}
