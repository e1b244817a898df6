package clickledger.cluster.identity;

import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Shows a checker what a node has stored beside its configuration. It reads a copy, which no fault touches. */
public final class IdentityFiles {
    public static final String FIRST_DISKS = "first.disks";

    private IdentityFiles() {}

    public static Function<MarkFile.Key, Mark> marks(SimulatedDisk config, String file) {
        try (MarkFile marks = new MarkFile(config.copy(), file)) {
            return marks::get;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Optional<FirstDisks> firstDisks(SimulatedDisk config) {
        return Optional.ofNullable(config.peek(FIRST_DISKS)).map(IdentityFiles::firstDisks);
    }

    public static FirstDisks firstDisks(byte[] file) {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
        try {
            disk.replace(FIRST_DISKS, file);
            return FirstDisks.read(disk).orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
