package clickledger.bench.rig;

import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives groups of nodes network namespaces of their own, called sites, and carries the packets between them, so that TCP meets a real
 * delay, loss or cap. All addresses stay 127.0.0.1, and ports decide the way. It needs no {@code netem}, which many kernels lack.
 *
 * <p>Sites are numbered from 0. The last is this process's own namespace.
 */
final class PacketRelay {
    private static final String DEVICE = "relay";
    private static final int FIRST_CALLING_PORT = 32_768;
    private static final int SITES_FIRST_CALLING_PORT = 48_000;
    private static final int PORTS = 1 << 16;
    private static final int MAX_HELD_PACKETS = 1 << 16;

    /** A capped link drops what would wait for longer, as a router's buffer does. */
    private static final long LONGEST_QUEUE_NS = 50_000_000;

    /** Sends what is for the ports of other sites through the device, though its address is local. */
    private static final String ROUTING = """
            set -e
            ip link set lo up
            ip link set relay txqueuelen 10000 up
            for flag in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/all/$flag; done
            for device in all relay; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
            echo "$1" | tr - ' ' > /proc/sys/net/ipv4/ip_local_port_range
            ip route add 127.0.0.1 dev relay src 127.0.0.1 table 100 ${0:+congctl "$0"}
            ip rule add pref 1 iif relay lookup local
            shift
            for ports; do ip rule add pref 2 dport $ports lookup 100; done
            ip rule add pref 3 lookup local
            ip rule del pref 0
            """;

    /** It is asked for each packet. */
    interface Links {
        LinkQuality between(int fromSite, int toSite);
    }

    private record Held(byte[] packet, long dueNs) {}

    private interface Step {
        void take() throws IOException, InterruptedException;
    }

    /** Each holds a site's namespace until this process ends. */
    private final List<Process> holders = new ArrayList<>();

    private final List<Integer> namespaces = new ArrayList<>();
    private final List<TunDevice> devices = new ArrayList<>();
    private final int[] siteByPort = new int[PORTS];
    private final Links links;

    /** Without a name, TCP's congestion control is the machine's default. */
    PacketRelay(List<List<LocalNode>> sites, Links links, @Nullable String congestionControl) throws IOException {
        this.links = links;
        int outer = sites.size();
        int share = (PORTS - 1 - SITES_FIRST_CALLING_PORT) / outer;
        Arrays.fill(siteByPort, outer);
        // Each site's calling ports come first.
        List<List<String>> ports = new ArrayList<>();
        for (int site = 0; site < outer; site++) {
            int from = SITES_FIRST_CALLING_PORT + site * share;
            Arrays.fill(siteByPort, from, from + share, site);
            ports.add(new ArrayList<>(List.of(range(from, from + share))));
            for (LocalNode node : sites.get(site)) {
                for (var listener : List.of(Setting.HTTP_LISTEN, Setting.PEER_LISTEN)) {
                    int port = node.config().settings().get(listener).getPort();
                    siteByPort[port] = site;
                    ports.getLast().add(Integer.toString(port));
                }
            }
            isolate();
        }
        ports.add(List.of(range(FIRST_CALLING_PORT, SITES_FIRST_CALLING_PORT)));
        devices.add(new TunDevice(DEVICE));
        for (int site = 0; site <= outer; site++) {
            route(site, ports, congestionControl == null ? "" : congestionControl);
        }
        IntStream.rangeClosed(0, outer).forEach(this::carryFrom);
    }

    /** It changes the routes, so it refuses a namespace that anything else may use. */
    static void requireUnusedNamespace() {
        if (!Processes.run("ip", "link", "show", "up").isBlank()) {
            throw new IllegalArgumentException(
                    "zones, a delay or loss need a network namespace of their own; run: unshare -rn clickledger bench ...");
        }
    }

    /** The command under which a site's nodes must run. */
    List<String> entrance(int site) {
        return List.of("nsenter", "-n", "-t", Long.toString(holders.get(site).pid()));
    }

    /** Moves the calling thread there, with those that it starts from now on. */
    void enter(int site) {
        try {
            Libc.enterNetwork(namespaces.get(site));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void isolate() throws IOException {
        Process holder = new ProcessBuilder("unshare", "-n", "sh", "-c", "echo && exec cat").start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("unshare could not make a network namespace");
        }
        holders.add(holder);
        namespaces.add(Libc.openNetworkOf(holder.toHandle()));
        devices.add(new TunDevice(DEVICE));
        Processes.run("ip", "link", "set", DEVICE, "netns", Long.toString(holder.pid()));
    }

    private void route(int site, List<List<String>> ports, String congestionControl) {
        List<String> command = new ArrayList<>(site < holders.size() ? entrance(site) : List.of());
        command.addAll(
                List.of("sh", "-c", ROUTING, congestionControl, ports.get(site).getFirst()));
        IntStream.range(0, ports.size())
                .filter(other -> other != site)
                .mapToObj(ports::get)
                .forEach(command::addAll);
        Processes.run(command.toArray(String[]::new));
    }

    private static String range(int fromPort, int endPort) {
        return fromPort + "-" + (endPort - 1);
    }

    private void carryFrom(int site) {
        List<Lane> lanes = devices.stream().map(Lane::new).toList();
        repeat(() -> {
            byte[] packet = devices.get(site).read();
            int ipHeaderBytes = 4 * (packet[0] & 0xF);
            int to = siteByPort[ByteBuffer.wrap(packet).getChar(ipHeaderBytes + Short.BYTES)];
            lanes.get(to).send(packet, links.between(site, to));
        });
    }

    /** One way of one link. One thread sends on it. */
    private static final class Lane {
        private final TunDevice end;
        private @Nullable BlockingQueue<Held> held;
        private long freeAtNs = System.nanoTime();

        Lane(TunDevice end) {
            this.end = end;
        }

        void send(byte[] packet, LinkQuality quality) throws IOException, InterruptedException {
            long nowNs = System.nanoTime();
            long queueNs = Math.max(0, freeAtNs - nowNs);
            if (queueNs > LONGEST_QUEUE_NS || ThreadLocalRandom.current().nextDouble() < quality.lossShare()) {
                return;
            }
            freeAtNs = nowNs + queueNs + Math.round(packet.length * quality.nsPerByte());
            if (freeAtNs == nowNs && quality.delayNs() == 0) {
                end.write(packet);
                return;
            }
            if (held == null) {
                held = startHolding();
            }
            held.put(new Held(packet, freeAtNs + quality.delayNs()));
        }

        private BlockingQueue<Held> startHolding() {
            BlockingQueue<Held> queue = new ArrayBlockingQueue<>(MAX_HELD_PACKETS);
            repeat(() -> {
                Held next = queue.take();
                while (next.dueNs() - System.nanoTime() > 0) {
                    LockSupport.parkNanos(next.dueNs() - System.nanoTime());
                }
                end.write(next.packet());
            });
            return queue;
        }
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
