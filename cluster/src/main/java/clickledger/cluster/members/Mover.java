package clickledger.cluster.members;

import clickledger.cluster.group.PlaceReplicas;
import clickledger.cluster.members.Roster.Target;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The control leader's work of bringing each shard to its target. A node receives one replica at a time, so that a
 * move takes a bounded share of its disk and network. It keeps no state that a new leader would miss.
 */
final class Mover {
    private static final long ROUND_MS = 500;
    private static final long TIMEOUT_MS = 2000;

    /** A deposed leader's last request can undo a finished move, so all shards are checked again now and then. */
    private static final long RECHECK_MS = 60_000;

    private final ReplicaContext context;
    private final Supplier<Roster> rosters;
    private final LongSupplier lastChange;
    private final Supplier<CompletableFuture<?>> catchUp;
    private final Set<ShardId> settled = new HashSet<>();
    private long settledVersion = -1;
    private long offeredVersion;
    private long recheckAtMs;
    private TermScope term;

    /**
     * @param lastChange a version since which nothing but the version has changed
     * @param catchUp what begins each round, so that no replica is moved to an outdated target
     */
    Mover(
            ReplicaContext context,
            Supplier<Roster> rosters,
            LongSupplier lastChange,
            Supplier<CompletableFuture<?>> catchUp) {
        this.lastChange = lastChange;
        this.catchUp = catchUp;
        this.context = context;
        this.rosters = rosters;
        term = new TermScope(context.loop());
    }

    void lead(boolean leading) {
        term.end();
        if (leading) {
            term = new TermScope(context.loop());
            settledVersion = -1;
            round(term);
        }
    }

    private void round(TermScope ofTerm) {
        CompletableFuture<?> work = catchUp.get().thenCompose(_ -> advance(rosters.get()));
        context.loop().whenDone(work, (_, _) -> ofTerm.schedule(ROUND_MS, () -> round(ofTerm)));
    }

    private CompletableFuture<?> advance(Roster roster) {
        if (roster.version() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        boolean anew = lastChange.getAsLong() > settledVersion || context.loop().elapsedMs() >= recheckAtMs;
        if (anew) {
            settledVersion = lastChange.getAsLong();
            recheckAtMs = context.loop().elapsedMs() + RECHECK_MS;
            settled.clear();
        }
        if (anew || roster.version() != offeredVersion) {
            offeredVersion = roster.version();
            Futures.mayBeRefused(context.shards().callNode(context.node(), new RosterCopy.Offer(roster), TIMEOUT_MS));
        }
        if (settled.size() == roster.targets().size()) {
            return roster.seats().stream().anyMatch(seat -> seat.duty() == Roster.Duty.LEAVING)
                    ? context.shards()
                            .callLeader(ShardId.CONTROL, new RosterChange.Dismiss(roster.version()), TIMEOUT_MS)
                    : CompletableFuture.completedFuture(null);
        }
        Set<Integer> receiving = new HashSet<>();
        List<CompletableFuture<?>> steps = new ArrayList<>();
        for (Target target : roster.targets()) {
            if (!settled.contains(target.shard()) && claim(target, receiving)) {
                steps.add(step(target, settledVersion));
            }
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Takes the turn of the nodes that the shard has yet to reach, unless an earlier shard has one of them. A voter that is down needs no
     * turn, and a shard with no leader could not use one. While some of those nodes are up, only their turns count.
     */
    private boolean claim(Target target, Set<Integer> receiving) {
        List<Integer> present = context.shards().votingNodes(target.shard());
        List<Integer> missing =
                target.nodes().stream().filter(node -> !present.contains(node)).toList();
        List<Integer> up = missing.stream().filter(context.shards()::isUp).toList();
        if (present.isEmpty() || (up.isEmpty() ? missing : up).stream().anyMatch(receiving::contains)) {
            return false;
        }
        receiving.addAll(missing);
        return true;
    }

    private CompletableFuture<?> step(Target target, long version) {
        return context.shards()
                .callLeader(target.shard(), new PlaceReplicas(target.nodes()), TIMEOUT_MS)
                .thenAccept(placed -> {
                    if (placed.done() && version == settledVersion) {
                        settled.add(target.shard());
                    }
                });
    }
}
