package clickledger.cluster.compare;

import clickledger.cluster.compare.DigestTable.Dispute;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Compute;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the digests of one run of a replica with those of the other replicas. It says what may be shown, sent and stored, and ends
 * the run if that may be wrong. It runs on the node's loop.
 */
public final class DivergenceDetector {
    private static final long INTERVAL_MS = 5000;

    /** A replica that starts from a wrong checkpoint should know it before it leads, or is copied. */
    private static final long FIRST_PAUSE_MS = 200;

    private static final long CHECKPOINT_PAUSE_MS = 25;
    private static final long OUTPUT_PAUSE_MS = 10;
    private static final long LONGEST_OUTPUT_PAUSE_MS = 200;
    private static final long OUTPUT_TIMEOUT_MS = 3000;

    /** How long a leader waits for the other side of a dispute to serve again. */
    private static final long LONGEST_DISPUTE_MS = 600_000;

    private final ComparedReplica replica;
    private final NodeLoop loop;
    private final Shards shards;
    private final Replays replays;
    private final Replays.Earlier earlierRuns;
    private final DigestTable table;
    private final SuccessorCheck successors;
    private final FileBytesDigests fileBytes = new FileBytesDigests();
    private final Poll ofAll = new Poll(INTERVAL_MS, INTERVAL_MS, this::askAboutAll);
    private final Poll ofAwaited = new Poll(LONGEST_OUTPUT_PAUSE_MS, OUTPUT_TIMEOUT_MS, this::askAboutAwaited);
    private final Poll ofNewestView = new Poll(INTERVAL_MS, OUTPUT_TIMEOUT_MS, this::askAboutNewestView);
    private @Nullable StateDigest newestView;

    /** By the index that must be verified. */
    private final NavigableMap<Long, CompletableFuture<Done>> waiters = new TreeMap<>();

    /** The stored checkpoint's digests, which no replay makes again. A replay does undo another digest of such a name. */
    private Set<StateDigest> stored = Set.of();

    /** The parts of the checkpoint from which this run started. All that it makes rests on them. */
    private List<StateDigest> inputs = List.of();

    /** The replica must have applied nothing since its checkpoint. */
    public DivergenceDetector(ComparedReplica replica, NodeLoop loop, Shards shards, Replays replays) {
        this.replica = replica;
        this.loop = loop;
        this.shards = shards;
        this.replays = replays;
        earlierRuns = replays.earlier();
        table = new DigestTable(replica.node(), replica.appliedIndex());
        successors = new SuccessorCheck(replica.shard(), loop, shards);
    }

    /** Goes on until the run ends. */
    public void start() {
        ofAll.begin(FIRST_PAUSE_MS);
    }

    /** After the run's end. It lets go of those who waited, and so of the replica's state. */
    public void end() {
        waiters.clear();
    }

    /** A checkpoint waits, so it asks now. */
    public void hurry() {
        ofAll.begin(CHECKPOINT_PAUSE_MS);
    }

    public void wrote(String file, long secondChecksum) {
        fileBytes.wrote(file, secondChecksum);
    }

    /** A checkpoint's digests come in one call, so whoever agrees on its state has also told what else differs. */
    public void report(List<StateDigest> digests) {
        for (StateDigest digest : digests) {
            add(digest);
            if (digest.subject() instanceof StateDigest.Part) {
                fileBytes.secondOf(digest).ifPresent(this::add);
            } else if (digest.subject() instanceof StateDigest.Output
                    && replica.shard().kind() == ShardId.Kind.LEDGER) {
                newestView = digest;
                if (!replica.isLeading()) {
                    ofNewestView.begin(CHECKPOINT_PAUSE_MS);
                }
            }
        }
    }

    /** A replica that only stores has taken the checkpoint at this index, so it will make no earlier output. */
    public void skippedTo(long index) {
        table.skipTo(index);
    }

    /**
     * Whether reads would go on at once if that node took the lead. A new ledger leader shows nothing until it has made the newest view,
     * and a majority has too. The first call only asks, so call it again soon.
     */
    public boolean couldShowAtOnce(int node) {
        return newestView == null || (successors.hasMade(node, newestView) && waiters.isEmpty());
    }

    public boolean hasDisputes() {
        return !table.disputes().isEmpty();
    }

    /** Completes once the outputs that were reported up to this index may be let out, and never if the run ends first. */
    public CompletableFuture<Done> verified(long index) {
        CompletableFuture<Done> waiter = waiters.computeIfAbsent(index, _ -> new CompletableFuture<>());
        ofAwaited.begin(OUTPUT_PAUSE_MS);
        return waiter;
    }

    public void startsFrom(List<StateDigest> checkpoint) {
        inputs = checkpoint.stream().filter(DivergenceDetector::canBeCopied).toList();
        stored(checkpoint);
        report(checkpoint);
    }

    /** These are the digests of the checkpoint from which the next run may start. */
    public void stored(List<StateDigest> checkpoint) {
        stored = Set.copyOf(checkpoint);
    }

    /** Stops asking about the state of a checkpoint that is passed over. The others may have taken none at its entry. */
    public void passOver(List<StateDigest> checkpoint) {
        stateOf(checkpoint).forEach(table::withdraw);
    }

    /** Whether a quorum has the checkpoint's state, or a {@link #replayAlone replay} has made it alike. */
    public boolean isMadeTwice(long index, List<StateDigest> checkpoint) {
        return stateOf(checkpoint).allMatch(table::isConfirmed)
                || checkpoint.stream().allMatch(digest -> isMadeTwice(index, digest));
    }

    /** Likewise for one part of the checkpoint. */
    public boolean isMadeTwice(long index, StateDigest part) {
        return table.isConfirmed(part) || stored.contains(part) || earlierRuns.hasRemade(index, part);
    }

    /** Whether this run has since made one of its digests otherwise. Only the later one is compared. */
    public boolean hasRevoked(List<StateDigest> checkpoint) {
        return checkpoint.stream().anyMatch(digest -> {
            StateDigest latest = table.named(digest.name());
            return latest != null && !latest.equals(digest);
        });
    }

    /** Whether a dispute is open that a replay may settle, so that the stored checkpoint must stay. */
    public boolean awaitsReplay() {
        return !replays.hasReplayedLately(loop.elapsedMs())
                && replayable().findAny().isPresent();
    }

    /** Whether enough replicas serve to confirm a digest. */
    public boolean quorumServes() {
        return replica.quorum().isReachedBy(serving());
    }

    /** Ends the run, so that the next makes a second time what nobody has confirmed. */
    public void replayAlone() {
        replays.alone(table.open().stream().filter(digest -> !isStored(digest)).toList(), replica.appliedIndex());
        replica.replay();
    }

    /** It confirms no state while it reads a file that it is asked about, or a checkpoint would be stored before its objection. */
    public ReadDigests.Values answer(ReadDigests read) {
        Map<String, Vote> votes = new HashMap<>();
        boolean isReading = false;
        for (String name : read.names()) {
            Optional<StateDigest> file = fileBytes.fileBehind(name);
            if (table.named(name) == null && file.isPresent() && !hasRevoked(List.of(file.get()))) {
                CompletableFuture<OptionalLong> checksum =
                        replica.secondChecksum(file.get().name());
                isReading |= !checksum.isDone();
                Vote.Origin origin = replica.hasCopied(file.get().name()) ? Vote.Origin.COPIED : Vote.Origin.MADE;
                checksum.getNow(OptionalLong.empty()).ifPresent(value -> votes.put(name, new Vote(value, origin)));
            }
        }
        for (String name : read.names()) {
            StateDigest digest = table.named(name);
            if (digest != null && !(isReading && digest.subject() instanceof StateDigest.State)) {
                votes.put(name, new Vote(digest.value(), originOf(digest)));
            }
        }
        return ReadDigests.Values.ofVotes(votes, table.passedIndex());
    }

    /** A copy of what a quorum has made is as good as its own. */
    private Vote.Origin originOf(StateDigest digest) {
        if (!canBeCopied(digest)) {
            return Vote.Origin.MADE;
        }
        if (replica.hasCopied(digest.name()) && !table.isConfirmed(digest)) {
            return Vote.Origin.COPIED;
        }
        return earlierRuns.hasMade(digest) && inputs.stream().allMatch(table::isConfirmed)
                ? Vote.Origin.MADE_TWICE
                : Vote.Origin.MADE;
    }

    /** Its own votes first, since the decision depends on how it came by them. */
    private void count(int node, List<StateDigest> digests, ReadDigests.Values answer) {
        List<StateDigest> parts =
                digests.stream().filter(DivergenceDetector::canBeCopied).toList();
        table.count(replica.node(), parts, answer(ReadDigests.of(parts)), replica.quorum(), loop.elapsedMs());
        table.count(node, digests, answer, replica.quorum(), loop.elapsedMs());
    }

    /** Nothing else can spread before it has been made twice: an output is never copied, and a state is not stored until then. */
    private static boolean canBeCopied(StateDigest digest) {
        return digest.subject() instanceof StateDigest.Part || digest.subject() instanceof StateDigest.FileBytes;
    }

    private void add(StateDigest digest) {
        replays.made(digest);
        table.add(digest, replica.quorum(), loop.elapsedMs());
    }

    private boolean askAboutAll() {
        table.judgeAll(replica.quorum(), loop.elapsedMs());
        ofAll.ask(replica.quorum().members(), table.open());
        conclude();
        return true;
    }

    private boolean askAboutAwaited() {
        release();
        if (waiters.isEmpty()) {
            return false;
        }
        List<Integer> computing = computing();
        ofAwaited.ask(computing, table.holdingUp(waiters.lastKey()));
        if (replica.quorum().isReachedBy(computing) && table.hasHeardAll(computing)) {
            Compute.askAllThatStore(shards, replica.shard());
        }
        return true;
    }

    /** If the leader dies, reads wait until this view is confirmed. Asking only then would make them wait for a replica to warm. */
    private boolean askAboutNewestView() {
        StateDigest view = Objects.requireNonNull(newestView);
        if (table.isConfirmed(view)) {
            return false;
        }
        ofNewestView.ask(computing(), List.of(view));
        return true;
    }

    private void conclude() {
        List<StateDigest> outvoted = table.disputes().stream()
                .filter(Dispute::outvoted)
                .map(Dispute::digest)
                .toList();
        Optional<StateDigest> wronglyStored =
                outvoted.stream().filter(this::isStored).findFirst();
        if (wronglyStored.isPresent() || (!outvoted.isEmpty() && replays.hasReplayedLately(loop.elapsedMs()))) {
            disown(wronglyStored.orElse(outvoted.getFirst()));
        } else if (!outvoted.isEmpty()) {
            replay(outvoted, true);
        } else if (awaitsReplay() && isItsTurn(replayable().findFirst().orElseThrow())) {
            replay(replayable().map(Dispute::digest).toList(), false);
        } else {
            if (hasDisputes()) {
                Compute.askAllThatStore(shards, replica.shard());
            }
            release();
            replica.compared();
        }
    }

    private void release() {
        while (!waiters.isEmpty()) {
            long index = waiters.firstKey();
            if (awaitsReplay()) {
                table.verifyConfirmed(index);
            } else {
                table.verify(index, serving(), replica.quorum());
            }
            if (!table.isVerified(index)) {
                return;
            }
            waiters.pollFirstEntry().getValue().complete(Done.DONE);
        }
    }

    private void replay(List<StateDigest> digests, boolean outvoted) {
        replays.afterDispute(digests, outvoted, loop.elapsedMs());
        replica.replay();
    }

    private void disown(StateDigest wrong) {
        String disguised = wrong.subject() instanceof StateDigest.FileBytes(StateDigest file) ? file.name() : null;
        replica.disown(wrong.kind(), wrong.name() + " differs from a majority's", disguised);
    }

    /** Where no quorum decides, both sides replay. The leader goes last and leaves a replica that serves, if it can. */
    private boolean isItsTurn(Dispute dispute) {
        long waitedMs = loop.elapsedMs() - dispute.sinceMs();
        if (!replica.isLeading()) {
            return waitedMs >= INTERVAL_MS;
        }
        boolean othersServe = shards.servingNodes(replica.shard()).containsAll(dispute.opponents());
        if (othersServe && table.isForgottenSince(dispute, loop.elapsedMs() - INTERVAL_MS)) {
            // The other side won't make it again, so waiting for that would only hold the results up.
            return true;
        }
        return waitedMs >= (othersServe ? 3 * INTERVAL_MS : LONGEST_DISPUTE_MS) || replica.checkpointIsOverdue();
    }

    private Stream<Dispute> replayable() {
        return table.disputes().stream().filter(dispute -> !isStored(dispute.digest()));
    }

    private boolean isStored(StateDigest digest) {
        return stored.contains(digest.subject() instanceof StateDigest.FileBytes(StateDigest file) ? file : digest);
    }

    /** The quorum's members that serve. This replica counts as one, since it has made its digests. */
    private List<Integer> serving() {
        List<Integer> nodes = shards.servingNodes(replica.shard());
        return replica.quorum().members().stream()
                .filter(node -> node == replica.node() || nodes.contains(node))
                .toList();
    }

    private List<Integer> computing() {
        List<Integer> storing = shards.storingNodes(replica.shard());
        return serving().stream().filter(node -> !storing.contains(node)).toList();
    }

    private static Stream<StateDigest> stateOf(List<StateDigest> checkpoint) {
        return checkpoint.stream().filter(digest -> digest.subject() instanceof StateDigest.State);
    }

    /** Asks in rounds, with ever longer pauses. Each answer counts as it comes, so a node that is down holds nothing up. */
    private final class Poll {
        private final long longestPauseMs;
        private final long timeoutMs;

        /** Says whether another round is needed. */
        private final BooleanSupplier round;

        private final Set<Integer> beingAsked = new HashSet<>();
        private long series;

        Poll(long longestPauseMs, long timeoutMs, BooleanSupplier round) {
            this.longestPauseMs = longestPauseMs;
            this.timeoutMs = timeoutMs;
            this.round = round;
        }

        /** Ends the present series of rounds, and begins a new one now. */
        void begin(long pauseMs) {
            run(++series, pauseMs);
        }

        private void run(long own, long pauseMs) {
            if (own == series && !replica.hasEnded() && round.getAsBoolean()) {
                Futures.orLog(loop.after(pauseMs).thenRun(() -> run(own, Math.min(2 * pauseMs, longestPauseMs))));
            }
        }

        void ask(List<Integer> nodes, List<StateDigest> digests) {
            ReadDigests read = ReadDigests.of(digests);
            for (int node : nodes) {
                if (node == replica.node() || digests.isEmpty() || !beingAsked.add(node)) {
                    continue;
                }
                Futures.whenDone(
                        loop.adopt(shards.callReplica(node, replica.shard(), read, timeoutMs)), (answer, failure) -> {
                            beingAsked.remove(node);
                            if (failure == null && !replica.hasEnded()) {
                                count(node, digests, answer);
                                conclude();
                            }
                        });
            }
        }
    }
}
