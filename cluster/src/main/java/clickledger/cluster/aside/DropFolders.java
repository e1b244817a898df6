package clickledger.cluster.aside;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a node keeps the histories that its replicas have dropped: each in a numbered folder, which appears whole or not at
 * all. They lie within the shard's folder, which may be a file system of its own. Its calls wait for the disk, and are safe
 * for any thread.
 */
final class DropFolders {
    static final int FORMAT = 3;

    /** What a numbered folder may hold. All but the records have the names that they had in the shard's folder. */
    static final String RECORDS = "records";

    static final String LOG = "log";
    static final String CHECKPOINT = "checkpoint";
    static final String FILES = "files";
    static final String RESCUED = "rescued";

    /** An empty file that stands for the shard's own {@link #RESCUED}, which stays there while the node may go back to 0.3.0. */
    static final String RESCUED_IN_PLACE = "rescued-in-place";

    /** An empty file, which says that no record may name some of the files. */
    static final String UNLISTED = "unlisted";

    /** Release 0.3.0 takes a folder for a node's only if it knows all the names in it, and it knows these forms. */
    private static final String DROPPED = "/log.dropped";

    private static final String ASIDE = "/log.aside";
    private static final String LEAVING = DROPPED + "/leaving";
    private static final String DRAFT = ".draft";
    private static final String UNTIL = "-until-";
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})(?:" + UNTIL + "(\\d{1,18}))?");
    private static final int RECORDS_FILE_BYTES = 8 << 20;

    /** One file of a folder's {@link #RECORDS}, which are numbered from 0. */
    record Records(List<byte[]> records, long lastTerm) {}

    /**
     * A history's folder. Its id is the time at which it was dropped.
     *
     * @param keptUntilMs if it was sent again, the cluster time after which it is compared once more; or else 0
     */
    record Drop(ShardId shard, long id, boolean isSetAside, long keptUntilMs) {
        Drop(ShardId shard, long id, boolean isSetAside) {
            this(shard, id, isSetAside, 0);
        }

        boolean isResent() {
            return keptUntilMs != 0;
        }

        String path() {
            return shard + (isSetAside ? ASIDE : DROPPED) + "/" + id + (isResent() ? UNTIL + keptUntilMs : "");
        }
    }

    private final Disk disk;
    private final InstantSource clock;
    private final AtomicLong lastId = new AtomicLong();

    DropFolders(Disk disk, InstantSource clock) {
        this.disk = disk;
        this.clock = clock;
    }

    /** Before the replica starts: finishes what a crash cut short, and takes over what release 0.3.0 had rescued. */
    synchronized void recover(ShardId shard, boolean mayGoBack) throws IOException {
        list(shard).forEach(drop -> lastId.accumulateAndGet(drop.id(), Math::max));
        finishLeaving(shard);
        if (disk.exists(rescuedOf(shard))) {
            takeRescued(shard, mayGoBack);
        }
    }

    static String rescuedOf(ShardId shard) {
        return shard + "/" + RESCUED;
    }

    /** The history gets a new id, and so a new time to live, since 0.3.0 may have added to it since the last start. */
    private void takeRescued(ShardId shard, boolean mayGoBack) throws IOException {
        Optional<Drop> earlier =
                list(shard).stream().filter(this::standsForRescued).findFirst();
        String path = new Drop(shard, nextId(), earlier.filter(Drop::isSetAside).isPresent()).path();
        if (earlier.isPresent()) {
            disk.rename(earlier.get().path(), path);
        }
        if (mayGoBack) {
            disk.replace(path + "/" + RESCUED_IN_PLACE, new byte[0]);
        } else {
            disk.rename(rescuedOf(shard), path + "/" + RESCUED);
            disk.delete(path + "/" + RESCUED_IN_PLACE);
        }
    }

    private boolean standsForRescued(Drop drop) {
        return disk.exists(drop.path() + "/" + RESCUED_IN_PLACE);
    }

    /** It waits for a folder that is being filled, which would pass for a history with no rows. So a draft is left over, and goes. */
    synchronized List<Drop> list(ShardId shard) throws IOException {
        List<Drop> drops = new ArrayList<>();
        for (String folder : List.of(ASIDE, DROPPED)) {
            for (String name : disk.list(shard + folder)) {
                Matcher numbers = NAME.matcher(name);
                if (numbers.matches()) {
                    long untilMs = numbers.group(2) == null ? 0 : Long.parseLong(numbers.group(2));
                    drops.add(new Drop(shard, Long.parseLong(numbers.group(1)), folder.equals(ASIDE), untilMs));
                } else if (name.endsWith(DRAFT)) {
                    disk.delete(shard + folder + "/" + name);
                }
            }
        }
        return drops;
    }

    /** The replica may yet need what this copies. Only a file that can't be read is renamed. */
    synchronized void write(ShardId shard, ReplacedArchive archive, List<LogPayload> commands, long lastTerm)
            throws IOException {
        List<Source<byte[]>> records = new ArrayList<>();
        archive.records.forEach(record -> records.add(() -> record));
        commands.forEach(command -> records.add(command::load));
        String path = nextPath(shard);
        List<String> unreadable = new ArrayList<>();
        try {
            if (archive.hasUnlistedFiles()) {
                disk.replace(path + DRAFT + "/" + UNLISTED, new byte[0]);
            }
            for (String name : archive.files) {
                String file = "/" + FILES + "/" + name;
                try {
                    copy(shard + file, path + DRAFT + file);
                } catch (UnreadableException _) {
                    unreadable.add(file);
                }
            }
            for (int next = 0, file = 0; next < records.size(); file++) {
                List<byte[]> some = new ArrayList<>();
                for (long bytes = 0; next < records.size() && bytes < RECORDS_FILE_BYTES; next++) {
                    some.add(records.get(next).read());
                    bytes += some.getLast().length;
                }
                SmallFile.write(disk, path + DRAFT + "/" + RECORDS + "/" + file, FORMAT, new Records(some, lastTerm));
            }
            disk.rename(path + DRAFT, path);
        } finally {
            disk.delete(path + DRAFT);
        }
        for (String file : unreadable) {
            disk.rename(shard + file, path + file);
        }
    }

    synchronized void takeLog(ShardId shard, String path) throws IOException {
        disk.rename(path, nextPath(shard) + "/" + LOG);
    }

    /** Takes the replica's checkpoint and files, if it has a checkpoint. */
    synchronized void takeState(ShardId shard) throws IOException {
        finishLeaving(shard);
        if (disk.exists(shard + "/" + CHECKPOINT)) {
            disk.rename(shard + "/" + CHECKPOINT, shard + LEAVING + "/" + CHECKPOINT);
            finishLeaving(shard);
        }
    }

    synchronized Drop setAside(Drop drop) throws IOException {
        Drop aside = new Drop(drop.shard(), drop.id(), true);
        disk.rename(drop.path(), aside.path());
        return aside;
    }

    synchronized Drop keepUntil(Drop drop, long untilMs) throws IOException {
        Drop kept = new Drop(drop.shard(), drop.id(), false, untilMs);
        if (!kept.equals(drop)) {
            disk.rename(drop.path(), kept.path());
        }
        return kept;
    }

    /** It is renamed first, since a part of a history could seem to be one that the shard lacks. */
    synchronized void delete(Drop drop) throws IOException {
        String doomed = drop.shard() + DROPPED + "/" + drop.id() + DRAFT;
        if (standsForRescued(drop)) {
            disk.delete(rescuedOf(drop.shard()));
        }
        disk.rename(drop.path(), doomed);
        disk.delete(doomed);
        for (String folder : List.of(ASIDE, DROPPED)) {
            if (disk.list(drop.shard() + folder).isEmpty()) {
                disk.delete(drop.shard() + folder);
            }
        }
    }

    /** The files follow their checkpoint, unless a new replica has stored another since. */
    private void finishLeaving(ShardId shard) throws IOException {
        String leaving = shard + LEAVING;
        if (!disk.exists(leaving + "/" + CHECKPOINT)) {
            return;
        }
        if (!disk.exists(leaving + "/" + FILES)
                && !disk.exists(shard + "/" + CHECKPOINT)
                && disk.exists(shard + "/" + FILES)) {
            disk.rename(shard + "/" + FILES, leaving + "/" + FILES);
        }
        disk.rename(leaving, nextPath(shard));
    }

    private void copy(String from, String to) throws IOException {
        Optional<byte[]> content = disk.read(from);
        if (content.isPresent()) {
            disk.replace(to, content.get());
        }
    }

    private String nextPath(ShardId shard) {
        return new Drop(shard, nextId(), false).path();
    }

    private long nextId() {
        return lastId.accumulateAndGet(clock.millis(), (last, nowMs) -> Math.max(last + 1, nowMs));
    }
}
