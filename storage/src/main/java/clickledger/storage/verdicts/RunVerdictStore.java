package clickledger.storage.verdicts;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Loop;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.StateDigest;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Verdict histories as immutable runs sorted by a keyed hash. Puts gather in a generation on the heap, which a
 * checkpoint turns into a run. A read asks the generations and then the runs, newest first. A {@link RunIndex} spares it most of the large ones.
 */
public final class RunVerdictStore implements VerdictStore {
    @Format("verdicts.checkpoint")
    record State(long nextGeneration, List<RunInfo> runs) {}

    public static final Factory FACTORY = factory(UnaryOperator.identity());

    /** Its stores give each value that they read from a run to {@code migrate} first. */
    public static Factory factory(UnaryOperator<byte[]> migrate) {
        return new Migrating(migrate, StoreShape.REAL);
    }

    public static Factory factory(StoreShape shape) {
        return new Migrating(UnaryOperator.identity(), shape);
    }

    private record Migrating(UnaryOperator<byte[]> migrate, StoreShape shape) implements Factory {
        @Override
        public VerdictStore open(ReplicaContext context, byte @Nullable [] state, long stampMs) {
            return new RunVerdictStore(
                    context.files(), context.loop(), context.spec().hashKey(), state, stampMs, migrate, shape);
        }

        @Override
        public List<StateDigest> digests(byte[] state) {
            List<RunInfo> written = Wire.unpack(state, State.class).runs().stream()
                    .filter(run -> !run.isRebuilt())
                    .toList();
            return StateDigest.ofNewest(
                            Derived.VERDICT_RUN, written, run -> run.file().name())
                    .toList();
        }

        @Override
        public List<FileRef> files(byte[] state) {
            return Wire.unpack(state, State.class).runs().stream()
                    .map(RunInfo::file)
                    .toList();
        }

        @Override
        public @Nullable Rebuild rebuild(ClusterSpec spec, FileStore files, byte[] state, List<FileRef> lost) {
            State saved = Wire.unpack(state, State.class);
            List<RunInfo> wanted = saved.runs().stream()
                    .filter(run -> lost.contains(run.file()))
                    .toList();
            return wanted.isEmpty() ? null : new RunRebuild(files, spec.hashKey(), saved, wanted);
        }
    }

    private final FileStore files;
    private final Loop loop;
    private final Hasher64 hasher;
    private final UnaryOperator<byte[]> migrate;
    private final StoreShape shape;
    private final WaitingIds waiting = new WaitingIds();
    private final int[] fingerprints = new int[AttemptColumns.CAPACITY];

    /** Oldest first. The last is open, and the others are frozen. */
    private final ArrayDeque<Generation> generations = new ArrayDeque<>();

    /** Oldest first. */
    private final List<VerdictRun> runs = new ArrayList<>();

    private final RunIndex index;
    private @Nullable RunMerge merging;

    RunVerdictStore(FileStore files, Loop loop, long hashKey, byte @Nullable [] stored, long stampMs) {
        this(files, loop, hashKey, stored, stampMs, UnaryOperator.identity(), StoreShape.REAL);
    }

    RunVerdictStore(
            FileStore files,
            Loop loop,
            long hashKey,
            byte @Nullable [] stored,
            long stampMs,
            UnaryOperator<byte[]> migrate,
            StoreShape shape) {
        this.migrate = migrate;
        this.shape = shape;
        this.files = files;
        this.loop = loop;
        hasher = Hashing.komihash5_0(hashKey);
        State state = stored == null ? new State(0, List.of()) : Wire.unpack(stored, State.class);
        generations.add(new Generation(state.nextGeneration(), hasher));
        for (RunInfo info : state.runs()) {
            runs.add(open(info));
            if (stampMs - info.span().newestMs() <= ClickRules.VOID_WAIT_MS) {
                runs.getLast().addWaitingTo(waiting);
            }
        }
        index = new RunIndex(files, loop, hasher, shape, runs);
        index.follow(runs);
    }

    @Override
    public byte @Nullable [] get(String clickId, Lull lull) {
        return get(clickId, lull, generations, index.current());
    }

    @Override
    public boolean mayBePutSince(String clickId, long stampMs) {
        return get(clickId, new Lull(Lull.EVER, stampMs)) != null;
    }

    @Override
    public Reader reader() {
        List<Generation> heldGenerations = List.copyOf(generations);
        IndexedRuns heldRuns = index.current();
        return clickId -> get(clickId, Lull.NONE, heldGenerations, heldRuns);
    }

    @Override
    public @Nullable Function<String, Lull> lulls(long stampMs) {
        int count = runs.size();
        while (count > 0 && !runs.get(count - 1).isLarge()) {
            count--;
        }
        if (count == 0) {
            return null;
        }
        Generation next = generations.getFirst();
        long beforeMs = count < runs.size()
                ? runs.get(count).info().span().oldestMs()
                : next.bytes() > 0 ? next.span().oldestMs() : stampMs;
        return lullsIn(index.current(), count, beforeMs);
    }

    /** The first so many runs have all that was put before that stamp. */
    private Function<String, Lull> lullsIn(IndexedRuns held, int count, long beforeMs) {
        Lull never = new Lull(Lull.EVER, beforeMs);
        return clickId -> {
            byte[] packedId = ClickIds.pack(clickId);
            IndexedRuns.Found found = held.find(hasher.hashBytesToLong(packedId), packedId, count, Lull.NONE);
            return found == null
                    ? never
                    : new Lull(Math.min(found.run().info().span().newestMs(), beforeMs), beforeMs);
        };
    }

    private byte @Nullable [] get(
            String clickId, Lull lull, SequencedCollection<Generation> generations, IndexedRuns held) {
        byte[] packedId = ClickIds.pack(clickId);
        long hash = hasher.hashBytesToLong(packedId);
        for (Generation generation : generations.reversed()) {
            byte[] value = generation.get(hash, packedId);
            if (value != null) {
                return value;
            }
        }
        IndexedRuns.Found found = held.find(hash, packedId, held.runs().size(), lull);
        return found == null ? null : migrate.apply(found.value());
    }

    @Override
    public void put(String clickId, byte[] value, long stampMs, long waitedSinceMs, long waitingSinceMs) {
        byte[] packedId = ClickIds.pack(clickId);
        long hash = hasher.hashBytesToLong(packedId);
        generations.getLast().put(hash, packedId, waitingSinceMs, value, stampMs);
        // An older wait may not have been loaded at a restart, and removing it could then take another id's
        // fingerprint.
        if (waitedSinceMs != NOT_WAITING && stampMs - waitedSinceMs <= ClickRules.VOID_WAIT_MS) {
            waiting.remove(WaitingIds.fingerprint(hash), waitedSinceMs);
        }
        if (waitingSinceMs != NOT_WAITING) {
            waiting.add(WaitingIds.fingerprint(hash), waitingSinceMs);
        }
    }

    @Override
    public void leaveUncompared() {
        generations.getLast().leaveUncompared();
    }

    @Override
    public boolean anyWaiting(long stampMs) {
        return waiting.anyAt(stampMs);
    }

    @Override
    public boolean mayBeWaiting(byte[] packed, int offset) {
        return waiting.contains(fingerprintOf(packed, offset));
    }

    @Override
    public BitSet mayBeWaiting(AttemptColumns rows) {
        for (int row = 0; row < rows.size(); row++) {
            fingerprints[row] = fingerprintOf(rows.array(), rows.start(row));
        }
        return waiting.among(fingerprints, rows.size());
    }

    private int fingerprintOf(byte[] packed, int offset) {
        return WaitingIds.fingerprint(hasher.hashBytesToLong(packed, offset, ClickIds.packedLength(packed, offset)));
    }

    @Override
    public long openBytes() {
        return generations.getLast().bytes();
    }

    @Override
    public long freeze() {
        if (openBytes() > 0) {
            generations.add(new Generation(generations.getLast().number() + 1, hasher));
        }
        return generations.getLast().number();
    }

    @Override
    public CompletableFuture<Flushed> flush(long nextGeneration, long stampMs) {
        Generation frozen = generations.getFirst();
        if (frozen.number() < nextGeneration) {
            return loop.background(() -> write(frozen)).thenCompose(run -> {
                runs.add(run);
                index.follow(runs);
                generations.removeFirst();
                return flush(nextGeneration, stampMs);
            });
        }
        if (merging == null) {
            runs.removeIf(run -> stampMs - run.info().span().newestMs() > RETENTION_MS);
        }
        index.follow(runs);
        List<RunInfo> infos = runs.stream().map(VerdictRun::info).toList();
        merge();
        return CompletableFuture.completedFuture(new Flushed(
                Wire.pack(new State(nextGeneration, infos)),
                infos.stream().map(RunInfo::file).toList()));
    }

    @Override
    public void deleteObsolete(List<FileRef> checkpointFiles) {
        Set<String> kept = new HashSet<>();
        checkpointFiles.forEach(file -> kept.add(file.name()));
        runs.forEach(run -> kept.add(run.info().file().name()));
        index.neededNames().forEach(kept::add);
        if (merging != null) {
            kept.add(merging.fileName());
        }
        for (String name : files.listWorkingFiles(RunInfo.Span.PREFIX)) {
            if (!kept.contains(name)) {
                files.delete(name);
            }
        }
    }

    /** Merges the flushed runs that have puts from the span's start on into one that can stand for that span. */
    RunInfo copyAs(RunInfo.Span span, FileStore into, String name) {
        List<VerdictRun> since = runs.stream()
                .filter(run -> run.info().span().newestMs() >= span.oldestMs())
                .toList();
        return new RunMerge(since).write(into, name, span, hasher);
    }

    private VerdictRun write(Generation frozen) {
        List<Item> items = frozen.sorted();
        return open(VerdictRunWriter.write(files, frozen.fileName(), frozen.span(), items, items.size()));
    }

    private VerdictRun open(RunInfo info) {
        return new VerdictRun(files, info, shape.maxHeldDirectoryBytes());
    }

    private void merge() {
        RunMerge merge = merging == null ? RunMerge.plan(runs) : null;
        if (merge == null) {
            return;
        }
        merging = merge;
        loop.orStop(loop.background(() -> open(merge.write(files, hasher))).thenAccept(merged -> {
            int at = runs.indexOf(merge.inputs().getFirst());
            runs.removeAll(merge.inputs());
            runs.add(at, merged);
            index.follow(runs);
            merging = null;
            merge();
        }));
    }
}
