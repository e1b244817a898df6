package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says on disk whose files a child has copied. Until its fence a child may get another parent, or none, and two parents give one name
 * to different files. The mark is an empty file, so that it can't be damaged. Its calls wait for the disk.
 */
record ParentMark(ShardFolder folder) {
    private static final String FENCED = ".fenced";

    /**
     * Makes that shard the parent, and says whether it had to delete another's files. Once a parent has fenced, only a late request can
     * name another, and the child's opening may rest on those files.
     */
    boolean set(@Nullable ShardId parent, boolean hasFenced, Disk.Store store) throws IOException {
        Disk disk = folder.disk();
        List<String> others = disk.list(path()).stream()
                .filter(mark -> !mark.equals(String.valueOf(parent)) && !mark.startsWith(parent + "."))
                .toList();
        if (!others.isEmpty()) {
            if (folder.checkpoint() != null
                    || (!hasFenced && others.stream().anyMatch(mark -> mark.endsWith(FENCED)))) {
                throw new Refusal(Refusal.Code.CONFLICT, folder.shard() + " is taking over its click ids");
            }
            store.list().forEach(store::delete);
            new ColdProgress(disk, folder.shard()).delete();
            disk.delete(path());
        }
        String mark = path() + "/" + parent + (hasFenced ? FENCED : "");
        if (parent != null && !disk.exists(mark)) {
            disk.replace(mark, new byte[0]);
        }
        return !others.isEmpty();
    }

    boolean wasSetBeforeFence(ShardId parent) {
        return folder.disk().exists(path() + "/" + parent);
    }

    String path() {
        return folder.shard() + "/parent";
    }
}
