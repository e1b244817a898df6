package clickledger.cluster.host;

import clickledger.core.io.Format;
import clickledger.core.replica.Claim;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Compares the {@link Claim}s of one run of a replica with those of the shard's other voters. It runs on the node's loop. */
final class Witness {
    private static final long INTERVAL_MS = 5000;

    /** A replica that starts from a wrong checkpoint should know it before it leads, or is copied. */
    private static final long FIRST_MS = 200;

    /** Many minutes of claims, beside all those of a checkpoint. */
    private static final int REMEMBERED = 8192;

    private static final String WITH_DIGEST = " with digest ";

    /** Asks any replica, which answers with those of the claims that it has made lately. */
    @Format("replica.read-claims")
    record ReadClaims(List<String> names) implements Request<Digests> {}

    @Format("replica.digests")
    record Digests(SortedMap<String, Long> byName) {}

    private final ReplicaRun run;
    private final HostServices services;

    /** By name, the least recently made first. */
    private final SequencedMap<String, Claim> made = new LinkedHashMap<>();

    private final Set<Claim> unconfirmed = new LinkedHashSet<>();

    /** The {@link ChecksummedFiles second checksums} of the files that no claim has named yet, the oldest first. */
    private final SequencedMap<String, Long> written = new LinkedHashMap<>();

    private long rounds;

    Witness(ReplicaRun run, HostServices services) {
        this.run = run;
        this.services = services;
    }

    void wrote(String file, long checksum) {
        written.putLast(file, checksum);
        if (written.size() > REMEMBERED) {
            written.pollFirstEntry();
        }
    }

    /** A claim on a file of this run's making brings a second, which only those who agree on the first can contradict. */
    void attest(Claim claim) {
        remember(claim);
        Long checksum = written.remove(claim.name());
        if (checksum != null) {
            remember(new Claim(claim.kind(), claim.name() + WITH_DIGEST + claim.digest(), checksum));
        }
    }

    private void remember(Claim claim) {
        Claim earlier = made.putLast(claim.name(), claim);
        if (!claim.equals(earlier)) {
            unconfirmed.remove(earlier);
            unconfirmed.add(claim);
        }
        if (made.size() > REMEMBERED) {
            unconfirmed.remove(made.pollFirstEntry().getValue());
        }
    }

    Digests answer(ReadClaims read) {
        SortedMap<String, Long> digests = new TreeMap<>();
        read.names().stream()
                .map(made::get)
                .filter(Objects::nonNull)
                .forEach(claim -> digests.put(claim.name(), claim.digest()));
        return new Digests(digests);
    }

    /** Goes on until the run ends. */
    void compareRegularly() {
        Futures.orLog(Steps.repeat(
                () -> !run.ending.isDone(),
                () -> services.loop()
                        .after(rounds++ == 0 ? FIRST_MS : INTERVAL_MS)
                        .thenCompose(_ -> compare())));
    }

    private CompletableFuture<Done> compare() {
        if (unconfirmed.isEmpty() || run.ending.isDone()) {
            return Steps.done();
        }
        List<Claim> claims = List.copyOf(unconfirmed);
        ReadClaims read = new ReadClaims(claims.stream().map(Claim::name).toList());
        List<Integer> voters = run.member.status().voterNodes();
        List<Integer> others =
                voters.stream().filter(node -> node != services.self()).toList();
        return services.loop()
                .adopt(Futures.each(
                        others,
                        node -> services.shards()
                                .callReplica(node, run.shard, read, INTERVAL_MS)
                                .exceptionally(_ -> new Digests(new TreeMap<>()))))
                .thenApply(answers -> {
                    claims.forEach(claim -> judge(claim, answers, voters.size() / 2 + 1));
                    return Done.DONE;
                });
    }

    /** Without a majority either way it is asked about again, since the others may be down or behind. */
    private void judge(Claim claim, List<Digests> answers, int majority) {
        List<Long> heard = answers.stream()
                .map(answer -> answer.byName().get(claim.name()))
                .filter(Objects::nonNull)
                .toList();
        if (1 + Collections.frequency(heard, claim.digest()) >= majority) {
            unconfirmed.remove(claim);
        } else if (heard.stream().anyMatch(digest -> Collections.frequency(heard, digest) >= majority)) {
            int fileEnd = claim.name().indexOf(WITH_DIGEST);
            String disguised = fileEnd < 0 ? null : claim.name().substring(0, fileEnd);
            run.end(new Ending.Disowned(claim.kind(), claim.name() + " differs from a majority's", true, disguised));
        }
    }
}
