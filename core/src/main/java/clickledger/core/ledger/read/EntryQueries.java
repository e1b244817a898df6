package clickledger.core.ledger.read;

import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.EntryReads.Entries;
import clickledger.core.ledger.EntryReads.EntriesAt;
import clickledger.core.ledger.EntryReads.Feed;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.EntryReads.ReadEntriesAt;
import clickledger.core.ledger.EntryReads.ReadEntry;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.read.Revisions.Place;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** An advertiser's entries, the feed of all entries, and the publish behind an entry. */
public final class EntryQueries {
    private static final LedgerCursors ENTRY_CURSORS = new LedgerCursors("entries", 3);
    private static final LedgerCursors FEED_CURSORS = new LedgerCursors("feed entries", 6);

    private EntryQueries() {}

    public static Entries entries(View view, ReadEntries request) {
        long[] cursor = ENTRY_CURSORS.decode(request.page());
        int limit = request.page().limit();
        Integer period = request.billingPeriod();
        Selection selection = Selection.of(request.advertiserId(), request.adId(), request.range(), view.lastPublish());
        Place after = new Place(request.advertiserId(), cursor[0], (int) cursor[1], cursor[2]);
        Predicate<RunSummary> mayHold = run -> selection.mayBeIn(run) && (period == null || run.mayBill(period));
        RowCursor history = view.entries(
                period == null ? mayHold : sharesWindowsWith(view, mayHold).and(selection::mayBeIn));
        List<LedgerEntry> found = new Revisions(view, history, row -> period == null || row.period == period, after)
                .collect(view.entries(mayHold), selection::find, limit + 1);
        if (found.size() <= limit) {
            return new Entries(view.watermarkMs(), found, null);
        }
        found.removeLast();
        Place last = Place.of(found.getLast());
        return new Entries(
                view.watermarkMs(), found, ENTRY_CURSORS.encode(last.adId(), last.minute(), last.revision()));
    }

    /**
     * The feed goes through slices of publishes, each in key order. A slice ends where a run ended when it was begun,
     * and the cursor keeps those bounds, so it means the same after any merge and on any replica.
     */
    public static Feed feed(View view, Page page) {
        long[] cursor = FEED_CURSORS.decode(page, 1);
        long done = cursor[0];
        long sliceEnd = cursor[1];
        if (sliceEnd < done) {
            throw FEED_CURSORS.invalid();
        }
        view.require(new PublishMark(sliceEnd, (int) cursor[6]));
        Place after = new Place(cursor[2], cursor[3], (int) cursor[4], cursor[5]);
        List<LedgerEntry> found = new ArrayList<>();
        while (found.size() < page.limit() && done < view.lastPublish()) {
            sliceEnd =
                    sliceEnd > done ? sliceEnd : view.runOf(done + 1).summary().lastPublish();
            found.addAll(slice(view, done, sliceEnd, after, page.limit() - found.size()));
            if (found.size() < page.limit()) {
                done = sliceEnd;
                after = Place.START;
            } else {
                after = Place.of(found.getLast());
            }
        }
        // A digest that could not be checked stays, so that a later page checks it.
        boolean keepsDigest = sliceEnd == cursor[1] && cursor[6] != 0;
        int digest = keepsDigest ? (int) cursor[6] : view.markOf(sliceEnd).digest();
        String next = feedCursor(done, sliceEnd, after, digest);
        return new Feed(view.watermarkMs(), found, next, done == view.lastPublish());
    }

    public static EntryReads.FeedStart feedStart(View view, long sinceMs) {
        long done = firstPublish(view, 1, number -> view.runOf(number).recordedAtMs(number) >= sinceMs) - 1;
        return new EntryReads.FeedStart(
                feedCursor(done, done, Place.START, view.markOf(done).digest()));
    }

    private static String feedCursor(long done, long sliceEnd, Place after, int digest) {
        return FEED_CURSORS.encodeMarked(
                digest, done, sliceEnd, after.advertiserId(), after.adId(), after.minute(), after.revision());
    }

    private static List<LedgerEntry> slice(View view, long done, long sliceEnd, Place after, int limit) {
        Predicate<RunSummary> holds = run -> run.lastPublish() > done && run.firstPublish() <= sliceEnd;
        RowCursor history = view.entries(sharesWindowsWith(view, holds).and(run -> run.firstPublish() <= sliceEnd));
        return new Revisions(view, history, row -> row.publish > done && row.publish <= sliceEnd, after)
                .collect(view.entries(holds), _ -> true, limit);
    }

    /** Only such runs can hold earlier revisions of the wanted runs' entries. */
    private static Predicate<RunSummary> sharesWindowsWith(View view, Predicate<RunSummary> wanted) {
        List<RunSummary> holders =
                view.runs(wanted).stream().map(SortedRun::summary).toList();
        return run -> holders.stream().anyMatch(holder -> run.overlaps(holder.firstMinute(), holder.lastMinute()));
    }

    public static EntryReads.FoundEntry entry(View view, ReadEntry request) {
        Place before = new Place(request.advertiserId(), request.adId(), request.minute(), request.revision() - 1);
        LedgerEntry found = ofWindow(view, before, _ -> true, 1).stream()
                .filter(entry -> entry.revision() == request.revision())
                .findAny()
                .orElseThrow(() -> new Refusal(Refusal.Code.NOT_FOUND, "the ledger has no such entry"));
        Place window = new Place(request.advertiserId(), request.adId(), request.minute(), 0);
        return new EntryReads.FoundEntry(
                found, ofWindow(view, window, row -> row.publish == found.publish(), Integer.MAX_VALUE));
    }

    public static EntriesAt entriesAt(View view, ReadEntriesAt request) {
        long first = firstPublish(
                view, 1, number -> endPosition(view, number, ShardId.click(request.source())) > request.position());
        if (first > view.lastPublish()) {
            return new EntriesAt(false, List.of());
        }
        ByShard<Publish.SourceRange> sources = publish(view, first).sources();
        Predicate<Publish> isBeside = other -> other.sources().equals(sources);
        long found = firstPublish(view, first, number -> {
            Publish other = publish(view, number);
            return !isBeside.test(other) || other.turn() >= request.turn();
        });
        boolean hasTurn = found <= view.lastPublish()
                && isBeside.test(publish(view, found))
                && publish(view, found).turn() == request.turn();
        Place window = new Place(request.advertiserId(), request.adId(), request.minute(), 0);
        return new EntriesAt(
                true, hasTurn ? ofWindow(view, window, row -> row.publish == found, Integer.MAX_VALUE) : List.of());
    }

    /**
     * The first from a number on that passes a test which all later ones pass too, or one past the last. Old runs may be in a bucket, so
     * it reads none of them to find a recent publish.
     */
    private static long firstPublish(View view, long from, LongPredicate passes) {
        long low = from;
        long high = view.lastPublish() + 1;
        Iterator<Long> guesses = view.runStartsAround(view.watermarkMs() - ClickRules.KEY_MEMORY_MS)
                .reversed()
                .iterator();
        while (low < high) {
            long middle =
                    guesses.hasNext() ? Math.clamp(guesses.next().longValue(), low, high - 1) : (low + high) >>> 1;
            if (passes.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** How far a source was published with this publish. One of adjustments takes nothing from any source. */
    private static long endPosition(View view, long publish, ShardId source) {
        for (long number = publish; number >= 1; number--) {
            ByShard<Publish.SourceRange> sources = publish(view, number).sources();
            if (!sources.isEmpty()) {
                return sources.has(source) ? sources.get(source).endPosition() : 0;
            }
        }
        return 0;
    }

    private static List<LedgerEntry> ofWindow(View view, Place after, Predicate<Row> wanted, int limit) {
        Predicate<RunSummary> mayHold = run -> run.overlaps(after.minute(), after.minute());
        return new Revisions(view, view.entries(mayHold), wanted, after)
                .collect(view.entries(mayHold), cursor -> after.isWindowOf(cursor.row()), limit);
    }

    public static Publish publish(View view, long number) {
        if (number < 1 || number > view.lastPublish()) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "the ledger shard has no publish " + number);
        }
        return view.runOf(number).publish(number);
    }
}
