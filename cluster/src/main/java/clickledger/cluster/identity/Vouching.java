package clickledger.cluster.identity;

import clickledger.cluster.config.Member;
import clickledger.cluster.log.LogEpochs;
import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Trades marks with the other nodes. A node that was out of reach at the start may be the only one to know that this disk is
 * old, and must not make a majority with it. So no log talks to a node before that one has said which mark it holds. All of
 * it runs on the loop.
 */
final class Vouching {
    private static final long TIMEOUT_MS = 1000;

    /** Between two questions to a node that has not answered. They overlap, so a lost one delays no election. */
    private static final long ASK_AGAIN_MS = 50;

    private final NodeLoop loop;
    private final Transport transport;
    private final Directory directory;
    private final MarkFile peers;
    private final Runnable onHeard;
    private final List<OpenLog> logs = new ArrayList<>();
    private final Map<Integer, Long> nextAskMs = new HashMap<>();
    private final Map<MarkFile.Key, Continuation> continuations = new HashMap<>();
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

    /** A run that was shown to go on from the mark that is held. */
    private record Continuation(Mark held, long run) {}

    /** @param marks one for each log that was attested, in their order */
    @Format("disks.held")
    record Held(List<Mark> marks) {}

    /** @param onHeard runs when {@code peers} has changed */
    Vouching(NodeLoop loop, Transport transport, Directory directory, MarkFile peers, Runnable onHeard) {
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

    /** Tells each node of the logs in whose shards it votes, and of those that it has yet to vouch for. */
    void attest() {
        for (int node : others()) {
            attest(
                    node,
                    logs.stream()
                            .filter(log -> log.hasFellow(node) || log.awaitsAnswerOf(node))
                            .toList());
        }
    }

    /** Takes a mark that came without the runs, if what is known shows that its disk covers the mark that is held. */
    void advance(MarkFile.Key key, Mark offered) {
        Mark known = peers.get(key);
        if (offered.count() > known.count()
                && (offered.run() == known.run()
                        || new Continuation(known, offered.run()).equals(continuations.get(key)))) {
            peers.put(new MarkFile.Note(key, offered, false));
        }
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
                }));
    }

    private Held hear(int node, Attest attest) {
        List<Mark> held = new ArrayList<>();
        for (Progress progress : attest.logs()) {
            MarkFile.Key key = new MarkFile.Key(node, progress.shard(), progress.log());
            Mark known = peers.get(key);
            Mark offered = progress.runs().mark();
            if (progress.runs().covers(known)) {
                if (offered.count() > known.count()) {
                    peers.put(new MarkFile.Note(key, offered, false));
                }
                continuations.put(key, new Continuation(peers.get(key), progress.currentRun()));
            }
            held.add(peers.get(key));
        }
        onHeard.run();
        if (!unheardBy(node).isEmpty()) {
            askSoon(node);
        }
        return new Held(held);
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
