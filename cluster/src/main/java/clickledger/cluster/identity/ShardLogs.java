package clickledger.cluster.identity;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that this disk has of one shard: the current one, and those that were set aside. The methods that throw wait for
 * the disk, and need one caller at a time. A crash at any step leaves work that the next call does.
 */
record ShardLogs(Disk data, MarkFile marks, BootMarks bootMarks, int node, ShardId shard, Consumer<String> onDamage) {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLogs.class);

    /** A disk that keeps failing must not fill up with them. */
    private static final int MAX_RETIRED = 4;

    /** In place of a node, for the mark of a log that was disowned. */
    private static final int NOBODY = 0;

    /** @param proven whether the log is known to have forgotten nothing */
    record Opened(RecoveredLog log, boolean proven, long run) {}

    /** Whether it has a log, or had one and has not deleted it and the replica's files. */
    boolean isExpected() throws IOException {
        return marks.notes(shard).stream().anyMatch(note -> note.key().node() == node && !note.deleted())
                || !data.list(retired().folder()).isEmpty()
                || data.exists(current().path())
                || data.exists(shard + "/files");
    }

    void found(MemberId self, Base base) throws IOException {
        if (!current().exists()) {
            current().create(self, base);
        }
    }

    /**
     * Gives a log that is sound, believed, durable and marked.
     *
     * @param newIncarnation for the case that there is none
     * @param run the one that will write to it
     * @param isStuck whether the newcomer has waited in vain. Otherwise one that a leader has taken up stays, since it may be a voter by now
     */
    Opened open(Base checkpoint, long newIncarnation, long run, boolean isStuck) throws IOException {
        RecoveredLog log = believeOrRetire(checkpoint, nextRetiredPath());
        boolean stays = log != null && (log.namesSelf() || (log.hasBeenLed() && !isStuck));
        Optional<String> voter = stays ? Optional.empty() : findRetiredVoter(checkpoint);
        if (voter.isPresent()) {
            if (log != null) {
                data.rename(current().path(), nextRetiredPath());
            }
            log = takeBack(voter.get(), checkpoint);
        }
        // A newcomer may have been made a voter without its own log saying so.
        Optional<String> newcomer = log != null ? Optional.empty() : findRetired(checkpoint, old -> !old.namesSelf());
        if (newcomer.isPresent()) {
            log = takeBack(newcomer.get(), checkpoint);
        }
        List<Integer> retired = retired().numbers();
        for (int i = 1; i <= retired.size() - MAX_RETIRED; i++) {
            // The first was the last to serve. The others never did.
            data.delete(retired().path(retired.get(i)));
        }
        if (log == null) {
            LOG.info("{} has no log to go on with, and joins as a newcomer", shard);
            MemberId self = new MemberId(node, newIncarnation);
            bootMarks.begin(shard, self);
            current().create(self, Base.EMPTY);
            log = current().recover(checkpoint);
        }
        log.sync();
        mark(log.self(), log.runs().mark());
        marks.sync();
        return new Opened(log, bootMarks.admit(shard, log, run), run);
    }

    List<Long> undeletedIncarnations() {
        return marks.notes(shard).stream()
                .filter(note -> note.key().node() == node && !note.deleted())
                .map(note -> note.key().log())
                .toList();
    }

    /** The path of a log that was set aside, though it is a voter's, sound and believed. The latest comes first. */
    Optional<String> findRetiredVoter(Base checkpoint) throws IOException {
        return findRetired(checkpoint, RecoveredLog::namesSelf);
    }

    /** Likewise, of that incarnation, if it doesn't know itself for a voter. */
    Optional<String> findRetiredNewcomer(long incarnation, Base checkpoint) throws IOException {
        return findRetired(checkpoint, log -> log.self().incarnation() == incarnation && !log.namesSelf());
    }

    /** Has it change places with the current log, for the next {@link #open}. */
    void bringBackNewcomer(long incarnation, Base checkpoint) throws IOException {
        Optional<String> path = findRetiredNewcomer(incarnation, checkpoint);
        if (path.isPresent()) {
            data.rename(current().path(), nextRetiredPath());
            data.rename(path.get(), current().path());
        }
    }

    /** A disk that fails now and then gets this one more chance. */
    private @Nullable RecoveredLog takeBack(String path, Base checkpoint) throws IOException {
        data.rename(path, current().path());
        RecoveredLog log = believeOrRetire(checkpoint, path);
        if (log != null) {
            LOG.info("{} takes its vote back: the log of {} is sound after all", shard, log.self());
        }
        return log;
    }

    private Optional<String> findRetired(Base checkpoint, Predicate<RecoveredLog> wanted) throws IOException {
        for (int number : retired().numbers().reversed()) {
            LogFolder folder = new LogFolder(data, retired().path(number));
            try {
                RecoveredLog log = folder.recover(checkpoint);
                if (wanted.test(log) && objection(log).isEmpty()) {
                    return Optional.of(folder.path());
                }
            } catch (UnreadableException e) {
                LOG.debug("a retired log is still unreadable", e);
            }
        }
        return Optional.empty();
    }

    void mark(MemberId self, Mark mark) throws IOException {
        marks.write(new MarkFile.Note(key(node, self), mark, false));
    }

    /** Keeps another node's mark beside this node's own, so that it still counts when that node is out of reach. */
    void noteObjection(MemberId self, int witness, Mark mark) {
        marks.put(new MarkFile.Note(key(witness, self), mark, false));
    }

    void disown(MemberId self) {
        noteObjection(self, NOBODY, Mark.UNREACHABLE);
    }

    void dropRetired(RetiredLogs.Taker taker) throws IOException {
        for (String path : retired().paths()) {
            taker.take(path);
        }
        data.delete(retired().folder());
    }

    /** The marks stay, since an old copy of the disk may bring the log back. */
    void delete(RetiredLogs.Taker taker) throws IOException {
        dropRetired(taker);
        if (current().exists()) {
            taker.take(current().path());
        }
        data.delete(current().path());
        for (MarkFile.Note note : marks.notes(shard)) {
            marks.put(new MarkFile.Note(note.key(), note.mark(), true));
        }
        marks.sync();
    }

    private @Nullable RecoveredLog believeOrRetire(Base checkpoint, String path) throws IOException {
        String problem;
        try {
            if (!current().exists()) {
                data.delete(current().path());
                return null;
            }
            RecoveredLog log = current().recover(checkpoint);
            Optional<String> objection = objection(log);
            if (objection.isEmpty()) {
                return log;
            }
            problem = objection.get();
        } catch (UnreadableException e) {
            problem = String.valueOf(e.getMessage());
            onDamage.accept(problem);
        }
        marks.sync();
        data.rename(current().path(), path);
        LOG.warn("{} gives up its vote, and keeps its log in {}: {}", shard, data.describe(path), problem);
        return null;
    }

    private Optional<String> objection(RecoveredLog log) {
        MemberId self = log.self();
        if (self.node() != node) {
            return Optional.of("it is the log of " + self);
        }
        return marks.notes(shard).stream()
                .filter(note ->
                        note.key().log() == self.incarnation() && !log.runs().covers(note.mark()))
                .findFirst()
                .map(note -> describe(note, log));
    }

    private String describe(MarkFile.Note note, RecoveredLog log) {
        if (note.mark().equals(Mark.UNREACHABLE)) {
            return log.self() + " has been replaced, or is known to have forgotten something";
        }
        String witness = note.key().node() == node
                ? "the mark beside the configuration"
                : "node " + note.key().node();
        return "the disk lacks records of " + log.self() + " that " + witness + " knows of";
    }

    private MarkFile.Key key(int witness, MemberId self) {
        return new MarkFile.Key(witness, shard, self.incarnation());
    }

    private LogFolder current() {
        return new LogFolder(data, shard + "/log");
    }

    private RetiredLogs retired() {
        return new RetiredLogs(data, shard);
    }

    private String nextRetiredPath() throws IOException {
        List<Integer> numbers = retired().numbers();
        return retired().path(numbers.isEmpty() ? 1 : numbers.getLast() + 1);
    }
}
