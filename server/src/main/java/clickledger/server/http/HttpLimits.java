package clickledger.server.http;

import clickledger.storage.disk.Descriptors;

/**
 * What clients may cost the server.
 *
 * @param bodyBytes the memory for all requests with a body, from their first byte until they are answered
 * @param answerBytes the memory for the answers to reads, until the client has taken them; half as much again is for their requests
 * @param slowMs how long a request's head may take; its body or an answer may take this and a second for each 128 KiB
 * @param idleMs how long a connection may be unused
 * @param writeMs how long after its last byte a write waits for its shards. The usual leaves half a second of the five that are promised
 */
public record HttpLimits(long bodyBytes, long answerBytes, int connections, long slowMs, long idleMs, long writeMs) {
    private static final long MIB = 1 << 20;
    private static final long SLOWEST_BYTES_PER_MS = 128;
    private static final long SLOWEST_READER_BYTES_PER_MS = 1;

    public static HttpLimits forHeap(long heapBytes) {
        return new HttpLimits(
                Math.clamp(heapBytes / 8, 48 * MIB, 256 * MIB),
                Math.clamp(heapBytes / 16, 16 * MIB, 128 * MIB),
                (int) Math.min(Math.clamp(heapBytes / (64 << 10), 1_024, 100_000), Descriptors.FOR_CLIENTS),
                10_000,
                300_000,
                4_500);
    }

    /** A client can send less at once, but it can't always ask for less. So taking part of an answer earns more time. */
    static long earnedMs(long takenBytes) {
        return takenBytes / SLOWEST_READER_BYTES_PER_MS;
    }

    long allowedMs(long bytes) {
        return slowMs + bytes / SLOWEST_BYTES_PER_MS;
    }
}
