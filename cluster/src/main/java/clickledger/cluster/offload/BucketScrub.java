package clickledger.cluster.offload;

import clickledger.cluster.files.offload.OffloadStores;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.ShardId;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads both copies of every offloaded file, and replaces a bad one by the other, or by a replica's if one is left. So it also fills
 * a new bucket. It goes by the checkpoints, and takes a listing only for a hint. For one thread, and its calls block.
 */
final class BucketScrub {
    static final long FILL_STEP_BYTES = 1L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(BucketScrub.class);
    private static final int SPOTS_A_DAY = 4;

    /** A day's, at one a minute. */
    private static final int CHECKS_A_ROUND = 1440;

    private static final long REST_MS = Duration.ofDays(30).toMillis();

    /** What a file counts for at least, since it costs requests. */
    private static final long LEAST_BYTES = 256 << 10;

    private record Listed(ShardId shard, FileRef file) {}

    private final ReplicaFiles replicas;
    private final OffloadStores stores;
    private long readBytes;
    private long retries;

    /** The days and runs that {@link #sampledCover} covers. Checkpoints are too large to be read for every spot check. */
    private List<Listed> sampled = List.of();

    private Offloaded sampledCover = Offloaded.NONE;

    /** The place in {@link #sampled} that was checked last. */
    private int turn = -1;

    BucketScrub(ReplicaFiles replicas, OffloadStores stores) {
        this.replicas = replicas;
        this.stores = stores;
    }

    long readBytes() {
        return readBytes;
    }

    /** It tries the lost files again, and then reads whole days or runs until it has passed {@code bytes}. */
    Offloaded goOn(Offloaded state, long nowMs, long bytes) throws IOException {
        Offloaded.Scrub at = state.scrub();
        Set<Offloaded.LostFile> lost = retry(stillNeeded(at.lost()));
        // Nothing else would tell of the files that the list had no room for.
        Offloaded from = at.mayOmitLost() && lost.size() < Offloaded.Scrub.MAX_LOST
                ? state.refilling(state.marks().getLast().store())
                : state;
        return from.with(from.stores(), pass(from, lost, nowMs, bytes));
    }

    /**
     * Looks in both buckets for the next few days and runs, so that {@link #CHECKS_A_ROUND} calls come round to all. It also asks for
     * some of the oldest files, which a rule for expiry takes first. A bucket that lacks one has probably lost more, so it is filled again.
     */
    Offloaded spotCheck(Offloaded state, RandomGenerator random) throws IOException {
        Offloaded cover = Offloaded.NONE.atLeast(state);
        if (!cover.equals(sampledCover)) {
            sampled = List.copyOf(all(state).values());
            sampledCover = cover;
        }
        if (sampled.isEmpty()) {
            return state;
        }
        if (turn < 0) {
            // Leaders that each last only a while would otherwise all check the same.
            turn = random.nextInt(sampled.size());
        }
        Listed oldest = sampled.getFirst();
        Optional<String> lacking = firstLacking(state, oldest, someOf(filesOf(oldest), random));
        for (int due = Math.ceilDiv(sampled.size(), CHECKS_A_ROUND); due > 0 && lacking.isEmpty(); due--) {
            turn = (turn + 1) % sampled.size();
            Listed next = sampled.get(turn);
            List<FileRef> files = filesOf(next);
            List<FileRef> asked = new ArrayList<>(someOf(files, random));
            if (CheckpointPart.isPart(next.file())) {
                asked.addAll(stores.unlisted(files));
            }
            lacking = firstLacking(state, next, asked);
        }
        return lacking.map(state::refilling).orElse(state);
    }

    /** The address of a bucket that denies one of the files, unless that is known to be lost in both. */
    private Optional<String> firstLacking(Offloaded state, Listed listed, List<FileRef> files) throws IOException {
        for (FileRef file : files) {
            List<String> lacking = stores.lacking(listed.shard(), file);
            boolean isKnown = lacking.size() == stores.each().size()
                    && (state.scrub().mayOmitLost() || state.isLost(file) || state.isLost(listed.file()));
            if (!lacking.isEmpty() && !isKnown) {
                LOG.warn("{} has lost {}, so all its files are checked", lacking.getFirst(), file.name());
                return Optional.of(lacking.getFirst());
            }
        }
        return Optional.empty();
    }

    private List<FileRef> filesOf(Listed listed) throws IOException {
        try {
            return CheckpointPart.isPart(listed.file())
                    ? replicas.namedBy(listed.shard(), listed.file())
                    : List.of(listed.file());
        } catch (FileNotFoundException _) {
            return List.of();
        }
    }

    private static List<FileRef> someOf(List<FileRef> files, RandomGenerator random) {
        List<FileRef> shuffled = new ArrayList<>(files);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(files.size(), SPOTS_A_DAY));
    }

    private Offloaded.Scrub pass(Offloaded state, Set<Offloaded.LostFile> lost, long nowMs, long bytes)
            throws IOException {
        Offloaded.Scrub at = state.scrub();
        if (at.endedAtMs() != 0 && nowMs - at.endedAtMs() < REST_MS) {
            return new Offloaded.Scrub(at.stores(), "", at.endedAtMs(), List.copyOf(lost));
        }
        long endBytes = readBytes + bytes;
        for (Map.Entry<String, Listed> next :
                all(state).tailMap(at.after(), false).entrySet()) {
            lostOf(next.getValue().shard(), next.getValue().file()).stream()
                    .takeWhile(_ -> lost.size() < Offloaded.Scrub.MAX_LOST)
                    .forEach(lost::add);
            if (readBytes >= endBytes) {
                return new Offloaded.Scrub(at.stores(), next.getKey(), 0, List.copyOf(lost));
            }
        }
        return new Offloaded.Scrub(at.stores(), "", nowMs, List.copyOf(lost));
    }

    /**
     * A replica with an old disk reports runs that were merged into others before those were offloaded. A child drops the parts that it
     * has inherited.
     */
    private List<Offloaded.LostFile> stillNeeded(List<Offloaded.LostFile> reported) throws IOException {
        Predicate<Offloaded.LostFile> isListed =
                lost -> lost.shard().kind() == ShardId.Kind.LEDGER || CheckpointPart.isPart(lost.file());
        List<Offloaded.LostFile> needed = new ArrayList<>(reported);
        for (ShardId shard : reported.stream()
                .filter(isListed)
                .map(Offloaded.LostFile::shard)
                .distinct()
                .toList()) {
            List<FileRef> listed = replicas.checkpoint(shard).files();
            needed.removeIf(isListed.and(lost -> lost.shard().equals(shard) && !listed.contains(lost.file())));
        }
        return needed;
    }

    /** Gives those that are still lost. A long list's entries take turns, and so do the days that must be read whole. */
    private Set<Offloaded.LostFile> retry(List<Offloaded.LostFile> earlier) throws IOException {
        Set<Offloaded.LostFile> lost = new LinkedHashSet<>(earlier);
        for (int left = Math.min(earlier.size(), Offloaded.Scrub.MAX_LOST); left > 0; left--) {
            Offloaded.LostFile next = earlier.get(Math.floorMod(retries++, earlier.size()));
            List<Offloaded.LostFile> found = lostOf(next.shard(), next.file());
            List<Offloaded.LostFile> entries = next.entriesFor(found);
            if (!entries.contains(next)) {
                lost.remove(next);
            }
            lost.addAll(entries);
            if (!entries.equals(found)) {
                break;
            }
        }
        return lost;
    }

    /** It mends what it can of a file and those that it names. A part that no replica gives is lost, so that its files are read once it is back. */
    private List<Offloaded.LostFile> lostOf(ShardId shard, FileRef file) throws IOException {
        List<FileRef> files;
        try {
            files = replicas.withNamed(shard, file);
        } catch (FileNotFoundException _) {
            countReadOf(file);
            return List.of(new Offloaded.LostFile(shard, file));
        }
        List<Offloaded.LostFile> lost = new ArrayList<>();
        for (FileRef each : files) {
            countReadOf(each);
            if (!stores.mend(shard, each) && !replicas.upload(shard, each)) {
                lost.add(new Offloaded.LostFile(shard, each));
            }
        }
        return lost;
    }

    private void countReadOf(FileRef file) {
        readBytes += stores.each().size() * Math.max(file.sizeBytes(), LEAST_BYTES);
    }

    private NavigableMap<String, Listed> all(Offloaded state) throws IOException {
        NavigableMap<String, Listed> all = new TreeMap<>();
        BiConsumer<ShardId, FileRef> add = (shard, file) -> all.put(shard + "/" + file.name(), new Listed(shard, file));
        if (state.throughPeriod() >= 0) {
            replicas.daysThrough(state.throughPeriod())
                    .forEach((shard, days) -> days.forEach(day -> add.accept(shard, day.part())));
        }
        for (int index = 0; index < state.throughPublishes().size(); index++) {
            ShardId ledger = ShardId.ledger(index);
            replicas.checkpoint(ledger).files().stream()
                    .filter(file -> state.covers(ledger, file))
                    .forEach(file -> add.accept(ledger, file));
        }
        return all;
    }
}
