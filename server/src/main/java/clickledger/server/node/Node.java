package clickledger.server.node;

import clickledger.cluster.backup.ContinuousBackup;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.cold.ColdLabel;
import clickledger.cluster.files.cold.Retention;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.host.RaftHost;
import clickledger.cluster.identity.BootFolder;
import clickledger.cluster.identity.DataFolder;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.members.ReleaseReport;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.migration.FolderMigration;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.NodeTls;
import clickledger.cluster.net.PeerTransport;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Router;
import clickledger.cluster.node.Replication;
import clickledger.cluster.offload.OffloadService;
import clickledger.core.io.FormatCatalog;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.server.admin.auth.ReplacedAdmins;
import clickledger.server.admin.auth.SignedTokens;
import clickledger.server.admin.auth.TokenCache;
import clickledger.server.admin.health.CertificateWatch;
import clickledger.server.admin.health.SideDisks;
import clickledger.server.audit.SourcesRoute;
import clickledger.server.console.ConsoleRoutes;
import clickledger.server.http.NodeServices;
import clickledger.server.recount.IndexLoans;
import clickledger.server.recount.RecountService;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: its parts, started in order and stopped in reverse. */
public final class Node implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final long STOP_MS = 10_000;

    private static final Duration END_LIMIT = Duration.ofMinutes(2);

    private final Deque<AutoCloseable> started = new ArrayDeque<>();

    /** Held until the last thread has ended, so that none writes under the next start. */
    private final Deque<AutoCloseable> locks = new ArrayDeque<>();

    private final NodeThreads threads = new NodeThreads();
    private @Nullable CompletableFuture<Void> ended;

    /** What a node takes from outside besides its configuration. */
    public record Environment(InstantSource wallClock, BiFunction<NodeConfig, ShardId, Replica.Factory> replicas) {
        public static final Environment REAL = new Environment(InstantSource.system(), Replicas::factory);
    }

    private Node() {}

    /** Returns once the node listens. It is ready when its replicas have caught up. */
    public static Node start(NodeConfig config, Environment environment) throws IOException {
        Node node = new Node();
        try {
            node.threads.during(() -> node.startParts(config, environment));
        } catch (IOException | RuntimeException e) {
            try (node) {
                throw e;
            }
        }
        return node;
    }

    /**
     * It first says that it is not ready, passes its leads on, and answers the requests that it has. Once this returns, the process may exit.
     *
     * @return completes when the node's last thread has ended, and its folders are free. A disk that hangs can put that off for ever.
     */
    public synchronized CompletableFuture<Void> stop() {
        if (ended == null) {
            closeAll(started);
            ended = threads.end().thenRun(() -> closeAll(locks));
        }
        return ended;
    }

    /**
     * Stops the node, and waits for its end.
     *
     * @throws IllegalStateException if some thread goes on. The folders then stay locked until it ends.
     */
    @Override
    public void close() {
        try {
            stop().copy().orTimeout(END_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            throw new IllegalStateException("the node has stopped, but threads of " + threads.busy() + " go on", e);
        }
    }

    private static void closeAll(Deque<AutoCloseable> parts) {
        while (!parts.isEmpty()) {
            try {
                parts.pop().close();
            } catch (Exception e) {
                LOG.warn("a part of the node did not stop cleanly", e);
            }
        }
    }

    private void startParts(NodeConfig config, Environment environment) throws IOException {
        locks.push(StateFolder.lock(config));
        locks.push(DataFolder.take(config, data -> {
            DiskLabel.requireOwn(config, data);
            StateFolder.enter(config);
            FolderMigration.run(config, new LocalDisk(config.stateDir()), data);
            Replicas.checkHeap(config, data);
        }));
        ColdLabel coldLabel = ColdLabel.open(config);
        LocalMachine machine = own(
                new LocalMachine(config.dataDir(), config.stateDir(), BootFolder.of(config), environment.wallClock()));
        RosterCopy roster = new RosterCopy(config, machine);
        Directory directory = roster.directory();

        NodeTls tls = NodeTls.of(config, environment.wallClock());
        PeerTransport transport =
                own(new PeerTransport(config.nodeId(), config.spec().clusterId(), directory, tls, machine));

        // Finding the formats takes a moment, which would otherwise stall the first connection.
        LOG.debug("{} formats are known", FormatCatalog.all().size());
        transport.listen(config.listenAddress(Setting.PEER_LISTEN));

        OffloadTier offload = new OffloadTier(
                OffloadStores.of(config.settings()),
                machine.data(),
                config.settings(),
                NodeThreads.own(Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("bucket-", 0).daemon().factory())));
        Replication replication = Replication.start(
                config,
                machine,
                roster,
                transport,
                transport,
                offload,
                shard -> environment.replicas().apply(config, shard));
        started.push(() -> replication.stop().get(STOP_MS, TimeUnit.MILLISECONDS));
        Peers peers = replication.peers();
        Router router = replication.router();
        RaftHost host = replication.host();
        Retention retention = own(Retention.start(config, coldLabel, router, host));
        own(SideDisks.start(config, transport, retention::absence));
        CertificateWatch.start(tls, () -> peers.clock().status().wallMs(), machine.loop(), transport, directory);
        BooleanSupplier leads = () -> peers.leader(ShardId.CONTROL).orElse(0) == config.nodeId();
        own(ContinuousBackup.start(config, transport, router, directory, leads));
        own(OffloadService.start(config, offload, transport, router, leads));
        IndexLoans loans = new IndexLoans(transport, RecountService.folderOf(config), peers::nodes);
        own(RecountService.start(
                config, transport, new HostedArchives(host, offload.reader(), loans, config.dataDir())));

        NodeServices services = new NodeServices(
                config.spec(),
                config.definition().forTests(),
                router,
                transport,
                peers::nodes,
                peers::cutOffFrom,
                directory::allows,
                new PrometheusRegistry());
        CertificateWatch.reportEnd(tls, services.metrics());
        HttpApi api = own(HttpApi.start(
                config.listenAddress(Setting.HTTP_LISTEN),
                tls == null ? null : tls.forClients(),
                services,
                new TokenCache.Config(
                        machine,
                        config.definition().adminTokenSha256(),
                        config.settings().get(Setting.ADMIN_TOKEN) == Setting.Validity.REVOKED,
                        ReplacedAdmins.read(new LocalDisk(config.configDir())),
                        peers.clock()::status),
                tokens -> SignedTokens.besides(tokens, config, started::push),
                Stream.concat(
                                Stream.of(new SourcesRoute(
                                                services,
                                                RecountService.folderOf(config),
                                                config.settings().get(Setting.DISK_RESERVE))
                                        .route()),
                                new ConsoleRoutes().routes().stream())
                        .toList()));
        Futures.orLog(directory.shutOut().thenAccept(api::refuseAll));
        started.push(api::drain);
        started.push(() -> host.handOverLeadership().join());
        LOG.info(
                "node {} of cluster {} has started, on release {}",
                config.nodeId(),
                config.spec().clusterId(),
                ReleaseReport.THIS_RELEASE);
    }

    private <T extends AutoCloseable> T own(T part) {
        started.push(part);
        return part;
    }
}
