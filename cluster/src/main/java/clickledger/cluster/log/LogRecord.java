package clickledger.cluster.log;

import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Write;

/** What a log's files hold. {@link RecordFormat} gives the bytes. */
sealed interface LogRecord {
    /**
     * Begins each file, with all that the records before it add up to except their entries. It alone is not counted.
     *
     * @param run the run that writes this file
     */
    record Start(MemberId self, long run, LogEpochs runs, Write.Ballot ballot, Base base, long nextIndex)
            implements LogRecord {}

    record Ballot(Write.Ballot ballot) implements LogRecord {}

    record Append(long index, Entry entry) implements LogRecord {}

    /** Drops the entries from {@code firstIndex} on. */
    record Truncation(long firstIndex) implements LogRecord {}

    /** Drops all entries. */
    record Reset(Base base) implements LogRecord {}

    /** Drops the entries up to {@code base}. */
    record Trim(Base base) implements LogRecord {}
}
