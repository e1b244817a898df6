package clickledger.cluster.host;

import clickledger.cluster.files.FileCheck;
import clickledger.core.io.FileRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The {@link ChecksummedFiles second checksums} of the stored checkpoint's files that this run has not written. A file is read,
 * once and in its turn, only when another replica has just written it and asks. It runs on the node's loop.
 */
final class SecondChecksums {
    static final CompletableFuture<OptionalLong> NONE = CompletableFuture.completedFuture(OptionalLong.empty());

    private final ReplicaRun run;
    private final HostServices services;
    private final Map<FileRef, CompletableFuture<OptionalLong>> known = new HashMap<>();
    private CompletableFuture<OptionalLong> reading = NONE;

    SecondChecksums(ReplicaRun run, HostServices services) {
        this.run = run;
        this.services = services;
    }

    /** Completes once the file has been read, with nothing if it is damaged. That is left to the scrubber. */
    CompletableFuture<OptionalLong> of(String name) {
        List<FileRef> listed = run.folder.listedFiles();
        return listed.stream()
                .filter(file -> file.name().equals(name))
                .findAny()
                .map(file -> known.computeIfAbsent(file, this::read))
                .orElse(NONE);
    }

    private CompletableFuture<OptionalLong> read(FileRef file) {
        FileCheck check = new FileCheck(
                services.loop(), run.folder, services.catchUpPace().until(run.ending::isDone));
        reading = reading.thenCompose(_ -> check.secondChecksum(file)).exceptionally(_ -> OptionalLong.empty());
        return reading;
    }
}
