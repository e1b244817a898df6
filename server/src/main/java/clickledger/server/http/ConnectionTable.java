package clickledger.server.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open connections. At the limit a new one takes the place of an old one: an idle one if possible, of the
 * token that has most. So connections that are held open keep nobody out. Safe for any thread.
 */
final class ConnectionTable {
    /** Connections that were told to close hold their descriptors until their threads come to it. */
    static final int MAX_CLOSING = 32;

    private static final int SEARCHED_FOR_IDLE = 64;

    private final int limit;
    private volatile boolean used;

    // Guarded by this. Each token's seats are in order of age.
    private final Map<String, SequencedSet<Seat>> byToken = new HashMap<>();
    private int seated;
    private int open;

    /** One connection's place. Its methods are for the connection's thread. */
    final class Seat {
        private final Channel channel;
        private String token = Caller.NOBODY;
        private volatile boolean busy;

        private Seat(Channel channel) {
            this.channel = channel;
        }

        /** A connection belongs to the first token that it shows. */
        void beginRequest(@Nullable Caller caller) {
            busy = true;
            if (caller != null && !used) {
                used = true;
            }
            if (caller != null && token.equals(Caller.NOBODY)) {
                move(this, caller.name());
            }
        }

        void endRequests() {
            busy = false;
        }
    }

    ConnectionTable(int limit) {
        this.limit = limit;
    }

    /** Whether a request with a token has come since the last call. */
    boolean wasUsed() {
        boolean was = used;
        used = false;
        return was;
    }

    synchronized int size() {
        return open;
    }

    /** Whether that many more could be admitted before any has closed. */
    synchronized boolean hasRoomFor(int more) {
        return open + more <= limit + MAX_CLOSING;
    }

    /** Null if the connection must be closed at once. Otherwise call {@link #closed} in the end. */
    synchronized @Nullable Seat admit(Channel channel) {
        if (open >= limit + MAX_CLOSING) {
            return null;
        }
        if (seated >= limit) {
            Seat old = leastNeeded();
            remove(old);
            var _ = old.channel.close();
        }
        Seat seat = new Seat(channel);
        add(seat);
        open++;
        return seat;
    }

    synchronized void closed(Seat seat) {
        remove(seat);
        open--;
    }

    private Seat leastNeeded() {
        SequencedSet<Seat> most = Collections.max(byToken.values(), Comparator.comparingInt(Set::size));
        for (int searched = 0;
                searched < Math.min(most.size(), SEARCHED_FOR_IDLE) && most.getFirst().busy;
                searched++) {
            most.addLast(most.getFirst());
        }
        return most.getFirst();
    }

    private synchronized void move(Seat seat, String token) {
        boolean wasSeated = remove(seat);
        seat.token = token;
        if (wasSeated) {
            add(seat);
        }
    }

    private void add(Seat seat) {
        byToken.computeIfAbsent(seat.token, _ -> new LinkedHashSet<>()).add(seat);
        seated++;
    }

    private boolean remove(Seat seat) {
        Set<Seat> seats = byToken.get(seat.token);
        if (seats == null || !seats.remove(seat)) {
            return false;
        }
        if (seats.isEmpty()) {
            byToken.remove(seat.token);
        }
        seated--;
        return true;
    }
}
