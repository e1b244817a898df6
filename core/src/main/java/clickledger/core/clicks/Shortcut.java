package clickledger.core.clicks;

import clickledger.core.io.FileRef;
import clickledger.core.replica.Loop;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a busy follower copy what the leader made of the log, which costs a fraction of making it again. From one of its
 * own checkpoints on, the follower holds entries back, fetches the files of the leader's next checkpoint, and continues
 * from there. The state is a function of the log, so nobody can tell which way a replica took.
 *
 * <p>Nothing depends on this working. If the leader is slow or gone, the load falls, or this replica is elected, it
 * applies what it holds. Entries are in the durable log all along, and a restart replays them.
 */
final class Shortcut {
    private static final long POLL_MS = 100;
    private static final long TIMEOUT_MS = 1000;
    private static final long METER_MS = 1000;

    /** Just under the election timeout, so that a follower whose leader has died applies while the vote goes on. */
    private static final long SILENCE_MS = 400;

    /** About three segments. It bounds memory, and what a new leader must apply before it can serve. */
    private static final long HELD_BYTES_PER_SEGMENT_ROW = 128;

    private static final long LEAST_HELD_BYTES = 8 << 20;
    private static final long MOST_HELD_BYTES = 128 << 20;

    private record Held(long index, LogEntry entry) {}

    /** One stretch of holding back. Work that began in an earlier one finds it ended. */
    private static final class Stretch {
        final ArrayDeque<Held> held = new ArrayDeque<>();
        long bytes;
        long appliedIndex;
        boolean copying;
        boolean ended;
    }

    private final ReplicaContext context;
    private final Loop loop;
    private final ClickState state;
    private final long fromBytesPerSecond;
    private final long maxHeldBytes;
    private Stretch stretch = new Stretch();

    private long lastEntryMs;
    private long meterStartMs;
    private long meteredBytes;
    private long bytesPerSecond;
    private long markStampMs;
    private long bytesSinceMark;
    private long adoptedCheckpoints;

    Shortcut(ReplicaContext context, ClickState state, long fromBytesPerSecond) {
        this.context = context;
        this.state = state;
        this.fromBytesPerSecond = fromBytesPerSecond;
        loop = context.loop();
        maxHeldBytes = Math.clamp(
                context.spec().segmentRows() * HELD_BYTES_PER_SEGMENT_ROW, LEAST_HELD_BYTES, MOST_HELD_BYTES);
        markStampMs = state.machine.stampMs();
        meterStartMs = loop.elapsedMs();
        stretch.ended = true;
    }

    /** Sees every entry, and tells whether it took it. If not, the caller applies it. */
    boolean hold(long index, LogEntry entry) {
        meter(entry.bytes().length);
        if (stretch.bytes >= maxHeldBytes) {
            leave();
        }
        if (stretch.ended) {
            return false;
        }
        stretch.held.add(new Held(index, entry));
        stretch.bytes += entry.bytes().length;
        return true;
    }

    /** Call it on a follower that has just captured a checkpoint at this entry. */
    void enterIfBusy(long index) {
        // A replay is fast whatever the load was. Holding it back would make the replica seem fit to lead too early.
        long loggedMs = Math.max(1, state.machine.stampMs() - markStampMs);
        boolean loggedFast = context.spec().manualClock() || bytesSinceMark * 1000 / loggedMs >= fromBytesPerSecond;
        markStampMs = state.machine.stampMs();
        bytesSinceMark = 0;
        if (loggedFast && bytesPerSecond >= fromBytesPerSecond) {
            stretch = new Stretch();
            stretch.appliedIndex = index;
            watch(stretch);
        }
    }

    /** Applies all that is held. */
    void leave() {
        stretch.ended = true;
        stretch.bytes = 0;
        while (!stretch.held.isEmpty()) {
            Held next = stretch.held.removeFirst();
            state.apply(next.index(), next.entry());
        }
    }

    long adoptedCheckpoints() {
        return adoptedCheckpoints;
    }

    private void meter(int bytes) {
        lastEntryMs = loop.elapsedMs();
        meteredBytes += bytes;
        bytesSinceMark += bytes;
        if (lastEntryMs - meterStartMs >= METER_MS) {
            bytesPerSecond = meteredBytes * 1000 / (lastEntryMs - meterStartMs);
            meterStartMs = lastEntryMs;
            meteredBytes = 0;
        }
    }

    private void watch(Stretch watched) {
        loop.schedule(POLL_MS, () -> {
            if (watched.ended) {
                return;
            }
            if (loop.elapsedMs() - lastEntryMs > SILENCE_MS || bytesPerSecond < fromBytesPerSecond * 3 / 4) {
                leave();
                return;
            }
            if (!watched.copying && state.isAtRest()) {
                copy(watched);
            }
            watch(watched);
        });
    }

    /** A refusal or a failed copy only means that the next poll asks again. */
    private void copy(Stretch during) {
        during.copying = true;
        context.shards()
                .callLeader(context.shard(), new ReadSaved(during.appliedIndex), TIMEOUT_MS)
                .whenComplete((saved, failure) -> loop.execute(() -> {
                    if (failure == null && !during.ended && holdsThrough(during, saved.index())) {
                        fetch(during, saved);
                    } else {
                        during.copying = false;
                    }
                }));
    }

    private static boolean holdsThrough(Stretch during, long index) {
        return index > during.appliedIndex
                && !during.held.isEmpty()
                && during.held.getLast().index() >= index;
    }

    private void fetch(Stretch during, ReadSaved.Saved saved) {
        SavedShard later = SavedShard.decode(saved.state());
        List<FileRef> files = state.lacking(later);
        if (files.stream().mapToLong(FileRef::sizeBytes).sum() > 2 * maxHeldBytes) {
            leave();
            return;
        }
        CompletableFuture<?>[] fetches =
                files.stream().map(file -> context.fetch(saved.node(), file)).toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(fetches)
                .whenComplete((_, failure) -> loop.execute(() -> {
                    during.copying = false;
                    if (failure == null && !during.ended) {
                        adopt(during, saved.index(), later);
                    }
                }));
    }

    private void adopt(Stretch during, long index, SavedShard later) {
        List<LogEntry> skipped = new ArrayList<>();
        while (!during.held.isEmpty() && during.held.getFirst().index() <= index) {
            skipped.add(during.held.removeFirst().entry());
            during.bytes -= skipped.getLast().bytes().length;
        }
        during.appliedIndex = index;
        adoptedCheckpoints++;
        state.adopt(index, later, skipped);
    }
}
