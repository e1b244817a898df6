package clickledger.bench.rig;

import static clickledger.bench.rig.AgedBench.require;

import clickledger.bench.rig.past.Past;
import clickledger.cli.local.Polling;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.core.model.BillingCalendar;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Has a cluster seal the days at the end of its {@link Past} and after it, and checks each seal. */
record AgedSeals(ClickLedgerClient client, Past past) {
    private static final int CLICKS = 9000;
    private static final Duration LIMIT = Duration.ofMinutes(5);

    /** The cluster recounts it as soon as it runs, which also shows that the past's archive and ledger agree. */
    void awaitLastOfPast() {
        awaitSeal(past.period(past.days() - 1), 0);
    }

    /** Sends clicks on the day that is open, and gives the seconds from its cut until it is sealed. */
    double seal(int day) {
        int period = past.period(day);
        BillingCalendar calendar = past.spec().calendar();
        Instant now = Instant.ofEpochMilli(calendar.cutMs(period - 1));
        List<CompletableFuture<Outcome>> outcomes = IntStream.range(0, CLICKS)
                .mapToObj(i -> client.submit(new Click(
                        "day-" + day + "-" + i, 1 + i % Past.ADVERTISERS, 1 + i, now, Past.COST_MICROS, null)))
                .toList();
        client.flush();
        require(
                outcomes.stream().allMatch(outcome -> outcome.join().status() == Outcome.Status.ACCEPTED),
                "a click was not accepted");
        long startNs = System.nanoTime();
        client.postRepeatable("/v1/clock", Map.of("now", calendar.cutMs(period)));
        return (awaitSeal(period, CLICKS) - startNs) / 1e9;
    }

    /** Gives the moment at which it saw the seal. */
    private long awaitSeal(int period, long sentClicks) {
        String path = "/v1/periods/" + BillingCalendar.name(period);
        boolean sealed = Polling.until(
                LIMIT, () -> client.get(path).required("state").asString().equals("sealed"));
        long sealedNs = System.nanoTime();
        JsonNode seal = client.get(path);
        long clicks = sentClicks
                + Past.CLICKS_PER_SEGMENT
                        * LongStream.range(
                                        past.firstSegment(Math.max(0, past.days() - 2)), past.firstSegment(past.days()))
                                .filter(segment -> past.spec().calendar().periodOf(past.stampMs(segment)) == period)
                                .count();
        require(
                sealed
                        && seal.required("clicks").asLong() == clicks
                        && seal.required("cost_micros").asLong() == clicks * Past.COST_MICROS
                        && seal.required("recount").required("adjustments").asLong() == 0,
                "the period should be sealed with " + clicks + " clicks, but is " + seal);
        return sealedNs;
    }
}
