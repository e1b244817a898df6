package clickledger.cluster.node;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.host.RaftHost;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Router;
import clickledger.cluster.net.Transport;
import clickledger.cluster.time.ClockFile;
import clickledger.cluster.time.NodeClock;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The parts of a node that keep its replicas and reach the others', wired alike on a real machine and a simulated one. */
public record Replication(Peers peers, Router router, RaftHost host) {
    /** The replicas serve when they have caught up. {@code factories} is asked at each start of one. */
    public static Replication start(
            NodeConfig config,
            Machine machine,
            RosterCopy roster,
            Transport transport,
            Function<ShardId, Replica.Factory> factories)
            throws IOException {
        Peers peers = new Peers(transport, roster.directory(), openClock(config, machine, roster), machine);
        Router router = new Router(transport, peers, machine.loop());
        roster.spread(transport);
        RaftHost host = RaftHost.start(config, machine, transport, peers, router, factories);
        router.attach(host);
        return new Replication(peers, router, host);
    }

    /** Completes once nothing touches the data disk any more. */
    public CompletableFuture<?> stop() {
        peers.close();
        return host.stop();
    }

    private static NodeClock openClock(NodeConfig config, Machine machine, RosterCopy roster) throws IOException {
        ClockFile file = new ClockFile(machine);
        return new NodeClock(
                new NodeClock.Surroundings(
                        config.nodeId(),
                        config.definition().local(),
                        machine.wallClock()::millis,
                        machine.loop()::elapsedMs,
                        () -> roster.current().seats().size(),
                        () -> roster.current().quorum(),
                        file::save),
                file.read());
    }
}
