package clickledger.cluster.members;

import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The roster in the control shard. The log holds whole rosters rather than requests, so that replicas agree even if
 * their releases would plan differently.
 */
public final class RosterKeeper implements Concern {
    /** The name under which the control shard saves the nodes. */
    public static final String NAME = "roster";

    private final ControlContext control;
    private final Mover mover;
    private final boolean chosenAtCreation;
    private Roster roster;

    /** For a cluster whose replicas were chosen at creation. */
    public RosterKeeper(ControlContext control, byte @Nullable [] saved, Roster founding) {
        this(control, saved, founding, true);
    }

    /** @param chosenAtCreation whether the cluster was created with a setting for its replicas */
    public RosterKeeper(ControlContext control, byte @Nullable [] saved, Roster founding, boolean chosenAtCreation) {
        this.chosenAtCreation = chosenAtCreation;
        this.control = control;
        roster = saved == null ? founding : Wire.decode(saved, Roster.class);
        mover = new Mover(control.replica(), () -> roster);
    }

    @Override
    public Object apply(Object entry) {
        Roster next = (Roster) entry;
        boolean follows = next.version() == roster.version() + 1;
        if (follows) {
            roster = next;
        }
        return follows;
    }

    @Override
    public byte[] state() {
        return Wire.encode(roster);
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return request instanceof RosterChange change
                ? control.replica().readBarrier().thenCompose(_ -> make(change))
                : null;
    }

    @Override
    public void leadershipChanged(boolean leading) {
        mover.lead(leading);
    }

    private CompletableFuture<Roster> make(RosterChange change) {
        Roster next = change.applyTo(roster.withFirstSizing(chosenAtCreation));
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
