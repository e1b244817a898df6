package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The roster in the control shard. The log holds whole rosters rather than requests, so that replicas agree even if
 * their releases would plan differently. A shard that has lost history takes the roster back from the nodes' copies.
 */
public final class RosterKeeper implements Concern {
    /** The name under which the control shard saves the nodes. */
    public static final String NAME = "roster";

    private static final long ASK_TIMEOUT_MS = 500;

    private final ControlContext control;
    private final Mover mover;
    private final Grower grower;
    private final Planner planner;
    private final boolean chosenAtCreation;
    private Roster roster;

    /** Null unless it leads. */
    private @Nullable Healer healer;

    /** Since this version only the version has changed. It may be too high, and differ between replicas. */
    private long lastChange;

    /** For a cluster whose replicas were chosen at creation. */
    public RosterKeeper(ControlContext control, byte @Nullable [] saved, Roster founding) {
        this(control, saved, founding, true);
    }

    /** @param chosenAtCreation whether the cluster was created with a setting for its replicas */
    public RosterKeeper(ControlContext control, byte @Nullable [] saved, Roster founding, boolean chosenAtCreation) {
        this.chosenAtCreation = chosenAtCreation;
        this.control = control;
        roster = saved == null ? founding : Wire.decode(saved, Roster.class);
        lastChange = roster.version();
        planner = new Planner(
                control.replica().spec(), shard -> control.replica().shards().votingNodes(shard));
        grower = new Grower(control, planner, () -> roster);
        mover = new Mover(
                control.replica(),
                () -> roster,
                () -> lastChange,
                () -> catchUpWith(List.of(control.replica().node())));
    }

    @Override
    public Object apply(Object entry) {
        Roster next = (Roster) entry;
        boolean follows = next.version() == roster.version() + 1;
        if (follows) {
            if (!next.equals(roster.withVersion(next.version()))) {
                lastChange = next.version();
            }
            roster = next;
            grower.wake();
        }
        return follows;
    }

    @Override
    public byte[] state() {
        return Wire.encode(roster);
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        if (request instanceof Growth.AskHindrance) {
            return CompletableFuture.completedFuture(grower.hindrance());
        }
        if (request instanceof Healing.Read) {
            return control.read(() -> Optional.ofNullable(healer)
                    .orElseThrow(() -> new Refusal(Refusal.Code.NOT_LEADER, "this replica no longer leads"))
                    .report());
        }
        return request instanceof RosterChange change
                ? control.replica()
                        .readBarrier()
                        .thenCompose(_ -> catchUpFor(change))
                        .thenCompose(_ -> roomFor(renewed(change)))
                        .thenCompose(room -> make(renewed(change), room))
                : null;
    }

    @Override
    public void leadershipChanged(boolean leading) {
        mover.lead(leading);
        grower.lead(leading);
        if (healer != null) {
            healer.stop();
        }
        healer = leading ? new Healer(control, planner, () -> roster, () -> catchUpWith(everyNode())) : null;
    }

    /** A change waits for every node's word, since it would replace a list that this node may not have heard of yet. */
    private CompletableFuture<Void> catchUpFor(RosterChange change) {
        return catchUpWith(
                change instanceof RosterChange.Read ? List.of(control.replica().node()) : everyNode());
    }

    private List<Integer> everyNode() {
        return roster.members().stream().map(Member::id).toList();
    }

    private CompletableFuture<Void> catchUpWith(List<Integer> nodes) {
        // Leaving an old format version is a change too.
        List<Integer> asked = roster.formatVersion() < FormatVersion.OLDEST_WRITTEN ? everyNode() : nodes;
        return CompletableFuture.allOf(asked.stream()
                        .map(node -> newerOn(node).thenCompose(this::takeBack))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> leaveOldFormat());
    }

    /** Nothing else changes with it, so that an older release can still read that it must stop. */
    private CompletableFuture<Void> leaveOldFormat() {
        return logUpTo(new RosterChange.RaiseFormat(FormatVersion.OLDEST_WRITTEN, roster.version()).applyTo(roster));
    }

    private CompletableFuture<RosterCopy.Newer> newerOn(int node) {
        return control.replica()
                .shards()
                .callNode(node, new RosterCopy.Ask(roster.version()), ASK_TIMEOUT_MS)
                .exceptionally(_ -> new RosterCopy.Newer(null));
    }

    /** This node adopts it first, since the log takes nothing of a format version that the node has yet to hear of. */
    private CompletableFuture<Void> takeBack(RosterCopy.Newer newer) {
        Roster known = newer.roster();
        if (known == null || known.version() <= roster.version()) {
            return CompletableFuture.completedFuture(null);
        }
        return control.replica()
                .shards()
                .callNode(control.replica().node(), new RosterCopy.Offer(known), ASK_TIMEOUT_MS)
                .thenCompose(_ -> logUpTo(known));
    }

    /** One entry for each lost version, since replicas of every release apply only the next. */
    private CompletableFuture<Void> logUpTo(Roster known) {
        return roster.version() >= known.version()
                ? CompletableFuture.completedFuture(null)
                : control.propose(known.withVersion(roster.version() + 1)).thenCompose(_ -> logUpTo(known));
    }

    /** Requests that changed nothing have raised the version, but unsettled no shard. */
    private RosterChange renewed(RosterChange change) {
        return change instanceof RosterChange.Dismiss(long settledVersion) && settledVersion >= lastChange
                ? new RosterChange.Dismiss(Math.max(settledVersion, roster.version()))
                : change;
    }

    private CompletableFuture<Room> roomFor(RosterChange change) {
        Roster before = roster.withFirstSizing(chosenAtCreation);
        return Planner.needsPlan(before, change.applyTo(before))
                ? Room.ask(control.replica().shards(), roster)
                : CompletableFuture.completedFuture(Room.UNKNOWN);
    }

    private CompletableFuture<Roster> make(RosterChange change, Room room) {
        Roster next = planner.apply(change, roster.withFirstSizing(chosenAtCreation), room);
        if (next.version() == roster.version()) {
            return CompletableFuture.completedFuture(roster);
        }
        return control.propose(next).thenApply(applied -> {
            if (!applied.equals(true)) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "another change of the nodes came first");
            }
            return next;
        });
    }
}
