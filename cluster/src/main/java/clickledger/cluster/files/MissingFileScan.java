package clickledger.cluster.files;

import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sees that all the files of a running replica are there. It asks only for their sizes, so it takes minutes where the {@link Scrubber}
 * takes months. It runs on the node's loop.
 */
final class MissingFileScan {
    private static final long PROBE_MS = 1000;
    private static final int PROBED_FILES = 8;

    private final RunScope run;
    private final FileSet files;
    private final RepairQueue repairs;
    private final Map<FileRef, FileRef> firstFiles = new HashMap<>();
    private int nextProbed;

    MissingFileScan(RunScope run, RepairQueue repairs) {
        this.run = run;
        this.repairs = repairs;
        files = run.files;
    }

    void start() {
        run.repeat(() ->
                scanUnverified().thenCompose(_ -> run.loop.after(PROBE_MS)).thenCompose(_ -> probe()));
    }

    private CompletableFuture<Done> scanUnverified() {
        return Steps.repeat(() -> files.nextUnverified().isPresent() && !run.hasEnded(), () -> {
            FileRef listed = files.nextUnverified().orElseThrow();
            return repairs.fetchAbsent(listed).thenRun(() -> {
                if (!run.hasEnded()) {
                    files.verified(listed);
                }
            });
        });
    }

    /** A cold disk may go while the node runs. The oldest day is the first to move there, and the others take turns, evenly spread. */
    private CompletableFuture<Void> probe() {
        List<FileRef> listed = files.folder().listedFiles();
        List<FileRef> chosen = new ArrayList<>();
        listed.stream()
                .filter(file ->
                        CheckpointPart.isPart(file) && !files.offloaded().covers(file))
                .findFirst()
                .ifPresent(chosen::add);
        int stride = Math.max(1, Math.ceilDiv(listed.size(), PROBED_FILES));
        for (int i = Math.floorMod(nextProbed++, stride); i < listed.size(); i += stride) {
            chosen.add(listed.get(i));
        }
        Set<NamedFile> probed = new LinkedHashSet<>();
        chosen.forEach(file -> probed.add(new NamedFile(file, file)));
        return run.forEach(chosen, file -> standIn(file).thenAccept(found -> probed.add(new NamedFile(found, file))))
                .thenCompose(_ -> run.loop.blocking(() -> files.folder()
                        .absentAmong(probed.stream().map(NamedFile::file).toList())))
                .thenAccept(absent -> {
                    if (!run.hasEnded()
                            && probed.stream()
                                    .anyMatch(named -> absent.contains(named.file())
                                            && files.wants(named)
                                            && files.firstMissingOf(named.listed())
                                                    .isEmpty())) {
                        files.markAllUnverified();
                    }
                });
    }

    /** A part itself never moves, so its first file stands for those that do. */
    private CompletableFuture<FileRef> standIn(FileRef listed) {
        FileRef known =
                CheckpointPart.isPart(listed) && !files.offloaded().covers(listed) ? firstFiles.get(listed) : listed;
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return run.namedBy(listed).thenApply(read -> {
            read.ifPresent(named -> firstFiles.put(listed, named.isEmpty() ? listed : named.getFirst()));
            return firstFiles.getOrDefault(listed, listed);
        });
    }
}
