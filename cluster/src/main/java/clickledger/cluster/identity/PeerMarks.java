package clickledger.cluster.identity;

import clickledger.cluster.log.LogEpochs;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.MemberMark;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What this node knows of the other nodes' logs. Of each it has the mark that the log has shown it, and perhaps one of a later run
 * that another node has <em>passed on</em>. That comes with no proof that it goes on from the first, so it has a slot of its own.
 * All of it runs on the loop.
 */
final class PeerMarks {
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
        MarkFile.Key decisive = runs.covers(file.get(shown)) ? latestKey(shard, member) : shown;
        if (runs.covers(file.get(decisive))) {
            if (runs.mark().count() > file.get(shown).count()) {
                file.put(new MarkFile.Note(shown, runs.mark(), false));
            }
            continuations.put(shown, new Continuation(file.get(shown), currentRun));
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
        if (passed.mark().isOfLaterRunThan(latest(passed.shard(), passed.member()))) {
            file.put(new MarkFile.Note(passedKey(passed.shard(), passed.member()), passed.mark(), false));
            syncSoon.run();
        }
    }

    Mark latest(ShardId shard, MemberId member) {
        return file.get(latestKey(shard, member));
    }

    /** Of both kinds. */
    List<MemberMark> synced(ShardId shard) {
        return file.notes(shard).stream()
                .map(MarkFile.Note::key)
                .map(key -> new MemberMark(shard, new MemberId(Math.abs(key.node()), key.log()), file.getSynced(key)))
                .toList();
    }

    private MarkFile.Key latestKey(ShardId shard, MemberId member) {
        MarkFile.Key shown = shownKey(shard, member);
        MarkFile.Key passed = passedKey(shard, member);
        return file.get(passed).count() > file.get(shown).count() ? passed : shown;
    }

    private static MarkFile.Key shownKey(ShardId shard, MemberId member) {
        return new MarkFile.Key(member.node(), shard, member.incarnation());
    }

    private static MarkFile.Key passedKey(ShardId shard, MemberId member) {
        return new MarkFile.Key(-member.node(), shard, member.incarnation());
    }
}
