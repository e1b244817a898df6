package clickledger.core.credits;

import clickledger.core.io.Bisection;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads a {@link CreditBook}. It waits for the disk, and is safe for any thread. */
final class BookReader {
    private static final int ENTRIES_AT_ONCE = 1024;
    private static final int PAGE_WEIGHT = 1 << 20;

    private final CreditFiles filed;
    private final List<CreditEntry> unfiled;
    private final Set<Long> unbilled;
    private final FileStore store;
    private final ClusterSpec spec;

    BookReader(CreditBook book, FileStore store, ClusterSpec spec) {
        filed = book.filed();
        unfiled = book.unfiled();
        unbilled = book.unbilled();
        this.store = store;
        this.spec = spec;
    }

    long endNumber() {
        return filed.endNumber() + unfiled.size();
    }

    /** The first entries of a range that is not empty: at least one. */
    List<CreditEntry> someOf(long fromNumber, long endNumber) {
        long end = Math.min(endNumber, fromNumber + ENTRIES_AT_ONCE);
        if (fromNumber >= filed.endNumber()) {
            return unfiled.subList((int) (fromNumber - filed.endNumber()), (int) (end - filed.endNumber()));
        }
        CreditVolume volume = filed.volumeOf(fromNumber);
        return volume.read(store, fromNumber, Math.min(end, volume.endNumber()));
    }

    CreditEntry entry(long number) {
        return someOf(number, number + 1).getFirst();
    }

    boolean isBilled(long number) {
        return !unbilled.contains(number);
    }

    /** As invoices and seals have it. The texts are part of a seal's hash, so they never change. */
    CreditEntry asBilled(CreditEntry entry) {
        return isBilled(entry.number())
                ? entry
                : new CreditEntry(
                        entry.number(),
                        entry.stampMs(),
                        entry.author(),
                        entry.credit().restated(0, "Not billed: a repeat, or its reversal"));
    }

    /** The number at which the entries that are billed to this period begin, or would. */
    long firstNumberOf(int period) {
        BillingCalendar calendar = spec.calendar();
        List<CreditVolume> volumes = filed.volumes();
        int place = (int) Bisection.first(
                0,
                volumes.size(),
                at -> calendar.firstUncutPeriod(volumes.get((int) at).lastStampMs()) >= period);
        boolean isFiled = place < volumes.size();
        return Bisection.first(
                isFiled ? volumes.get(place).firstNumber() : filed.endNumber(),
                isFiled ? volumes.get(place).endNumber() : endNumber(),
                number -> entry(number).billingPeriod(calendar) >= period);
    }

    /** The numbers of all entries that have one of these ids, and perhaps of a few others. */
    LongList candidatesFor(Set<String> creditIds) {
        LongList numbers = new LongArrayList();
        long[] keys = creditIds.stream()
                .mapToLong(new IdKeys(spec.hashKey())::of)
                .sorted()
                .toArray();
        for (IndexRun run : filed.runs()) {
            IndexRun.Cursor cursor = run.open(store);
            for (long key : keys) {
                cursor.collect(key, 0, Integer.MAX_VALUE, numbers);
            }
        }
        for (CreditEntry entry : unfiled) {
            if (creditIds.contains(entry.credit().id())) {
                numbers.add(entry.number());
            }
        }
        return numbers;
    }

    /** The billed entries that have one of these ids. They are read as the stream is. */
    Stream<CreditEntry> find(Set<String> creditIds) {
        return candidatesFor(creditIds)
                .longStream()
                .filter(this::isBilled)
                .mapToObj(this::entry)
                .filter(entry -> creditIds.contains(entry.credit().id()));
    }

    CreditRequests.Entries list(CreditRequests.ListEntries request) {
        Integer period = request.period();
        long from = Math.max(
                Math.clamp(request.afterNumber(), 0, endNumber()) + 1, period == null ? 1 : firstNumberOf(period));
        long end = period == null ? endNumber() : firstNumberOf(period + 1);
        Long advertiserId = request.advertiserId();
        long[] numbers = advertiserId == null
                ? LongStream.range(from, end).limit(request.limit() + 1L).toArray()
                : numbersOf(advertiserId, from, request.limit() + 1)
                        .longStream()
                        .filter(number -> number < end)
                        .toArray();
        List<CreditEntry> page = new ArrayList<>();
        int wanted = Math.min(numbers.length, request.limit());
        Iterator<CreditEntry> read = Collections.emptyIterator();
        for (int weight = 0;
                page.size() < wanted && weight < PAGE_WEIGHT;
                weight += page.getLast().credit().weight()) {
            if (!read.hasNext()) {
                long next = numbers[page.size()];
                read = someOf(next, advertiserId == null ? from + wanted : next + 1)
                        .iterator();
            }
            page.add(period != null || request.asBilled() ? asBilled(read.next()) : read.next());
        }
        return new CreditRequests.Entries(CreditEntry.pack(page), page.size() < numbers.length);
    }

    /** What a period's entries add up to for each advertiser. */
    ByShard<CreditPostings> postings(int period, ShardMap map) {
        long first = firstNumberOf(period);
        int count = Math.toIntExact(firstNumberOf(period + 1) - first);
        long[] advertisers = new long[count];
        long[] amounts = new long[count];
        for (int at = 0; at < count; ) {
            for (CreditEntry entry : someOf(first + at, first + count)) {
                advertisers[at] = entry.credit().advertiserId();
                amounts[at++] = asBilled(entry).credit().amountMicros();
            }
        }
        LongArrays.radixSort(advertisers, amounts);
        ByShard<CreditPostings.Builder> builders = ByShard.of(map.ledgerShards(), _ -> new CreditPostings.Builder());
        for (int at = 0; at < count; ) {
            long advertiserId = advertisers[at];
            CreditSum sum = CreditSum.ZERO;
            while (at < count && advertisers[at] == advertiserId) {
                sum = sum.plus(CreditSum.of(amounts[at++]));
            }
            builders.get(map.ledgerShardOf(advertiserId)).add(advertiserId, sum);
        }
        return builders.map(CreditPostings.Builder::build);
    }

    private LongList numbersOf(long advertiserId, long fromNumber, int most) {
        LongList numbers = new LongArrayList();
        for (IndexRun run : filed.runs()) {
            if (numbers.size() < most
                    && filed.volumes()
                                    .get(run.firstVolume() + run.volumes() - 1)
                                    .endNumber()
                            > fromNumber) {
                run.open(store).collect(advertiserId, fromNumber, most, numbers);
            }
        }
        for (CreditEntry entry : unfiled) {
            if (numbers.size() < most
                    && entry.number() >= fromNumber
                    && entry.credit().advertiserId() == advertiserId) {
                numbers.add(entry.number());
            }
        }
        return numbers;
    }
}
