package clickledger.core.clicks.archive;

import clickledger.core.io.FileRef;

/**
 * One Parquet file of the archive. Its name ends with the start of its hash, so one name never has two contents.
 *
 * @param sha256 of the whole file, in lower-case hexadecimal
 * @param minEventTimeMs over all rows that have an event time, valid or not; above the maximum if none has
 */
public record ArchiveFile(FileRef ref, String sha256, int rows, long minEventTimeMs, long maxEventTimeMs) {}
