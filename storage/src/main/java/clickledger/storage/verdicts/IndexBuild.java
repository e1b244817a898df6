package clickledger.storage.verdicts;

import static clickledger.storage.verdicts.IndexFile.OVERFULL;
import static clickledger.storage.verdicts.IndexFile.PAGE_BYTES;
import static clickledger.storage.verdicts.IndexFile.PAGE_INTS;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import com.dynatrace.hash4j.hashing.Hasher64;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Writes one {@link IndexFile}, from runs that have none in that stripe and from the files that it replaces. */
final class IndexBuild {
    /** Of the 254 that fit, so one page in 10,000 is overfull. */
    private static final int ENTRIES_A_PAGE = 200;

    private static final int PAGES_AT_ONCE = 2048;

    private final StoreShape shape;
    private final Hasher64 hasher;
    private final List<IndexedRuns.Covered> replaced;

    /** By slot. The first are the new ones. */
    private final List<VerdictRun> runs;

    private final int newRuns;
    private final IndexFile.Layout layout;

    /** The entries' marks as they were taken, less those that were read back. */
    private long unmatched;

    IndexBuild(
            StoreShape shape, Hasher64 hasher, int stripe, List<VerdictRun> added, List<IndexedRuns.Covered> replaced) {
        this.shape = shape;
        this.hasher = hasher;
        this.replaced = replaced;
        newRuns = added.size();
        runs = Stream.concat(added.stream(), replaced.stream().flatMap(old -> old.runs().stream()))
                .toList();
        long pages = 1 + VerdictRun.itemsOf(runs) / shape.stripes() / ENTRIES_A_PAGE;
        int width = Math.clamp(shape.keys() / pages, 1, Integer.MAX_VALUE / runs.size());
        layout = new IndexFile.Layout(
                shape,
                stripe,
                width,
                runs.stream().mapToLong(VerdictRun::identity).toArray());
    }

    /** The files that it reads or writes. */
    List<String> fileNames() {
        List<String> names = new ArrayList<>(List.of(layout.fileName()));
        runs.forEach(run -> names.add(run.info().file().name()));
        replaced.forEach(old -> names.add(old.file().name()));
        return names;
    }

    List<IndexFile> replaced() {
        return replaced.stream().map(IndexedRuns.Covered::file).toList();
    }

    /** No other replica has the same file, so it is read back. A wrong one must not be there at the next start. */
    IndexFile write(FileStore files) {
        try (CheckedFile.Writer out = new CheckedFile.Writer(files, layout.fileName())) {
            out.write(layout.header());
            for (int page = 0; page < layout.pages(); page += PAGES_AT_ONCE) {
                out.write(new Pages(page, Math.min(PAGES_AT_ONCE, layout.pages() - page)).fill());
            }
            out.finish();
        }
        IndexFile written = new IndexFile(files, layout);
        try {
            readBack(written);
        } catch (RuntimeException failure) {
            files.delete(written.name());
            throw failure;
        }
        return written;
    }

    private void readBack(IndexFile written) {
        for (int page = 0; page < layout.pages(); page += PAGES_AT_ONCE) {
            written.scan(layout.firstKeyOf(page), layout.firstKeyOf(page + PAGES_AT_ONCE), new IndexFile.Entries() {
                @Override
                public void take(long key, int slot) {
                    unmatched -= markOf(key, slot);
                }

                @Override
                public void lack(long from, long to) {}
            });
        }
        if (unmatched != 0) {
            throw new IllegalStateException(written.name() + " lacks what was put into it");
        }
    }

    private long markOf(long key, int slot) {
        return HashCommon.murmurHash3(1 + key * layout.slots() + slot);
    }

    /** Some consecutive pages. Entries have no order within one. */
    private final class Pages {
        private final int firstPage;
        private final int[] numbers;
        private final long[] marks;
        private final long fromKey;
        private final long toKey;

        Pages(int firstPage, int count) {
            this.firstPage = firstPage;
            numbers = new int[count * PAGE_INTS];
            marks = new long[count];
            for (int page = 0; page < count; page++) {
                numbers[page * PAGE_INTS] = layout.mark();
            }
            fromKey = layout.firstKeyOf(firstPage);
            toKey = layout.firstKeyOf(firstPage + count);
        }

        byte[] fill() {
            for (int slot = 0; slot < newRuns; slot++) {
                addRun(slot, fromKey, toKey);
            }
            replaced.forEach(this::addFile);
            for (int page = 0; page < marks.length; page++) {
                unmatched += IndexFile.countOf(numbers[page * PAGE_INTS]) == OVERFULL ? 0 : marks[page];
            }
            ByteBuffer bytes = ByteBuffer.allocate(marks.length * PAGE_BYTES);
            bytes.asIntBuffer().put(numbers);
            return bytes.array();
        }

        private void addRun(int slot, long from, long to) {
            int stripe = layout.stripe();
            Iterator<Item> items =
                    runs.get(slot).scan(hasher, shape.hashOf(stripe, from), shape.hashOf(stripe, to) - 1);
            while (items.hasNext()) {
                long hash = items.next().hash();
                long key = shape.keyOf(hash);
                if (shape.stripeOf(hash) == stripe && key >= from && key < to) {
                    add(key, slot);
                }
            }
        }

        private void addFile(IndexedRuns.Covered old) {
            int[] slots = new int[old.file().layout().slots()];
            Arrays.setAll(slots, oldSlot -> slotOf(old, oldSlot));
            old.file().scan(fromKey, toKey, new IndexFile.Entries() {
                @Override
                public void take(long key, int oldSlot) {
                    if (slots[oldSlot] >= 0) {
                        add(key, slots[oldSlot]);
                    }
                }

                @Override
                public void lack(long from, long to) {
                    Arrays.stream(slots).filter(slot -> slot >= 0).forEach(slot -> addRun(slot, from, to));
                }
            });
        }

        private int slotOf(IndexedRuns.Covered old, int oldSlot) {
            VerdictRun run = old.runAt(oldSlot);
            return run == null ? -1 : runs.indexOf(run);
        }

        private void add(long key, int slot) {
            int page = layout.pageOf(key);
            int at = (page - firstPage) * PAGE_INTS;
            marks[page - firstPage] += markOf(key, slot);
            if (IndexFile.countOf(numbers[at]) < OVERFULL) {
                int place = IndexFile.countOf(++numbers[at]);
                if (place < OVERFULL) {
                    numbers[at + place] = layout.entryOf(key, page, slot);
                }
            }
        }
    }
}
