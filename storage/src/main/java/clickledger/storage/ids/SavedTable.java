package clickledger.storage.ids;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which saved {@link StripeFile stripes} of a fingerprint table are of use. They are a cache: each stands alone, no
 * checkpoint names one, and whatever is wrong with one only has it built from the locators. Safe for any thread.
 */
record SavedTable(FileStore store) {
    private static final Logger LOG = LoggerFactory.getLogger(SavedTable.class);

    /** A stripe is saved again once it lacks one in so many ids. So each id is written about as often. */
    private static final int DUE_SHARE = 8;

    /** One that lacks more would have to grow, which is to build it. */
    private static final int USEFUL_SHARE = 3;

    boolean isDue(HashRange stripe, LiveSegments live) {
        try {
            return !store.exists(Formats.stripeName(stripe))
                    || !fits(new StripeFile(store, stripe).coverage(), live, DUE_SHARE);
        } catch (DamagedFileException _) {
            return true;
        }
    }

    /** The stripe's parts, which have yet to take in the later of those segments. None if it must be built. */
    List<TablePart> load(HashRange stripe, LiveSegments live) {
        String name = Formats.stripeName(stripe);
        List<TablePart> parts = new ArrayList<>();
        try {
            StripeFile file = store.exists(name) ? new StripeFile(store, stripe) : null;
            if (file != null && fits(file.coverage(), live, USEFUL_SHARE)) {
                file.readParts(parts);
                parts.forEach(part -> requireNewestIds(part, live, name));
            }
            return parts;
        } catch (RuntimeException failure) {
            parts.forEach(part -> part.table.free());
            if (!(failure instanceof UncheckedIOException
                    || (failure instanceof DamagedFileException damage
                            && damage.file().equals(name)))) {
                throw failure;
            }
            LOG.warn("A saved part of the table of ids is built again: {}", failure.getMessage());
            // Its header may be sound, and then it would not be saved again.
            store.delete(name);
            return List.of();
        }
    }

    void deleteAll() {
        store.listWorkingFiles(Formats.STRIPE_PREFIX).forEach(store::delete);
    }

    private static boolean fits(Coverage saved, LiveSegments live, int share) {
        return saved.end() > live.first() && saved.leadsTo(live) && live.newIds(saved.end()) <= live.ids() / share;
    }

    /** No checksum shows a part that was saved wrong, or is read wrong. So it must name its last segment for each id there. */
    private static void requireNewestIds(TablePart part, LiveSegments live, String name) {
        IdSlice slice = new IdSlice();
        live.get(part.end - 1).readIds(part.range, slice);
        Candidates candidates = new Candidates(part.end - 1, part.end);
        for (int place = 0; place < slice.count; place++) {
            part.table.search(slice.present[place], part.end, candidates, place);
        }
        if (candidates.places() < slice.count) {
            throw new DamagedFileException(name, "it lacks ids of segment " + (part.end - 1));
        }
    }
}
