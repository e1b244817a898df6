package clickledger.bench.traffic;

import static clickledger.bench.traffic.TrafficLine.ascii;

import clickledger.client.Click;
import java.time.Instant;

/** Writes attempts and verdicts as JSON, and attempts also as clicks. Each thread needs its own. */
public final class TrafficWriter {
    private static final byte[] CLICK_ID = ascii("{\"click_id\":\"");
    private static final byte[] ADVERTISER_ID = ascii("\",\"advertiser_id\":");
    private static final byte[] AD_ID = ascii(",\"ad_id\":");
    private static final byte[] EVENT_TIME = ascii(",\"event_time\":");
    private static final byte[] COST = ascii(",\"cost_micros\":");
    private static final byte[] SOURCE = ascii(",\"source\":\"");
    private static final byte[] PUBLISHER = ascii("pub-");
    private static final byte[] VERDICT_ID = ascii("\",\"verdict_id\":\"v-");
    private static final byte[] VOID = ascii("\",\"action\":\"void\",\"reason\":\"click farm\"");
    private static final byte[] RETRACT = ascii("\",\"action\":\"retract\",\"reason\":\"appeal upheld\"");
    private static final byte[] LONG_PREFIX = ascii("lanternfield/ad-exchange/region-1/edge-redirector/signed-clicks/");

    private static final byte[] PLACEMENT = ascii(".example/articles/placement-");

    private static final int SHORT_SOURCES = 1000;
    private static final int LONG_SOURCES = 100_000;
    private static final long VOID_NEEDS_EVENT_TIME_MS = 3_600_000;

    /** Keeps the dice of a second try at an id clear of all attempts' indexes. */
    private static final int TRY_SHIFT = 44;

    private final Traffic traffic;
    private final TrafficFormat format;
    private final Dice[] idWords = new Dice[4];
    private final Dice source;
    private final TrafficLine line = new TrafficLine();

    /** Takes an item's JSON, whose bytes are then used again. */
    public interface Lines {
        void add(byte[] json, int offset, int length);
    }

    public TrafficWriter(Traffic traffic, TrafficFormat format) {
        this.traffic = traffic;
        this.format = format;
        for (int word = 0; word < idWords.length; word++) {
            idWords[word] = new Dice(traffic.seed(), "id " + word);
        }
        source = new Dice(traffic.seed(), "source");
    }

    public void addAttempt(long index, Lines lines) {
        Traffic.Click click = traffic.attempt(index);
        beginWithId(click.index());
        int advertiser = traffic.population().ownerOf(click.ad());
        line.text(ADVERTISER_ID).number(traffic.advertiserId(advertiser));
        line.text(AD_ID).number(traffic.adId(click.ad()));
        eventTime(click.eventTimeMs());
        line.text(COST).number(click.costMicros());
        line.text(SOURCE);
        source(click.index());
        line.text('"');
        end(lines);
    }

    /** The same attempt, as a program gives it to the Java client. */
    public Click click(long index) {
        Traffic.Click click = traffic.attempt(index);
        beginWithId(click.index());
        int idEnd = line.length;
        source(click.index());
        return new Click(
                line.between(CLICK_ID.length, idEnd),
                traffic.advertiserId(traffic.population().ownerOf(click.ad())),
                traffic.adId(click.ad()),
                Instant.ofEpochMilli(click.eventTimeMs()),
                click.costMicros(),
                line.between(idEnd, line.length));
    }

    private void source(long clickIndex) {
        line.text(PUBLISHER);
        if (format.sources() == TrafficFormat.Sources.SHORT) {
            line.number(source.between(clickIndex, 0, SHORT_SOURCES));
        } else {
            long placement = source.between(clickIndex, 0, LONG_SOURCES);
            line.hex(source.bits(~(placement % SHORT_SOURCES)), 16)
                    .text(PLACEMENT)
                    .hex(source.bits(~placement), 16);
        }
    }

    public void addVerdict(long clickIndex, Fraud.Case fraud, boolean retraction, Lines lines) {
        beginWithId(clickIndex);
        line.text(VERDICT_ID).number(clickIndex).text(retraction ? RETRACT : VOID);
        if (!retraction && fraud.delayMs() >= VOID_NEEDS_EVENT_TIME_MS) {
            eventTime(traffic.click(clickIndex).eventTimeMs());
        }
        end(lines);
    }

    private void end(Lines lines) {
        line.text('}');
        lines.add(line.bytes, 0, line.length);
    }

    private void eventTime(long epochMs) {
        line.text(EVENT_TIME);
        if (format.times() == TrafficFormat.Times.EPOCH) {
            line.number(epochMs);
        } else {
            line.text('"').rfc3339(epochMs).text('"');
        }
    }

    /** Tries ids until one falls outside the idle partitions. */
    private void beginWithId(long clickIndex) {
        Idle idle = traffic.schedule().stretchOf(clickIndex).mix().idle();
        int tries = 0;
        do {
            line.length = 0;
            line.text(CLICK_ID);
            id(clickIndex, tries++);
        } while (idle.any() && idle.holds(line.bytes, CLICK_ID.length, line.length - CLICK_ID.length));
    }

    private void id(long clickIndex, long earlierTries) {
        long roll = clickIndex + (earlierTries << TRY_SHIFT);
        switch (format.ids()) {
            case UUID -> {
                long high = idWords[0].bits(roll);
                long low = idWords[1].bits(roll);
                line.hex(high >>> 32, 8).text('-').hex(high >>> 16, 4).text('-');
                line.text('4').hex(high, 3).text('-');
                line.hex(0x8000 | (low >>> 50), 4).text('-').hex(low, 12);
            }
            case LONG -> {
                line.text(LONG_PREFIX);
                for (Dice word : idWords) {
                    line.hex(word.bits(roll), 16);
                }
            }
            case SEQUENTIAL -> {
                line.number(traffic.seed()).text('-').number(clickIndex);
                if (earlierTries > 0) {
                    line.text('.').number(earlierTries);
                }
            }
        }
    }
}
