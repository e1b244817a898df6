package clickledger.bench.rig;

import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives nodes network namespaces of their own, and carries their packets, so that TCP meets a real delay or loss. All addresses stay
 * 127.0.0.1, and ports decide the way. It needs no {@code netem}, which many kernels lack.
 */
final class PacketRelay {
    private static final String DEVICE = "relay";
    private static final int FIRST_CALLING_PORT = 32_768;
    private static final int NODES_FIRST_CALLING_PORT = 56_000;
    private static final int PORTS = 1 << 16;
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

    /** What happens to the packets that leave a namespace. */
    private record Quality(long delayNs, double lossShare) {}

    /** Each holds a node's namespace until this process ends. */
    private final Map<Integer, Process> holders = new HashMap<>();

    private final Map<Integer, Quality> impaired = new ConcurrentHashMap<>();
    private final TunDevice[] byPort = new TunDevice[PORTS];
    private final Quality usual;

    PacketRelay(List<LocalNode> nodes, Duration roundTrip) throws IOException {
        usual = new Quality(roundTrip.toNanos() / 2, 0);
        Map<Integer, TunDevice> devices = new HashMap<>();
        List<String> routing = new ArrayList<>(List.of("sh", "-c", ROUTING));
        routing.add(range(FIRST_CALLING_PORT, NODES_FIRST_CALLING_PORT));
        int share = (PORTS - 1 - NODES_FIRST_CALLING_PORT) / nodes.size();
        for (LocalNode node : nodes) {
            int from = NODES_FIRST_CALLING_PORT + devices.size() * share;
            TunDevice device = isolate(node, range(from, from + share));
            devices.put(node.id(), device);
            Arrays.fill(byPort, from, from + share, device);
            routing.add("dport " + range(from, from + share));
            for (var listener : List.of(Setting.HTTP_LISTEN, Setting.PEER_LISTEN)) {
                int port = node.config().settings().get(listener).getPort();
                byPort[port] = device;
                routing.add("dport " + port);
            }
        }
        TunDevice outer = new TunDevice(DEVICE);
        Arrays.setAll(byPort, port -> Objects.requireNonNullElse(byPort[port], outer));
        Processes.run(routing.toArray(String[]::new));
        carry(outer, () -> usual);
        devices.forEach((node, device) -> carry(device, () -> impaired.getOrDefault(node, usual)));
    }

    /** It changes the routes, so it refuses a namespace that anything else may use. */
    static void requireUnusedNamespace() {
        if (!Processes.run("ip", "link", "show", "up").isBlank()) {
            throw new IllegalArgumentException(
                    "a delay or loss needs a network namespace of its own; run: unshare -rn clickledger bench ...");
        }
    }

    /** The command under which the node must run. */
    List<String> entrance(int node) {
        return List.of(
                "nsenter",
                "-n",
                "-t",
                Long.toString(Objects.requireNonNull(holders.get(node)).pid()));
    }

    /** For all that the node sends from now on. */
    void impair(int node, Duration moreDelay, double loss) {
        impaired.put(node, new Quality(usual.delayNs() + moreDelay.toNanos(), loss));
    }

    private TunDevice isolate(LocalNode node, String callingPorts) throws IOException {
        Process holder = new ProcessBuilder("unshare", "-n", "sh", "-c", "echo && exec cat").start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("unshare could not make a network namespace");
        }
        holders.put(node.id(), holder);
        TunDevice device = new TunDevice(DEVICE);
        Processes.run("ip", "link", "set", DEVICE, "netns", Long.toString(holder.pid()));
        Processes.run(
                Stream.concat(entrance(node.id()).stream(), Stream.of("sh", "-c", ROUTING, callingPorts, "from all"))
                        .toArray(String[]::new));
        return device;
    }

    private static String range(int fromPort, int endPort) {
        return fromPort + "-" + (endPort - 1);
    }

    private void carry(TunDevice from, Supplier<Quality> quality) {
        BlockingQueue<Held> held = new ArrayBlockingQueue<>(MAX_HELD_PACKETS);
        repeat(() -> {
            byte[] packet = from.read();
            Quality now = quality.get();
            if (ThreadLocalRandom.current().nextDouble() < now.lossShare()) {
                return;
            }
            if (now.delayNs() == 0) {
                deliver(packet);
            } else {
                held.put(new Held(packet, System.nanoTime() + now.delayNs()));
            }
        });
        repeat(() -> {
            Held next = held.take();
            while (next.dueNs() - System.nanoTime() > 0) {
                LockSupport.parkNanos(next.dueNs() - System.nanoTime());
            }
            deliver(next.packet());
        });
    }

    private void deliver(byte[] packet) throws IOException {
        int ipHeaderBytes = 4 * (packet[0] & 0xF);
        byPort[ByteBuffer.wrap(packet).getChar(ipHeaderBytes + Short.BYTES)].write(packet);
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
