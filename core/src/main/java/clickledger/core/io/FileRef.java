package clickledger.core.io;

/** Identifies a finished file by name and content. */
public record FileRef(String name, long sizeBytes, int crc32c) {}
