package clickledger.cluster.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection that is in use and passes nothing, which TCP would notice only after many minutes, or never. It puts probes
 * between the messages, so a connection that is slow but moves keeps answering. It runs on the connection's thread.
 */
final class SilenceWatch extends ChannelInboundHandlerAdapter {
    /** The call number of a probe. */
    static final long PROBE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(SilenceWatch.class);
    private static final long TICK_MS = 500;
    private static final long PATIENCE_MS = 1500;
    private static final long PROBE_EVERY_BYTES = 128 << 10;

    /** Such a probe leaves with a message, and so costs no packet. */
    private static final long PROBE_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A probe gets the time that the bytes before it would take at 1 Mbit/s. */
    private static final long SLOWEST_BYTES_PER_MS = 125;

    private final Channel channel;
    private final int toNode;
    private final Runnable sendProbe;
    private final BooleanSupplier awaitsAnswers;

    private final ArrayDeque<Probe> probes = new ArrayDeque<>();

    private long unprobedBytes;
    private long probedNs;
    private boolean gaveUp;

    /** Counted in ticks, so that a pause of this process closes nothing. */
    private long silentMs;

    /** One that is unanswered, with the bytes between it and the one before. */
    private record Probe(long sentNs, long bytesBefore) {}

    SilenceWatch(Channel channel, int toNode, Runnable sendProbe, BooleanSupplier awaitsAnswers) {
        this.channel = channel;
        this.toNode = toNode;
        this.sendProbe = sendProbe;
        this.awaitsAnswers = awaitsAnswers;
        probedNs = nowNs() - PROBE_EVERY_NS;
    }

    void start() {
        var ticks = channel.eventLoop().scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> ticks.cancel(false));
    }

    void wrote(long bytes) {
        unprobedBytes += bytes;
        if (unprobedBytes >= PROBE_EVERY_BYTES || nowNs() - probedNs >= PROBE_EVERY_NS) {
            probe();
        }
    }

    /** Gives the time at which the oldest probe left that is still unanswered. */
    OptionalLong answered() {
        probes.poll();
        return probes.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(probes.getFirst().sentNs());
    }

    /** Whether it has closed the connection. */
    boolean gaveUp() {
        return gaveUp;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silentMs = 0;
        context.fireChannelRead(bytes);
    }

    private void tick() {
        if (Dialer.isShakingHands(channel)) {
            return;
        }
        if (probes.isEmpty()) {
            if (unprobedBytes > 0 || awaitsAnswers.getAsBoolean()) {
                probe();
            }
            return;
        }
        silentMs += TICK_MS;
        if (silentMs > PATIENCE_MS + probes.getFirst().bytesBefore() / SLOWEST_BYTES_PER_MS) {
            LOG.warn("a connection to node {} has passed nothing for {} ms, and is replaced", toNode, silentMs);
            gaveUp = true;
            Dialer.abort(channel);
        }
    }

    /** It is the greeting again. Every release refuses that at once, and a refusal is all the answer that is needed. */
    private void probe() {
        probedNs = nowNs();
        probes.add(new Probe(probedNs, unprobedBytes));
        unprobedBytes = 0;
        sendProbe.run();
    }

    private long nowNs() {
        return channel.eventLoop().ticker().nanoTime();
    }
}
