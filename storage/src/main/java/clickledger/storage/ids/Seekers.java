package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdHistory.Seeker;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The seekers of one sweep. Going on to a segment costs little more than the seekers that begin or end there. */
final class Seekers {
    private final ToLongFunction<String> hashOf;
    private final Queue<Seeker> ahead = new PriorityQueue<>(Comparator.comparingLong(Seeker::fromMs));
    private final Queue<Seeker> ending = new PriorityQueue<>(Comparator.comparingLong(Seeker::toMs));

    /** Those whose attempts may be in the segment at hand, by id. Most are done in their first one. */
    private final Map<String, List<Seeker>> active = new HashMap<>();

    private final Long2IntOpenHashMap idsByHash = new Long2IntOpenHashMap();

    /** The hashes that have come or gone since {@link #hashes} was made. */
    private LongOpenHashSet changed = new LongOpenHashSet();

    private long[] hashes = {};

    Seekers(List<? extends Seeker> seekers, ToLongFunction<String> hashOf) {
        this.hashOf = hashOf;
        seekers.stream().filter(seeker -> !seeker.isDone()).forEach(ahead::add);
    }

    boolean isEmpty() {
        return ahead.isEmpty() && active.isEmpty();
    }

    /** Whether any seeker is left for the segment at hand. */
    boolean wantRows() {
        return !active.isEmpty();
    }

    /** Gives the hashes that are sought in the next segment, sorted and distinct. */
    long[] advanceTo(SegmentInfo segment) {
        while (!ahead.isEmpty() && ahead.element().fromMs() <= segment.lastStampMs()) {
            Seeker seeker = ahead.remove();
            if (seeker.toMs() >= segment.firstStampMs()) {
                activate(seeker);
            }
        }
        while (!ending.isEmpty() && ending.element().toMs() < segment.firstStampMs()) {
            drop(ending.remove().clickId(), seeker -> seeker.toMs() < segment.firstStampMs());
        }
        if (!changed.isEmpty()) {
            hashes = merged();
            changed = new LongOpenHashSet();
        }
        return hashes;
    }

    /** Only afterwards are the seekers asked whether they are done. */
    void offer(Stream<StoredAttempt> attempts) {
        Set<String> offered = new HashSet<>();
        attempts.forEachOrdered(stored -> {
            for (Seeker seeker : active.getOrDefault(stored.attempt().clickId(), List.of())) {
                if (stored.stampMs() >= seeker.fromMs() && stored.stampMs() <= seeker.toMs()) {
                    seeker.take(stored);
                    offered.add(seeker.clickId());
                }
            }
        });
        offered.forEach(clickId -> drop(clickId, Seeker::isDone));
    }

    private void activate(Seeker seeker) {
        List<Seeker> ofId = active.computeIfAbsent(seeker.clickId(), _ -> new ArrayList<>(1));
        if (ofId.isEmpty()) {
            count(seeker.clickId(), 1);
        }
        ofId.add(seeker);
        ending.add(seeker);
    }

    private void drop(String clickId, Predicate<Seeker> isOver) {
        List<Seeker> ofId = active.get(clickId);
        if (ofId != null && ofId.removeIf(isOver) && ofId.isEmpty()) {
            active.remove(clickId);
            count(clickId, -1);
        }
    }

    private void count(String clickId, int ids) {
        long hash = hashOf.applyAsLong(clickId);
        idsByHash.addTo(hash, ids);
        changed.add(hash);
    }

    private long[] merged() {
        long[] changes = changed.toLongArray();
        Arrays.sort(changes);
        LongArrayList merged = new LongArrayList(hashes.length + changes.length);
        int next = 0;
        for (long hash : changes) {
            int place = Arrays.binarySearch(hashes, next, hashes.length, hash);
            merged.addElements(merged.size(), hashes, next, (place < 0 ? ~place : place) - next);
            next = place < 0 ? ~place : place + 1;
            if (idsByHash.get(hash) > 0) {
                merged.add(hash);
            }
        }
        merged.addElements(merged.size(), hashes, next, hashes.length - next);
        return merged.toLongArray();
    }
}
