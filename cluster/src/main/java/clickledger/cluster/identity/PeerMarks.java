package clickledger.cluster.identity;

import clickledger.cluster.log.LogEpochs;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.MemberMark;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this node knows of the other nodes' logs. Of each it has the mark that the log has shown it, and those of other runs that
 * were <em>passed on</em>. Nothing shows which of them go on from which, since counts order only the runs of one history. So each
 * keeps a slot of its own until the log has covered it. All of it runs on the loop.
 */
final class PeerMarks {
    /** A passed mark's key has the negated sum of the node's id and a multiple of this. */
    private static final int PASSED_STEP = 1 << 20;

    /** As many as a log lists of its runs. */
    private static final int MAX_PASSED = 1000;

    private final MarkFile file;
    private final Runnable syncSoon;
    private final Map<MarkFile.Key, Continuation> continuations = new HashMap<>();

    /** A run that was shown to go on from the mark that is held. */
    private record Continuation(Mark held, long run) {}

    PeerMarks(MarkFile file, Runnable syncSoon) {
        this.file = file;
        this.syncSoon = syncSoon;
    }

    /**
     * Takes a log's own account of its runs, and gives the mark that it must cover. A log relies on a node that returns a mark of its
     * current run, so none is returned before that run would outlive a power cut here.
     */
    Mark answer(ShardId shard, MemberId member, LogEpochs runs, long currentRun) {
        MarkFile.Key shown = shownKey(shard, member);
        // The earliest, since the log's next account begins with the run that it is given.
        MarkFile.Key decisive = keys(shard, member)
                .filter(key -> !runs.covers(file.get(key)))
                .min(Comparator.comparingLong(key -> file.get(key).count()))
                .orElse(null);
        if (decisive == null) {
            if (runs.mark().count() > file.get(shown).count()) {
                file.put(new MarkFile.Note(shown, runs.mark(), false));
            }
            continuations.put(shown, new Continuation(file.get(shown), currentRun));
            dropPassedUpTo(shard, member, file.getSynced(shown));
            decisive = shown;
        }
        Mark held = file.get(decisive);
        if (held.run() == currentRun && file.getSynced(decisive).run() != currentRun) {
            syncSoon.run();
            return Mark.NONE;
        }
        return held;
    }

    /** Takes a mark that came without the runs, if what is known shows that its disk covers the mark that is held. */
    void advance(ShardId shard, MemberId member, Mark offered) {
        MarkFile.Key key = shownKey(shard, member);
        Mark known = file.get(key);
        if (offered.count() > known.count()
                && (offered.run() == known.run()
                        || new Continuation(known, offered.run()).equals(continuations.get(key)))) {
            file.put(new MarkFile.Note(key, offered, false));
        }
    }

    void takePassedOn(MemberMark passed) {
        ShardId shard = passed.shard();
        MemberId member = passed.member();
        if (passed.mark().isOfLaterRunThan(file.get(shownKey(shard, member)))
                && held(shard, member)
                        .noneMatch(mark -> mark.run() == passed.mark().run())) {
            passedKeys(shard, member)
                    .filter(key -> file.get(key).equals(Mark.NONE))
                    .findFirst()
                    .ifPresent(free -> file.put(new MarkFile.Note(free, passed.mark(), false)));
            syncSoon.run();
        }
    }

    /** Of both kinds. */
    Stream<Mark> held(ShardId shard, MemberId member) {
        return keys(shard, member).map(file::get).filter(mark -> !mark.equals(Mark.NONE));
    }

    /** Of both kinds. */
    List<MemberMark> synced(ShardId shard) {
        return file.notes(shard).stream()
                .map(MarkFile.Note::key)
                .map(key -> new MemberMark(
                        shard, new MemberId(Math.abs(key.node()) % PASSED_STEP, key.log()), file.getSynced(key)))
                .toList();
    }

    /** All held marks must be of one history, so that their counts compare. */
    private void dropPassedUpTo(ShardId shard, MemberId member, Mark synced) {
        passedKeys(shard, member)
                .takeWhile(file::has)
                .filter(key -> !file.get(key).equals(Mark.NONE) && file.get(key).count() <= synced.count())
                .forEach(key -> file.put(new MarkFile.Note(key, Mark.NONE, false)));
    }

    private Stream<MarkFile.Key> keys(ShardId shard, MemberId member) {
        return Stream.concat(
                Stream.of(shownKey(shard, member)), passedKeys(shard, member).takeWhile(file::has));
    }

    private static MarkFile.Key shownKey(ShardId shard, MemberId member) {
        return new MarkFile.Key(member.node(), shard, member.incarnation());
    }

    private static Stream<MarkFile.Key> passedKeys(ShardId shard, MemberId member) {
        return IntStream.range(0, MAX_PASSED)
                .mapToObj(
                        place -> new MarkFile.Key(-(member.node() + place * PASSED_STEP), shard, member.incarnation()));
    }
}
