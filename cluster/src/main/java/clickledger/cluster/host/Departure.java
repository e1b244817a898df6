package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes sure that an unwanted replica holds no write that its shard lacks, before its folder is deleted. Unless the leader's log
 * shows that, it compares its rows with the leader's checkpoint. It takes no copy, since a node is often drained because its disk
 * is full. It runs on the node's loop.
 */
final class Departure {
    private static final Logger LOG = LoggerFactory.getLogger(Departure.class);
    private static final long TIMEOUT_MS = 5000;

    /** In place of a retired log's number. */
    private static final int CURRENT_LOG = 0;

    private final HostServices services;
    private final NodeLoop loop;
    private final RaftMember member;
    private final ShardId shard;
    private final ShardFolder folder;
    private final Rescue rescue;
    private final RetiredLogs retired;
    private @Nullable Finding finding;
    private String obstacle = "";

    /** What is known of the replica while its log ends at {@code last}. */
    private static final class Finding {
        final Base last;
        final boolean needsComparison;
        final Map<Integer, Salvage.Progress> progressByLog = new HashMap<>();
        boolean isCompared;

        /** The leader's checkpoint must reach this entry, or rows that are only in its log would seem to be lacking. */
        long minIndex = -1;

        Finding(Base last, boolean needsComparison) {
            this.last = last;
            this.needsComparison = needsComparison;
        }
    }

    Departure(HostServices services, RaftMember member, ShardFolder folder, Rescue rescue) {
        this.services = services;
        this.member = member;
        this.folder = folder;
        this.rescue = rescue;
        loop = services.loop();
        shard = member.shard();
        retired = new RetiredLogs(services.machine().data(), shard);
    }

    /** Whether all that the shard lacks is with the {@link Rescue}. */
    boolean isSettled() {
        Finding known = current();
        return known != null && (!known.needsComparison || known.isCompared);
    }

    boolean needsComparison() {
        Finding known = current();
        return known != null && known.needsComparison;
    }

    /** Finds out whether it needs a comparison. */
    CompletableFuture<?> examine() {
        if (needsComparison()) {
            return Steps.done();
        }
        Base last = last();
        finding = null;
        CompletableFuture<Boolean> shown = rescue.savesAnything()
                .thenCompose(saves -> !saves || services.peers().directory().formatVersion() < 2
                        ? CompletableFuture.completedFuture(true)
                        : leaderHas(last).thenCompose(has -> loop.blocking(() -> has && retired.isEmpty())));
        return shown.thenAccept(isShown -> finding = new Finding(last, !isShown));
    }

    /** While the replica is stopped. It doesn't fail, and the next call goes on where this one got stuck. */
    CompletableFuture<Done> compare(Pacer.Pace pace) {
        Finding known = current();
        if (known == null || isSettled()) {
            return Steps.done();
        }
        return Steps.done()
                .thenCompose(_ -> leadersCheckpoint(known, pace))
                .thenCompose(offer ->
                        compareCurrent(known, offer, pace).thenCompose(_ -> compareRetired(known, offer, pace)))
                .handle((_, failure) -> {
                    known.isCompared = failure == null;
                    String why =
                            failure == null ? obstacle : Refusal.of(failure).getMessage();
                    if (why != null && !why.equals(obstacle)) {
                        obstacle = why;
                        LOG.info("{} is kept here until it has been compared with its leader: {}", shard, why);
                    }
                    return Done.DONE;
                });
    }

    /** An entry before the leader's log is known to be in its history only if that log begins in the same term. */
    private CompletableFuture<Boolean> leaderHas(Base last) {
        if (last.index() < 0) {
            return CompletableFuture.completedFuture(true);
        }
        int leader = leader();
        return ForkWatch.ask(services, leader, member, last).thenCompose(answer -> {
            Base base = answer.base();
            return answer.lacksEntry()
                    ? tellOfFork(leader).thenApply(_ -> false)
                    : CompletableFuture.completedFuture(last.index() >= base.index() || last.term() == base.term());
        });
    }

    private CompletableFuture<?> tellOfFork(int leader) {
        long committed = member.log().commitIndex();
        return committed < 0
                ? Steps.done()
                : ForkWatch.ask(services, leader, member, member.log().baseAt(committed))
                        .thenAccept(answer -> {
                            if (answer.lacksEntry()) {
                                services.mends()
                                        .add(
                                                shard,
                                                Rescue.KIND,
                                                "the shard had gone on without entries that it had committed, and that this leaving replica holds");
                            }
                        });
    }

    /** Another replica's may be of the history that lost. */
    private CompletableFuture<FileCopier.Offer> leadersCheckpoint(Finding known, Pacer.Pace pace) {
        CompletableFuture<?> asked = known.minIndex >= 0
                ? Steps.done()
                : loop.adopt(services.shards().callLeader(shard, new SaveCheckpoint(), TIMEOUT_MS))
                        .thenAccept(logged -> known.minIndex = logged.index());
        return asked.thenCompose(_ -> new FileCopier(services, shard, new MemoryFileStore(), pace).offerOf(leader()))
                .thenApply(offer -> offer.filter(some -> some.checkpoint().index() >= known.minIndex)
                        .orElseThrow(() ->
                                new Refusal(Refusal.Code.UNAVAILABLE, "the leader has yet to store a checkpoint")));
    }

    private CompletableFuture<?> compareCurrent(Finding known, FileCopier.Offer offer, Pacer.Pace pace) {
        return loop.blocking(folder::beforeCopy)
                .thenCompose(before -> loop.blocking(folder::openStore).thenCompose(store -> {
                    Salvage.State own = before.map(
                                    last -> new Salvage.State(last.checkpoint(), folder.filesBeforeCopy(store)))
                            .orElse(null);
                    List<LogPayload> entries = member.commandsFrom(
                            before.map(StoredCheckpoint::index).orElse(-1L) + 1);
                    return Steps.andFinally(
                            search(own, entries, progress(known, CURRENT_LOG), offer, pace),
                            () -> loop.blocking(Executors.callable(store::close)));
                }));
    }

    private CompletableFuture<?> compareRetired(Finding known, FileCopier.Offer offer, Pacer.Pace pace) {
        return loop.blocking(retired::commands)
                .thenCompose(logs -> Steps.drain(
                        new ArrayDeque<>(logs.entrySet()),
                        log -> search(null, log.getValue(), progress(known, log.getKey()), offer, pace)));
    }

    /** It holds one of the leader's segments at a time. */
    private CompletableFuture<Done> search(
            Salvage.@Nullable State own,
            List<LogPayload> entries,
            Salvage.Progress progress,
            FileCopier.Offer offer,
            Pacer.Pace pace) {
        BorrowedFiles files = new BorrowedFiles(services, shard, offer, pace);
        Salvage.State next = new Salvage.State(offer.checkpoint().checkpoint(), files);
        AtomicBoolean ended = new AtomicBoolean();
        return Steps.repeat(() -> !ended.get(), () -> {
            if (!rescue.isIdle()) {
                return loop.after(RaftHost.CHECK_MS).thenCompose(_ -> pace.apply(0));
            }
            Salvage.Progress.Positions from = progress.positions();
            return rescue.keepSome(own, entries, next, progress)
                    .thenApply(wereLast -> {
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

    private static Salvage.Progress progress(Finding known, int log) {
        return known.progressByLog.computeIfAbsent(log, _ -> new Salvage.Progress());
    }

    private int leader() {
        return services.peers().leader(shard).orElseThrow(Leadership::notLeader);
    }

    private @Nullable Finding current() {
        return finding != null && finding.last.equals(last()) ? finding : null;
    }

    private Base last() {
        return member.log().baseAt(member.log().lastIndex());
    }
}
