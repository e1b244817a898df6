package clickledger.cluster.identity;

import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;

/**
 * Where a restore puts the files that earlier restores have left. It fills each shard's folder anew, and takes the sound ones from
 * there. So no foreign file stays, and nothing has to list a folder that may hold millions.
 */
public final class EarlierFolders {
    /** A regular expression. They lie as deep as the folder that they were, so that relative links still lead to their files. */
    public static final String NAME = "files\\.earlier\\d+";

    private EarlierFolders() {}

    /** A shard has one for each restore that was stopped since the last that filled it. */
    public static List<String> of(Disk data, ShardId shard) throws IOException {
        return data.list(shard.toString()).stream()
                .filter(name -> name.matches(NAME))
                .map(name -> shard + "/" + name)
                .toList();
    }

    static void setAside(Disk data, ShardId shard) throws IOException {
        String files = shard + "/files";
        if (data.exists(files)) {
            int number = 1;
            while (data.exists(files + ".earlier" + number)) {
                number++;
            }
            data.rename(files, files + ".earlier" + number);
        }
    }

    public static void delete(Disk data, ShardId shard) throws IOException {
        for (String folder : of(data, shard)) {
            data.delete(folder);
        }
    }
}
