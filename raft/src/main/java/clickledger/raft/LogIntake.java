package clickledger.raft;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * The follower's side of replication: fits what the leader of its term sends into the log, and answers. {@link Follower} is the
 * leader's side.
 *
 * @param onWritten runs when the write of new entries has begun, before they are acknowledged
 */
record LogIntake(Log log, MemberOutput output, MemberEffects effects, LongSupplier term, Runnable onWritten) {
    /** See {@link Raft#firstReplacedBy}. */
    long firstReplacedBy(Message.Append append) {
        boolean fits = append.term() >= term.getAsLong()
                && append.previousIndex() >= log.commitIndex()
                && log.has(append.previousIndex(), append.previousTerm());
        int known = fits ? knownEntries(append) : append.entries().size();
        return known < append.entries().size() ? append.previousIndex() + known + 1 : log.lastIndex() + 1;
    }

    void append(MemberId leader, Message.Append append) {
        if (append.previousIndex() < log.commitIndex()) {
            acknowledge(leader, log.commitIndex());
            return;
        }
        if (!log.has(append.previousIndex(), append.previousTerm())) {
            long hint =
                    Math.max(log.commitIndex(), log.lastPossibleMatch(append.previousIndex(), append.previousTerm()));
            output.send(leader, new Message.Rejected(term.getAsLong(), append.previousIndex(), hint, log.term(hint)));
            return;
        }
        // A repeated or overtaken append must not drop the entries behind its own.
        List<Entry> entries = append.entries();
        int known = knownEntries(append);
        if (known < entries.size()) {
            Write.Entries fresh = new Write.Entries(
                    append.previousIndex() + known + 1, List.copyOf(entries.subList(known, entries.size())));
            log.dropFrom(fresh.firstIndex());
            fresh.entries().forEach(log::append);
            output.write(fresh);
            onWritten.run();
        }
        long sharedIndex = append.previousIndex() + entries.size();
        log.commit(Math.min(append.commitIndex(), sharedIndex));
        acknowledge(leader, sharedIndex);
    }

    void trimmed(MemberId leader, Message.Trimmed trimmed) {
        if (log.has(trimmed.index(), trimmed.indexTerm())) {
            log.commit(trimmed.index());
        }
        if (trimmed.index() <= log.commitIndex()) {
            acknowledge(leader, log.commitIndex());
        } else {
            effects.fetchCheckpoint(trimmed.index());
        }
    }

    private void acknowledge(MemberId leader, long index) {
        output.sendAfterSync(leader, new Message.Appended(term.getAsLong(), index, log.term(index)));
    }

    private int knownEntries(Message.Append append) {
        List<Entry> entries = append.entries();
        int known = 0;
        while (known < entries.size()
                && log.has(
                        append.previousIndex() + known + 1, entries.get(known).term())) {
            known++;
        }
        return known;
    }
}
