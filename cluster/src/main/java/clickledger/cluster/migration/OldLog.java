package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.migration.Migration;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A replica's vote and entries as 0.2.0 would find them at a start. Reading changes nothing, and holds one segment at a time. */
final class OldLog {
    private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,18})$");
    private static final Pattern VOTE = Pattern.compile("(?m)^votedFor=(n\\d{1,9}-[0-9a-f]{1,16})?$");

    /** A vote for nobody keeps whatever promise was made in its term. */
    private static final MemberId NOBODY = new MemberId(0, 0);

    private final Disk disk;
    private final ShardId shard;
    private final String folder;
    private final Base base;

    /** The unbroken run of segments that ends the log. */
    private final List<OldSegment> segments = new ArrayList<>();

    private long firstIndex;
    private long nextIndex;
    private long termAtBase;
    private long lastTerm;

    /**
     * @param base the checkpoint's, or the beginning of the log if there is none
     * @throws UnreadableException if an entry that the checkpoint doesn't cover is damaged or missing
     */
    OldLog(Disk disk, ShardId shard, String logFolder, Base base) throws IOException {
        this.disk = disk;
        this.shard = shard;
        this.base = base;
        folder = groupFolder(logFolder, shard) + "/current";
        beginAt(base.index() + 1);
        for (OldSegment segment : OldSegment.allIn(disk, folder)) {
            verify(segment);
        }
        if (firstIndex > base.index() + 1) {
            throw new UnreadableException(
                    disk.describe(folder), "the log starts at entry " + firstIndex + ", past its checkpoint");
        }
    }

    static String groupFolder(String logFolder, ShardId shard) {
        return logFolder + "/" + UUID.nameUUIDFromBytes(shard.toString().getBytes(US_ASCII));
    }

    /** Says why 0.2.0 would not have believed this log, if it would not. */
    Optional<String> objection(MemberId self, @Nullable OldMark mark) throws IOException {
        if (mark == null) {
            boolean voteLost = readVote().isEmpty()
                    && (disk.exists(votePath())
                            || !OldSegment.allIn(disk, folder).isEmpty());
            return voteLost ? Optional.of(disk.describe(votePath()) + " is missing or unreadable") : Optional.empty();
        }
        // Entries that a copied checkpoint contradicts were never committed, so their mark is void.
        boolean reached = mark.index() <= lastIndex() || (!continuesBase() && nextIndex - 1 > base.index());
        long ballot = readVote().map(OldMark::ballotOf).orElse(Long.MAX_VALUE);
        return mark.incarnation() == self.incarnation() && reached && mark.ballot() <= ballot
                ? Optional.empty()
                : Optional.of("it is behind the mark beside the configuration, " + mark);
    }

    /** Writes the entries after the base, each at its index and with its term. The next leader decides which are committed. */
    void translate(LogFolder target, MemberId self, @Nullable OldMark mark) throws IOException {
        Write.Ballot ballot = ballot(mark);
        OldMark reached = new OldMark(self.incarnation(), OldMark.ballotOf(ballot), lastIndex());
        if (mark != null) {
            reached = reached.raisedTo(mark);
        }
        target.adopt(self, ballot, base, lastIndex() - base.index(), new Translation(), reached.translated());
    }

    private void beginAt(long index) {
        segments.clear();
        firstIndex = index;
        nextIndex = index;
        termAtBase = base.term();
        lastTerm = base.term();
    }

    private void verify(OldSegment segment) throws IOException {
        if (segment.firstIndex() != nextIndex) {
            beginAt(segment.firstIndex());
        }
        try {
            for (OldEntry entry : segment.read(disk)) {
                termAtBase = entry.index() == base.index() ? entry.term() : termAtBase;
                lastTerm = Math.max(lastTerm, entry.term());
                nextIndex++;
            }
            segments.add(segment);
        } catch (UnreadableException e) {
            if (segment.lastIndex() > base.index()) {
                throw e;
            }
            beginAt(base.index() + 1);
        }
    }

    /** False if the checkpoint was copied from another replica, and this log doesn't lead up to it. */
    private boolean continuesBase() {
        return nextIndex > base.index() && termAtBase == base.term();
    }

    private long lastIndex() {
        return continuesBase() ? nextIndex - 1 : base.index();
    }

    /** Ballots were synced to the mark before they were sent, so the mark stands in for an unreadable vote file. */
    private Write.Ballot ballot(@Nullable OldMark mark) throws IOException {
        Write.Ballot ballot = readVote().orElse(new Write.Ballot(mark == null ? 0 : mark.ballot() / 2, NOBODY));
        return ballot.term() < lastTerm ? new Write.Ballot(lastTerm, NOBODY) : ballot;
    }

    private Optional<Write.Ballot> readVote() throws IOException {
        String text = new String(disk.read(votePath()).orElse(new byte[0]), ISO_8859_1);
        Matcher term = TERM.matcher(text);
        Matcher vote = VOTE.matcher(text);
        if (!term.find() || !vote.find()) {
            return Optional.empty();
        }
        return Optional.of(new Write.Ballot(
                Long.parseLong(term.group(1)), vote.group(1) == null ? null : OldEntry.member(vote.group(1))));
    }

    private String votePath() {
        return folder + "/raft-meta";
    }

    /** A proposal of several fragments is whole in its last entry. The others become empty commands, which nothing applies. */
    private final class Translation implements LogFolder.EntrySource {
        private final Queue<OldSegment> unread = new ArrayDeque<>(segments);
        private final Queue<OldEntry> entries = new ArrayDeque<>();
        private final OldProposal proposal = new OldProposal();

        @Override
        public Entry next() throws IOException {
            while (entries.isEmpty()) {
                OldSegment segment = unread.remove();
                if (segment.lastIndex() > base.index()) {
                    segment.read(disk).stream()
                            .filter(entry -> entry.index() > base.index())
                            .forEach(entries::add);
                }
            }
            OldEntry entry = entries.remove();
            return entry.namesVoters()
                    ? new Entry.Change(entry.term(), entry.voters())
                    : new Entry.Command(entry.term(), new LogPayload(payloadOf(entry)));
        }

        private byte[] payloadOf(OldEntry entry) throws IOException {
            OldEntry.Fragment fragment = entry.fragment();
            if (!proposal.add(fragment)) {
                throw new UnreadableException(
                        disk.describe(folder), "entry " + entry.index() + " is a fragment out of its order");
            }
            return fragment.last() ? Migration.entry(shard, proposal.bytes()) : new byte[0];
        }
    }
}
