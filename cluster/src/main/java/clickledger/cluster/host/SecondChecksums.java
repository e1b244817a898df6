package clickledger.cluster.host;

import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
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
    private final ReplicaRun run;
    private final HostServices services;
    private final Map<FileRef, OptionalLong> known = new HashMap<>();
    private CompletableFuture<Done> reading = Steps.done();

    SecondChecksums(ReplicaRun run, HostServices services) {
        this.run = run;
        this.services = services;
    }

    /** Nothing until the file has been read, nor if it is damaged. That is left to the scrubber. */
    OptionalLong of(String name) {
        List<FileRef> listed = run.folder.listedFiles();
        return listed.stream()
                .filter(file -> file.name().equals(name))
                .findAny()
                .map(this::of)
                .orElse(OptionalLong.empty());
    }

    private OptionalLong of(FileRef file) {
        OptionalLong checksum = known.putIfAbsent(file, OptionalLong.empty());
        if (checksum != null) {
            return checksum;
        }
        FileCheck check = new FileCheck(
                services.loop(), run.folder, services.catchUpPace().until(run.ending::isDone));
        reading = reading.thenCompose(_ -> check.secondChecksum(file)).handle((read, failure) -> {
            known.put(file, failure == null ? read : OptionalLong.empty());
            return Done.DONE;
        });
        return OptionalLong.empty();
    }
}
