package clickledger.storage.verdicts;

import clickledger.core.io.FileStore;
import clickledger.core.io.MergeHeap;
import clickledger.core.io.MergeTiers;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs that become one, in which each id's newest value wins. */
record RunMerge(List<VerdictRun> inputs) {
    private static final MergeTiers<VerdictRun> TIERS = new MergeTiers<>(
            run -> run.info().span().first(), run -> run.info().span().generations());

    /** Bounds the directory that a merge holds in memory, and the time that it takes. */
    private static final long MAX_ITEMS = 16 << 20;

    /** A run is deleted whole, so its oldest values outlive their retention by up to this. */
    private static final long MAX_SPAN_MS = 8 * 86_400_000L;

    /** The newest group that can merge, of runs that are listed oldest first. */
    static @Nullable RunMerge plan(List<VerdictRun> runs) {
        return TIERS.groups(runs).reversed().stream()
                .map(RunMerge::new)
                .filter(merge -> merge.items() <= MAX_ITEMS
                        && merge.span().newestMs() - merge.span().oldestMs() <= MAX_SPAN_MS)
                .findFirst()
                .orElse(null);
    }

    RunInfo.Span span() {
        return inputs.getFirst().info().span().through(inputs.getLast().info().span());
    }

    String fileName() {
        return inputs.stream().anyMatch(run -> run.info().isRebuilt()) ? span().rebuiltFileName() : span().fileName();
    }

    RunInfo write(FileStore files, Hasher64 hasher) {
        return write(files, fileName(), span(), hasher);
    }

    RunInfo write(FileStore files, String name, RunInfo.Span span, Hasher64 hasher) {
        Iterable<Item> merged =
                () -> new Merged(inputs.stream().map(run -> run.scan(hasher)).toList());
        return VerdictRunWriter.write(files, name, span, merged, items());
    }

    private long items() {
        return VerdictRun.itemsOf(inputs);
    }

    /** A run's scan, on its item. Of equal ids, that of the newest run comes first. */
    private static final class Source {
        final Iterator<Item> rest;
        final int age;
        Item item;

        Source(Iterator<Item> items, int age) {
            this.rest = items;
            this.age = age;
            item = items.next();
        }

        int compareTo(Source other) {
            int order = Item.ORDER.compare(item, other.item);
            return order != 0 ? order : Integer.compare(age, other.age);
        }

        boolean advance() {
            boolean more = rest.hasNext();
            item = more ? rest.next() : item;
            return more;
        }
    }

    private static final class Merged implements Iterator<Item> {
        private final MergeHeap<Source> heap = new MergeHeap<>(Source::compareTo);

        Merged(List<Iterator<Item>> oldestFirst) {
            for (int i = 0; i < oldestFirst.size(); i++) {
                if (oldestFirst.get(i).hasNext()) {
                    heap.add(new Source(oldestFirst.get(i), oldestFirst.size() - i));
                }
            }
        }

        @Override
        public boolean hasNext() {
            return !heap.isEmpty();
        }

        @Override
        public Item next() {
            Item newest = heap.first().item;
            while (!heap.isEmpty() && Item.ORDER.compare(heap.first().item, newest) == 0) {
                heap.firstMoved(heap.first().advance());
            }
            return newest;
        }
    }
}
