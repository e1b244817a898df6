package clickledger.storage.verdicts;

import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.io.FileRef;

/**
 * What a checkpoint says of one run file.
 *
 * @param directoryAt where the items end and the bucket directory starts
 * @param waiting how many (fingerprint, stamp) pairs of waiting ids follow the directory
 */
record RunInfo(FileRef file, Span span, long items, int buckets, long directoryAt, int waiting) {

    /** Whether it was rebuilt from the archive or from a log of 0.2.0, or merged from a run that was. Sound replicas may then have other bytes. */
    boolean isRebuilt() {
        return file.name().equals(span.rebuiltFileName());
    }

    /** The consecutive generations that a run holds, and the stamps of their first and last puts. */
    record Span(long first, long last, long oldestMs, long newestMs) {
        /** Every file with this prefix is the store's to delete, so no archive file may have it. */
        static final String PREFIX = VerdictStore.FILE_PREFIX;

        String fileName() {
            return PREFIX + first + "-" + last + ".run";
        }

        String rebuiltFileName() {
            return PREFIX + first + "-" + last + "-rebuilt.run";
        }

        long generations() {
            return last - first + 1;
        }

        Span through(Span later) {
            return new Span(first, later.last, oldestMs, later.newestMs);
        }
    }
}
