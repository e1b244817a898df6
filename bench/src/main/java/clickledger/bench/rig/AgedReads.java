package clickledger.bench.rig;

import static clickledger.bench.rig.AgedBench.median;
import static clickledger.bench.rig.AgedBench.require;

import clickledger.bench.rig.past.Past;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.core.model.BillingCalendar;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Times the reads whose range is a whole {@link Past}, at the default size of a page, and checks each answer. */
record AgedReads(ClickLedgerClient client, Past past) {
    private static final String ADVERTISER = "/v1/advertisers/" + Past.BUSY_ADVERTISER;
    private static final int PAGE = 1000;
    private static final int WARM_UPS = 150;
    private static final int READS = 50;

    /** The step's length divides a day. No two reads are alike, so none is answered from a cache of answers. */
    double countsMs(String step, long stepMs) {
        long endSegment = past.firstSegment(past.days());
        long[] starts = LongStream.range(0, endSegment)
                .map(segment -> past.stampMs(segment) / stepMs * stepMs)
                .toArray();
        long firstStep = starts[0] / stepMs;
        List<Long> expected =
                LongStream.of(starts).distinct().limit(PAGE).boxed().toList();
        long clicks = LongStream.of(starts)
                .filter(start -> start <= expected.getLast())
                .count();
        return time(
                read -> ADVERTISER + "/counts?step=" + step + "&from=" + (firstStep - read) * stepMs + "&to="
                        + (past.endMs() / stepMs + 1) * stepMs,
                page -> {
                    JsonNode windows = page.required("windows");
                    List<Long> found = windows.valueStream()
                            .map(window -> Instant.parse(
                                            window.required("start").asString())
                                    .toEpochMilli())
                            .toList();
                    require(found.equals(expected) && sum(windows, "clicks") == clicks, "a page of counts is wrong");
                });
    }

    /** Offloaded runs may take longer to fetch than one read may wait. */
    boolean answersAllDays() {
        long dayMs = Duration.ofDays(1).toMillis();
        try {
            client.get(ADVERTISER + "/counts?step=day&from=" + past.stampMs(0) / dayMs * dayMs + "&to="
                    + (past.endMs() / dayMs + 1) * dayMs);
            return true;
        } catch (ApiException e) {
            if (e.status() / 100 == 4) {
                throw e;
            }
            return false;
        }
    }

    /** All of the past must be sealed, and nothing after it. */
    double invoicesMs() {
        BillingCalendar calendar = past.spec().calendar();
        int last = past.period(past.days() - 1);
        int listed = Math.min(PAGE, past.days());
        long clicks = LongStream.range(0, past.firstSegment(past.days()))
                .map(segment -> calendar.periodOf(past.stampMs(segment)))
                .filter(period -> period <= last && period > last - listed)
                .count();
        return time(_ -> ADVERTISER + "/invoices", page -> {
            JsonNode invoices = page.required("invoices");
            require(
                    invoices.size() == listed
                            && invoices.get(0)
                                    .required("period")
                                    .asString()
                                    .equals(LocalDate.ofEpochDay(last).toString())
                            && sum(invoices, "clicks") == clicks
                            && sum(invoices, "cost_micros") == clicks * Past.COST_MICROS,
                    "the list of invoices is wrong");
        });
    }

    private double time(IntFunction<String> path, Consumer<JsonNode> check) {
        return median(IntStream.range(0, WARM_UPS + READS)
                .mapToDouble(read -> {
                    long startNs = System.nanoTime();
                    JsonNode page = client.get(path.apply(read));
                    double tookMs = (System.nanoTime() - startNs) / 1e6;
                    check.accept(page);
                    return tookMs;
                })
                .boxed()
                .toList()
                .subList(WARM_UPS, WARM_UPS + READS));
    }

    private static long sum(JsonNode items, String field) {
        return items.valueStream()
                .mapToLong(item -> item.required(field).asLong())
                .sum();
    }
}
