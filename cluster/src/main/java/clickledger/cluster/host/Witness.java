package clickledger.cluster.host;

import clickledger.core.io.Format;
import clickledger.core.replica.Claim;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the {@link Claim}s of one run of a replica with those of the shard's other voters. It runs on the node's loop. */
final class Witness {
    private static final long INTERVAL_MS = 5000;

    /** A replica that starts from a wrong checkpoint should know it before it leads, or is copied. */
    private static final long FIRST_MS = 200;

    private static final long SHORTEST_MS = 25;

    /** How long a leader waits for the other side of a dispute to serve again. */
    private static final long LONGEST_DISPUTE_MS = 600_000;

    /** Many minutes of claims, beside all those of a checkpoint. */
    private static final int REMEMBERED = 8192;

    private static final String WITH_DIGEST = " with digest ";

    /** Asks any replica, which answers with those of the claims that it has made lately. */
    @Format("replica.read-claims")
    record ReadClaims(List<String> names) implements Request<Digests> {}

    @Format("replica.digests")
    record Digests(SortedMap<String, Long> byName) {}

    /** What the others last said of a claim that no majority has confirmed. */
    private static final class Votes {
        final Map<Integer, Long> byNode = new TreeMap<>();
        long disputedSinceMs;

        List<Integer> against(Claim claim) {
            return byNode.entrySet().stream()
                    .filter(vote -> vote.getValue() != claim.digest())
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    private final ReplicaRun run;
    private final HostServices services;
    private final Disputes disputes;
    private final SecondChecksums secondChecksums;

    /** By name, the least recently made first. */
    private final SequencedMap<String, Claim> made = new LinkedHashMap<>();

    private final Map<Claim, Votes> unconfirmed = new LinkedHashMap<>();

    /** Those of {@link #unconfirmed} that another replica has made otherwise, the oldest dispute first. */
    private final SequencedMap<Claim, Votes> disputed = new LinkedHashMap<>();

    /** The {@link ChecksummedFiles second checksums} of the files that no claim has named yet, the oldest first. */
    private final SequencedMap<String, Long> written = new LinkedHashMap<>();

    private final Set<Integer> beingAsked = new HashSet<>();

    /** The stored checkpoint's claims by name, which no replay makes again. A replay does undo another claim of such a name. */
    private Map<String, Claim> stored = Map.of();

    private CompletableFuture<Done> pause = Steps.done();
    private long pauseMs = FIRST_MS;

    Witness(ReplicaRun run, HostServices services) {
        this.run = run;
        this.services = services;
        disputes = services.disputesOf(run.shard);
        secondChecksums = new SecondChecksums(run, services);
    }

    void wrote(String file, long checksum) {
        written.putLast(file, checksum);
        if (written.size() > REMEMBERED) {
            written.pollFirstEntry();
        }
    }

    /**
     * A checkpoint's claims come in one call, so whoever agrees on its state has also told what else differs. A claim on a file
     * of this run's making brings a second, which only those who agree on the first can contradict.
     */
    void attest(List<Claim> claims) {
        for (Claim claim : claims) {
            remember(claim);
            Long checksum = written.remove(claim.name());
            if (checksum != null) {
                remember(new Claim(claim.kind(), secondName(claim), checksum));
            }
        }
    }

    /** These are the claims of the checkpoint from which the next run may start. */
    void stored(List<Claim> claims) {
        stored = claims.stream().collect(Collectors.toMap(Claim::name, claim -> claim, (_, later) -> later));
    }

    /** Stops asking about the state of a checkpoint that is passed over. The others may have taken none at its entry. */
    void withdrawState(List<Claim> claims) {
        claims.stream()
                .filter(claim -> claim.isOfState() && !disputed.containsKey(claim))
                .forEach(unconfirmed::remove);
    }

    /** Replicas merge files at their own pace, so it is enough that a majority has the same state, and nobody objects. */
    boolean vouchesFor(List<Claim> claims) {
        return majority() == 1
                || claims.stream().noneMatch(claim -> claim.isOfState() && unconfirmed.containsKey(claim));
    }

    /** Whether enough replicas serve to confirm a claim. */
    boolean majorityServes() {
        return 1 + othersThatServe().size() >= majority();
    }

    List<Integer> othersThatServe() {
        List<Integer> voters = run.member.status().voterNodes();
        return services.shards().servingNodes(run.shard).stream()
                .filter(node -> node != services.self() && voters.contains(node))
                .toList();
    }

    /** Whether this run has since made one of them otherwise. Only the later one is compared. */
    boolean hasRevoked(List<Claim> claims) {
        return claims.stream().anyMatch(claim -> !claim.equals(made.getOrDefault(claim.name(), claim)));
    }

    /** Whether a dispute is open that a replay may settle, so that the stored checkpoint must stay. */
    boolean awaitsReplay() {
        return !disputed.isEmpty()
                && !disputes.hasReplayedLately()
                && !replayable().isEmpty();
    }

    private void remember(Claim claim) {
        disputes.remade(claim);
        Claim earlier = made.putLast(claim.name(), claim);
        if (!claim.equals(earlier)) {
            close(earlier);
            unconfirmed.put(claim, new Votes());
        }
        if (made.size() > REMEMBERED) {
            close(made.pollFirstEntry().getValue());
        }
    }

    private void close(@Nullable Claim claim) {
        unconfirmed.remove(claim);
        disputed.remove(claim);
    }

    /** It confirms no state while it reads a file that it is asked about, or a checkpoint would be stored before its objection. */
    Digests answer(ReadClaims read) {
        SortedMap<String, Long> digests = new TreeMap<>();
        read.names().stream()
                .map(name -> made.getOrDefault(name, run.seconding.named(name)))
                .filter(Objects::nonNull)
                .forEach(claim -> digests.put(claim.name(), claim.digest()));
        boolean isReading = false;
        for (String name : read.names()) {
            if (!digests.containsKey(name)) {
                CompletableFuture<OptionalLong> second = secondChecksumFor(name);
                isReading |= !second.isDone();
                second.getNow(OptionalLong.empty()).ifPresent(checksum -> digests.put(name, checksum));
            }
        }
        if (isReading) {
            digests.keySet()
                    .removeIf(name -> Optional.ofNullable(made.get(name))
                            .filter(Claim::isOfState)
                            .isPresent());
        }
        return new Digests(digests);
    }

    /** For the second claim on a file that it has from an earlier run or a copy, if it agrees on the first. */
    private CompletableFuture<OptionalLong> secondChecksumFor(String name) {
        Claim first = made.get(disguisedFile(name));
        return first != null && name.equals(secondName(first))
                ? secondChecksums.of(first.name())
                : SecondChecksums.NONE;
    }

    private static String secondName(Claim first) {
        return first.name() + WITH_DIGEST + first.digest();
    }

    /** Goes on until the run ends. */
    void compareRegularly() {
        Futures.orLog(Steps.repeat(() -> !run.ending.isDone(), () -> {
            pause = services.loop().after(pauseMs);
            pauseMs = Math.min(2 * pauseMs, INTERVAL_MS);
            return pause.thenRun(this::compare);
        }));
    }

    /** A checkpoint waits, so it asks now, and then less and less often. */
    void hurry() {
        pauseMs = SHORTEST_MS;
        pause.complete(Done.DONE);
    }

    private void compare() {
        if (run.ending.isDone()) {
            return;
        }
        if (majority() == 1) {
            List.copyOf(unconfirmed.keySet()).forEach(this::close);
        }
        for (int node : run.member.status().voterNodes()) {
            if (node != services.self() && !unconfirmed.isEmpty() && beingAsked.add(node)) {
                ask(node, List.copyOf(unconfirmed.keySet()));
            }
        }
        conclude();
    }

    /** Each answer counts as it comes, so a node that is down holds nothing up. */
    private void ask(int node, List<Claim> claims) {
        ReadClaims read = new ReadClaims(claims.stream().map(Claim::name).toList());
        Futures.orLog(services.loop()
                .adopt(services.shards().callReplica(node, run.shard, read, INTERVAL_MS))
                .handle((answer, failure) -> {
                    beingAsked.remove(node);
                    if (failure == null && !run.ending.isDone()) {
                        claims.forEach(
                                claim -> count(claim, node, answer.byName().get(claim.name())));
                        conclude();
                    }
                    return Done.DONE;
                }));
    }

    /**
     * Without a majority either way it is asked about again, since the others may be down or behind. An objection stands while
     * its replica replays and knows nothing of the claim.
     */
    private void count(Claim claim, int node, @Nullable Long digest) {
        Votes votes = unconfirmed.get(claim);
        if (votes == null || digest == null) {
            return;
        }
        votes.byNode.put(node, digest);
        if (1 + Collections.frequency(votes.byNode.values(), claim.digest()) >= majority()) {
            close(claim);
        } else if (votes.against(claim).isEmpty()) {
            disputed.remove(claim);
        } else if (disputed.putIfAbsent(claim, votes) == null) {
            votes.disputedSinceMs = services.nowMs();
        }
    }

    private void conclude() {
        List<Claim> outvoted = disputed.keySet().stream()
                .filter(this::isOutvoted)
                .sorted(Comparator.comparing(claim -> !isStored(claim)))
                .toList();
        if (outvoted.isEmpty()) {
            if (awaitsReplay() && isItsTurn(replayable().getFirst())) {
                replay(replayable(), false);
            }
            run.checkpoints.storeIfDue();
        } else if (isStored(outvoted.getFirst()) || disputes.hasReplayedLately()) {
            Claim claim = outvoted.getFirst();
            run.end(new Ending.Disowned(
                    claim.kind(), claim.name() + " differs from a majority's", true, disguisedFile(claim.name())));
        } else {
            replay(outvoted, true);
        }
    }

    private void replay(List<Claim> claims, boolean outvoted) {
        disputes.replays(claims, outvoted);
        run.end(new Ending.Disputed());
    }

    void replayAlone() {
        disputes.replaysAlone(List.copyOf(unconfirmed.keySet()), run.appliedIndex());
        run.end(new Ending.Disputed());
    }

    boolean hasReplayedAlone(long index) {
        return disputes.hasReplayedAlone(index);
    }

    private boolean isOutvoted(Claim claim) {
        Collection<Long> heard =
                Objects.requireNonNull(disputed.get(claim)).byNode.values();
        return heard.stream().anyMatch(digest -> Collections.frequency(heard, digest) >= majority());
    }

    /** Where no vote decides, both sides replay. The leader goes last and leaves a replica that serves, if it can. */
    private boolean isItsTurn(Claim claim) {
        Votes votes = Objects.requireNonNull(disputed.get(claim));
        long waitedMs = services.nowMs() - votes.disputedSinceMs;
        if (!run.isLeading()) {
            return waitedMs >= INTERVAL_MS;
        }
        boolean othersServe = services.shards().servingNodes(run.shard).containsAll(votes.against(claim));
        return waitedMs >= (othersServe ? 3 * INTERVAL_MS : LONGEST_DISPUTE_MS) || run.checkpoints.isOverdue();
    }

    private List<Claim> replayable() {
        return disputed.keySet().stream().filter(claim -> !isStored(claim)).toList();
    }

    private boolean isStored(Claim claim) {
        Claim first = stored.get(Objects.requireNonNullElse(disguisedFile(claim.name()), claim.name()));
        return first != null && (first.equals(claim) || secondName(first).equals(claim.name()));
    }

    /** The file, if this is the claim on its second checksum. */
    private static @Nullable String disguisedFile(String claimName) {
        int fileEnd = claimName.indexOf(WITH_DIGEST);
        return fileEnd < 0 ? null : claimName.substring(0, fileEnd);
    }

    private int majority() {
        return run.member.status().voterNodes().size() / 2 + 1;
    }
}
