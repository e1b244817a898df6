package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Testimony;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers what others ask about logs in doubt: the inquiries of their members, and an operator's question and word about this
 * node's. It runs on the node's loop.
 */
public final class Doubts {
    private static final Logger LOG = LoggerFactory.getLogger(Doubts.class);

    /** A survey that can end has done so by then, and the shard has elected a leader. */
    private static final long WAITING_MS = 3000;

    /** @param fence the least term that the node's member is to enter first */
    @Format(value = "doubt.testify", since = 3)
    record Testify(ShardId shard, long fence) implements Request<Testified> {
        @Override
        public Lane lane() {
            return Lane.URGENT;
        }
    }

    @Format(value = "doubt.testified", since = 3)
    record Testified(Testimony testimony) {}

    /** Asks a node in which leaderless shards it has long been in doubt. */
    @Format(value = "doubt.read", since = 3)
    public record Read() implements Request<Report> {}

    /**
     * An operator's word that the disk of one {@link Run} is no old copy. The answer names the shards whose doubt that has ended.
     *
     * @param run a word without one is refused
     */
    @Format(value = "doubt.word", since = 3)
    public record Word(@Since(4) @Nullable String run) implements Request<Report> {}

    @Format(value = "doubt.read-run", since = 4)
    public record ReadRun() implements Request<Run> {}

    /** One life of a node's process. */
    @Format(value = "doubt.run", since = 4)
    public record Run(String id, long ageMs) {}

    @Format(value = "doubt.report", since = 3)
    public record Report(List<ShardId> shards) {}

    private final HostServices services;
    private final String run;
    private final long startedMs;

    Doubts(HostServices services) {
        this.services = services;
        run = HexFormat.of().toHexDigits(services.machine().random().nextLong());
        startedMs = services.loop().elapsedMs();
    }

    void serve() {
        services.transport()
                .serve(Testify.class, (_, ask) -> Steps.done().thenComposeAsync(_ -> testify(ask), services.loop()));
        services.transport().serve(Read.class, (_, _) -> CompletableFuture.supplyAsync(this::report, services.loop()));
        services.transport()
                .serve(Word.class, (_, word) -> CompletableFuture.supplyAsync(() -> trust(word), services.loop()));
        services.transport()
                .serve(
                        ReadRun.class,
                        (_, _) -> CompletableFuture.completedFuture(
                                new Run(run, services.loop().elapsedMs() - startedMs)));
    }

    private CompletableFuture<Testified> testify(Testify ask) {
        RaftMember member = services.raft().member(ask.shard());
        if (member == null) {
            throw ReplicaInstance.catchingUp(ask.shard(), services.self());
        }
        return member.testify(ask.fence()).thenApply(Testified::new);
    }

    private Report report() {
        return new Report(leaderless()
                .filter(member -> member.leaderSilenceMs() >= WAITING_MS)
                .map(RaftMember::shard)
                .toList());
    }

    private Report trust(Word word) {
        if (!run.equals(word.run())) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "the word is not for the present run of node " + services.self() + ", which may have another disk");
        }
        List<RaftMember> members = leaderless().toList();
        // No quorum would know of this run, and so none would refuse the folders that were left behind.
        long leftMs = services.identity().earlierLeaseLeftMs();
        if (leftMs > 0 && !members.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "node " + services.self() + " can't tell its reboot from a move, after which its earlier host could"
                            + " still vote in its name; give the word again in " + Math.ceilDiv(leftMs, 1000) + " s");
        }
        for (RaftMember member : members) {
            LOG.warn("{} votes without proof that its log is current, on an operator's word", member.shard());
            member.trust();
        }
        if (!members.isEmpty()) {
            services.quarantine().noteWord();
        }
        return new Report(members.stream().map(RaftMember::shard).toList());
    }

    /** A shard that has a leader needs no word, so none puts it at risk. */
    private Stream<RaftMember> leaderless() {
        return services.raft().members().stream()
                .filter(member -> member.isInDoubt()
                        && services.peers().leader(member.shard()).isEmpty())
                .sorted(Comparator.comparing(member -> member.shard().toString()));
    }
}
