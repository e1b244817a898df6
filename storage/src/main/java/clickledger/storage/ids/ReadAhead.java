package clickledger.storage.ids;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads of ids in segments' files: gathered on the loop, and made on another thread. */
final class ReadAhead implements Supplier<Map<String, FiledClick>> {
    private record Read(String clickId, long hash, Segment segment) {}

    private final List<Segment> kept;
    private final List<Read> reads = new ArrayList<>();

    ReadAhead(List<Segment> kept) {
        this.kept = kept;
    }

    /** An id's newest segment comes first. */
    void add(String clickId, long hash, Segment segment) {
        reads.add(new Read(clickId, hash, segment));
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    @Override
    public Map<String, FiledClick> get() {
        Map<String, FiledClick> found = new HashMap<>();
        try {
            for (Read read : reads) {
                found.computeIfAbsent(read.clickId(), id -> read.segment().filedClick(read.hash(), id, kept));
            }
        } catch (DamagedFileException | Refusal _) {
            // The loop reads the rest itself. If the file is still needed it meets the damage, and has it repaired.
        }
        return found;
    }
}
