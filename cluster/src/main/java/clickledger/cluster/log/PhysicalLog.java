package clickledger.cluster.log;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a log on disk. The loop queues changes, and one batch at a time goes to another thread, which writes all that
 * waits, syncs once and writes the mark.
 */
public final class PhysicalLog implements RaftLog {
    private static final Logger LOG = LoggerFactory.getLogger(PhysicalLog.class);

    /** Those who remember how far the log has come. */
    public interface MarkStore {
        /** Called off the loop, after each sync and before anyone else hears of it. */
        void mark(Mark mark, boolean proven) throws IOException;

        /** See {@link RaftLog#undeletedIncarnations}. */
        default List<Long> undeletedIncarnations() {
            return List.of();
        }

        /** See {@link RaftLog#mayHaveRunElsewhere}. */
        default boolean mayHaveRunElsewhere() {
            return false;
        }

        boolean isVouchedForBy(int node);

        /** See {@link RaftLog#isRunKnownTo}. */
        default boolean isRunKnownTo(int node) {
            return true;
        }

        void heard(MemberId member, Mark mark);

        /** See {@link RaftLog#missed}. */
        default void missed(long incarnation) {}

        /** The log must never be believed again. */
        void disown();

        void closed();
    }

    private interface Chore {
        void run() throws IOException;
    }

    private sealed interface Change {}

    private record Written(Write write) implements Change {}

    private record Trimmed(Base base) implements Change {}

    /** @param obsolete the segments that nothing needs any more */
    private record Batch(
            int changes, int writes, LogEpochs runs, List<LogSegment> segments, List<LogSegment> obsolete) {}

    private final NodeLoop loop;
    private final LogFolder folder;
    private final SpareFiles spares;
    private final MemberId self;
    private final MarkStore witnesses;

    /** These two belong to the batch that is under way. */
    private final LogState state;

    private final LogWriter writer;

    /** Bounded by Raft's flow control. */
    private final Queue<Change> waiting = new ConcurrentLinkedQueue<>();

    private final Queue<Long> unsyncedSinceMs = new ArrayDeque<>();
    private @Nullable DurableState stored;
    private List<LogSegment> segments;
    private LogEpochs runs;
    private Voters voters;
    private long baseIndex;
    private long syncedWrites;
    private LongConsumer onSynced = _ -> {};
    private @Nullable Consumer<Throwable> onFailure;
    private @Nullable Throwable failure;
    private boolean busy;
    private volatile boolean proven;
    private CompletableFuture<?> tidied = CompletableFuture.completedFuture(Done.DONE);
    private @Nullable CompletableFuture<Done> closed;

    /**
     * Begins a run.
     *
     * @param recovered synced, marked and believed
     * @param proven whether it covers its boot mark
     * @param run random
     */
    public PhysicalLog(
            RecoveredLog recovered, boolean proven, long run, NodeLoop loop, MarkStore witnesses, LogLayout layout) {
        this.loop = loop;
        this.witnesses = witnesses;
        folder = recovered.folder;
        state = recovered.state;
        self = state.self;
        spares = recovered.spares;
        writer = new LogWriter(folder, state, spares, run, layout, recovered.laterDamage::complete);
        this.proven = proven;
        stored = recovered.stored();
        segments = List.copyOf(state.segments);
        runs = state.runs();
        baseIndex = state.base.index();
        voters = state.base.voters();
        noteVoters(stored.entries());
        Arrays.stream(spares.all()).forEach(this::expireLater);
        Futures.orLog(recovered.laterDamage.thenAcceptAsync(this::fail, loop));
    }

    @Override
    public MemberId self() {
        return self;
    }

    @Override
    public Mark mark() {
        return runs.mark();
    }

    @Override
    public void heard(MemberId member, Mark mark) {
        witnesses.heard(member, mark);
    }

    @Override
    public void missed(long incarnation) {
        witnesses.missed(incarnation);
    }

    @Override
    public boolean isProven() {
        return proven;
    }

    @Override
    public boolean mayHaveRunElsewhere() {
        return proven && witnesses.mayHaveRunElsewhere();
    }

    @Override
    public List<Long> undeletedIncarnations() {
        return witnesses.undeletedIncarnations();
    }

    /** What is synced and marked. */
    public LogEpochs runs() {
        return runs;
    }

    /** The last voters that it has been given, or that it held. */
    public Voters voters() {
        return voters;
    }

    @Override
    public DurableState takeStored() {
        DurableState taken = Objects.requireNonNull(stored, "it was taken before");
        stored = null;
        return taken;
    }

    @Override
    public void start(LongConsumer onSynced, Consumer<Throwable> onFailure) {
        this.onSynced = onSynced;
        this.onFailure = onFailure;
        if (failure != null) {
            reportFailure(failure, onFailure);
        }
    }

    @Override
    public void write(Write write) {
        switch (write) {
            case Write.Ballot _, Write.Proven _ -> {}
            case Write.Entries entries -> noteVoters(entries.entries());
            case Write.Reset(Base base) -> {
                baseIndex = base.index();
                voters = base.voters();
            }
        }
        submit(new Written(write));
    }

    @Override
    public int syncBytes() {
        return folder.disk().tearBytes();
    }

    @Override
    public long unsyncedForMs() {
        Long sinceMs = unsyncedSinceMs.peek();
        return sinceMs == null ? 0 : loop.elapsedMs() - sinceMs;
    }

    @Override
    public boolean isVouchedForBy(int node) {
        return isRunning() && witnesses.isVouchedForBy(node);
    }

    @Override
    public boolean isRunKnownTo(int node) {
        return isRunning() && witnesses.isRunKnownTo(node);
    }

    @Override
    public OptionalLong trimPoint(long index) {
        return segments.stream()
                .mapToLong(segment -> segment.lastIndex)
                .filter(lastIndex -> lastIndex > baseIndex && lastIndex <= index)
                .max();
    }

    @Override
    public void trim(Base base) {
        baseIndex = Math.max(baseIndex, base.index());
        submit(new Trimmed(base));
    }

    @Override
    public void setLacksRoom(boolean lacks) {
        spares.setLacksRoom(lacks);
        if (lacks && closed == null && tidied.isDone()) {
            Arrays.stream(spares.all()).forEach(spare -> tidy(() -> spares.expire(spare)));
        }
    }

    @Override
    public CompletableFuture<Done> scrub(IntFunction<CompletableFuture<Done>> pace) {
        Iterator<LogSegment> needed = segments.stream()
                .filter(segment -> segment.lastIndex > baseIndex)
                .toList()
                .iterator();
        return loop.blocking(folder::readOrigin)
                .thenCompose(_ -> scrub(needed, pace))
                .whenComplete((_, trouble) -> {
                    if (trouble != null && Refusal.unwrap(trouble) instanceof UnreadableException damage) {
                        fail(damage);
                    }
                });
    }

    @Override
    public void disown(String why) {
        if (closed == null) {
            witnesses.disown();
            fail(new IOException(why));
        }
    }

    /** Stops the log, and has its owner open it again. */
    public void fail(Throwable cause) {
        if (isRunning()) {
            failure = cause;
            if (onFailure != null) {
                reportFailure(cause, onFailure);
            }
        }
    }

    @Override
    public CompletableFuture<Done> close() {
        if (closed == null) {
            closed = new CompletableFuture<>();
            if (!busy) {
                closeFiles(closed);
            }
        }
        return closed;
    }

    private boolean isRunning() {
        return failure == null && closed == null;
    }

    /** In a task of its own, since the owner may be in the middle of a call to this log. */
    private void reportFailure(Throwable cause, Consumer<Throwable> listener) {
        loop.execute(() -> {
            if (closed == null) {
                listener.accept(cause);
            }
        });
    }

    private void noteVoters(List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry instanceof Entry.Change change) {
                voters = change.voters();
            }
        }
    }

    private void submit(Change change) {
        if (isRunning()) {
            unsyncedSinceMs.add(loop.elapsedMs());
            waiting.add(change);
            beginBatch();
        }
    }

    private void beginBatch() {
        if (!busy && isRunning() && !waiting.isEmpty()) {
            busy = true;
            Futures.whenDone(loop.blocking(this::writeBatch), this::endBatch);
        }
    }

    private Batch writeBatch() throws IOException {
        int changes = waiting.size();
        int writes = 0;
        boolean proves = proven;
        for (int i = 0; i < changes; i++) {
            switch (waiting.remove()) {
                case Trimmed(Base base) -> writer.trim(base);
                case Written(Write write) -> {
                    writer.write(write);
                    writes++;
                    proves |= write instanceof Write.Proven;
                }
            }
        }
        writer.sync();
        witnesses.mark(state.runs().mark(), proves);
        proven = proves;
        List<LogSegment> obsolete = state.takeObsolete();
        return new Batch(changes, writes, state.runs(), List.copyOf(state.segments), obsolete);
    }

    private void endBatch(@Nullable Batch batch, @Nullable Throwable trouble) {
        busy = false;
        if (batch == null) {
            fail(Refusal.unwrap(Objects.requireNonNull(trouble)));
        } else {
            runs = batch.runs();
            segments = batch.segments();
            syncedWrites += batch.writes();
            for (int i = 0; i < batch.changes(); i++) {
                unsyncedSinceMs.remove();
            }
            batch.obsolete()
                    .forEach(segment -> tidy(() -> spares.recycle(segment).ifPresent(this::expireLater)));
        }
        if (closed != null) {
            closeFiles(closed);
        } else if (batch != null && failure == null) {
            beginBatch();
            tellSynced();
        }
    }

    /** What a future's callback throws would be lost. */
    private void tellSynced() {
        try {
            onSynced.accept(syncedWrites);
        } catch (RuntimeException | AssertionError e) {
            fail(e);
        }
    }

    /** Beside the batches, which must not wait for it. What a crash or a failure leaves is found again at the next start. */
    private void tidy(Chore chore) {
        tidied = tidied.thenCompose(_ -> loop.blocking(() -> {
                    chore.run();
                    return Done.DONE;
                }))
                .exceptionally(trouble -> warn("remove a trimmed segment of", trouble));
    }

    private void expireLater(long spare) {
        loop.schedule(SpareFiles.KEEP_MS, () -> {
            if (closed == null) {
                tidy(() -> spares.expire(spare));
            }
        });
    }

    private CompletableFuture<Done> scrub(Iterator<LogSegment> rest, IntFunction<CompletableFuture<Done>> pace) {
        if (!rest.hasNext() || !isRunning()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return loop.blocking(rest.next()::verify)
                .thenCompose(readBytes -> loop.adopt(pace.apply(readBytes)))
                .thenCompose(_ -> scrub(rest, pace));
    }

    private void closeFiles(CompletableFuture<Done> done) {
        waiting.clear();
        Futures.orLog(tidied.thenCompose(_ -> loop.blocking(() -> {
                    writer.close();
                    return Done.DONE;
                }))
                .exceptionally(trouble -> warn("close", trouble))
                .thenRun(() -> {
                    witnesses.closed();
                    done.complete(Done.DONE);
                }));
    }

    private Done warn(String action, Throwable trouble) {
        LOG.warn(
                "cannot {} {}: {}",
                action,
                folder.disk().describe(folder.path()),
                Refusal.unwrap(trouble).toString());
        return Done.DONE;
    }
}
