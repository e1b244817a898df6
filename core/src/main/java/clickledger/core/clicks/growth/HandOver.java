package clickledger.core.clicks.growth;

import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;

/**
 * The steps by which a click shard, the <i>parent</i>, gives part of its keys to a new one, the <i>child</i>. Each is asked of a
 * leader, is safe to repeat, and may come any time after it was due. docs/internals/hand-over.md has the rules.
 */
public final class HandOver {
    private HandOver() {}

    /** What the parent logs as it is asked. */
    public sealed interface Step extends Request<Births> {}

    /**
     * Ends the parent's ownership of the keys from {@code border} on, for good, unless the plan was called off first.
     *
     * @param notBeforeMs the stamp of the last birth, so that the shards that exist at any cut have no gap in their ids
     * @param tooOld what the child would drop at once, and so doesn't inherit
     */
    @Format(value = "click.log.fence", since = 3)
    public record Fence(long plan, ShardId child, long border, long notBeforeMs, DropInherited tooOld)
            implements Step {}

    /** Rules out the fence of this plan, unless that came first. */
    @Format(value = "click.log.call-off", since = 3)
    public record CallOff(long plan) implements Step {}

    /** The child has opened, so the parent keeps its seed no longer. */
    @Format(value = "click.log.release", since = 3)
    public record Release(ShardId child) implements Step {}

    @Format(value = "click.read-births", since = 3)
    public record ReadBirths() implements Request<Births> {}

    /** A shard's {@link Ancestry}. It is empty for a child that has yet to open. */
    @Format(value = "click.births", since = 3)
    public record Births(List<Birth> births) {
        public Optional<Birth> of(ShardId child) {
            return births.stream().filter(birth -> birth.child().equals(child)).findAny();
        }
    }

    /** Has every voter of the child copy a checkpoint of the parent, so that any majority of them can open it soon after the fence. */
    @Format(value = "click.warm", since = 3)
    public record Warm(ShardId parent, Seed seed) implements Request<Done> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** The child logs it once a majority of its voters have the seed and its files. See {@link SeedFile} for what the entry holds. */
    @Format(value = "click.log.open", since = 3)
    public record Open(ShardId parent, Seed seed) implements Request<Done> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** Has the asked replica of a child delete what it has copied, unless it has heard of its fence. */
    @Format(value = "click.disinherit", since = 3)
    public record Disinherit() implements Request<Done> {}

    /**
     * The seed's files are on the asked replica's disk when it answers.
     *
     * @param urgent whether clicks wait for it
     * @param storesSeed whether the {@link SeedFile} must be there too
     */
    @Format(value = "click.inherit", since = 3)
    public record Inherit(
            ShardId parent,
            Seed seed,
            boolean urgent,
            @Since(4) boolean storesSeed) implements Request<Done> {
        public Inherit(ShardId parent, Seed seed, boolean urgent) {
            this(parent, seed, urgent, false);
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }
}
