package clickledger.server.http;

import clickledger.core.replica.Done;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The memory for the answers to reads. A read reserves room for its largest answer before it starts, and keeps it until
 * the client has taken the answer. A token's reads wait while it has its share, which shrinks as others take theirs. So
 * this also bounds how many of them run at once. Safe for any thread.
 */
final class AnswerBudget {
    /** Such answers may go past the share, so that a token's downloads don't hold up its look at the status. */
    static final int SMALL_BYTES = 32 << 10;

    private final long limit;

    // Guarded by this.
    private final Map<String, Share> shares = new HashMap<>();
    private long used;

    /** A token has one only while it holds some room. */
    private static final class Share {
        final SequencedSet<Room> waiting = new LinkedHashSet<>();
        long held;
    }

    AnswerBudget(long limit) {
        this.limit = limit;
    }

    synchronized long usedBytes() {
        return used;
    }

    /** One answer's room. */
    final class Room {
        private final String token;
        private final long wanted;
        private final CompletableFuture<Done> granted = new CompletableFuture<>();
        private long held;

        Room(String token, long bytes) {
            this.token = token;
            wanted = Math.min(bytes, limit / 8);
        }

        /** What it reserves. With a small heap, that is less than the largest pages ask for. */
        long bytes() {
            return wanted;
        }

        /** Completes, on any thread, once the room is held. It fails if the node has none, or on {@link #giveUp}. */
        CompletableFuture<Done> reserve() {
            synchronized (AnswerBudget.this) {
                Share share = shares.get(token);
                if (fits(share == null ? 0 : share.held)) {
                    hold(wanted);
                    granted.complete(Done.DONE);
                } else if (share == null) {
                    granted.completeExceptionally(full());
                } else {
                    share.waiting.add(this);
                }
            }
            return granted;
        }

        /** Stops waiting. It does nothing if the room is held already. */
        void giveUp() {
            boolean waited;
            synchronized (AnswerBudget.this) {
                Share share = shares.get(token);
                waited = share != null && share.waiting.remove(this);
            }
            if (waited) {
                granted.completeExceptionally(Problem.overloaded(
                        "this token has too many reads running, or answers that it has not taken; ask again"));
            }
        }

        /** Holds so many bytes from now on, since they are in use already; 0 frees the room. */
        void resize(long bytes) {
            List<Room> ended = new ArrayList<>();
            synchronized (AnswerBudget.this) {
                Share share = hold(bytes);
                for (Iterator<Room> waiting = share.waiting.iterator(); waiting.hasNext(); ) {
                    Room next = waiting.next();
                    if (next.fits(share.held)) {
                        next.hold(next.wanted);
                    } else if (share.held > 0) {
                        break;
                    }
                    waiting.remove();
                    ended.add(next);
                }
                if (share.held == 0) {
                    shares.remove(token);
                }
            }
            ended.forEach(Room::tell);
        }

        private void tell() {
            if (held > 0) {
                granted.complete(Done.DONE);
            } else {
                granted.completeExceptionally(full());
            }
        }

        private boolean fits(long heldByToken) {
            long left = limit - used - wanted;
            return heldByToken + wanted <= (wanted <= SMALL_BYTES ? left : left / 2);
        }

        private Share hold(long bytes) {
            Share share = shares.computeIfAbsent(token, _ -> new Share());
            share.held += bytes - held;
            used += bytes - held;
            held = bytes;
            return share;
        }
    }

    private static Problem full() {
        return Problem.overloaded("this node has no memory for more answers now; ask again");
    }
}
