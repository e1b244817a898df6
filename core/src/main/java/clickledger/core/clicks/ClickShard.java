package clickledger.core.clicks;

import clickledger.core.archive.Archive;
import clickledger.core.archive.ArchiveFormat;
import clickledger.core.archive.Listing;
import clickledger.core.archive.SoundCopies;
import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.IdIndex;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.ClusterSpec;
import clickledger.core.outbox.HoldBatches;
import clickledger.core.outbox.Outbox;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.verdicts.VerdictStore;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a click shard. It wires the parts and routes entries and requests to them: {@link ClickMachine}
 * decides, {@link Leader} proposes, {@link Outbox} delivers, {@link Archive} archives and {@link Checkpointer} saves.
 */
public final class ClickShard implements Replica {
    /** About 300 million clicks of cold ads. */
    public static final long DEFAULT_MAX_OUTBOX_BYTES = 4L << 30;

    /**
     * Builds click replicas on the given storage.
     *
     * @param maxOutboxBytes how much may wait for ledger shards before the shard refuses writes
     */
    public record Builder(IdIndex.Factory ids, VerdictStore.Opener verdicts, ArchiveFormat archive, long maxOutboxBytes)
            implements Factory {
        @Override
        public Replica open(ReplicaContext context, @Nullable Checkpoint checkpoint) {
            SavedShard saved =
                    checkpoint == null ? SavedShard.initial(context.spec()) : SavedShard.decode(checkpoint.state());
            return new ClickShard(context, this, saved);
        }

        @Override
        public void restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
            SavedShard saved = SavedShard.decode(checkpoint.state());
            ArchivedRows sound = new SoundCopies(files, archive, saved.archive(), lost);
            ids.restore(spec, files, sound, Objects.requireNonNull(saved.ids()), lost);
        }
    }

    private final ReplicaContext context;
    private final Archive archive;
    private final IdIndex ids;
    private final Outbox outbox;
    private final ClickMachine machine;
    private final Checkpointer checkpointer;
    private final Leader leader;
    private final Stories stories;
    private final Searches searches;
    private final Explainer explainer;

    public static Factory factory(IdIndex.Factory ids, VerdictStore.Opener verdicts, ArchiveFormat archive) {
        return new Builder(ids, verdicts, archive, DEFAULT_MAX_OUTBOX_BYTES);
    }

    private ClickShard(ReplicaContext context, Builder parts, SavedShard saved) {
        this.context = context;
        archive = new Archive(context, parts.archive(), saved.archive(), new ArchiveOwner());
        ids = parts.ids().open(context.spec(), context.files(), archive.rows(), saved.ids());
        VerdictStore verdicts =
                parts.verdicts().open(context, saved.verdicts(), saved.machine().stampMs());
        outbox = new Outbox(context, saved.outbox());
        machine = new ClickMachine(
                context.spec(), saved.machine(), ids, verdicts, outbox::add, rolled -> archive.rolled(rolled.info()));
        checkpointer = new Checkpointer(context, ids, verdicts, outbox, archive);
        OldClicks oldClicks = new OldClicks(ids, context.loop());
        leader = new Leader(context, machine, oldClicks, outbox, archive, parts.maxOutboxBytes());
        stories = new Stories(context, machine, ids);
        searches = new Searches(context, machine, ids);
        explainer = new Explainer(context, machine, ids, stories);
    }

    @Override
    public Object apply(long index, byte[] bytes) {
        LogEntry entry = LogEntry.decode(bytes);
        Writes writes = entry.writes();
        Listing listing = entry.listing();
        if (listing != null) {
            archive.apply(listing);
            return Done.DONE;
        }
        if (writes == null) {
            checkpointer.capture(index, machine.settle());
            return new SaveCheckpoint.Logged(index);
        }
        outbox.markDelivered(writes.delivered());
        Writes.Outcome outcome = machine.apply(writes);
        if (machine.checkpointIsDue()) {
            checkpointer.capture(index, machine.settle());
        }
        return outcome;
    }

    @Override
    public void leadershipChanged(boolean leading) {
        leader.lead(leading);
        outbox.lead(leading);
        archive.leadershipChanged(leading);
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case StoreAttempts store -> leader.store(store);
            case StoreVerdicts store -> leader.store(store);
            case AdvanceClock advance -> leader.advance(advance);
            case ReadStory read -> stories.read(read);
            case ChangeReads.ReadCauses read -> explainer.causes(read);
            case ChangeReads.ReadChanges read -> explainer.changes(read);
            case ReadClickStatus _ -> CompletableFuture.completedFuture(status());
            case SaveCheckpoint _ -> context.propose(LogEntry.checkpoint().encode());
            case HoldBatches hold -> outbox.hold(hold);
            default -> Objects.requireNonNullElseGet(searches.handle(request), () -> archive.handle(request));
        };
    }

    @Override
    public void close() {
        ids.close();
    }

    private ClickShardStatus status() {
        return new ClickShardStatus(
                leader.isLeading(),
                machine.stampMs(),
                machine.counters(),
                machine.hotAds().stream()
                        .map(ad -> new ClickShardStatus.HotAd(ad.advertiserId(), ad.adId(), ad.share()))
                        .toList(),
                machine.batches(),
                outbox.bytes(),
                Math.max(0, machine.batches() - outbox.deliveredToAll()),
                leader.queuedBytes(),
                leader.refusedItems(),
                checkpointer.lastTookMs(),
                archive.unlistedSegments(),
                leader.refusing());
    }

    private final class ArchiveOwner implements Archive.Owner {
        @Override
        public RawSegment segment(long number) {
            return ids.segment(number);
        }

        @Override
        public long rolledThroughMs() {
            return machine.rolledThroughMs();
        }

        @Override
        public CompletableFuture<?> propose(Listing listing) {
            return context.propose(LogEntry.of(listing).encode());
        }
    }
}
