package clickledger.core.clicks;

import clickledger.core.clicks.archive.Archive;
import clickledger.core.clicks.archive.Listing;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import java.util.concurrent.CompletableFuture;

/** The parts that hold a click replica's state, which log entries move on. */
final class ClickState {
    final Archive archive;
    final IdIndex ids;
    final Outbox outbox;
    final ClickMachine machine;
    final Checkpointer checkpointer;

    private final ReplicaContext context;

    ClickState(ReplicaContext context, ClickShard.Builder parts, SavedShard saved) {
        this.context = context;
        archive = new Archive(context, parts.archive(), saved.archive(), new ArchiveOwner());
        VerdictStore verdicts =
                parts.verdicts().open(context, saved.verdicts(), saved.machine().stampMs());
        outbox = new Outbox(context, saved.outbox());
        // After all else that can fail, since only closing frees its memory, and a replica that fails to open is not
        // closed.
        ids = parts.ids().open(context.spec(), context.files(), archive.rows(), saved.ids());
        machine = new ClickMachine(
                context.spec(),
                context.shard().index(),
                saved.machine(),
                ids,
                verdicts,
                archive.digests(),
                outbox::add,
                rolled -> archive.rolled(rolled.info()));
        checkpointer = new Checkpointer(context, ids, verdicts, outbox, archive);
    }

    Object apply(long index, ClickEntry entry) {
        return switch (entry.kind()) {
            case WRITES -> {
                Writes writes = entry.writes();
                outbox.markDelivered(writes.delivered());
                Writes.Outcome outcome = machine.apply(writes, entry::attempts);
                if (machine.checkpointIsDue()) {
                    checkpointer.capture(index, machine.settle());
                }
                yield outcome;
            }
            case LISTING -> {
                archive.apply(entry.listing());
                yield Done.DONE;
            }
            case CHECKPOINT -> {
                checkpointer.capture(index, machine.settle());
                yield new SaveCheckpoint.Logged(index);
            }
        };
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
            return context.propose(ClickEntry.of(listing).bytes());
        }
    }
}
