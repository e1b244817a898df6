package clickledger.cluster.net;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Certificates.Sources;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificates that a node uses for new connections. It takes all of its changed files at once, or none. */
public final class NodeTls implements PeerTransport.Tls {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

    private final NodeConfig config;
    private final InstantSource wallClock;
    private volatile Certificates inUse;
    private volatile @Nullable String refusal;
    private Sources lastRead;

    private NodeTls(NodeConfig config, InstantSource wallClock) throws SSLException {
        this.config = config;
        this.wallClock = wallClock;
        lastRead = Sources.read(config);
        inUse = Certificates.load(lastRead, wallClock);
    }

    /** Only a local cluster has none, and only on loopback. */
    public static @Nullable NodeTls of(NodeConfig config, InstantSource wallClock) throws SSLException {
        if (config.definition().local()) {
            requireLoopback(config);
            return null;
        }
        return new NodeTls(config, wallClock);
    }

    public Certificates inUse() {
        return inUse;
    }

    /** Why the files are not those in use, if they have been refused. */
    public @Nullable String refusal() {
        return refusal;
    }

    @Override
    public SslContext server() {
        return inUse.peerServer();
    }

    @Override
    public SslContext client() {
        return inUse.peerClient();
    }

    /** Null if a proxy ends their TLS. */
    public @Nullable Supplier<SslContext> forClients() {
        return inUse.forClients() == null ? null : () -> Objects.requireNonNull(inUse.forClients());
    }

    /**
     * Reads the files. It judges them only if the last call found the same, since a copy may be under way.
     *
     * @param host this node's
     * @param onDistrust runs once an authority is trusted no more
     */
    public synchronized void renew(String host, Instant now, Runnable onDistrust) {
        Sources read = Sources.read(config);
        boolean isSettled = read.equals(lastRead);
        lastRead = read;
        Certificates old = inUse;
        if (read.equals(old.sources())) {
            refusal = null;
        } else if (isSettled) {
            take(read, new RenewalCheck(old, host, now));
            if (!inUse.authorities().containsAll(old.authorities())) {
                onDistrust.run();
            }
        }
    }

    private void take(Sources read, RenewalCheck check) {
        try {
            Certificates renewed = Certificates.load(read, wallClock);
            check.require(renewed);
            inUse = renewed;
            refusal = null;
            LOG.info("this node now uses its changed certificate files, which are good until {}", renewed.end());
        } catch (SSLException | RuntimeException e) {
            String why = e instanceof ConfigException ? String.valueOf(e.getMessage()) : e.toString();
            if (!why.equals(refusal)) {
                LOG.error("this node keeps its old certificates: {}", why);
            }
            refusal = why;
        }
    }

    private static void requireLoopback(NodeConfig config) {
        for (Setting<InetSocketAddress> setting : List.of(Setting.HTTP_LISTEN, Setting.PEER_LISTEN)) {
            InetSocketAddress address = config.listenAddress(setting);
            if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
                throw new ConfigException("setting " + setting.name()
                        + " must be a loopback address, because a local cluster has no TLS; use clickledger init");
            }
        }
    }
}
