package clickledger.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to what a member keeps on disk. Writes must become durable in the order in which they were given. */
public sealed interface Write {
    /** The latest term that the member knows, and its vote in that term. */
    record Ballot(long term, @Nullable MemberId vote) implements Write {
        public static final Ballot NONE = new Ballot(0, null);
    }

    /** Replaces all entries from {@code firstIndex} on. A crash may keep the truncation and only the first few of them. */
    record Entries(long firstIndex, List<Entry> entries) implements Write {}

    /** Drops all entries. The log goes on behind {@code base}. */
    record Reset(Base base) implements Write {}

    /** The log is proven from here on. That must be noted where no copy of the disk has it, and no reboot leaves it. */
    record Proven() implements Write {}
}
