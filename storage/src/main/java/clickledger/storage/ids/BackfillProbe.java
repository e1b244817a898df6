package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.io.DamagedFileException;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds which of a request's backfilled rows repeat stored attempts. Most of that is done off the loop, and the rest as its entry is proposed. */
final class BackfillProbe implements Runnable {
    private final AttemptRows rows;
    private final List<Attempt> attempts = new ArrayList<>();
    private final BitSet near = new BitSet();
    private long searchedTo;
    private boolean hasPrepared;
    private @Nullable RuntimeException failure;

    /** Until it has been searched, since it keeps segments in memory. */
    private @Nullable IdHistory atArrival;

    BackfillProbe(AttemptRows rows, IdHistory atArrival) {
        this.rows = rows;
        this.atArrival = atArrival;
    }

    @Override
    public void run() {
        try {
            hasPrepared = atArrival != null && atArrival.prepareNearStored(attempts());
            finishArrival();
        } catch (DamagedFileException | Refusal met) {
            // The loop throws it, and has the file repaired.
            failure = met;
        }
    }

    boolean hasPrepared() {
        return hasPrepared;
    }

    void finishArrival() {
        if (failure != null) {
            throw failure;
        }
        if (atArrival != null) {
            search(atArrival);
            atArrival = null;
        }
    }

    /** In place of the search of what was stored at its arrival. */
    void believe(int[] duplicates) {
        int count = rows.again().count();
        Arrays.stream(duplicates).filter(place -> place >= 0 && place < count).forEach(near::set);
        searchedTo = Objects.requireNonNull(atArrival).endPosition();
        atArrival = null;
    }

    /** The places of the rows that are near a stored attempt. */
    BitSet search(IdHistory history) {
        if (searchedTo < history.endPosition()) {
            int[] places = IntStream.range(0, attempts().size())
                    .filter(place -> !near.get(place))
                    .toArray();
            history.nearStored(Arrays.stream(places).mapToObj(attempts::get).toList(), searchedTo).stream()
                    .forEach(found -> near.set(places[found]));
            searchedTo = history.endPosition();
        }
        return near;
    }

    private List<Attempt> attempts() {
        if (attempts.isEmpty()) {
            for (AttemptRows row = rows.again(); row.next(); ) {
                attempts.add(row.toAttempt());
            }
        }
        return attempts;
    }
}
