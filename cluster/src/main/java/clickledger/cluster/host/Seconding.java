package clickledger.cluster.host;

import clickledger.core.replica.Claim;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader wait until a second replica has made what it is about to show. Such claims are many, so only those that
 * another replica contradicts go to the {@link Witness}. It runs on the node's loop.
 */
final class Seconding {
    /** The most that a follower which serves, but lags, adds to the age of what is shown. */
    private static final long PATIENCE_MS = 3000;

    private static final long SHORTEST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 200;
    private static final int REMEMBERED = 4096;

    private static final class Made {
        final Claim claim;

        /** When it was made, or first contradicted. */
        long sinceMs;

        boolean asked;
        boolean contradicted;
        boolean passed;

        Made(Claim claim, long sinceMs) {
            this.claim = claim;
            this.sinceMs = sinceMs;
        }
    }

    private record Waiter(List<Made> claims, CompletableFuture<Done> passed) {}

    private final ReplicaRun run;
    private final HostServices services;

    /** By name, the oldest first. */
    private final SequencedMap<String, Made> made = new LinkedHashMap<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Integer> beingAsked = new HashSet<>();
    private boolean polling;

    Seconding(ReplicaRun run, HostServices services) {
        this.run = run;
        this.services = services;
    }

    void note(Claim claim) {
        services.disputesOf(run.shard).remade(claim);
        made.putLast(claim.name(), new Made(claim, services.nowMs()));
        if (made.size() > REMEMBERED) {
            made.pollFirstEntry();
        }
    }

    @Nullable
    Claim named(String name) {
        Made known = made.get(name);
        return known == null ? null : known.claim;
    }

    CompletableFuture<Done> await(List<Claim> claims) {
        Waiter waiter = new Waiter(
                claims.stream()
                        .map(claim -> made.get(claim.name()))
                        .filter(Objects::nonNull)
                        .toList(),
                new CompletableFuture<>());
        waiters.add(waiter);
        if (polling) {
            askAll();
        } else {
            poll(SHORTEST_PAUSE_MS);
        }
        return waiter.passed();
    }

    private void poll(long pauseMs) {
        askAll();
        polling = !waiters.isEmpty() && !run.ending.isDone();
        if (polling) {
            Futures.orLog(services.loop().after(pauseMs).thenRun(() -> poll(Math.min(2 * pauseMs, LONGEST_PAUSE_MS))));
        }
    }

    private void askAll() {
        release();
        List<Made> open = waiters.stream()
                .flatMap(waiter -> waiter.claims().stream())
                .filter(each -> !each.passed)
                .distinct()
                .toList();
        for (int node : run.witness.othersThatServe()) {
            if (!open.isEmpty() && beingAsked.add(node)) {
                ask(node, open);
            }
        }
    }

    private void ask(int node, List<Made> open) {
        Witness.ReadClaims read = new Witness.ReadClaims(
                open.stream().map(each -> each.claim.name()).toList());
        Futures.orLog(services.loop()
                .adopt(services.shards().callReplica(node, run.shard, read, PATIENCE_MS))
                .handle((answer, failure) -> {
                    beingAsked.remove(node);
                    open.forEach(each ->
                            count(each, failure == null ? answer.byName().get(each.claim.name()) : null));
                    release();
                    return Done.DONE;
                }));
    }

    private void count(Made one, @Nullable Long digest) {
        one.asked = true;
        if (digest == null || one.passed) {
            return;
        }
        if (digest == one.claim.digest()) {
            one.passed = true;
        } else if (!one.contradicted) {
            one.contradicted = true;
            one.sinceMs = services.nowMs();
            run.witness.attest(List.of(one.claim));
            run.witness.hurry();
        }
    }

    private void release() {
        if (run.ending.isDone()) {
            return;
        }
        if (!run.witness.awaitsReplay()) {
            boolean alone = run.witness.othersThatServe().isEmpty();
            waiters.forEach(waiter -> waiter.claims().forEach(each -> each.passed |= waitsInVain(each, alone)));
        }
        List<Waiter> passed = waiters.stream()
                .filter(waiter -> waiter.claims().stream().allMatch(each -> each.passed))
                .toList();
        waiters.removeAll(passed);
        passed.forEach(waiter -> waiter.passed().complete(Done.DONE));
    }

    private boolean waitsInVain(Made one, boolean alone) {
        return (alone && !one.contradicted) || (one.asked && services.nowMs() - one.sinceMs >= PATIENCE_MS);
    }
}
