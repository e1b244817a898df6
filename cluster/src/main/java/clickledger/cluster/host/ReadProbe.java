package clickledger.cluster.host;

import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.StallTimer;
import clickledger.core.replica.Done;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a small read of the data disk, past the cache. A follower reads little else, so it could not tell otherwise that it would
 * make a poor leader. It runs on the node's loop.
 */
final class ReadProbe {
    private static final Logger LOG = LoggerFactory.getLogger(ReadProbe.class);
    private static final long SLOW_MS = 200;

    /** The slow reads must outnumber the quick ones by so many, and later the quick ones the slow. */
    private static final int EVIDENCE = 10;

    private final Machine machine;
    private final StallTimer headway = new StallTimer(RaftHost.CHECK_MS);
    private long begun;
    private long ended;
    private int slowReads;
    private boolean slow;

    ReadProbe(Machine machine) {
        this.machine = machine;
    }

    CompletableFuture<?> read() {
        begun++;
        long begunMs = machine.loop().elapsedMs();
        return machine.loop().blocking(this::readLabel).whenComplete((_, _) -> {
            ended++;
            slowReads = Math.clamp(slowReads + (machine.loop().elapsedMs() - begunMs >= SLOW_MS ? 1 : -1), 0, EVIDENCE);
            if (slowReads == (slow ? 0 : EVIDENCE)) {
                slow = !slow;
                if (slow) {
                    LOG.warn("reads of the data disk take over {} ms, so quicker nodes are to lead", SLOW_MS);
                } else {
                    LOG.info("reads of the data disk are quick again");
                }
            }
        });
    }

    boolean isSlow() {
        return slow;
    }

    void check() {
        headway.look(ended, begun);
    }

    long stalledMs() {
        return headway.stalledMs();
    }

    private Done readLabel() {
        try {
            machine.data().readUncached(DiskLabel.FILE, 0, Disk.SECTOR_BYTES);
        } catch (IOException _) {
            // Only the time counts here. Whoever needs a file deals with its errors.
        }
        return Done.DONE;
    }
}
