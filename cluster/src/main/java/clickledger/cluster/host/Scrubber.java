package clickledger.cluster.host;

import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Elapsed;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all that the node's replicas store, slowly and for ever, and repairs what is damaged while the other copies
 * are still sound. Files that a reader has found damaged go first.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long REST_MS = 10_000;
    private static final int PASSES_PER_LOG_CHECK = 6;
    private static final long STEP_MS = 200;

    private final HostServices services;
    private final Collection<ReplicaKeeper> keepers;
    private final Pacer pacer;
    private final ArrayDeque<Check> pass = new ArrayDeque<>();
    private final Set<FileRef> stoppedFor = new HashSet<>();
    private long passes;
    private long nextPassMs = Elapsed.nowMs();

    private interface Check {
        void run() throws IOException;
    }

    Scrubber(HostServices services, Collection<ReplicaKeeper> keepers) {
        this.services = services;
        this.keepers = keepers;
        pacer = new Pacer(services.config().settings().get(Setting.SCRUB_RATE));
    }

    /** Works for a short while, or for one file. */
    void step() throws IOException {
        for (ReplicaRun run : runs()) {
            for (String name : List.copyOf(run.suspects)) {
                checkSuspect(run, name);
            }
        }
        if (pass.isEmpty() && Elapsed.nowMs() >= nextPassMs) {
            boolean withLogs = passes++ % PASSES_PER_LOG_CHECK == 0;
            runs().forEach(run -> plan(run, withLogs));
            pass.add(services.incidents()::scrubPassEnded);
        }
        long endMs = Elapsed.nowMs() + STEP_MS;
        while (!pass.isEmpty() && Elapsed.nowMs() < endMs) {
            nextPassMs = Elapsed.nowMs() + REST_MS;
            pass.removeFirst().run();
        }
    }

    private List<ReplicaRun> runs() {
        return keepers.stream()
                .flatMap(keeper -> Optional.ofNullable(keeper.run()).stream())
                .filter(run -> !run.ending.isDone())
                .toList();
    }

    private void plan(ReplicaRun run, boolean withLog) {
        IntConsumer pace = pacer.until(run.ending::isDone);
        if (withLog) {
            pass.add(() -> checkLogAndManifest(run, pace));
        }
        files(run).forEach(file -> pass.add(() -> checkFile(run, file, pace)));
    }

    private void checkFile(ReplicaRun run, FileRef file, IntConsumer pace) {
        if (!run.ending.isDone()
                && !run.folder.holdsIntact(file, pace)
                && needed(run).anyMatch(file::equals)) {
            repair(run, file);
        }
        namedBy(run, file).forEach(named -> pass.addFirst(() -> checkFile(run, named, pace)));
    }

    private void checkLogAndManifest(ReplicaRun run, IntConsumer pace) throws IOException {
        if (run.ending.isDone()) {
            return;
        }
        if (run.folder.restoreManifest()) {
            LOG.warn("{}: its checkpoint was damaged on disk, and has been written again", run.shard);
        }
        if (!run.folder.log().isSound(run.member.syncedIndex(), pace)) {
            run.failed(new IOException("a log segment is damaged"));
        }
    }

    private void checkSuspect(ReplicaRun run, String name) {
        Optional<FileRef> listed =
                needed(run).filter(file -> file.name().equals(name)).findFirst();
        if (listed.isEmpty()) {
            // No checkpoint names it yet, so replaying the log will write it again.
            run.failed(new DamagedFileException(name, "a reader found it so"));
            return;
        }
        if (!run.folder.holdsIntact(listed.get(), services.catchUpPace().until(run.ending::isDone))) {
            repair(run, listed.get());
        }
        if (!run.ending.isDone()) {
            run.files.forget(name);
            run.suspects.remove(name);
        }
    }

    /** A replica stops for a damaged file only if that may cure it. Otherwise it serves what it can. */
    private void repair(ReplicaRun run, FileRef file) {
        FileCopier copier = new FileCopier(
                services, run.shard, run.files, services.catchUpPace().until(run.ending::isDone));
        if (run.loop.offLoop(() -> copier.copyFromAny(file, 0))) {
            services.incidents().repaired(run.shard, file.name());
            LOG.warn("{}: {} was damaged, and has been copied again from another replica", run.shard, file.name());
            return;
        }
        Manifest own = run.folder.manifest();
        if (own == null || needed(run).noneMatch(file::equals)) {
            return;
        }
        // The first stop lets the replica try to rebuild the file from its others.
        if (stoppedFor.add(file) || copier.hasCheckpointWithout(List.of(file), own.index())) {
            run.failed(new DamagedFileException(file.name(), "no replica in reach has the same file"));
        } else {
            services.incidents().cannotRepair(run.shard, file.name());
            LOG.error("{}: {} is damaged, and no replica in reach can repair it yet", run.shard, file.name());
        }
    }

    /** The checkpoint's files, and those that its parts name. */
    private static Stream<FileRef> needed(ReplicaRun run) {
        return files(run).stream().flatMap(file -> Stream.concat(Stream.of(file), namedBy(run, file).stream()));
    }

    private static List<FileRef> namedBy(ReplicaRun run, FileRef file) {
        return run.ending.isDone()
                ? List.of()
                : CheckpointPart.namedByIfSound(run.files, file).orElse(List.of());
    }

    private static List<FileRef> files(ReplicaRun run) {
        Manifest manifest = run.folder.manifest();
        return manifest == null ? List.of() : manifest.files();
    }
}
