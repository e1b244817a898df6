package clickledger.bench.rig;

import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Gives one node a network namespace of its own, and carries its packets, so that TCP meets a real delay or loss. All addresses stay
 * 127.0.0.1, and ports decide the way. It needs no {@code netem}, which many kernels lack.
 */
final class PacketRelay {
    private static final String DEVICE = "relay";
    private static final String NODES_CALLING_PORTS = "61000-64999";
    private static final int MAX_HELD_PACKETS = 1 << 16;

    /** Sends what fits one of the selectors, given as arguments, through the device, though its address is local. */
    private static final String ROUTING = """
            set -e
            ip link set lo up
            ip link set relay txqueuelen 10000 up
            for flag in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/all/$flag; done
            for device in all relay; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
            echo "$0" | tr - ' ' > /proc/sys/net/ipv4/ip_local_port_range
            ip route add 127.0.0.1 dev relay src 127.0.0.1 table 100
            ip rule add pref 1 iif relay lookup local
            for selector; do ip rule add pref 2 $selector lookup 100; done
            ip rule add pref 3 lookup local
            ip rule del pref 0
            """;

    private record Held(byte[] packet, long dueNs) {}

    private interface Step {
        void take() throws IOException, InterruptedException;
    }

    /** It holds the node's namespace until this process ends. */
    private final Process holder;

    private volatile long delayNs;
    private volatile double lossShare;

    PacketRelay(LocalNode node) throws IOException {
        holder = new ProcessBuilder("unshare", "-n", "sh", "-c", "echo && exec cat").start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("unshare could not make a network namespace");
        }
        TunDevice inner = new TunDevice(DEVICE);
        Processes.run("ip", "link", "set", DEVICE, "netns", Long.toString(holder.pid()));
        Processes.run(
                Stream.concat(entrance().stream(), Stream.of("sh", "-c", ROUTING, NODES_CALLING_PORTS, "from all"))
                        .toArray(String[]::new));
        TunDevice outer = new TunDevice(DEVICE);
        Processes.run(
                "sh",
                "-c",
                ROUTING,
                "32768-60999",
                "dport " + NODES_CALLING_PORTS,
                "dport " + node.config().settings().get(Setting.HTTP_LISTEN).getPort(),
                "dport " + node.config().settings().get(Setting.PEER_LISTEN).getPort());
        carry(inner, outer);
    }

    /** It changes the routes, so it refuses a namespace that anything else may use. */
    static void requireUnusedNamespace() {
        if (!Processes.run("ip", "link", "show", "up").isBlank()) {
            throw new IllegalArgumentException(
                    "this fault needs a network namespace of its own; run: unshare -rn clickledger bench ...");
        }
    }

    /** The command under which the node must run. */
    List<String> entrance() {
        return List.of("nsenter", "-n", "-t", Long.toString(holder.pid()));
    }

    /** For all that the node sends from now on. */
    void impair(Duration delay, double loss) {
        delayNs = delay.toNanos();
        lossShare = loss;
    }

    private void carry(TunDevice inner, TunDevice outer) {
        BlockingQueue<Held> held = new ArrayBlockingQueue<>(MAX_HELD_PACKETS);
        repeat(() -> inner.write(outer.read()));
        repeat(() -> {
            byte[] packet = inner.read();
            if (ThreadLocalRandom.current().nextDouble() >= lossShare) {
                held.put(new Held(packet, System.nanoTime() + delayNs));
            }
        });
        repeat(() -> {
            Held next = held.take();
            while (next.dueNs() - System.nanoTime() > 0) {
                LockSupport.parkNanos(next.dueNs() - System.nanoTime());
            }
            outer.write(next.packet());
        });
    }

    private static void repeat(Step step) {
        Thread.ofPlatform().name("bench-relay").daemon().start(() -> {
            try {
                while (true) {
                    step.take();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
