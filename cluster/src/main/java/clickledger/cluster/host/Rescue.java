package clickledger.cluster.host;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.StoreAttempts;
import clickledger.core.clicks.Stored;
import clickledger.core.io.Wire;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
    private static final long TIMEOUT_MS = 5000;
    private static final long PAUSE_MS = 1000;

    private record Kept(byte[] request, long notBeforeMs, boolean committed) {}

    private final HostServices services;
    private final ShardId shard;
    private final Supplier<Replica.Factory> factory;
    private final Disk disk;
    private final String folder;
    private CompletableFuture<?> lastTurn = Steps.done();
    private boolean mayHoldLots = true;
    private boolean offering;
    private boolean closed;

    /** Of the committed rows that were stored again, and not yet told. */
    private long clicks;

    private long tooOld;
    private long verdicts;

    Rescue(HostServices services, ShardId shard, Supplier<Replica.Factory> factory) {
        this.services = services;
        this.shard = shard;
        this.factory = factory;
        disk = services.machine().data();
        folder = shard + "/rescued";
    }

    /** Completes once the replica may drop them. */
    CompletableFuture<Done> keep(Salvage.@Nullable State own, List<LogPayload> entries, Salvage.@Nullable State next) {
        return inTurn(() -> write(own, entries, next)).thenApply(any -> {
            mayHoldLots |= any;
            return Done.DONE;
        });
    }

    boolean isIdle() {
        return !mayHoldLots && !offering;
    }

    void check() {
        if (!mayHoldLots || offering || closed) {
            return;
        }
        mayHoldLots = false;
        offering = true;
        Futures.whenDone(
                inTurn(this::names).thenCompose(names -> Steps.drain(new ArrayDeque<>(names), this::offer)),
                (_, failure) -> {
                    if (failure == null) {
                        offering = false;
                        tell();
                        return;
                    }
                    if (!(Refusal.unwrap(failure) instanceof Refusal)) {
                        LOG.warn(
                                "{} cannot store again what it has rescued: {}",
                                shard,
                                Refusal.unwrap(failure).toString());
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

    private boolean write(Salvage.@Nullable State own, List<LogPayload> entries, Salvage.@Nullable State next)
            throws IOException {
        List<String> names = names();
        long first = names.isEmpty() ? 0 : Long.parseLong(names.getLast()) + 1;
        long[] number = {first};
        Iterator<byte[]> loaded = entries.stream().map(Rescue::load).iterator();
        factory.get().salvage().find(own, loaded, next, lot -> {
            Kept kept = new Kept(Wire.encode(lot.request()), lot.notBeforeMs(), lot.committed());
            try {
                SmallFile.write(disk, String.format(Locale.ROOT, "%s/%010d", folder, number[0]++), FORMAT, kept);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return number[0] > 0;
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
                .thenCompose(kept -> kept.isPresent() ? store(kept.get()) : Steps.done())
                .thenCompose(_ -> inTurn(() -> {
                    disk.delete(path);
                    if (names().isEmpty()) {
                        disk.delete(folder);
                    }
                    return Done.DONE;
                }));
    }

    private CompletableFuture<Done> store(Kept kept) {
        Request<?> request = Wire.decode(kept.request(), Request.class);
        return ask(new ReadClickStatus())
                .thenCompose(status -> {
                    if (status.stampMs() < kept.notBeforeMs()) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "the shard's time has yet to reach these clicks");
                    }
                    return ask(request);
                })
                .thenApply(answer -> {
                    if (kept.committed()) {
                        count(request, (Stored) answer);
                    }
                    return Done.DONE;
                });
    }

    private void count(Request<?> request, Stored stored) {
        int rows = stored.statuses().length;
        if (request instanceof StoreAttempts) {
            long old = IntStream.range(0, rows)
                    .filter(row -> stored.status(row) == ItemStatus.TOO_OLD)
                    .count();
            tooOld += old;
            clicks += rows - old;
        } else {
            verdicts += rows;
        }
    }

    private void tell() {
        if (clicks + tooOld + verdicts > 0) {
            services.mends()
                    .add(
                            shard,
                            KIND,
                            "the shard had gone on without writes that it had confirmed. This node has stored "
                                    + clicks + " attempts and " + verdicts + " verdicts again; " + tooOld
                                    + " more attempts were over 24 h old, and are archived but not billed");
        }
        clicks = 0;
        tooOld = 0;
        verdicts = 0;
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        return services.loop().adopt(services.shards().callLeader(shard, request, TIMEOUT_MS));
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
