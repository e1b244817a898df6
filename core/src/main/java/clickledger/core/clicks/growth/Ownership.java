package clickledger.core.clicks.growth;

import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys that a click shard owns. They follow from its log alone. Any thread may read them. */
public final class Ownership {
    /**
     * What a checkpoint holds, once the shard has had a part in a hand-over.
     *
     * @param births its {@link Ancestry}
     * @param firstPosition of the first row that it stored itself
     * @param calledOffThrough no plan up to this number can fence
     * @param keepsSeed for its last child
     */
    public record State(List<Birth> births, long firstPosition, long calledOffThrough, boolean keepsSeed) {
        public static final State NONE = new State(List.of(), 0, 0, false);
    }

    private final ShardId shard;
    private final KeyRange firstKeys;
    private volatile State state;

    public Ownership(ReplicaContext context, @Nullable State saved) {
        shard = context.shard();
        state = saved == null ? State.NONE : saved;
        firstKeys = births().isEmpty()
                ? context.initialRange()
                : births().getFirst().keys();
    }

    public KeyRange keys() {
        List<Birth> births = births();
        return births.isEmpty() ? firstKeys : births.getLast().keysOf(shard);
    }

    /** Those of which its history may have rows. */
    public KeyRange firstKeys() {
        return firstKeys;
    }

    public List<Birth> births() {
        return state.births();
    }

    public Ancestry ancestry() {
        return new Ancestry(shard, births());
    }

    public @Nullable State saved() {
        return state.equals(State.NONE) ? null : state;
    }

    /** Whether applying the step would change anything. */
    public boolean isChangedBy(HandOver.Step step) {
        return switch (step) {
            case HandOver.Fence fence ->
                fence.plan() > state.calledOffThrough()
                        && births().stream()
                                .allMatch(birth ->
                                        birth.child().index() < fence.child().index())
                        && fence.border() > keys().from()
                        && fence.border() < keys().end();
            case HandOver.CallOff(long plan) -> plan > state.calledOffThrough();
            case HandOver.Release(ShardId child) ->
                state.keepsSeed() && births().getLast().child().equals(child);
        };
    }

    public void fence(Birth birth) {
        state = new State(ancestry().and(birth).births(), state.firstPosition(), state.calledOffThrough(), true);
    }

    public void callOff(long plan) {
        state = new State(births(), state.firstPosition(), plan, state.keepsSeed());
    }

    public void release() {
        state = new State(births(), state.firstPosition(), state.calledOffThrough(), false);
    }
}
