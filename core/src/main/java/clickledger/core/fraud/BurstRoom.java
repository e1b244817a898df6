package clickledger.core.fraud;

import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the leader's heap that all {@link BurstCounter}s share. It follows the heap, since rules are in the log and would end each leader in turn. */
final class BurstRoom {
    private final long roomBytes;
    private final List<Seat> taken = new ArrayList<>();

    BurstRoom(long heapBytes) {
        roomBytes = heapBytes / 4;
    }

    /** The place of one rule or preview, which has one counter at a time. */
    final class Seat {
        private @Nullable BurstCounter counter;
        private boolean lasting;

        /** For a rule's sweep, which keeps it for as long as the rule watches. */
        BurstCounter lastingCounter(ClickLogs logs, int limit) {
            return take(logs, limit, true);
        }

        /** For a preview or a review. It never makes a rule fail. */
        BurstCounter passingCounter(ClickLogs logs, int limit) {
            return take(logs, limit, false);
        }

        void leave() {
            taken.remove(this);
            counter = null;
        }

        boolean isOutgrown() {
            return taken.stream().mapToLong(Seat::heldBytes).sum() > roomBytes;
        }

        /** Ends the counter if it has outgrown the room: for good if the rules alone leave none, and else for now. */
        void requireRoom(BurstCounter grown) {
            if (!grown.equals(counter)) {
                throw new Refusal(Refusal.Code.OVERLOADED, "its count of bursts has been dropped, and starts again");
            }
            if (isOutgrown()) {
                long lastingBytes = taken.stream()
                        .mapToLong(seat -> seat.equals(this) ? heldBytes() : seat.lastingBytes())
                        .sum();
                leave();
                throw lastingBytes > roomBytes
                        ? new Refusal(
                                Refusal.Code.INVALID,
                                "the bursts of all rules with max_clicks_per_minute need more than "
                                        + (roomBytes >> 20) + " MiB, a quarter of memory.heap; raise the limit, narrow"
                                        + " the rule, retract another, or raise memory.heap")
                        : new Refusal(
                                Refusal.Code.OVERLOADED,
                                "previews, reviews or other rules hold the memory for bursts now");
            }
        }

        private BurstCounter take(ClickLogs logs, int limit, boolean lasts) {
            // Work that has ended would never leave the seat.
            logs.requireWanted().run();
            leave();
            BurstCounter fresh = new BurstCounter(logs, limit, this);
            counter = fresh;
            lasting = lasts;
            taken.add(this);
            requireRoom(fresh);
            return fresh;
        }

        private long heldBytes() {
            return counter == null ? 0 : counter.heldBytes();
        }

        private long lastingBytes() {
            return counter == null || !lasting ? 0 : counter.keptBytes();
        }
    }
}
