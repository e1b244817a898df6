package clickledger.cluster.aside;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.SmallFile;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Shows a checker who wrote a history that is set aside. It reads a copy, which no fault touches. */
public final class DroppedTerms {
    private DroppedTerms() {}

    public static long lastTerm(SimulatedDisk data, SetAside.Item item) {
        SimulatedDisk disk = data.copy();
        String folder = item.folder().substring(item.folder().indexOf(item.shard())) + "/";
        try {
            return disk.exists(folder + DropFolders.LOG)
                    ? new LogFolder(disk, folder + DropFolders.LOG).commands().lastTerm()
                    : SmallFile.read(
                                    disk,
                                    folder + DropFolders.RECORDS + "/0",
                                    DropFolders.FORMAT,
                                    DropFolders.Records.class)
                            .orElseThrow()
                            .lastTerm();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
