package clickledger.cluster.host;

import clickledger.cluster.host.HostReport.Mended;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's mends, by shard and kind. They are kept on disk, since a fault and a restart often come together. Safe for any thread. */
final class MendHistory {
    /** The kinds of mend that show lost history. */
    static final String FORKED_HISTORY = "forked_history";

    static final String LOST_DISKS = "lost_disks";

    private static final Logger LOG = LoggerFactory.getLogger(MendHistory.class);
    private static final String FILE = "mends";
    private static final int FORMAT = 1;
    private static final int MAX_DETAIL_CHARS = 500;

    /** A replay meets again what was applied since the last checkpoint, which is at most about this old. */
    private static final long REPLAY_MS = 600_000;

    private record Saved(List<Mended> mends) {}

    private final Machine machine;
    private final List<Mended> mends = new ArrayList<>();

    /** Confined to the node's loop. */
    private boolean saving;

    MendHistory(Machine machine) {
        this.machine = machine;
        try {
            SmallFile.readUnlessDamaged(machine.data(), FILE, FORMAT, Saved.class)
                    .ifPresent(saved -> mends.addAll(saved.mends()));
        } catch (IOException e) {
            LOG.warn("cannot read the list of earlier mends: {}", e.toString());
        }
    }

    void add(ShardId shard, Derived kind, String detail) {
        add(shard, kind.label(), detail);
    }

    synchronized void add(ShardId shard, String kind, String detail) {
        String shown = detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS));
        Mended earlier = mends.stream()
                .filter(mend -> mend.shard().equals(shard) && mend.kind().equals(kind))
                .findAny()
                .orElse(new Mended(shard, kind, 0, 0, ""));
        long nowMs = machine.wallClock().millis();
        if (earlier.lastDetail().equals(shown) && nowMs - earlier.lastAtMs() < REPLAY_MS) {
            return;
        }
        LOG.warn("{} mends its {}: {}", shard, kind, detail);
        mends.remove(earlier);
        mends.add(new Mended(shard, kind, earlier.count() + 1, nowMs, shown));
        machine.loop().execute(this::save);
    }

    synchronized List<Mended> all() {
        return List.copyOf(mends);
    }

    /** When a mend last showed that a shard had lost history, or 0. */
    synchronized long historyLostAtMs() {
        return mends.stream()
                .filter(mend ->
                        mend.kind().equals(FORKED_HISTORY) || mend.kind().equals(LOST_DISKS))
                .mapToLong(Mended::lastAtMs)
                .max()
                .orElse(0);
    }

    private void save() {
        if (saving) {
            return;
        }
        saving = true;
        List<Mended> saved = all();
        Futures.whenDone(
                machine.loop().blocking(() -> {
                    SmallFile.write(machine.data(), FILE, FORMAT, new Saved(saved));
                    return Done.DONE;
                }),
                (_, failure) -> {
                    saving = false;
                    if (failure != null) {
                        LOG.warn("cannot save the list of mends: {}", failure.toString());
                    }
                    if (!saved.equals(all())) {
                        save();
                    }
                });
    }
}
