package clickledger.cluster.files;

import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.Disk;
import clickledger.core.io.FileRef;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that one replica wants, and the state of each. It outlives the replica's runs. Readers, the {@link Scrubber}, the
 * {@link MissingFileScan} and a start's {@link Preparation} all tell it what they find, and the node's status comes from it alone.
 *
 * <p>The stored checkpoint says which files are wanted, and their checksums. There may be millions, so a file is taken to be sound
 * unless something is noted here, and what is noted grows with the days and not with their files. It runs on the node's loop,
 * except where a method says otherwise.
 */
public final class FileSet {
    /** Further ones decide nothing more, and are met again. */
    static final int MAX_LOST = 1000;

    /**
     * What the node reports of it.
     *
     * @param lacking the names of the files that it can't get
     * @param isUnverified whether it has yet to see that all the others are there
     */
    public record Status(List<String> lacking, boolean isUnverified) {}

    private final ShardFolder folder;
    private final OffloadedFiles offloaded;
    private final OldFiles old;
    private final Set<String> suspects = ConcurrentHashMap.newKeySet();
    private final Set<String> wrong = ConcurrentHashMap.newKeySet();

    /** They failed a reading, and no replica could give them. */
    private final Set<NamedFile> lost = new LinkedHashSet<>();

    /** For each listed file that is absent or names absent ones, the first of those. No replica could give it. */
    private final Map<FileRef, FileRef> firstMissing = new LinkedHashMap<>();

    /** Files of the checkpoint's list. A part stands for the files that it names too. */
    private final SequencedSet<FileRef> unverified = new LinkedHashSet<>();

    private final Set<FileRef> restartedFor = new HashSet<>();

    /** Files that the log names, but no checkpoint yet. */
    private List<String> overdue = List.of();

    private volatile Status status = new Status(List.of(), false);
    private volatile List<NamedFile> lostAtStart = List.of();
    private StartProgress progress = new StartProgress();

    final Distrust distrust = new Distrust();
    final FileLeases leases;

    public FileSet(ShardFolder folder, @Nullable OffloadTier tier) {
        this.folder = folder;
        offloaded = new OffloadedFiles(folder, tier);
        old = new OldFiles(folder);
        leases = new FileLeases(folder);
    }

    public OffloadedFiles offloaded() {
        return offloaded;
    }

    public OldFiles old() {
        return old;
    }

    /** It reads offloaded files too. It waits for the disk. */
    public Disk.Store openStore() {
        offloaded.forgetFound();
        return new TieredStore(folder.shard(), folder.openStore(), offloaded, old);
    }

    public ShardFolder folder() {
        return folder;
    }

    /** A stopped replica's is as its last start or run left it. For any thread. */
    public Status status() {
        return status;
    }

    /** Says that a reader has found the file damaged. For any thread. */
    public void suspect(String name) {
        suspects.add(name);
    }

    /** Says that the file differs from a majority's, though it passes every check. Only the copy of a checkpoint replaces it. */
    public void markWrong(String name) {
        wrong.add(name);
    }

    /** Whether the last start went on without the file. For any thread. */
    public boolean wasLostAtStart(String name) {
        return lostAtStart.stream().anyMatch(lost -> lost.file().name().equals(name));
    }

    /** Takes the files that the running replica has long tried to fetch. */
    public void setOverdue(List<String> names) {
        if (!names.equals(overdue)) {
            overdue = names;
            publish();
        }
    }

    boolean wants(NamedFile named) {
        return folder.listedFiles().contains(named.listed()) && !isElsewhere(named);
    }

    /** Whether its absence is no damage, since it is in the buckets or has yet to be copied. For any thread. */
    boolean isElsewhere(NamedFile named) {
        return offloaded.contains(named) || old.contains(named);
    }

    /** The same for all that a part names. */
    boolean areElsewhere(FileRef listed) {
        return offloaded.covers(listed) || old.covers(listed);
    }

    List<String> suspects() {
        return List.copyOf(suspects);
    }

    boolean isSuspect(FileRef file) {
        return suspects.contains(file.name());
    }

    void clearSuspicion(String name) {
        suspects.remove(name);
    }

    boolean isWrong(FileRef file) {
        return wrong.contains(file.name());
    }

    void replacedWrong(FileRef file) {
        wrong.remove(file.name());
    }

    /** Another replica's checkpoint has taken the place of its own, and nothing is known against that one's files. */
    public void replacedAll() {
        suspects.clear();
        wrong.clear();
    }

    List<NamedFile> lost() {
        return List.copyOf(lost);
    }

    void markLost(NamedFile named) {
        publishIf(lost.size() < MAX_LOST && lost.add(named));
    }

    /** The file is sound, or no longer wanted. Says whether it was lost. */
    boolean clearLost(NamedFile named) {
        return publishIf(lost.remove(named));
    }

    /** The listed files that are absent, or name absent ones. */
    List<FileRef> incomplete() {
        return List.copyOf(firstMissing.keySet());
    }

    Optional<FileRef> firstMissingOf(FileRef listed) {
        return Optional.ofNullable(firstMissing.get(listed));
    }

    /** Takes all that are absent of a listed file and those that it names. Says whether any was before. */
    boolean setMissing(FileRef listed, List<FileRef> absent) {
        FileRef before = absent.isEmpty() ? firstMissing.remove(listed) : firstMissing.put(listed, absent.getFirst());
        publishIf(!Objects.equals(before, firstMissing.get(listed)));
        return before != null;
    }

    Optional<FileRef> nextUnverified() {
        return unverified.stream().findFirst();
    }

    void verified(FileRef listed) {
        if (unverified.remove(listed) && unverified.isEmpty()) {
            publish();
        }
    }

    void markUnverified(FileRef listed) {
        publishIf(unverified.add(listed));
    }

    /** Whatever took one file away may have taken others. */
    void markAllUnverified() {
        unverified.addAll(folder.listedFiles());
        publish();
    }

    /** A restart may rebuild a file from the others. Says whether that is yet to be tried for this one, and notes the try. */
    boolean takeRestartFor(NamedFile named) {
        return lostAtStart.size() < MAX_LOST && !lostAtStart.contains(named) && restartedFor.add(named.file());
    }

    StartProgress progress() {
        return progress;
    }

    /** A start knows better than the last run. */
    void started(List<NamedFile> unobtained, List<FileRef> unseen) {
        progress = new StartProgress();
        lostAtStart = List.copyOf(unobtained);
        overdue = List.of();
        firstMissing.clear();
        lost.clear();
        unobtained.stream().limit(MAX_LOST).forEach(lost::add);
        unverified.clear();
        unverified.addAll(unseen);
        publish();
    }

    private boolean publishIf(boolean changed) {
        if (changed) {
            publish();
        }
        return changed;
    }

    private void publish() {
        Stream<String> names = Stream.concat(lost.stream().map(NamedFile::file), firstMissing.values().stream())
                .map(FileRef::name);
        status = new Status(Stream.concat(names, overdue.stream()).distinct().toList(), !unverified.isEmpty());
    }
}
