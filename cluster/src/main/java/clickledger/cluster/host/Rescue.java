package clickledger.cluster.host;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.RescuedAttempts;
import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.fraud.RuleRescue;
import clickledger.core.io.Wire;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.ShardId;
import clickledger.raft.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk what {@link Salvage} finds before a replica drops it, and stores it again through the shard's leader. It runs on
 * the node's loop.
 */
final class Rescue {
    /** The kind of mend that operators are shown. */
    static final String KIND = "forked_history";

    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
    private static final int FORMAT = 1;
    private static final long FIRST_TIMEOUT_MS = 5000;
    private static final long LONGEST_TIMEOUT_MS = 600_000;
    private static final long PAUSE_MS = 1000;
    private static final int LOTS_IN_MEMORY = 16;

    private record Kept(byte[] request, long notBeforeMs, boolean committed) {}

    private final HostServices services;
    private final ShardId shard;
    private final Supplier<Replica.Factory> factory;
    private final Disk disk;
    private final String folder;
    private final Deque<Kept> inMemory = new ArrayDeque<>();
    private CompletableFuture<?> lastTurn = Steps.done();
    private boolean mayHoldLots = true;
    private boolean offering;
    private boolean closed;
    private boolean awaitsTime;
    private long lastStoredMs = Long.MIN_VALUE;

    private RescueReport report = new RescueReport();

    /** It grows while no answer comes, since the leader's search for rows that are hours old can take minutes. */
    private long timeoutMs = FIRST_TIMEOUT_MS;

    /** Entries up to this index may be from a time of format version 1, and may be uncommitted. */
    private long version1Index;

    Rescue(HostServices services, ShardId shard, Supplier<Replica.Factory> factory) {
        this.services = services;
        this.shard = shard;
        this.factory = factory;
        disk = services.machine().data();
        folder = shard + "/rescued";
        version1Index = writesVersion2() ? -1 : Long.MAX_VALUE;
    }

    /** Completes once the replica may drop them. */
    CompletableFuture<Done> keep(Salvage.@Nullable State own, List<LogPayload> entries, Salvage.@Nullable State next) {
        return keep(own, entries, next, new Salvage.Progress());
    }

    /** The same for a search that goes on after a failure. */
    CompletableFuture<Done> keep(
            Salvage.@Nullable State own,
            List<LogPayload> entries,
            Salvage.@Nullable State next,
            Salvage.Progress progress) {
        boolean missesAreNoted = version1Index < 0;
        return inTurn(() -> write(own, entries, next, progress, missesAreNoted)).thenApply(any -> {
            mayHoldLots |= any;
            return Done.DONE;
        });
    }

    /**
     * The same for a replica that drops nothing before this {@link #isIdle is idle}, and may have no room. It keeps a few lots in
     * memory, also if it fails, and says whether they were the last.
     */
    CompletableFuture<Boolean> keepSome(
            Salvage.@Nullable State own, List<LogPayload> entries, Salvage.State next, Salvage.Progress progress) {
        boolean missesAreNoted = version1Index < 0;
        List<Kept> found = new ArrayList<>();
        Refusal enough = new Refusal(Refusal.Code.OVERLOADED, "enough lots are in memory");
        Salvage.Progress.Positions[] atLastLot = {progress.positions()};
        return inTurn(() -> {
                    factory.get()
                            .salvage()
                            .find(
                                    own,
                                    load(entries),
                                    next,
                                    lot -> {
                                        if (found.size() >= LOTS_IN_MEMORY
                                                && !progress.positions().equals(atLastLot[0])) {
                                            throw enough;
                                        }
                                        atLastLot[0] = progress.positions();
                                        found.add(toKeep(lot, missesAreNoted));
                                    },
                                    progress);
                    return true;
                })
                .whenComplete((_, _) -> mayHoldLots |= inMemory.addAll(found))
                .exceptionallyCompose(failure -> enough.equals(Refusal.unwrap(failure))
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** False for a kind of shard whose state is all made anew, as a ledger's is. */
    CompletableFuture<Boolean> savesAnything() {
        return services.loop().blocking(() -> !Salvage.NONE.equals(factory.get().salvage()));
    }

    boolean isIdle() {
        return !mayHoldLots && !offering;
    }

    /** Whether it has rows that the shard could take now. */
    boolean isDue() {
        return !isIdle() && !awaitsTime;
    }

    long lastStoredMs() {
        return lastStoredMs;
    }

    void check(Log log) {
        if (writesVersion2()) {
            version1Index = log.commitIndex() >= version1Index ? -1 : Math.min(version1Index, log.lastIndex());
        }
        offerLots();
    }

    /** All that a check can do while the log is closed. */
    void offerLots() {
        if (!mayHoldLots || offering || closed) {
            return;
        }
        mayHoldLots = false;
        offering = true;
        Futures.whenDone(
                inTurn(this::names)
                        .thenCompose(names -> Steps.drain(new ArrayDeque<>(names), this::offer))
                        .thenCompose(_ -> Steps.repeat(
                                () -> !inMemory.isEmpty() && !closed,
                                () -> store(inMemory.getFirst()).thenRun(inMemory::removeFirst))),
                (_, failure) -> {
                    if (failure == null) {
                        offering = false;
                        timeoutMs = FIRST_TIMEOUT_MS;
                        report.text().ifPresent(text -> services.mends().add(shard, KIND, text));
                        report = new RescueReport();
                        return;
                    }
                    if (!(Refusal.unwrap(failure) instanceof Refusal)) {
                        LOG.warn(
                                "{} cannot store again what it has rescued: {}",
                                shard,
                                Refusal.unwrap(failure).toString());
                    }
                    if (Refusal.of(failure).code() == Refusal.Code.UNKNOWN) {
                        timeoutMs = Math.min(2 * timeoutMs, LONGEST_TIMEOUT_MS);
                    }
                    mayHoldLots = true;
                    services.loop().schedule(PAUSE_MS, () -> offering = false);
                });
    }

    /** Completes once it touches the disk no more. */
    CompletableFuture<?> close() {
        closed = true;
        return lastTurn;
    }

    private boolean write(
            Salvage.@Nullable State own,
            List<LogPayload> entries,
            Salvage.@Nullable State next,
            Salvage.Progress progress,
            boolean missesAreNoted)
            throws IOException {
        List<String> names = names();
        long first = names.isEmpty() ? 0 : Long.parseLong(names.getLast()) + 1;
        long[] number = {first};
        factory.get()
                .salvage()
                .find(
                        own,
                        load(entries),
                        next,
                        lot -> {
                            Kept kept = toKeep(lot, missesAreNoted);
                            try {
                                SmallFile.write(
                                        disk,
                                        String.format(Locale.ROOT, "%s/%010d", folder, number[0]++),
                                        FORMAT,
                                        kept);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        progress);
        return number[0] > 0;
    }

    private static Kept toKeep(Salvage.Lot lot, boolean missesAreNoted) {
        // Format version 1 keeps no trace of a retraction that missed a void, so these may have been overtaken.
        Request<?> request = lot.request() instanceof RescuedVerdicts some && !some.committed() && !missesAreNoted
                ? some.only(_ -> false)
                : lot.request();
        return new Kept(Wire.encode(request), lot.notBeforeMs(), lot.committed());
    }

    private static Iterator<byte[]> load(List<LogPayload> entries) {
        return entries.stream().map(Rescue::load).iterator();
    }

    private static byte[] load(LogPayload payload) {
        try {
            return payload.load();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The oldest first. */
    private List<String> names() throws IOException {
        return disk.list(folder).stream()
                .filter(name -> name.matches("\\d{10}"))
                .toList();
    }

    private CompletableFuture<?> offer(String name) {
        String path = folder + "/" + name;
        return inTurn(() -> SmallFile.readUnlessDamaged(disk, path, FORMAT, Kept.class))
                .thenCompose(kept -> kept.isPresent() ? store(kept.get()).thenApply(_ -> Done.DONE) : Steps.done())
                .thenCompose(_ -> inTurn(() -> {
                    disk.delete(path);
                    if (names().isEmpty()) {
                        disk.delete(folder);
                    }
                    return Done.DONE;
                }));
    }

    private CompletableFuture<?> store(Kept kept) {
        return send(kept).thenRun(() -> lastStoredMs = services.loop().elapsedMs());
    }

    private CompletableFuture<?> send(Kept kept) {
        Request<?> request = Wire.decode(kept.request(), Request.class);
        return switch (request) {
            case RescuedAttempts lot ->
                ask(shard, new ReadClickStatus())
                        .thenCompose(status -> {
                            awaitsTime = status.stampMs() < kept.notBeforeMs();
                            if (awaitsTime) {
                                throw new Refusal(
                                        Refusal.Code.UNAVAILABLE, "the shard's time has yet to reach these clicks");
                            }
                            return ask(shard, writesVersion2() ? lot : lot.asNew());
                        })
                        .thenAccept(stored -> report.add(lot, stored, kept.committed()));
            case RescuedVerdicts lot ->
                (writesVersion2() ? RuleRescue.store(lot, shard, this::ask) : ask(shard, lot.asNew()))
                        .thenAccept(stored -> report.add(lot, stored, kept.committed()));
            // Format version 1 has no request for what another kind of shard rescues.
            default -> writesVersion2() ? ask(shard, request) : Steps.done();
        };
    }

    private boolean writesVersion2() {
        return services.peers().directory().formatVersion() >= 2;
    }

    private <R> CompletableFuture<R> ask(ShardId to, Request<R> request) {
        return services.loop().adopt(services.shards().callLeader(to, request, timeoutMs));
    }

    private <T> CompletableFuture<T> inTurn(Callable<T> work) {
        if (closed) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, shard + " is stopping"));
        }
        CompletableFuture<T> outcome = lastTurn.thenCompose(_ -> services.loop().blocking(work));
        lastTurn = outcome.handle((_, _) -> Done.DONE);
        return outcome;
    }
}
