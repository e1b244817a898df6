package clickledger.raft.search;

import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.rig.Letter;

/** What can happen to a member, and what its steps leave behind for good. */
sealed interface MemberEvent {
    /** What may happen to a member at any time. */
    enum Chance implements MemberEvent {
        TIME_OUT,
        PROBE,
        SYNC,
        CRASH,
        CRASH_AFTER_TRUNCATING,
        PROPOSE,
        CHANGE_VOTERS,
        TRIM
    }

    record Transfer(MemberId heir) implements MemberEvent {}

    /** A read that must reach {@code floor}, the last entry that anyone has committed. */
    record Read(long floor) implements MemberEvent {}

    /** From now on its addressee may get it at any time, as often as it likes, or never. */
    record Sent(Letter letter) implements MemberEvent {}

    /** From now on any member may copy it. */
    record Saved(Base checkpoint) implements MemberEvent {}

    record Led(long term, MemberId leader) implements MemberEvent {}

    record Committed(long index, Entry entry) implements MemberEvent {}
}
