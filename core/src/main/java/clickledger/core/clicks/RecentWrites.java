package clickledger.core.clicks;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Ticketed;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The {@link Ticketed} writes that a replica has under way or has lately applied. It is no part of the shard's state: a repeat that
 * it has forgotten is stored again, and its items are duplicates.
 */
final class RecentWrites {
    /** A node repeats a backfill for 12 s, and any other write for 4 s. */
    private static final long KEEP_MS = 14_000;

    private static final int MAX_BYTES = 8 << 20;

    /** The objects around an answer's statuses. */
    private static final int OVERHEAD_BYTES = 160;

    private record Answered(Stored answer, long atMs) {
        int bytes() {
            return OVERHEAD_BYTES + answer.statuses().length;
        }
    }

    private final Loop loop;
    private final Map<Long, CompletableFuture<Stored>> underWay = new HashMap<>();
    private final SequencedMap<Long, Answered> answered = new LinkedHashMap<>();
    private long bytes;

    RecentWrites(Loop loop) {
        this.loop = loop;
    }

    /** Stores the write, unless another try of it is stored or under way. */
    CompletableFuture<Stored> once(Ticketed write, Supplier<CompletableFuture<Stored>> store) {
        long ticket = write.ticket();
        if (ticket == Ticketed.NONE) {
            return store.get();
        }
        Answered known = answered.get(ticket);
        if (known != null) {
            return CompletableFuture.completedFuture(known.answer());
        }
        CompletableFuture<Stored> first = underWay.get(ticket);
        if (first != null) {
            return first;
        }
        CompletableFuture<Stored> answer = store.get();
        underWay.put(ticket, answer);
        loop.whenDone(answer, (stored, failure) -> {
            underWay.remove(ticket);
            if (failure == null) {
                // The log names only the writes that it has whole.
                remember(ticket, stored);
            }
        });
        return answer;
    }

    void applied(ClickEntry entry, Writes.Outcome outcome) {
        entry.tickets().answer(entry.writes(), outcome, this::remember);
        long oldestMs = loop.elapsedMs() - KEEP_MS;
        while (bytes > MAX_BYTES
                || (!answered.isEmpty() && answered.firstEntry().getValue().atMs() < oldestMs)) {
            bytes -= answered.pollFirstEntry().getValue().bytes();
        }
    }

    private void remember(long ticket, Stored answer) {
        Answered now = new Answered(answer, loop.elapsedMs());
        if (answered.putIfAbsent(ticket, now) == null) {
            bytes += now.bytes();
        }
    }
}
