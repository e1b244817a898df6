package clickledger.core.clicks.archive;

import clickledger.core.clicks.archive.ArchiveState.Day;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the lost manifests of days again from their archive files, which it finds by their names. One is kept only if it has the size
 * and checksum that the checkpoint names. Its calls block.
 */
public final class DayRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(DayRebuild.class);

    private final FileStore store;
    private final ArchiveFormat format;
    private final ArchiveState state;

    public DayRebuild(FileStore store, ArchiveFormat format, ArchiveState state) {
        this.store = store;
        this.format = format;
        this.state = state;
    }

    /** Gives the files that are still lost afterwards. */
    public List<FileRef> run(List<FileRef> lost) {
        List<FileRef> left = new ArrayList<>(lost);
        List<Day> days =
                state.days().stream().filter(day -> lost.contains(day.part())).toList();
        List<String> names = days.isEmpty() ? List.of() : store.list();
        for (Day day : days) {
            try {
                rebuild(day, mayBeNamedBy(state, day, names, store));
                left.remove(day.part());
            } catch (DamagedFileException damage) {
                LOG.warn("{} can't be made again: {}", day.part().name(), damage.getMessage());
            }
        }
        return left;
    }

    /**
     * Those of the names that are of the day's segments, or a recount's evidence from before the day that nothing else names.
     *
     * @param store has the other days' parts
     */
    public static List<String> mayBeNamedBy(ArchiveState state, Day day, List<String> names, FileStore store) {
        int place = state.days().indexOf(day);
        long firstSegment = place == 0 ? 0 : state.days().get(place - 1).endSegment();
        Set<String> evidence = new HashSet<>();
        List<String> ofSegments = new ArrayList<>();
        for (String name : names) {
            long segment = ArchiveNames.segmentOf(name).orElse(-1);
            if (segment >= firstSegment && segment < day.endSegment()) {
                ofSegments.add(name);
            } else if (segment < 0
                    && ArchiveNames.storerOf(name).isPresent()
                    && ArchiveNames.dayOfCarried(name).compareTo(day.part().name()) < 0) {
                evidence.add(name);
            }
        }
        if (ofSegments.isEmpty()) {
            return List.of();
        }
        for (FileRef listed : state.files()) {
            evidence.remove(listed.name());
            CheckpointPart.namedByIfSound(store, listed)
                    .ifPresent(named -> named.forEach(file -> evidence.remove(file.name())));
        }
        return Stream.concat(ofSegments.stream(), evidence.stream().sorted()).toList();
    }

    private void rebuild(Day day, List<String> names) {
        NavigableMap<Long, List<String>> bySegment = new TreeMap<>();
        List<String> evidence = new ArrayList<>();
        for (String name : names) {
            ArchiveNames.segmentOf(name)
                    .ifPresentOrElse(
                            segment -> bySegment
                                    .computeIfAbsent(segment, _ -> new ArrayList<>())
                                    .add(name),
                            () -> evidence.add(name));
        }
        if (bySegment.isEmpty() || bySegment.size() != day.endSegment() - bySegment.firstKey()) {
            throw new DamagedFileException(day.part().name(), "some of its archive files are missing too");
        }
        List<ArchivedSegment> lines =
                bySegment.entrySet().stream().map(this::describe).toList();
        // A seal's files are logged together, and in this order.
        evidence.sort(Comparator.comparing(ArchiveNames::dayOfCarried)
                .thenComparing(name -> !name.contains("_carried-"))
                .thenComparing(Comparator.naturalOrder()));
        List<FileRef> carried = evidence.stream().map(store::measure).toList();
        // Release 0.2.0 listed no digests.
        for (List<ArchivedSegment> segments : List.of(
                lines, lines.stream().map(ArchivedSegment::withoutDigest).toList())) {
            for (List<FileRef> own : stretchesOf(carried)) {
                if (Day.write(new MemoryFileStore(), day.period(), segments, own)
                        .equals(day)) {
                    var _ = Day.write(store, day.period(), segments, own);
                    return;
                }
            }
        }
        throw new DamagedFileException(day.part().name(), "the files that are here give another checksum");
    }

    /** The earliest or the latest may belong to another lost day. */
    private static List<List<FileRef>> stretchesOf(List<FileRef> files) {
        return IntStream.rangeClosed(0, files.size())
                .boxed()
                .flatMap(less -> Stream.of(files.subList(0, files.size() - less), files.subList(less, files.size())))
                .distinct()
                .toList();
    }

    private ArchivedSegment describe(Map.Entry<Long, List<String>> segment) {
        return format.describe(
                store, segment.getKey(), fileOf(segment.getValue(), false), fileOf(segment.getValue(), true));
    }

    private @Nullable FileRef fileOf(List<String> names, boolean ofVerdicts) {
        return names.stream()
                .filter(name -> name.startsWith(ArchiveNames.VERDICTS_PREFIX) == ofVerdicts)
                .findFirst()
                .map(store::measure)
                .orElse(null);
    }
}
