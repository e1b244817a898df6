package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Inflow;
import clickledger.cluster.net.Outflow;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node apart from those that still serve under a format version that it no longer writes. While its roster names such a version,
 * it trades only rosters and reports with a node that has not just said that it writes a later one. Its replicas don't start while
 * it hears of such a node, so its folders still open with the release that wrote them.
 */
final class OldFormatFence implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(OldFormatFence.class);
    private static final long ASK_EVERY_MS = 100;

    /** A node's word lapses, since it may start again on another release. */
    private static final long BELIEVED_MS = 2000;

    /** For how long it looks for an older release among the nodes that don't answer. */
    private static final long SILENCE_MS = 5000;

    private final Transport open;
    private final NodeLoop loop;
    private final Supplier<Roster> roster;
    private final Runnable onClear;
    private final Map<Integer, Long> admittedUntilMs = new ConcurrentHashMap<>();
    private final Set<Integer> warnedOf = ConcurrentHashMap.newKeySet();
    private volatile long lookUntilMs;
    private boolean hasToldOfSilence;

    private OldFormatFence(Transport open, NodeLoop loop, Supplier<Roster> roster, Runnable onClear) {
        this.open = open;
        this.loop = loop;
        this.roster = roster;
        this.onClear = onClear;
        lookUntilMs = loop.elapsedMs() + SILENCE_MS;
    }

    /**
     * The transport itself, unless the roster names an old version.
     *
     * @param onClear runs on the loop while most nodes write no old version, and none is heard to
     */
    static Transport around(Transport open, NodeLoop loop, Supplier<Roster> roster, Runnable onClear) {
        OldFormatFence fence = new OldFormatFence(open, loop, roster, onClear);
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
    public Optional<Inflow> stream(int node, Request<Outflow> request, long sizeBytes, long patienceMs) {
        return passes(node, request) ? open.stream(node, request, sizeBytes, patienceMs) : Optional.empty();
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
                || request instanceof ReleaseReport.Read
                || request instanceof RosterCopy.Ask
                || request instanceof RosterCopy.Offer
                || isAdmitted(node);
    }

    private boolean isAdmitted(int node) {
        return node == self() || loop.elapsedMs() < admittedUntilMs.getOrDefault(node, Long.MIN_VALUE);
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
        if (!RosterCopy.isForNewNode(roster.get())) {
            judge(roster.get().members().stream().map(Member::id).toList());
        }
    }

    private void judge(List<Integer> nodes) {
        List<Integer> others = nodes.stream().filter(node -> !isAdmitted(node)).toList();
        boolean areSilent = loop.elapsedMs() >= lookUntilMs;
        if (others.isEmpty() || (areSilent && 2 * others.size() < nodes.size())) {
            onClear.run();
        } else if (areSilent && !hasToldOfSilence) {
            hasToldOfSilence = true;
            LOG.warn(
                    "this node's data has format version {}, and stays as it is until most nodes run this release."
                            + " Nodes {} don't answer. Start them on this release (see docs/upgrading.md)",
                    roster.get().formatVersion(),
                    others);
        }
    }

    private void heard(int node, ReleaseReport report) {
        // The release that brought the oldest written version writes it only once its roster says so.
        if (report.newestFormat() > FormatVersion.OLDEST_WRITTEN
                || Math.min(report.newestFormat(), report.clusterFormat()) >= FormatVersion.OLDEST_WRITTEN) {
            admittedUntilMs.put(node, loop.elapsedMs() + BELIEVED_MS);
            return;
        }
        admittedUntilMs.remove(node);
        lookUntilMs = loop.elapsedMs() + SILENCE_MS;
        if (warnedOf.add(node)) {
            LOG.warn(
                    "node {} runs release {} with format version {}, and this release can't serve beside it. {}Stop all"
                            + " nodes, and start them on this release. Or put the old release back here (see docs/upgrading.md)",
                    node,
                    report.release(),
                    report.clusterFormat(),
                    report.newestFormat() == FormatVersion.OLDEST_WRITTEN
                            ? "Run clickledger upgrade finish against that node, and this one joins. Otherwise: "
                            : "");
        }
    }

    private static <R> CompletableFuture<R> refuse(int node) {
        return CompletableFuture.failedFuture(
                new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " may still write an old format version"));
    }
}
