package clickledger.storage.verdicts;

import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's runs at one moment, with the {@link IndexFile}s that tell which of them to ask. A run that no sound file covers is always asked.
 * Safe for any thread.
 */
final class IndexedRuns {
    private static final int GONE = -1;

    /** An index file, and those of these runs that it covers. */
    final class Covered {
        private final IndexFile file;

        /** By the file's slots. */
        private final int[] places;

        private final BitSet all = new BitSet();

        /** Takes its runs from those that are left. */
        private Covered(IndexFile file, Long2IntMap placesByIdentity, BitSet left) {
            this.file = file;
            places = new int[file.layout().slots()];
            for (int slot = 0; slot < places.length; slot++) {
                int place = placesByIdentity.getOrDefault(file.layout().identity(slot), GONE);
                places[slot] = place != GONE && left.get(place) ? place : GONE;
            }
            Arrays.stream(places).filter(place -> place != GONE).forEach(all::set);
            left.andNot(all);
        }

        IndexFile file() {
            return file;
        }

        List<VerdictRun> runs() {
            return all.stream().mapToObj(runs::get).toList();
        }

        @Nullable
        VerdictRun runAt(int slot) {
            return places[slot] == GONE ? null : runs.get(places[slot]);
        }

        /** Takes out the runs that lack the key. It reads nothing for a single run, whose own directory tells as much. */
        private void narrow(BitSet asked, long key) {
            BitSet lacking = (BitSet) all.clone();
            lacking.and(asked);
            if (lacking.cardinality() < 2) {
                return;
            }
            try {
                BitSet slots = file.slotsOf(key);
                for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                    if (places[slot] != GONE) {
                        lacking.clear(places[slot]);
                    }
                }
                asked.andNot(lacking);
            } catch (DamagedFileException damage) {
                onDamage.accept(damage);
            } catch (Refusal _) {
                // It was just replaced.
            }
        }
    }

    record Found(VerdictRun run, byte[] value) {}

    private final StoreShape shape;

    /** Oldest first. */
    private final List<VerdictRun> runs;

    private final List<List<Covered>> stripes = new ArrayList<>();
    private final List<BitSet> uncovered = new ArrayList<>();
    private final Consumer<DamagedFileException> onDamage;

    /**
     * @param files a run counts for the first of its stripe that has it. One that is left with none is left out
     * @param onDamage hears of an index file that can't be read, on the reader's thread
     */
    IndexedRuns(
            StoreShape shape, List<VerdictRun> runs, List<IndexFile> files, Consumer<DamagedFileException> onDamage) {
        this.shape = shape;
        this.runs = List.copyOf(runs);
        this.onDamage = onDamage;
        Long2IntMap places = new Long2IntOpenHashMap();
        for (int place = 0; place < runs.size(); place++) {
            places.put(runs.get(place).identity(), place);
        }
        for (int stripe = 0; stripe < shape.stripes(); stripe++) {
            stripes.add(new ArrayList<>());
            uncovered.add(new BitSet());
            uncovered.getLast().set(0, runs.size());
        }
        for (IndexFile file : files) {
            int stripe = file.layout().stripe();
            Covered covered = new Covered(file, places, uncovered.get(stripe));
            if (!covered.all.isEmpty()) {
                stripes.get(stripe).add(covered);
            }
        }
    }

    List<VerdictRun> runs() {
        return runs;
    }

    List<Covered> coveredIn(int stripe) {
        return stripes.get(stripe);
    }

    /** Oldest first. */
    List<VerdictRun> largeUncoveredIn(int stripe) {
        return uncovered.get(stripe).stream()
                .mapToObj(runs::get)
                .filter(VerdictRun::isLarge)
                .toList();
    }

    /** The id's newest value in the first so many runs, apart from those that lie within the lull. */
    @Nullable
    Found find(long hash, byte[] packedId, int count, Lull lull) {
        BitSet asked = new BitSet(count);
        asked.set(0, count);
        if (!lull.equals(Lull.NONE)) {
            for (int place = 0; place < count; place++) {
                RunInfo.Span span = runs.get(place).info().span();
                if (lull.holds(span.oldestMs(), span.newestMs())) {
                    asked.clear(place);
                }
            }
        }
        for (Covered covered : stripes.get(shape.stripeOf(hash))) {
            covered.narrow(asked, shape.keyOf(hash));
        }
        for (int place = asked.length() - 1; place >= 0; place = asked.previousSetBit(place - 1)) {
            byte[] value = runs.get(place).get(hash, packedId);
            if (value != null) {
                return new Found(runs.get(place), value);
            }
        }
        return null;
    }
}
