package clickledger.core.offload;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.ledger.store.RunNames;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which files have left the replicas for the two buckets. The control shard holds it, and what it covers only grows.
 *
 * @param throughPeriod it covers the files that the parts of all days up to this one name, in every click shard
 * @param throughPublishes by ledger shard, the last publish of the runs that it covers
 * @param stores the addresses of the buckets that are known to have been given all those files
 * @param marks by which it has known those buckets, and the scrub's. One that has another mark now has been emptied since.
 *     The last is of the bucket whose fill began last
 */
@Format(value = "offload.state", since = 3)
public record Offloaded(
        int throughPeriod, List<Long> throughPublishes, List<String> stores, List<Mark> marks, Scrub scrub) {
    public static final Offloaded NONE =
            new Offloaded(-1, List.of(), List.of(), List.of(), Scrub.of(List.of(), List.of()));

    /** Asks the control shard's leader. */
    @Format(value = "offload.read", since = 3)
    public record Read() implements Request<Offloaded> {}

    /** Also the log entry. It has no effect unless the state is still {@code from}. The answer is the state after it. */
    @Format(value = "offload.change", since = 3)
    public record Change(Offloaded from, Offloaded to) implements Request<Offloaded> {}

    /** Whichever cluster finds a bucket empty gives it a new {@code id}. */
    public record Mark(String store, String id) {}

    /** One that neither bucket has whole. A part means that they may lack any of the files that it names. */
    public record LostFile(ShardId shard, FileRef file) {
        /** A part stands for its day's {@code lost} files if those are many, so that the list grows only with the days. */
        public List<LostFile> entriesFor(List<LostFile> lost) {
            return lost.size() > Scrub.MAX_LOST ? List.of(this) : lost;
        }

        public String describe() {
            return (CheckpointPart.isPart(file) ? "some files of the day of " : "") + file.name();
        }
    }

    /**
     * The cluster's one pass over the buckets.
     *
     * @param after the last day or run that it has read
     * @param endedAtMs 0 while it goes on
     */
    public record Scrub(List<String> stores, String after, long endedAtMs, List<LostFile> lost) {
        /** Readers and passes add no more to a list of this length. Further ones are met again in a new pass. */
        public static final int MAX_LOST = 20;

        /** A new pass. */
        public static Scrub of(List<String> stores, List<LostFile> lost) {
            return new Scrub(stores, "", 0, lost);
        }

        /** Whether more files may have been lost than it names. */
        public boolean mayOmitLost() {
            return lost.size() >= MAX_LOST;
        }

        public Scrub withLost(List<LostFile> more) {
            return withLost(more, Math.max(MAX_LOST, lost.size()));
        }

        private Scrub withLost(List<LostFile> more, int limit) {
            return new Scrub(
                    stores,
                    after,
                    endedAtMs,
                    Stream.concat(lost.stream(), more.stream())
                            .distinct()
                            .limit(limit)
                            .toList());
        }
    }

    public boolean isEmpty() {
        return throughPeriod < 0 && throughPublishes.isEmpty();
    }

    /** Whether a file of a checkpoint's list is an offloaded run, or a part whose files are offloaded. The part itself never is. */
    public boolean covers(ShardId shard, FileRef listed) {
        return switch (shard.kind()) {
            case CLICK ->
                throughPeriod >= 0
                        && ArchiveNames.isOfADay(listed.name())
                        && listed.name().compareTo(ArchiveNames.ofDay(throughPeriod)) <= 0;
            case LEDGER ->
                shard.index() < throughPublishes.size()
                        && RunNames.lastPublishOf(listed.name()).orElse(Long.MAX_VALUE)
                                <= throughPublish(shard.index());
            case CONTROL -> false;
        };
    }

    /** In whichever shard, since related shards share files. */
    public boolean isLost(FileRef file) {
        return scrub.lost().stream().anyMatch(lost -> lost.file().equals(file));
    }

    public Offloaded withDaysThrough(int period) {
        return new Offloaded(Math.max(period, throughPeriod), throughPublishes, stores, marks, scrub);
    }

    public Offloaded withRunsThrough(int ledger, long publish) {
        List<Long> publishes = IntStream.range(0, Math.max(ledger + 1, throughPublishes.size()))
                .mapToObj(index -> Math.max(throughPublish(index), index == ledger ? publish : -1))
                .toList();
        return new Offloaded(throughPeriod, publishes, stores, marks, scrub);
    }

    public Offloaded with(List<String> newStores, Scrub newScrub) {
        return new Offloaded(throughPeriod, throughPublishes, newStores, marks, newScrub);
    }

    public Offloaded withLost(List<LostFile> more) {
        return with(stores, scrub.withLost(more));
    }

    /** For files that never reached the buckets. All are listed, since only that tells backups and restores that they still need them. */
    public Offloaded doingWithout(List<LostFile> files) {
        return with(stores, scrub.withLost(files, Integer.MAX_VALUE));
    }

    /** It begins a new pass over the buckets that have these marks, and stops counting on one that it has known by another. */
    public Offloaded meeting(List<Mark> found) {
        List<String> addresses = found.stream().map(Mark::store).sorted().toList();
        List<Mark> full = marks.stream()
                .filter(mark ->
                        stores.contains(mark.store()) && (found.contains(mark) || !addresses.contains(mark.store())))
                .toList();
        return new Offloaded(
                throughPeriod,
                throughPublishes,
                full.stream().map(Mark::store).sorted().toList(),
                Stream.concat(full.stream(), found.stream()).distinct().toList(),
                Scrub.of(addresses, scrub.lost()));
    }

    /** It begins a new pass, and stops counting on this bucket until that has ended. */
    public Offloaded refilling(String store) {
        return new Offloaded(
                throughPeriod,
                throughPublishes,
                stores.stream().filter(other -> !other.equals(store)).toList(),
                marks.stream()
                        .sorted(Comparator.comparing(mark -> mark.store().equals(store)))
                        .toList(),
                Scrub.of(scrub.stores(), scrub.lost()));
    }

    /** This, but covering all that the other does too. */
    public Offloaded atLeast(Offloaded other) {
        Offloaded both = withDaysThrough(other.throughPeriod);
        for (int ledger = 0; ledger < other.throughPublishes.size(); ledger++) {
            both = both.withRunsThrough(ledger, other.throughPublish(ledger));
        }
        return both;
    }

    private long throughPublish(int ledger) {
        return ledger < throughPublishes.size() ? throughPublishes.get(ledger) : -1;
    }
}
