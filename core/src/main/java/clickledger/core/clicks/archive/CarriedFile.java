package clickledger.core.clicks.archive;

import clickledger.core.io.FileRef;

/**
 * A Parquet file with the old attempts, or the old verdicts, that the recount of one period looked up, or with its sums by source.
 *
 * @param sha256 of the whole file, in lower-case hexadecimal
 */
public record CarriedFile(FileRef ref, String sha256, long rows) {}
