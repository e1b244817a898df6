package clickledger.core.clicks;

import clickledger.core.clicks.archive.Archive;
import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.Listing;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.model.Birth;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.StoringReplica;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A click replica that reads no row. It still copies each archive file before that is listed, so it counts toward the majority that
 * holds it, and its node can recount.
 */
final class StoringClickShard implements StoringReplica {
    private static final Set<String> ARCHIVE_ENTRIES = Set.of(
            Listing.class.getAnnotation(Format.class).value(),
            RecountEvidence.Kept.class.getAnnotation(Format.class).value());

    private final ReplicaContext context;
    private final Archive archive;
    private long checkpointStampMs;
    private List<Birth> births;

    StoringClickShard(ReplicaContext context, ArchiveFormat format, Checkpoint checkpoint) {
        this.context = context;
        SavedShard saved = SavedShard.decode(checkpoint.state());
        checkpointStampMs = saved.machine().stampMs();
        births = saved.births();
        archive = new Archive(context, format, saved.archive(), new WithoutRows());
    }

    @Override
    public Object apply(long index, byte[] entry) {
        if (ARCHIVE_ENTRIES.contains(Header.read(entry, 0).id())) {
            switch (Wire.decode(entry, Object.class)) {
                case Listing listing -> archive.applyWithoutRows(listing);
                case RecountEvidence.Kept kept -> archive.apply(kept);
                case Object other -> throw new IllegalStateException(other + " is no entry of the archive");
            }
        }
        return Done.DONE;
    }

    @Override
    public boolean fetches(FileRef file) {
        return ArchiveNames.segmentOf(file.name()).isPresent();
    }

    @Override
    public boolean holds(FileRef file) {
        return archive.holds(file);
    }

    @Override
    public void stored(Checkpoint checkpoint) {
        SavedShard saved = SavedShard.decode(checkpoint.state());
        archive.follow(saved.archive());
        births = saved.births();
        checkpointStampMs = saved.machine().stampMs();
    }

    @Override
    public boolean awaitsFiles() {
        return archive.awaitsCarriedFiles();
    }

    @Override
    public List<String> overdueFiles() {
        return archive.overdueCarriedFiles();
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return Archive.needsNoRows(request) ? archive.handle(request) : StoringReplica.refuse(context);
    }

    private final class WithoutRows implements Archive.Owner {
        @Override
        public RawSegment segment(long number) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + context.node() + " has no rows of segment " + number);
        }

        /** A checkpoint rolls the segment, and one follows each cut. */
        @Override
        public long rolledThroughMs() {
            return checkpointStampMs;
        }

        @Override
        public CompletableFuture<?> propose(Listing listing) {
            return StoringReplica.refuse(context);
        }

        @Override
        public List<Birth> births() {
            return births;
        }

        @Override
        public boolean closesDays() {
            return false;
        }
    }
}
