package clickledger.cluster.host;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that an unwanted replica holds no write that its shard lacks, before its folder is deleted. Unless the leader's log
 * shows that, it compares its rows with the leader's checkpoint. It takes no copy, since a node is often drained because its disk
 * is full. It runs on the node's loop.
 */
final class Departure {
    private final HostServices services;
    private final NodeLoop loop;
    private final RaftMember member;
    private final ShardId shard;
    private final ShardFolder folder;
    private final Rescue rescue;
    private final RetiredLogs retired;
    private @Nullable Finding finding;

    /** What is known of the replica while its log ends at {@code last}. */
    private record Finding(Base last, @Nullable Comparison needed) {}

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
        return known != null && (known.needed == null || known.needed.isDone());
    }

    boolean needsComparison() {
        Finding known = current();
        return known != null && known.needed != null;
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
                        // A leader of format version 1 can't be asked about its log.
                        ? CompletableFuture.completedFuture(!saves)
                        : leaderHas(last).thenCompose(has -> loop.blocking(() -> has && retired.isEmpty())));
        return shown.thenAccept(isShown -> finding = new Finding(
                last,
                isShown
                        ? null
                        : Comparison.ofLeaving(
                                services,
                                folder,
                                rescue,
                                after -> CompletableFuture.completedFuture(member.commandsFrom(after + 1)))));
    }

    /** While the replica is stopped. It doesn't fail, and the next call goes on where this one got stuck. */
    CompletableFuture<Done> compare(Pacer.Pace pace) {
        Finding known = current();
        return known == null || known.needed == null ? Steps.done() : known.needed.goOn(pace);
    }

    /** An entry before the leader's log is known to be in its history only if that log begins in the same term. */
    private CompletableFuture<Boolean> leaderHas(Base last) {
        if (last.index() < 0) {
            return CompletableFuture.completedFuture(true);
        }
        int leader = services.peers().leader(shard).orElseThrow(Leadership::notLeader);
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

    private @Nullable Finding current() {
        return finding != null && finding.last.equals(last()) ? finding : null;
    }

    private Base last() {
        return member.log().baseAt(member.log().lastIndex());
    }
}
