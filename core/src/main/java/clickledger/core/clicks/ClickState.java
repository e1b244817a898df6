package clickledger.core.clicks;

import clickledger.core.archive.Archive;
import clickledger.core.archive.Listing;
import clickledger.core.ids.IdIndex;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.outbox.Outbox;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.verdicts.VerdictStore;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The parts that hold a click replica's state, and the two ways to move them on: by an entry, or to a checkpoint. */
final class ClickState {
    final Archive archive;
    final IdIndex ids;
    final Outbox outbox;
    final ClickMachine machine;
    final Checkpointer checkpointer;

    private final ReplicaContext context;
    private final VerdictStore verdicts;

    ClickState(ReplicaContext context, ClickShard.Builder parts, SavedShard saved) {
        this.context = context;
        archive = new Archive(context, parts.archive(), saved.archive(), new ArchiveOwner());
        ids = parts.ids().open(context.spec(), context.files(), archive.rows(), saved.ids());
        verdicts =
                parts.verdicts().open(context, saved.verdicts(), saved.machine().stampMs());
        outbox = new Outbox(context, saved.outbox());
        machine = new ClickMachine(
                context.spec(), saved.machine(), ids, verdicts, outbox::add, rolled -> archive.rolled(rolled.info()));
        checkpointer = new Checkpointer(context, ids, verdicts, outbox, archive);
    }

    Object apply(long index, LogEntry entry) {
        return switch (entry.kind()) {
            case WRITES -> {
                Writes writes = entry.writes();
                outbox.markDelivered(writes.delivered());
                Writes.Outcome outcome = machine.apply(writes, entry.attempts());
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

    /** Whether no file is being written or deleted, apart from the archive's. */
    boolean isAtRest() {
        return !checkpointer.isSaving() && !verdicts.isMerging();
    }

    /** The files that {@link #adopt} needs of a later state, and that are not here yet. */
    List<FileRef> lacking(SavedShard later) {
        return Stream.of(
                        ids.lacking(Objects.requireNonNull(later.ids())),
                        verdicts.lacking(Objects.requireNonNull(later.verdicts())),
                        outbox.lacking(later.outbox()))
                .flatMap(List::stream)
                .toList();
    }

    /**
     * Goes from a checkpoint of its own, at rest, to another replica's later one, in place of applying the entries in
     * between. The archive follows those entries, since it also knows which files are on this disk.
     */
    void adopt(long index, SavedShard later, List<LogEntry> skipped) {
        ids.adopt(Objects.requireNonNull(later.ids())).forEach(archive::rolled);
        verdicts.adopt(Objects.requireNonNull(later.verdicts()), later.machine().stampMs());
        outbox.adopt(later.outbox());
        machine.continueFrom(later.machine());
        for (LogEntry entry : skipped) {
            if (entry.kind() == LogEntry.Kind.LISTING) {
                archive.apply(entry.listing());
            }
        }
        ids.expire(machine.stampMs());
        checkpointer.capture(index, later.machine());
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
            return context.propose(LogEntry.of(listing).bytes());
        }
    }
}
