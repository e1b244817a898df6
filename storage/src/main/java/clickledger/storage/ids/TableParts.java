package clickledger.storage.ids;

import clickledger.core.io.DamagedFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The parts of a {@link FingerprintTable}, by hash. Its monitor is held to search them, and to change one in a way that a search
 * would notice.
 */
final class TableParts {
    private final Prefetch prefetch = new Prefetch();

    /** Indexed by the top {@link #depth} bits of a hash. A part of lesser depth fills several places, and an unbuilt one none. */
    private TablePart[] parts = new TablePart[1];

    private int depth;
    private boolean isFreed;
    private volatile long memoryBytes;

    long memoryBytes() {
        return memoryBytes;
    }

    synchronized TablePart partOf(long hash) {
        return find(hash);
    }

    /** The built parts that reach into the range, in its order. */
    synchronized List<TablePart> within(HashRange range) {
        return Arrays.stream(parts, range.firstBucket(depth), range.lastBucket(depth) + 1)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Puts the parts in place of what took {@code freedBytes}. */
    synchronized void install(List<TablePart> built, long freedBytes) {
        built.forEach(this::install);
        memoryBytes = memoryBytes - freedBytes + TablePart.memoryBytes(built);
    }

    /** Nobody may be changing a part. */
    synchronized void free() {
        isFreed = true;
        within(HashRange.ALL).forEach(part -> part.table.free());
    }

    /** All parts must be built. Returns {@code to}, or else the place of a hash whose spill file is damaged. */
    synchronized int trySearch(long[] hashes, int from, int to, Candidates into) {
        if (isFreed) {
            throw new IllegalStateException("the fingerprint table is closed");
        }
        boolean linesTellAll = true;
        for (int i = from; i < to; i++) {
            TablePart part = find(hashes[i]);
            part.table.locate(hashes[i], prefetch, i - from);
            linesTellAll &= part.spilled == null && !part.table.hasOverflow();
        }
        prefetch.read(to - from);
        for (int i = from; i < to; i++) {
            if ((!linesTellAll || prefetch.hasFingerprint(i - from)) && !trySearch(hashes[i], into, i)) {
                return i;
            }
        }
        return to;
    }

    private boolean trySearch(long hash, Candidates into, int place) {
        TablePart part = find(hash);
        part.table.search(hash, part.end, into, place);
        try {
            if (part.spilled != null) {
                part.spilled.search(hash, part.spillEnd, into, place);
            }
            return true;
        } catch (DamagedFileException _) {
            return false;
        }
    }

    private TablePart find(long hash) {
        return parts[HashRange.top(hash, depth)];
    }

    private void install(TablePart part) {
        while (depth < part.range.depth()) {
            TablePart[] doubled = new TablePart[2 * parts.length];
            for (int i = 0; i < doubled.length; i++) {
                doubled[i] = parts[i / 2];
            }
            parts = doubled;
            depth++;
        }
        for (int i = part.range.firstBucket(depth); i <= part.range.lastBucket(depth); i++) {
            parts[i] = part;
        }
    }
}
