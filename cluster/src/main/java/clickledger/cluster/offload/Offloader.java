package clickledger.cluster.offload;

import clickledger.cluster.backup.ShardsBackupSource;
import clickledger.cluster.files.offload.OffloadStore;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.shard.LedgerFiles;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.store.RunNames;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetNextSeal;
import clickledger.core.time.GetClusterTime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.random.RandomGenerator;

/**
 * Copies old files from the replicas into both buckets, and then logs that they are {@link Offloaded}. Each step is safe at any later
 * time, and beside any other offloader. For one thread, and its calls block. {@code docs/internals/offloading.md} has the rules.
 */
public final class Offloader {
    /** Lookups and verdicts reach 62 days back, and their files span a day. */
    private static final int DAYS_KEPT = 64;

    private static final int RUNS_A_STEP = 16;

    /** Asks the control shard's leader, and waits. */
    public interface Control {
        <R> R ask(Request<R> request);
    }

    private final ShardsBackupSource cluster;
    private final Control control;
    private final OffloadStores stores;
    private final long hotMs;
    private final LedgerLimits limits;
    private final long nonce;
    private final ReplicaFiles replicas;
    private final BucketScrub scrub;
    private final RandomGenerator random;
    private boolean seenApart;
    private long marksMade;

    /** A ledger's checkpoints are large, so once they have no run that is due, they are left alone until the next day is. */
    private int noRunsThrough = -1;

    /** The {@code nonce} is a random number. */
    public Offloader(
            ShardsBackupSource cluster,
            Control control,
            OffloadStores stores,
            Duration hot,
            LedgerLimits limits,
            long nonce) {
        this.cluster = cluster;
        this.control = control;
        this.stores = stores;
        this.limits = limits;
        this.nonce = nonce;
        random = new SplittableRandom(nonce);
        hotMs = hot.toMillis();
        replicas = new ReplicaFiles(cluster, stores);
        scrub = new BucketScrub(replicas, stores);
    }

    /**
     * Takes one step: it fills a bucket that is new, or offloads a day, or else some runs of each ledger shard. It says no if there was
     * nothing to do.
     */
    public boolean advance() throws IOException {
        Offloaded state = control.ask(new Offloaded.Read());
        if (meetsNewStore(state)) {
            return true;
        }
        if (!state.stores().containsAll(stores.addresses())) {
            return change(control, state, fill(state));
        }
        int due = Math.min(
                        cluster.spec().calendar().firstUncutPeriod(nowMs() - hotMs),
                        control.ask(new GetNextSeal()).period() - DAYS_KEPT)
                - 1;
        if (due < cluster.spec().firstPeriod() || (due == noRunsThrough && due <= state.throughPeriod())) {
            return false;
        }
        return change(control, state, due > state.throughPeriod() ? offloadDay(state, due) : offloadRuns(state, due));
    }

    /** Goes on with the cluster's scrub for about so many bytes, and gives how many it read. */
    public long scrub(long bytes) throws IOException {
        Offloaded state = control.ask(new Offloaded.Read());
        long before = scrub.readBytes();
        if (state.scrub().stores().equals(stores.addresses())) {
            change(control, state, scrub.goOn(state, nowMs(), bytes));
        }
        return scrub.readBytes() - before;
    }

    /** See {@link BucketScrub#spotCheck}. It leaves buckets alone that are being filled. */
    public void spotCheck() throws IOException {
        Offloaded state = control.ask(new Offloaded.Read());
        if (state.stores().containsAll(stores.addresses())
                && state.scrub().stores().equals(stores.addresses())) {
            change(control, state, scrub.spotCheck(state, random));
        }
    }

    /** Has the scrub take these files up at once, which also asks the replicas for them. For any node. */
    public static void reportLost(Control control, List<Offloaded.LostFile> files) {
        Offloaded state = control.ask(new Offloaded.Read());
        change(control, state, state.withLost(files));
    }

    /** A mark alone proves nothing: another cluster that shares an emptied bucket marks it, and fills in only its own files. */
    private boolean meetsNewStore(Offloaded state) throws IOException {
        if (!seenApart) {
            stores.each().getFirst().requireApartFrom(stores.each().getLast(), nonce);
            seenApart = true;
        }
        List<Offloaded.Mark> marks = new ArrayList<>();
        for (OffloadStore store : stores.each()) {
            Optional<Offloaded.Mark> found = store.readMark();
            marks.add(found.isPresent() ? found.get() : store.mark(new UUID(nonce, marksMade++).toString()));
        }
        if (state.marks().containsAll(marks) && state.scrub().stores().equals(stores.addresses())) {
            return false;
        }
        return change(control, state, state.meeting(marks));
    }

    /** A file that is lost for good must not stop all offloading, but two wrong URLs must. */
    private Offloaded fill(Offloaded state) throws IOException {
        Offloaded.Scrub next =
                scrub.goOn(state, nowMs(), BucketScrub.FILL_STEP_BYTES).scrub();
        if (!next.lost().isEmpty() && Collections.disjoint(state.stores(), stores.addresses())) {
            throw new IOException(
                    "neither bucket has " + next.lost().getFirst().file().name()
                            + (state.stores().isEmpty()
                                    ? ""
                                    : ", which was offloaded to " + String.join(" and ", state.stores())
                                            + "; change one URL at a time"));
        }
        return state.with(next.endedAtMs() == 0 ? state.stores() : stores.addresses(), next);
    }

    /** Days without files go with the one before. */
    private Offloaded offloadDay(Offloaded state, int due) throws IOException {
        Map<ShardId, List<ArchiveState.Day>> days = replicas.daysThrough(due);
        int[] periods = days.values().stream()
                .flatMap(List::stream)
                .mapToInt(ArchiveState.Day::period)
                .filter(period -> period > state.throughPeriod())
                .distinct()
                .sorted()
                .limit(2)
                .toArray();
        List<Offloaded.LostFile> lost = new ArrayList<>();
        for (Map.Entry<ShardId, List<ArchiveState.Day>> shard : days.entrySet()) {
            for (ArchiveState.Day day : shard.getValue()) {
                if (periods.length > 0 && day.period() == periods[0]) {
                    lost.addAll(replicas.secureAllOf(shard.getKey(), day.part()));
                }
            }
        }
        return state.doingWithout(lost).withDaysThrough(periods.length == 2 ? periods[1] - 1 : due);
    }

    private Offloaded offloadRuns(Offloaded state, int due) throws IOException {
        Offloaded next = state;
        for (ShardId ledger : cluster.spec().initialMap().ledgerShards()) {
            List<FileRef> runs = LedgerFiles.finalRuns(
                            due, cluster.spec(), replicas.checkpoint(ledger), limits, run -> state.covers(ledger, run))
                    .limit(RUNS_A_STEP)
                    .toList();
            if (!runs.isEmpty()) {
                replicas.requireOnAllVoters(ledger, runs);
                for (FileRef run : runs) {
                    next = next.doingWithout(replicas.secureAllOf(ledger, run));
                }
                next = next.withRunsThrough(
                        ledger.index(),
                        RunNames.lastPublishOf(runs.getLast().name()).orElseThrow());
            }
        }
        noRunsThrough = next.equals(state) ? due : -1;
        return next;
    }

    /** Says whether that was a change. */
    private static boolean change(Control control, Offloaded from, Offloaded to) {
        if (!from.equals(to) && !control.ask(new Offloaded.Change(from, to)).equals(to)) {
            throw new CancellationException("another node has offloaded meanwhile");
        }
        return !from.equals(to);
    }

    private long nowMs() {
        return control.ask(new GetClusterTime()).nowMs();
    }
}
