package clickledger.cluster.health;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times round trips to a few neighbours, and trades the times with them. Each link has a connection of its own with one probe at a
 * time, so a lost packet shows as TCP's whole wait to send it again, and no queue of clicks does. It runs on the node's loop.
 */
final class Probes {
    private static final int NEIGHBOURS_A_SIDE = 2;
    private static final long TIMEOUT_MS = 2000;
    private static final long UNKNOWN = -1;

    /** TCP takes at least 200 ms to repeat a lone packet. */
    static final long LOST_PACKET_MS = 150;

    /** Between a node's probes on any of its links. However few those are, a loss of 2% then shows within two seconds. */
    private static final long USUAL_GAP_MS = 13;

    /** At the usual pace few probes would meet a loss of 2%, so after a sign of one they go more often for a while. */
    private static final long HURRIED_GAP_MS = 6;

    private static final long HURRY_MS = 2000;

    /** For each round. It halves a peak in 7 s. */
    private static final double FADING = 0.95;

    /** A new link counts as noisy. */
    private static final long FIRST_PEAK_MS = 200;

    private final NodeLoop loop;
    private final Transport transport;
    private final Peers peers;
    private final AvoidedNodes avoided;
    private final Map<Integer, Link> links = new TreeMap<>();
    private long ownDiskMs;
    private long ownCoreWaitMs;
    private long hurryUntilMs;

    /** The sender's last round, as in {@link Slowness.Witness}. It is answered with the receiver's. */
    @Format(value = "health.probe", since = 3)
    record Probe(long worstMs, long usualMs, long usualBestMs, long diskMs, long coreWaitMs)
            implements Request<Probe>, Packed {
        Probe(Packed.In in) {
            this(
                    in.fields().readSigned(),
                    in.fields().readSigned(),
                    in.fields().readSigned(),
                    in.fields().readSigned(),
                    in.fields().readSigned());
        }

        @Override
        public void pack(Packed.Out out) {
            out.fields().writeSigned(worstMs);
            out.fields().writeSigned(usualMs);
            out.fields().writeSigned(usualBestMs);
            out.fields().writeSigned(diskMs);
            out.fields().writeSigned(coreWaitMs);
        }

        @Override
        public Lane lane() {
            return Lane.PROBE;
        }
    }

    private static final class Link {
        final int node;
        boolean awaitsAnswer;
        long sentMs;

        // Of the round under way.
        long worstMs;
        long bestMs = TIMEOUT_MS;

        // Of the last one.
        long lastWorstMs;
        long lastBestMs;
        long distanceMs;
        long usualMs = UNKNOWN;
        long usualBestMs;

        /** The longest answered round trip, which fades. */
        double peakMs = FIRST_PEAK_MS;

        @Nullable
        Probe heard;

        long heardMs;

        Link(int node) {
            this.node = node;
        }

        long lastWorstEitherWayMs() {
            return Math.max(lastWorstMs, heard == null ? 0 : heard.worstMs());
        }
    }

    Probes(NodeLoop loop, Transport transport, Peers peers) {
        this.loop = loop;
        this.transport = transport;
        this.peers = peers;
        avoided = peers.avoided();
        hurryUntilMs = loop.elapsedMs();
        transport.serve(Probe.class, (from, probe) -> CompletableFuture.supplyAsync(() -> answer(from, probe), loop));
    }

    /** The nearest of the nodes on a ring. So two nodes are each other's neighbours, and none has many in a large cluster. */
    static List<Integer> neighbours(int self, List<Integer> ring) {
        int place = ring.indexOf(self);
        return IntStream.rangeClosed(-NEIGHBOURS_A_SIDE, place < 0 ? Integer.MIN_VALUE : NEIGHBOURS_A_SIDE)
                .mapToObj(step -> ring.get(Math.floorMod(place + step, ring.size())))
                .filter(node -> node != self)
                .distinct()
                .toList();
    }

    void send(List<Integer> neighbours) {
        links.keySet().retainAll(neighbours);
        neighbours.forEach(node -> send(links.computeIfAbsent(node, Link::new)));
    }

    /** Gives the word of the neighbours that have one, and are not slow themselves. */
    List<Slowness.Witness> endRound(long diskMs, long coreWaitMs) {
        long nowMs = loop.elapsedMs();
        ownDiskMs = diskMs;
        ownCoreWaitMs = coreWaitMs;
        for (Link link : links.values()) {
            link.lastWorstMs = Math.max(link.worstMs, link.awaitsAnswer ? nowMs - link.sentMs : 0);
            link.lastBestMs = Math.min(link.bestMs, link.lastWorstMs);
            link.distanceMs = peers.roundTrips().leastMs(link.node);
            link.heard = nowMs - link.heardMs > TIMEOUT_MS ? null : link.heard;
        }
        List<Slowness.Witness> witnesses = links.values().stream()
                .<Slowness.Witness>mapMulti((link, all) -> {
                    Probe word = link.heard;
                    if (word != null && word.usualMs() != UNKNOWN && !isSlow(link)) {
                        all.accept(new Slowness.Witness(
                                link.lastWorstEitherWayMs(),
                                link.lastBestMs,
                                word.usualMs(),
                                word.usualBestMs(),
                                word.diskMs(),
                                word.coreWaitMs(),
                                // A node that was slow from its start has seen nothing better, but its peer may have.
                                Math.min(link.distanceMs, word.usualBestMs()),
                                otherZoneOf(link.node)));
                    }
                })
                .toList();
        for (Link link : links.values()) {
            link.usualMs = middlingBeside(link, Link::lastWorstEitherWayMs);
            link.usualBestMs = middlingBeside(link, other -> other.lastBestMs);
            link.peakMs *= FADING;
            link.worstMs = 0;
            link.bestMs = TIMEOUT_MS;
        }
        return witnesses;
    }

    /** The last round of each peer that answers. Clicks don't wait for one that is avoided. */
    Map<Integer, CopyRate.Waits> waits() {
        Map<Integer, CopyRate.Waits> waits = new TreeMap<>();
        links.forEach((node, link) -> {
            if (link.heard != null && !avoided.contains(node)) {
                waits.put(node, new CopyRate.Waits(link.lastBestMs, link.heard.diskMs(), link.heard.coreWaitMs()));
            }
        });
        return waits;
    }

    /** The longest recent round trip of a middling link, if there is any link. */
    OptionalLong noiseMs() {
        return links.values().stream()
                .mapToLong(link -> Math.round(link.peakMs))
                .sorted()
                .skip(Math.max(0, links.size() - 1) / 2)
                .findFirst();
    }

    private @Nullable String otherZoneOf(int node) {
        Optional<String> own = peers.directory().find(peers.self()).map(Member::zone);
        return peers.directory()
                .find(node)
                .map(Member::zone)
                .filter(zone -> !own.equals(Optional.of(zone)))
                .orElse(null);
    }

    /** What a middling one of the other links would have taken, were it as long as the judged one. */
    private long middlingBeside(Link judged, ToLongFunction<Link> time) {
        long[] others = links.values().stream()
                .filter(link -> link.node != judged.node && !isSlow(link))
                .mapToLong(link -> judged.distanceMs + Math.max(0, time.applyAsLong(link) - link.distanceMs))
                .sorted()
                .toArray();
        // A slow node must match the better of two, or another for which the minority has no room would clear it.
        return others.length == 0 ? UNKNOWN : others[(others.length - (isSlow(judged) ? 1 : 0)) / 2];
    }

    private boolean isSlow(Link link) {
        return avoided.why(link.node)
                .filter(why -> why.kind() == AvoidedNodes.Kind.SLOW)
                .isPresent();
    }

    private void send(Link link) {
        if (link.awaitsAnswer || !link.equals(links.get(link.node))) {
            return;
        }
        long sentMs = loop.elapsedMs();
        link.awaitsAnswer = true;
        link.sentMs = sentMs;
        Futures.whenDone(loop.adopt(transport.call(link.node, wordFor(link), TIMEOUT_MS)), (answer, failure) -> {
            long tookMs = loop.elapsedMs() - sentMs;
            link.awaitsAnswer = false;
            link.worstMs = Math.max(link.worstMs, tookMs);
            if (failure == null) {
                link.bestMs = Math.min(link.bestMs, tookMs);
                link.peakMs = Math.max(link.peakMs, (double) tookMs);
                hear(link, answer, tookMs);
                long gapMs = loop.elapsedMs() < hurryUntilMs ? HURRIED_GAP_MS : USUAL_GAP_MS * links.size();
                loop.schedule(Math.max(1, gapMs - tookMs), () -> sendUnlessOvertaken(link, sentMs));
            }
        });
    }

    private void sendUnlessOvertaken(Link link, long lastSentMs) {
        if (link.sentMs == lastSentMs) {
            send(link);
        }
    }

    private Probe answer(int from, Probe probe) {
        Link link = links.get(from);
        if (link == null) {
            return new Probe(0, UNKNOWN, UNKNOWN, ownDiskMs, ownCoreWaitMs);
        }
        hear(link, probe, 0);
        return wordFor(link);
    }

    private void hear(Link link, Probe word, long tookMs) {
        link.heard = word;
        link.heardMs = loop.elapsedMs();
        if (Math.max(tookMs, word.worstMs()) - word.usualBestMs() >= LOST_PACKET_MS && !isSlow(link)) {
            hurryUntilMs = link.heardMs + HURRY_MS;
        }
    }

    private Probe wordFor(Link link) {
        return new Probe(link.lastWorstMs, link.usualMs, link.usualBestMs, ownDiskMs, ownCoreWaitMs);
    }
}
