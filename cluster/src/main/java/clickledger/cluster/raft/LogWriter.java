package clickledger.cluster.raft;

import clickledger.cluster.identity.MarkFile;
import clickledger.storage.disk.DirectFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that makes a log's changes durable, in their order, with one sync for all the entries that wait. The
 * progress mark never says more than the disk: it rises after a sync, and falls before entries are dropped.
 */
final class LogWriter {
    private static final int SEGMENT_BYTES = 8 << 20;

    /** Bounded by its users: a follower takes one append at a time, and a leader limits what is uncommitted. */
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();

    private final LogFolder folder;
    private final MarkFile.Slot mark;
    private final Consumer<List<Slot>> onSynced;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final List<Slot> unsynced = new ArrayList<>();

    private @Nullable Open open;
    private boolean folderUnsynced;

    private sealed interface Task {}

    private record Write(Slot slot) implements Task {}

    /** @param dropped the log's last entries, the oldest first */
    private record Drop(List<Slot> dropped) implements Task {}

    private record Stop() implements Task {}

    private record Open(Segment segment, DirectFile file) {}

    LogWriter(LogFolder folder, MarkFile.Slot mark, Consumer<List<Slot>> onSynced) {
        this.folder = folder;
        this.mark = mark;
        this.onSynced = onSynced;
    }

    /** After a failure nothing more is written or reported as synced. */
    void start(String name, Consumer<Throwable> onFailure) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try (Arena arena = Arena.ofConfined()) {
                run(DirectFile.newBuffer(arena));
            } catch (Throwable failure) {
                onFailure.accept(failure);
            } finally {
                stopped.complete(null);
            }
        });
    }

    void write(Slot slot) {
        tasks.add(new Write(slot));
    }

    void drop(List<Slot> dropped) {
        tasks.add(new Drop(dropped));
    }

    /** Returns once the thread touches no file any more. */
    void stop() {
        tasks.add(new Stop());
        stopped.join();
    }

    private void run(ByteBuffer buffer) throws IOException, InterruptedException {
        List<Task> batch = new ArrayList<>();
        try {
            while (true) {
                batch.add(tasks.take());
                tasks.drainTo(batch);
                for (Task task : batch) {
                    switch (task) {
                        case Write(Slot slot) -> write(slot, buffer);
                        case Drop(List<Slot> dropped) -> dropFiles(dropped);
                        case Stop _ -> {
                            sync();
                            return;
                        }
                    }
                }
                batch.clear();
                sync();
            }
        } finally {
            if (open != null) {
                open.file().close();
            }
        }
    }

    private void write(Slot slot, ByteBuffer buffer) throws IOException {
        if (open != null && open.file().sizeBytes() + slot.sizeBytes > SEGMENT_BYTES) {
            closeSegment(slot.index - 1);
        }
        if (open == null) {
            Segment segment = folder.newSegment(slot.index);
            open = new Open(segment, new DirectFile(segment.path(), buffer));
            folderUnsynced = true;
            SegmentScan.writeHeader(open.file());
        }
        int start = (int) open.file().sizeBytes();
        SegmentScan.write(Objects.requireNonNull(slot.entry), open.file());
        slot.place = new Slot.Place(open.segment(), start, (int) open.file().sizeBytes());
        unsynced.add(slot);
    }

    private void sync() throws IOException {
        if (open == null || unsynced.isEmpty()) {
            return;
        }
        open.file().sync();
        if (folderUnsynced) {
            folder.sync();
            folderUnsynced = false;
        }
        mark.raiseIndex(unsynced.getLast().index);
        onSynced.accept(unsynced);
        unsynced.clear();
    }

    /** Syncs first, so that no later segment is ever on disk without all of this one. */
    private void closeSegment(long lastIndex) throws IOException {
        sync();
        Open closing = open;
        if (closing != null) {
            open = null;
            closing.file().close();
            closing.segment().closeAt(lastIndex);
        }
    }

    /** The newest go first, and each step is durable before the next, so a crash leaves a log without a gap. */
    private void dropFiles(List<Slot> dropped) throws IOException {
        closeSegment(dropped.getLast().index);
        long firstIndex = dropped.getFirst().index;
        mark.lowerIndex(firstIndex - 1);
        List<Segment> segments = dropped.reversed().stream()
                .map(slot -> Objects.requireNonNull(slot.place).segment())
                .distinct()
                .toList();
        for (Segment segment : segments) {
            if (segment.firstIndex >= firstIndex) {
                segment.delete();
            } else {
                segment.closeAt(firstIndex - 1);
            }
            folder.sync();
        }
    }
}
