package clickledger.cluster.raft;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.jspecify.annotations.Nullable;

/** A {@link DiskLog} and the vote file, as Ratis wants to see them. It is shown no data, only terms and voters. */
final class RatisLog extends RaftLogBase {
    private static final LogEntryProto BLANK = LogEntryProto.newBuilder()
            .setMetadataEntry(MetadataProto.getDefaultInstance())
            .build();

    private final RaftServer.Division division;
    private final DiskLog entries;
    private final VoteFile vote;
    private final MarkFile.Slot mark;
    private final RaftOwner owner;

    private final AtomicLong commitIndex = new AtomicLong(getSnapshotIndex());

    private volatile RaftStorageMetadata kept = RaftStorageMetadata.getDefault();

    RatisLog(RaftServer.Division division, DiskLog entries, RaftMember.Origin origin, RaftOwner owner) {
        super(
                division.getMemberId(),
                () -> origin.base() == null ? -1 : origin.base().index(),
                division.getRaftServer().getProperties());
        this.division = division;
        this.entries = entries;
        this.owner = owner;
        vote = origin.folder().vote();
        mark = origin.mark();
    }

    /** The latest term that is safely on disk. */
    long keptTerm() {
        return kept.getTerm();
    }

    @Override
    public RaftStorageMetadata loadMetadata() throws IOException {
        kept = division.getRaftStorage().getMetadataFile().getMetadata();
        mark.raiseBallot(
                Mark.ballot(kept.getTerm(), !kept.getVotedFor().toString().isEmpty()));
        return kept;
    }

    /** Ratis calls this under its lock, before it gives or asks for a vote. It would go on in a term that it failed to store. */
    @Override
    public void persistMetadata(RaftStorageMetadata ballot) throws IOException {
        // Ratis interrupts its own threads at elections, which would abort the fsync.
        boolean interrupted = Thread.interrupted();
        try {
            if (!ballot.equals(kept)) {
                mark.raiseBallot(
                        vote.write(ballot.getTerm(), ballot.getVotedFor().toString()));
                kept = ballot;
            }
        } catch (IOException | RuntimeException e) {
            owner.failed(e);
            throw e;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    protected void openImpl(long baseIndex, Consumer<LogEntryProto> configurations) {
        entries.slots(0, Long.MAX_VALUE).stream()
                .filter(slot -> slot.namesVoters)
                .forEach(slot -> configurations.accept(slot.entry));
    }

    @Override
    public @Nullable TermIndex getTermIndex(long index) {
        return termIndex(entries.slot(index));
    }

    @Override
    public @Nullable TermIndex getLastEntryTermIndex() {
        return termIndex(entries.last());
    }

    @Override
    public long getStartIndex() {
        return entries.firstIndex();
    }

    @Override
    public long getNextIndex() {
        return entries.nextIndex();
    }

    @Override
    public long getFlushIndex() {
        return entries.syncedIndex();
    }

    @Override
    public long getLastCommittedIndex() {
        return commitIndex.get();
    }

    /** Unlike Ratis's, it doesn't wait for this member's disk if a majority of the others have synced the entry. */
    @Override
    public boolean updateCommitIndex(long index, long currentTerm, boolean isLeader) {
        Slot slot = entries.slot(index);
        boolean committed = slot != null && (!isLeader || slot.term == currentTerm);
        return committed && commitIndex.getAndAccumulate(index, Math::max) < index;
    }

    /** Only for Ratis's walk through the committed entries, which has nothing to do for a blank one. */
    @Override
    public LogEntryProto get(long index) {
        Slot slot = entries.slot(index);
        return slot != null && slot.namesVoters ? Objects.requireNonNull(slot.entry) : BLANK;
    }

    @Override
    public LogEntryHeader[] getEntries(long fromIndex, long endIndex) {
        return entries.slots(fromIndex, endIndex).stream()
                .map(slot -> LogEntryHeader.valueOf(
                        TermIndex.valueOf(slot.term, slot.index),
                        slot.namesVoters ? LogEntryBodyCase.CONFIGURATIONENTRY : LogEntryBodyCase.STATEMACHINELOGENTRY))
                .toArray(LogEntryHeader[]::new);
    }

    /**
     * A leader's append. Ratis leaves its lock between winning an election and taking the lead, and then checks only that
     * it is a candidate, which by then it could be again, in a term that it has not won.
     */
    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, @Nullable TransactionContext unused) {
        if (entry.getTerm() != kept.getTerm() || !kept.getVotedFor().equals(division.getId())) {
            IllegalStateException usurped = new IllegalStateException("it was not elected in term " + entry.getTerm());
            owner.failed(usurped);
            throw usurped;
        }
        return entries.append(entry);
    }

    /** A follower's append: entries that it has stay, and the first that differs replaces all from there on. */
    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> sent) {
        List<CompletableFuture<Long>> synced = new ArrayList<>();
        try (var _ = writeLock()) {
            for (LogEntryProto entry : sent) {
                Slot held = entries.slot(entry.getIndex());
                if (held != null && held.term == entry.getTerm()) {
                    synced.add(held.synced);
                    continue;
                }
                if (held != null) {
                    if (held.index <= getLastCommittedIndex()) {
                        throw new IllegalStateException("a leader contradicts committed entry " + held.index);
                    }
                    entries.truncate(held.index);
                }
                synced.add(entries.append(entry));
            }
        }
        return synced;
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return _ -> {};
    }

    @Override
    public EntryWithData getEntryWithData(long index) {
        throw new UnsupportedOperationException("FollowerLink reads the entries");
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long index) {
        throw new UnsupportedOperationException("only an append drops entries");
    }

    @Override
    protected CompletableFuture<Long> purgeImpl(long index) {
        throw new UnsupportedOperationException("the member trims the log");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long index) {
        throw new UnsupportedOperationException("a replica copies a checkpoint while its Raft server is stopped");
    }

    private static @Nullable TermIndex termIndex(@Nullable Slot slot) {
        return slot == null ? null : TermIndex.valueOf(slot.term, slot.index);
    }
}
