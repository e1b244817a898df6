package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.SegmentReplay;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.ScratchStore;
import clickledger.core.model.ClickRules;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes lost locators again. They are a function of the log, so replaying a segment's raw rows into an
 * index that stands just before it gives the same bytes. A result is kept only if its size and checksum are those that
 * the checkpoint names. A mended locator has traces of a leader's mistake, so the replay's takes its place under a new name.
 * So it does for one that may hold a mistake still, since a recount has yet to check it, and will check the replay's instead.
 */
final class IndexRestorer {
    private final SegmentedIdIndex.Settings settings;
    private final FileStore store;
    private final ArchivedRows archive;
    private final IndexState state;
    private final List<Segment> segments;
    private final Set<FileRef> wanted;
    private final long uncheckedFromMs;
    private final Set<FileRef> foundDamaged = new HashSet<>();
    private final Map<FileRef, FileRef> replacements = new HashMap<>();

    IndexRestorer(
            SegmentedIdIndex.Settings settings,
            FileStore store,
            ArchivedRows archive,
            byte[] state,
            List<FileRef> lost,
            long uncheckedFromMs) {
        this.uncheckedFromMs = uncheckedFromMs;
        this.settings = settings;
        this.store = store;
        this.archive = archive;
        this.state = IndexState.decode(state, store, archive);
        segments = this.state.segments();
        wanted = new HashSet<>(lost);
    }

    IdIndex.Restored restore() {

        int known;
        do {
            known = foundDamaged.size();
            replayWanted();
        } while (foundDamaged.size() > known);
        // What is left depends on segments that are no longer kept: it is in the oldest day. Only the whole archive can
        // tell.
        segments.reversed().stream()
                .filter(segment ->
                        isWanted(segment) && segments.getFirst().info().number() > 0)
                .findFirst()
                .ifPresent(last -> replay(0, last.info().number()));
        return new IdIndex.Restored(state.write().state(), replacements);
    }

    private void replayWanted() {
        for (int first = 0; first < segments.size(); first++) {
            if (isWanted(segments.get(first))) {
                int last = first;
                while (last + 1 < segments.size() && isWanted(segments.get(last + 1))) {
                    last++;
                }
                replay(
                        segments.get(first).info().number(),
                        segments.get(last).info().number());
                first = last;
            }
        }
    }

    private boolean isWanted(Segment segment) {
        return wanted.contains(segment.writeLocator());
    }

    /** Stops at a segment whose raw rows are lost too, since those after it depend on it. */
    private void replay(long first, long last) {
        try (ScratchStore scratch = new ScratchStore(store);
                SegmentedIdIndex index =
                        new SegmentedIdIndex(settings, scratch, archive, stateBefore(first, scratch))) {
            for (long number = first; number <= last; number++) {
                IdCheckpoint written = SegmentReplay.replay(archive, index, new SegmentReplay.Listener() {});
                if (wanted.remove(written.files().getLast())) {
                    scratch.publish(written.files().getLast());
                }
                replaceIfExcused(number, written, scratch);
                index.checkpointSaved(written);
            }
        } catch (DamagedFileException damage) {
            // A file that the replay leans on may be damaged unnoticed, and is then restored first. Any other damage
            // leaves the wanted files as they are, and the caller reports them.
            segments.stream()
                    .map(Segment::writeLocator)
                    .filter(file -> file.name().equals(damage.file()) && foundDamaged.add(file))
                    .forEach(wanted::add);
        }
    }

    private void replaceIfExcused(long number, IdCheckpoint replayed, FileStore scratch) {
        long place = number - state.borders().firstKept();
        if (place >= 0) {
            Segment segment = segments.get((int) place);
            FileRef lost = segment.writeLocator();
            if (isWanted(segment) && (segment.isMended() || segment.info().lastStampMs() >= uncheckedFromMs)) {
                Segment right = IndexState.decode(replayed.state(), scratch, archive)
                        .segments()
                        .getLast();
                replacements.put(lost, segment.replaceLocator(right));
            }
        }
    }

    private IndexState stateBefore(long number, FileStore scratch) {
        if (number == 0) {
            return IndexState.EMPTY;
        }
        IndexState now = IndexState.decode(state.write().state(), scratch, archive);
        long firstKept = now.borders().firstKept();
        List<Segment> earlier = now.segments().subList(0, (int) (number - firstKept));
        SegmentInfo next = now.segments().get(earlier.size()).info();
        long expired = earlier.stream()
                .filter(segment -> segment.info().lastStampMs() < next.firstStampMs() - ClickRules.HORIZON_MS)
                .count();
        return new IndexState(new IndexState.Borders(firstKept, firstKept + expired), next.firstPosition(), earlier);
    }
}
