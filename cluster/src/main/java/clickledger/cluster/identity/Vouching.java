package clickledger.cluster.identity;

import clickledger.cluster.config.Member;
import clickledger.cluster.log.LogEpochs;
import clickledger.cluster.log.Mark;
import clickledger.cluster.log.MemberMark;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Trades marks with the other nodes. A node that was out of reach at the start may be the only one to know that this disk is
 * old, and must not make a majority with it. So no log talks to a node before that one has said which mark it holds. All of
 * it runs on the loop.
 *
 * <p>An answer also passes on the marks of the shard's voters. So a run becomes known to voters that can't reach its machine.
 */
final class Vouching {
    private static final long TIMEOUT_MS = 1000;

    /** Between two questions to a node that has not answered. They overlap, so a lost one delays no election. */
    private static final long ASK_AGAIN_MS = 50;

    private final NodeLoop loop;
    private final Transport transport;
    private final Directory directory;
    private final PeerMarks peers;
    private final Runnable onHeard;
    private final List<OpenLog> logs = new ArrayList<>();
    private final Map<Integer, Long> nextAskMs = new HashMap<>();
    private final Set<Integer> aboutToAsk = new HashSet<>();

    @Format("disks.attest")
    record Attest(List<Progress> logs) implements Request<Held> {
        @Override
        public Lane lane() {
            return Lane.URGENT;
        }
    }

    /** The run that writes now is among the runs only once it has synced a record. */
    record Progress(ShardId shard, long log, LogEpochs runs, long currentRun) {}

    /**
     * @param marks one for each log that was attested, in their order
     * @param voters those that the node has of the voters of those logs' shards
     */
    @Format("disks.held")
    record Held(List<Mark> marks, @Since(4) @Nullable List<MemberMark> voters) {}

    /** @param onHeard runs when {@code peers} has changed */
    Vouching(NodeLoop loop, Transport transport, Directory directory, PeerMarks peers, Runnable onHeard) {
        this.loop = loop;
        this.transport = transport;
        this.directory = directory;
        this.peers = peers;
        this.onHeard = onHeard;
    }

    void serve() {
        transport.serve(Attest.class, (from, attest) -> CompletableFuture.supplyAsync(() -> hear(from, attest), loop));
    }

    void add(OpenLog log) {
        logs.add(log);
        others().forEach(this::askSoon);
    }

    void remove(OpenLog log) {
        logs.remove(log);
    }

    /** Tells each node of the logs in whose shards it votes, of those that it has yet to vouch for, and of those that have yet to vote. */
    void attest() {
        for (int node : others()) {
            attest(
                    node,
                    logs.stream()
                            .filter(log -> log.hasFellow(node) || log.awaitsAnswerOf(node) || !log.isVoter())
                            .toList());
        }
    }

    /** See {@link PeerMarks#advance}. */
    void advance(ShardId shard, MemberId member, Mark offered) {
        peers.advance(shard, member, offered);
    }

    /** Whether those marks show every run that this node would pass on to that one. */
    boolean isAllPassedOn(ShardId shard, int node, List<MemberMark> itsMarks) {
        return marksOfVoters(Set.of(shard), node).stream()
                .allMatch(wanted -> itsMarks.stream()
                        .anyMatch(held -> held.member().equals(wanted.member())
                                && !wanted.mark().isOfLaterRunThan(held.mark())));
    }

    void askSoon(int node) {
        if (aboutToAsk.add(node)) {
            long nowMs = loop.elapsedMs();
            loop.schedule(Math.max(0, nextAskMs.getOrDefault(node, nowMs) - nowMs), () -> {
                aboutToAsk.remove(node);
                List<OpenLog> unheard = unheardBy(node);
                if (!unheard.isEmpty()) {
                    nextAskMs.put(node, loop.elapsedMs() + ASK_AGAIN_MS);
                    attest(node, unheard);
                }
            });
        }
    }

    private void attest(int node, List<OpenLog> told) {
        if (told.isEmpty()) {
            return;
        }
        Attest attest =
                new Attest(told.stream().map(log -> log.progressFor(node)).toList());
        // Nobody waits for a node that is out of reach. It is asked again.
        Futures.mayBeRefused(loop.adopt(transport.call(node, attest, TIMEOUT_MS))
                .thenAccept(held -> {
                    for (int i = 0; i < told.size(); i++) {
                        told.get(i).heard(node, held.marks().get(i));
                    }
                    if (held.voters() != null) {
                        held.voters().forEach(peers::takePassedOn);
                    }
                }));
    }

    private Held hear(int node, Attest attest) {
        List<Mark> held = attest.logs().stream()
                .map(log -> peers.answer(log.shard(), new MemberId(node, log.log()), log.runs(), log.currentRun()))
                .toList();
        onHeard.run();
        if (!unheardBy(node).isEmpty()) {
            askSoon(node);
        }
        Set<ShardId> shards = attest.logs().stream().map(Progress::shard).collect(Collectors.toSet());
        return new Held(held, marksOfVoters(shards, node));
    }

    private List<MemberMark> marksOfVoters(Set<ShardId> shards, int forNode) {
        return logs.stream()
                .filter(open -> shards.contains(open.shard()))
                .flatMap(open -> open.log.voters().all().stream()
                        .filter(voter -> voter.node() != forNode)
                        .flatMap(voter -> marksOf(open, voter).map(mark -> new MemberMark(open.shard(), voter, mark))))
                .filter(known -> !known.mark().equals(Mark.NONE))
                .toList();
    }

    private Stream<Mark> marksOf(OpenLog open, MemberId voter) {
        return voter.equals(open.log.self()) ? Stream.of(open.log.mark()) : peers.held(open.shard(), voter);
    }

    private List<OpenLog> unheardBy(int node) {
        return logs.stream().filter(log -> log.awaitsAnswerOf(node)).toList();
    }

    private List<Integer> others() {
        return directory.members().stream()
                .map(Member::id)
                .filter(node -> node != transport.self())
                .toList();
    }
}
