package clickledger.raft.rig;

import static clickledger.raft.rig.Safety.require;

import clickledger.raft.Follower;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Tuning;
import clickledger.raft.Write;

/** What each message must be able to say of its sender. A breach is a loss that lacks only the rest of its bad luck. */
public final class Manners {
    private Manners() {}

    public static void check(MemberHost sender, Letter letter, Tuning tuning) {
        MemberDisk disk = sender.disk();
        switch (letter.message()) {
            case Message.Vote vote -> {
                require(hasVoted(disk, vote.term(), sender.id()), "a candidate's term is not durable", letter);
                require(
                        disk.history().holds(vote.lastIndex(), vote.lastTerm()),
                        "a candidate's log is not durable",
                        letter);
            }
            case Message.Voted(long term, boolean granted) ->
                require(!granted || hasVoted(disk, term, letter.to()), "a vote is not durable", letter);
            // Since it was acknowledged, a later leader or a checkpoint may have replaced the entry.
            case Message.Appended(long term, long index, long indexTerm) ->
                require(
                        disk.history().holds(index, indexTerm)
                                || disk.ballot().term() > term
                                || disk.checkpoint().index() > sender.log().commitIndex()
                                || !holds(sender.log(), index, indexTerm),
                        "an acknowledged entry is not durable",
                        letter);
            case Message.Append append when !append.entries().isEmpty() -> checkFlow(sender, letter, append, tuning);
            default -> {}
        }
    }

    private static boolean holds(Log log, long index, long term) {
        return index >= log.baseIndex()
                && index <= log.lastIndex()
                && log.baseAt(index).term() == term;
    }

    private static boolean hasVoted(MemberDisk disk, long term, MemberId member) {
        return disk.ballot().term() > term || disk.ballot().equals(new Write.Ballot(term, member));
    }

    private static void checkFlow(MemberHost sender, Letter letter, Message.Append append, Tuning tuning) {
        require(sender.leads(), "a member that doesn't lead sends entries", letter);
        long acknowledged = sender.raft().leader().followers().stream()
                .filter(follower -> follower.id().equals(letter.to()))
                .mapToLong(Follower::matchIndex)
                .sum();
        require(
                (append.previousIndex() - acknowledged) * Log.ENTRY_BYTES < tuning.windowBytes(),
                "a follower is sent more than its window",
                letter);
        require(
                append.entries().size() == 1
                        || (long) append.entries().size() * Log.ENTRY_BYTES <= tuning.appendBytes(),
                "an append is too large",
                letter);
    }
}
