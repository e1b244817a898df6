package clickledger.cluster.host;

import clickledger.cluster.files.FileCopier;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.Leadership;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link Rescue} those rows of a replica that the leader's checkpoint lacks, and takes no copy of that. It runs on the
 * node's loop.
 */
final class Comparison {
    private static final Logger LOG = LoggerFactory.getLogger(Comparison.class);
    private static final long TIMEOUT_MS = 5000;

    /** In place of a retired log's number. */
    private static final int CURRENT_LOG = 0;

    private final HostServices services;
    private final NodeLoop loop;
    private final ShardId shard;
    private final Rescue rescue;
    private final @Nullable Leaving leaving;
    private final Map<Integer, Salvage.Progress> progressByLog = new HashMap<>();
    private String obstacle = "";
    private boolean done;

    /** The leader's checkpoint must reach this entry, or rows that are only in its log would seem to be lacking. */
    private long minIndex = -1;

    private record Leaving(ShardFolder folder, LongFunction<CompletableFuture<List<LogPayload>>> commandsAfter) {}

    private Comparison(HostServices services, ShardId shard, Rescue rescue, @Nullable Leaving leaving) {
        this.services = services;
        this.shard = shard;
        this.rescue = rescue;
        this.leaving = leaving;
        loop = services.loop();
    }

    /** Of all that a stopped replica has. What it finds stays in memory, so nothing may go before the rescue is idle. */
    static Comparison ofLeaving(
            HostServices services,
            ShardFolder folder,
            Rescue rescue,
            LongFunction<CompletableFuture<List<LogPayload>>> commandsAfter) {
        return new Comparison(services, folder.shard(), rescue, new Leaving(folder, commandsAfter));
    }

    /** Of the retired logs of a replica that stays. What it finds goes to disk. */
    static Comparison ofRetiredLogs(HostServices services, ShardId shard, Rescue rescue) {
        return new Comparison(services, shard, rescue, null);
    }

    boolean isDone() {
        return done;
    }

    /** It doesn't fail, and the next call goes on where this one got stuck. No log may have been moved since the first. */
    CompletableFuture<Done> goOn(Pacer.Pace pace) {
        if (done) {
            return Steps.done();
        }
        return Steps.done()
                .thenCompose(_ -> leadersCheckpoint(pace))
                .thenCompose(offer -> (leaving == null ? Steps.done() : compareCurrent(leaving, offer, pace))
                        .thenCompose(_ -> compareRetired(offer, pace)))
                .handle((_, failure) -> {
                    done = failure == null;
                    String why =
                            failure == null ? obstacle : Refusal.of(failure).getMessage();
                    if (why != null && !why.equals(obstacle)) {
                        obstacle = why;
                        LOG.info(
                                "{} is kept here until it has been compared with its leader: {}",
                                leaving == null ? "the retired log of " + shard : shard,
                                why);
                    }
                    return Done.DONE;
                });
    }

    /** Another replica's may be of the history that lost. */
    private CompletableFuture<FileCopier.Offer> leadersCheckpoint(Pacer.Pace pace) {
        CompletableFuture<?> asked = minIndex >= 0
                ? Steps.done()
                : loop.adopt(services.shards().callLeader(shard, new SaveCheckpoint(), TIMEOUT_MS))
                        .thenAccept(logged -> minIndex = logged.index());
        return asked.thenCompose(_ -> new FileCopier(
                                services.files(),
                                new ShardFolder(services.machine().data(), shard),
                                new MemoryFileStore(),
                                pace)
                        .offerOf(services.peers().leader(shard).orElseThrow(Leadership::notLeader)))
                .thenApply(offer -> offer.filter(some -> some.checkpoint().index() >= minIndex)
                        .orElseThrow(() ->
                                new Refusal(Refusal.Code.UNAVAILABLE, "the leader has yet to store a checkpoint")));
    }

    private CompletableFuture<Done> compareCurrent(Leaving replica, FileCopier.Offer offer, Pacer.Pace pace) {
        ShardFolder folder = replica.folder();
        return loop.blocking(folder::beforeCopy)
                .thenCompose(before -> loop.blocking(folder::openStore).thenCompose(store -> {
                    Salvage.State own = before.map(
                                    last -> new Salvage.State(last.checkpoint(), folder.filesBeforeCopy(store)))
                            .orElse(null);
                    return Steps.andFinally(
                            replica.commandsAfter()
                                    .apply(before.map(StoredCheckpoint::index).orElse(-1L))
                                    .thenCompose(entries -> search(own, entries, CURRENT_LOG, offer, pace)),
                            () -> loop.blocking(Executors.callable(store::close)));
                }));
    }

    private CompletableFuture<Done> compareRetired(FileCopier.Offer offer, Pacer.Pace pace) {
        return loop.blocking(new RetiredLogs(services.machine().data(), shard)::commands)
                .thenCompose(logs -> Steps.drain(
                        new ArrayDeque<>(logs.entrySet()),
                        log -> search(null, log.getValue(), log.getKey(), offer, pace)));
    }

    /** It holds one of the leader's segments at a time. */
    private CompletableFuture<Done> search(
            Salvage.@Nullable State own, List<LogPayload> entries, int log, FileCopier.Offer offer, Pacer.Pace pace) {
        Salvage.Progress progress = progressByLog.computeIfAbsent(log, _ -> new Salvage.Progress());
        BorrowedFiles files = new BorrowedFiles(services, shard, offer, pace);
        Salvage.State next = new Salvage.State(offer.checkpoint().checkpoint(), files);
        AtomicBoolean ended = new AtomicBoolean();
        return Steps.repeat(() -> !ended.get(), () -> {
            if (leaving != null && !rescue.isIdle()) {
                return loop.after(RaftHost.CHECK_MS).thenCompose(_ -> pace.apply(0));
            }
            Salvage.Progress.Positions from = progress.positions();
            CompletableFuture<Boolean> kept = leaving != null
                    ? rescue.keepSome(own, entries, next, progress)
                    : pace.apply(0)
                            .thenCompose(_ -> rescue.keep(own, entries, next, progress))
                            .thenApply(_ -> true);
            return kept.thenApply(wereLast -> {
                        ended.set(wereLast);
                        return Done.DONE;
                    })
                    .exceptionallyCompose(failure -> {
                        if (!files.wasMissed()) {
                            return CompletableFuture.failedFuture(failure);
                        }
                        if (!progress.positions().equals(from)) {
                            files.forgetArchiveFiles();
                        }
                        return files.fetchMissed();
                    });
        });
    }
}
