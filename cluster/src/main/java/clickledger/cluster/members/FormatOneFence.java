package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node apart from those that still serve under format version 1, which can't take what it writes. While its roster names that
 * version, it trades only rosters and reports with a node that has not just said that it writes a later one.
 */
final class FormatOneFence implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(FormatOneFence.class);
    private static final long ASK_EVERY_MS = 100;

    /** A node's word lapses, since it may start again on another release. */
    private static final long BELIEVED_MS = 2000;

    private final Transport open;
    private final NodeLoop loop;
    private final Supplier<Roster> roster;
    private final Map<Integer, Long> admittedUntilMs = new ConcurrentHashMap<>();
    private final Set<Integer> warnedOf = ConcurrentHashMap.newKeySet();

    private FormatOneFence(Transport open, NodeLoop loop, Supplier<Roster> roster) {
        this.open = open;
        this.loop = loop;
        this.roster = roster;
    }

    /** The transport itself, unless the roster names version 1. */
    static Transport around(Transport open, NodeLoop loop, Supplier<Roster> roster) {
        FormatOneFence fence = new FormatOneFence(open, loop, roster);
        if (!fence.isUp()) {
            return open;
        }
        loop.execute(fence::askAll);
        return fence;
    }

    @Override
    public int self() {
        return open.self();
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return passes(node, request) ? open.call(node, request, timeoutMs) : refuse(node);
    }

    @Override
    public void send(int node, Request<?> request) {
        if (passes(node, request)) {
            open.send(node, request);
        }
    }

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        open.serve(type, (from, request) -> passes(from, request) ? handler.handle(from, request) : refuse(from));
    }

    @Override
    public void reset(int node) {
        open.reset(node);
    }

    @Override
    public boolean isSilent(int node) {
        return open.isSilent(node);
    }

    private boolean isUp() {
        return roster.get().formatVersion() < FormatVersion.OLDEST_WRITTEN;
    }

    private boolean passes(int node, Request<?> request) {
        // The roster that a new node is given names version 1, whatever the cluster writes. It has no replicas yet.
        return !isUp()
                || RosterCopy.isForNewNode(roster.get())
                || node == self()
                || request instanceof ReleaseReport.Read
                || request instanceof RosterCopy.Ask
                || request instanceof RosterCopy.Offer
                || loop.elapsedMs() < admittedUntilMs.getOrDefault(node, Long.MIN_VALUE);
    }

    private void askAll() {
        if (!isUp()) {
            return;
        }
        loop.schedule(ASK_EVERY_MS, this::askAll);
        for (Member member : roster.get().members()) {
            Futures.mayBeRefused(open.call(member.id(), new ReleaseReport.Read(), BELIEVED_MS)
                    .thenAccept(report -> heard(member.id(), report)));
        }
    }

    private void heard(int node, ReleaseReport report) {
        // 0.3.0 speaks version 2, but writes it only once its roster says so.
        if (report.newestFormat() > FormatVersion.OLDEST_WRITTEN
                || Math.min(report.newestFormat(), report.clusterFormat()) >= FormatVersion.OLDEST_WRITTEN) {
            admittedUntilMs.put(node, loop.elapsedMs() + BELIEVED_MS);
            return;
        }
        admittedUntilMs.remove(node);
        if (warnedOf.add(node)) {
            LOG.warn(
                    "node {} runs release {} with format version 1, and this release can't serve beside it."
                            + " Stop all nodes, and start them on this release (see docs/upgrading.md)",
                    node,
                    report.release());
        }
    }

    private static <R> CompletableFuture<R> refuse(int node) {
        return CompletableFuture.failedFuture(
                new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " may still write format version 1"));
    }
}
