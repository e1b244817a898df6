package clickledger.storage.verdicts;

import clickledger.core.io.FileStore;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Four runs of equal rank that become one, in which each id's newest value wins. Groups are aligned on their
 * generation numbers, so every replica makes the same files, whenever it merges.
 */
record RunMerge(List<VerdictRun> inputs) {
    private static final int FAN_IN = 4;

    /** Bounds the directory that a merge holds in memory, and the time that it takes. */
    private static final long MAX_ITEMS = 16 << 20;

    /** A run is deleted whole, so its oldest values outlive their retention by up to this. */
    private static final long MAX_SPAN_MS = 8 * 86_400_000L;

    /** The newest group that can merge, of runs that are listed oldest first. */
    static @Nullable RunMerge plan(List<VerdictRun> runs) {
        for (int from = runs.size() - FAN_IN; from >= 0; from--) {
            RunMerge merge = new RunMerge(List.copyOf(runs.subList(from, from + FAN_IN)));
            RunInfo.Span span = merge.span();
            if (span.first() % span.generations() == 0
                    && merge.inputs.stream()
                            .allMatch(run -> run.info().span().generations() * FAN_IN == span.generations())
                    && merge.items() <= MAX_ITEMS
                    && span.newestMs() - span.oldestMs() <= MAX_SPAN_MS) {
                return merge;
            }
        }
        return null;
    }

    RunInfo.Span span() {
        return inputs.getFirst().info().span().through(inputs.getLast().info().span());
    }

    VerdictRun write(FileStore files, Hasher64 hasher) {
        Iterable<Item> merged =
                () -> new Merged(inputs.stream().map(run -> run.scan(hasher)).toList());
        return new VerdictRun(files, VerdictRunWriter.write(files, span(), merged, items()));
    }

    private long items() {
        return inputs.stream().mapToLong(run -> run.info().items()).sum();
    }

    private static final class Merged implements Iterator<Item> {
        private final List<Iterator<Item>> sources;
        private final @Nullable Item[] heads;

        Merged(List<Iterator<Item>> sources) {
            this.sources = sources;
            heads = new Item[sources.size()];
            for (int i = 0; i < heads.length; i++) {
                advance(i);
            }
        }

        @Override
        public boolean hasNext() {
            for (Item head : heads) {
                if (head != null) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public Item next() {
            Item least = null;
            for (Item head : heads) {
                if (head != null && (least == null || Item.ORDER.compare(head, least) <= 0)) {
                    least = head;
                }
            }
            if (least == null) {
                throw new NoSuchElementException();
            }
            for (int i = 0; i < heads.length; i++) {
                Item head = heads[i];
                if (head != null && Item.ORDER.compare(head, least) == 0) {
                    advance(i);
                }
            }
            return least;
        }

        private void advance(int source) {
            heads[source] = sources.get(source).hasNext() ? sources.get(source).next() : null;
        }
    }
}
