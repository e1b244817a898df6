package clickledger.cluster.files;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The old files that a new replica has started without, and that its {@link OldFileCopy} has yet to bring. Their absence is no damage.
 * A reader that meets one has it fetched ahead of the others. Safe for any thread.
 */
public final class OldFiles {
    private static final int MAX_WANTED = 16;

    /** Of the threads that other reads need. */
    private static final int MAX_WAITING = 2;

    private final ShardFolder folder;
    private final Map<NamedFile, CompletableFuture<Done>> wanted = new LinkedHashMap<>();
    private final Semaphore waiting = new Semaphore(MAX_WAITING);

    /** Files of the checkpoint's list, in its order. A part is here, and stands for the files that it names. Replaced, never changed. */
    private volatile SequencedSet<FileRef> awaited = new LinkedHashSet<>();

    private volatile long leftBytes;
    private volatile boolean isPreparing;
    private volatile Runnable onWanted = () -> {};

    OldFiles(ShardFolder folder) {
        this.folder = folder;
    }

    /** As last counted. */
    public long leftBytes() {
        return leftBytes;
    }

    /** Whether it is one of them, and has not come. It waits for the disk. */
    public boolean lacks(String name) {
        return find(name).isPresent();
    }

    /**
     * Returns once the file has come, or if it is not one of them.
     *
     * @param patienceMs 0 on a thread that must not wait
     * @throws Refusal {@code OVERLOADED} otherwise. The fetch goes on, so a repeat of the read gets further
     */
    public void require(String name, long patienceMs) {
        NamedFile named = find(name).orElse(null);
        if (named == null) {
            return;
        }
        CompletableFuture<Done> tried = want(named);
        onWanted.run();
        if (patienceMs > 0 && waiting.tryAcquire()) {
            try {
                var _ = tried.copy()
                        .completeOnTimeout(Done.DONE, patienceMs, TimeUnit.MILLISECONDS)
                        .join();
            } finally {
                waiting.release();
            }
        }
        if (!isHere(name)) {
            throw new Refusal(Refusal.Code.OVERLOADED, name + " is still being copied from another replica");
        }
    }

    boolean isEmpty() {
        return awaited.isEmpty();
    }

    boolean covers(FileRef listed) {
        return awaited.contains(listed);
    }

    boolean contains(NamedFile named) {
        return covers(named.listed()) && !CheckpointPart.isPart(named.file());
    }

    List<FileRef> listed() {
        return List.copyOf(awaited);
    }

    /** Nothing fetches them during a start, so whatever it rebuilds or compares must take them for missing. */
    void preparing() {
        isPreparing = true;
    }

    /** On the node's loop, as are the following. */
    void started(Collection<FileRef> listed) {
        awaited = new LinkedHashSet<>(listed);
        isPreparing = false;
    }

    void remove(Collection<FileRef> listed) {
        SequencedSet<FileRef> rest = new LinkedHashSet<>(awaited);
        listed.forEach(rest::remove);
        awaited = rest;
    }

    void setLeftBytes(long bytes) {
        leftBytes = Math.max(0, bytes);
    }

    void onWanted(Runnable listener) {
        onWanted = listener;
    }

    /** They outlive the run, since a reader on its loop may have ended it. */
    synchronized List<NamedFile> wanted() {
        return List.copyOf(wanted.keySet());
    }

    synchronized void tried(NamedFile named) {
        CompletableFuture<Done> readers = wanted.remove(named);
        if (readers != null) {
            readers.complete(Done.DONE);
        }
    }

    private synchronized CompletableFuture<Done> want(NamedFile named) {
        return wanted.size() < MAX_WANTED
                ? wanted.computeIfAbsent(named, _ -> new CompletableFuture<>())
                : wanted.getOrDefault(named, CompletableFuture.completedFuture(Done.DONE));
    }

    private Optional<NamedFile> find(String name) {
        return isEmpty() || isPreparing || isHere(name)
                ? Optional.empty()
                : NamedFile.find(folder::namedByIfSound, listed(), name).filter(this::contains);
    }

    private boolean isHere(String name) {
        return folder.disk().exists(folder.pathOf(name));
    }
}
