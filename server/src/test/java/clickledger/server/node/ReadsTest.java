package clickledger.server.node;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static clickledger.server.http.TestClient.parse;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.Peers.State;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.Attempt;
import clickledger.core.model.ByShard;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.sealing.GetNextSeal;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Reconciliation;
import clickledger.core.sealing.Seal;
import clickledger.core.time.GetClusterTime;
import clickledger.core.time.SetClock;
import clickledger.server.http.Described;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import clickledger.server.http.TestClient.Answer;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What reads ask of the shards and make of their answers. Each answer must also fit {@code /openapi.json}. */
class ReadsTest {
    private static final int DAY = (int) LocalDate.parse("2027-01-05").toEpochDay();
    private static final BigInteger HUGE = new BigInteger("170141183460469231731687303715884105727");
    private static final Amounts TOTAL = new Amounts(41, 1, HUGE);
    private static final String RANGE = "?from=2027-01-05T21:00:00+09:00&to=1799150460000";

    private final FakeCluster cluster = new FakeCluster();
    private final TestClient client = cluster.client();
    private final Described described = Described.by(client);

    @Test
    void noGeneratorTakesANumberOfAnAnswerFor32Bits() {
        JsonNode schemas = described.document().at("/components/schemas");

        assertThat(withAllBelow(schemas))
                .filteredOn(schema -> schema.path("type").stringValue("").matches("integer|number"))
                .hasSizeGreaterThan(100)
                .allSatisfy(schema ->
                        assertThat(schema.path("format").stringValue("")).isIn("int64", "double"));
        assertThat(schemas.findValuesAsString("$ref")).contains("#/components/schemas/Sum");
    }

    private static Stream<JsonNode> withAllBelow(JsonNode node) {
        return Stream.concat(Stream.of(node), node.valueStream().flatMap(ReadsTest::withAllBelow));
    }

    @Test
    void theDescriptionHasEveryFieldOfAVerdictAndANumberForALimit() {
        described.checkRequest("/v1/verdicts", """
                {"verdict_id": "v", "click_id": "c", "action": "retract_if_found", "advertiser_id": "17",
                 "public_reason": "invalid traffic"}""");

        assertThat(described
                        .document()
                        .at("/paths/~1v1~1tokens/get/parameters/0")
                        .toString())
                .contains("\"limit\"", "\"integer\"");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private Answer get(String route, String path) {
        Answer answer = client.get(path);
        described.checkAnswer("get", route, answer);
        return answer;
    }

    private void sealWithInvoices(long... perShard) {
        List<Seal.LedgerClose> ledgers = new ArrayList<>();
        long number = 100;
        for (long invoices : perShard) {
            ledgers.add(new Seal.LedgerClose("head", 0, BigInteger.ZERO, invoices, number, "root", "evidence"));
            number += invoices;
        }
        Reconciliation recount =
                new Reconciliation(50, 2, 6, 3, 1, 0, HUGE, 41, HUGE, 4, 41, HUGE, 5, 0, HUGE, 1L, HUGE);
        Seal seal = new Seal(
                "test",
                DAY,
                "USD",
                0,
                0,
                0,
                41,
                HUGE,
                recount,
                ByShard.none(),
                ByShard.inIdOrder(ledgers),
                "00",
                "ab",
                1,
                List.of(),
                false,
                null);
        cluster.on(GetPeriod.class, (_, read) -> {
            if (read.period() < DAY || read.period() > DAY + 1) {
                throw new Refusal(Refusal.Code.NOT_FOUND, "no such period");
            }
            return read.period() == DAY
                    ? new PeriodStatus(DAY, PeriodStatus.State.SEALED, List.of(), seal)
                    : new PeriodStatus(read.period(), PeriodStatus.State.OPEN, List.of("its cut"), null);
        });
    }

    private static InvoiceReads.Invoice invoice(long number, long advertiserId) {
        return new InvoiceReads.Invoice(
                number, advertiserId, DAY, TOTAL, HUGE.negate(), BigInteger.TEN, HUGE, null, null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            counts?from=0&to=0&ad_id=2          | no query parameter 'ad_id'; the nearest is as_of (it takes from, to,
            counts.csv?from=0&to=0&asOf=0       | the nearest is as_of
            counts?form=0&to=0                  | the nearest is from
            ledger?ad=2                         | the nearest is ad_id
            ledger?billing_period=2027-01-05    | the nearest is period
            ledger?ad_id=                       | ad_id is empty
            ads/2/clicks?from=0&to=0&source=%FC | source is not UTF-8
            """)
    void refusesAQueryThatItWouldOnlyPartlyObey(String path, String problem) {
        Answer answer = client.get("/v1/advertisers/17/" + path);
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.detail()).contains(problem);
    }

    @Test
    void aTimeInAQueryMayHaveAnyNumberOfDigits() {
        cluster.on(CountReads.ReadCounts.class, (_, _) -> new CountReads.Counts(NOW_MS, List.of(), null));
        client.get("/v1/advertisers/17/counts?from=2027-01-05T21:00:00.000000000001+09:00&to=1799150460000&cursor=");
        assertThat(cluster.asked(CountReads.ReadCounts.class))
                .map(CountReads.ReadCounts::range)
                .containsExactly(new TimeRange(NOW_MS, NOW_MS + 60_000));
    }

    @Test
    void countsShowMoneyExactlyAndARevisionOnlyForOneAd() {
        CountReads.Window window = new CountReads.Window(NOW_MS, TOTAL, 3, NOW_MS + 120, true);
        cluster.on(CountReads.ReadCounts.class, (_, _) -> new CountReads.Counts(NOW_MS + 999, List.of(window), null));

        Answer ad = get("/v1/advertisers/{advertiser}/ads/{ad}/counts", "/v1/advertisers/17/ads/4211/counts" + RANGE);
        Answer all = get(
                "/v1/advertisers/{advertiser}/counts",
                "/v1/advertisers/17/counts" + RANGE + "&step=day&limit=7&cursor=x");

        assertThat(ad.json()).isEqualTo(parse("""
                {"watermark": "2027-01-05T12:00:00.999Z", "next_cursor": null, "windows": [
                 {"start": "2027-01-05T12:00:00Z", "clicks": 41, "voided": 1, "revision": 3, "revised": true,
                  "cost_micros": 170141183460469231731687303715884105727, "watermark": "2027-01-05T12:00:00.120Z"}]}"""));
        assertThat(all.json().at("/windows/0").has("revision")).isFalse();
        TimeRange range = new TimeRange(NOW_MS, NOW_MS + 60_000);
        assertThat(cluster.asked(CountReads.ReadCounts.class))
                .containsExactly(
                        new CountReads.ReadCounts(17, 4211L, range, CountReads.Step.MINUTE, null, Page.first(1_000)),
                        new CountReads.ReadCounts(17, null, range, CountReads.Step.DAY, null, new Page(7, "x")));
    }

    @Test
    void idsGoOutAsStrings() {
        CountReads.AdTotal ad = new CountReads.AdTotal(Long.MAX_VALUE, TOTAL);
        cluster.on(CountReads.ReadTopAds.class, (_, _) -> new CountReads.TopAds(NOW_MS, List.of(ad), "next"));

        JsonNode ads = get("/v1/advertisers/{advertiser}/ads", "/v1/advertisers/17/ads" + RANGE)
                .json();

        assertThat(ads.at("/ads/0/ad_id").stringValue()).isEqualTo("9223372036854775807");
        assertThat(ads.get("next_cursor").stringValue()).isEqualTo("next");
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/advertisers/0/counts?from=0&to=0, advertiser must be a positive whole number",
        "/v1/advertisers/1/ads/x/counts?from=0&to=0, ad must be a positive whole number",
        "/v1/advertisers/1/counts?to=0, from is missing",
        "/v1/advertisers/1/counts?from=0&to=1799150400, to 1799150400 looks like epoch seconds",
        "/v1/advertisers/1/counts?from=2027-01-05T12:00:00&to=0, has no offset",
        "/v1/advertisers/1/counts?from=1799150400000&to=0, from is after to",
        "/v1/advertisers/1/counts?from=0&from=0&to=0, from is given more than once",
        "/v1/advertisers/1/counts?from=0&to=0&step=week, step must be one of minute",
        "/v1/advertisers/1/ledger?limit=10001, it may be at most 10000",
        "/v1/advertisers/1/ledger?limit=0, limit must be a positive whole number",
        "/v1/advertisers/1/ledger?period=2027-02-30, period must be a date",
        "/v1/periods?cursor=AAAAAKFmcGVyaW9kAQ, cursor is not a next_cursor",
        "/v1/periods?cursor=!, cursor is not a next_cursor",
        "/v1/clicks, click_id is missing",
        "/v1/clicks?click_id=%C3%A9, printable ASCII"
    })
    void aBadParameterIsNamed(String path, String message) {
        Answer answer = client.get(path);
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.detail()).contains(message);
    }

    @Test
    void aShardOutOfReachIsA503Problem() {
        Answer answer = get("/v1/advertisers/{advertiser}/ledger", "/v1/advertisers/17/ledger");
        assertThat(answer.status()).isEqualTo(503);
        assertThat(answer.header("Retry-After")).isEqualTo("1");
        assertThat(answer.detail())
                .contains(FakeCluster.SPEC.initialMap().ledgerShardOf(17).toString());
    }

    @Test
    void aLedgerEntryHasTheContractsFields() {
        Amounts delta = new Amounts(-2, 2, BigInteger.valueOf(-500_000));
        LedgerEntry entry =
                new LedgerEntry(17, 4211, NOW_MS, 3, Reason.ON_TIME, delta, TOTAL, DAY, 9, NOW_MS, NOW_MS + 1);
        cluster.on(EntryReads.ReadEntries.class, (_, _) -> new EntryReads.Entries(NOW_MS, List.of(entry), null));

        Answer answer =
                get("/v1/advertisers/{advertiser}/ledger", "/v1/advertisers/17/ledger?ad_id=4211&period=2027-01-05");

        assertThat(answer.json().at("/entries/0")).isEqualTo(parse("""
                {"entry_id": "17-4211-29985840-3", "advertiser_id": "17", "ad_id": "4211", "revision": 3,
                 "window_start": "2027-01-05T12:00:00Z", "reason": "on_time", "clicks_delta": -2, "voided_delta": 2,
                 "cost_delta_micros": -500000, "clicks": 41, "voided": 1, "billing_period": "2027-01-05",
                 "cost_micros": 170141183460469231731687303715884105727, "watermark": "2027-01-05T12:00:00Z",
                 "recorded_at": "2027-01-05T12:00:00.001Z"}"""));
        assertThat(cluster.asked(EntryReads.ReadEntries.class))
                .containsExactly(new EntryReads.ReadEntries(17, 4211L, TimeRange.ALL, DAY, Page.first(1_000)));
    }

    @Test
    void aStoryIsAskedByTheExactId() {
        Attempt attempt = new Attempt("a +;&b", 17, 4211, NOW_MS, 5, null);
        FraudVerdict verdict =
                new FraudVerdict("v", attempt.clickId(), FraudVerdict.Action.VOID, "farm", null, "analyst");
        cluster.on(
                ReadStory.class,
                (_, _) -> new ClickStory(
                        List.of(new ClickStory.StoredAttempt(attempt, NOW_MS, 0, ItemStatus.ACCEPTED)),
                        List.of(new AnsweredVerdict(verdict, NOW_MS, 1, ItemStatus.PENDING, null)),
                        new ClickStory.Click(attempt, NOW_MS, NOW_MS, DAY, false, true)));

        JsonNode story = get("/v1/clicks", "/v1/clicks?click_id=a+%2B;%26b").json();

        assertThat(cluster.asked(ReadStory.class)).containsExactly(new ReadStory("a +;&b", null));
        assertThat(story.get("void").booleanValue()).isTrue();
        assertThat(story.get("billing_period").stringValue()).isEqualTo("2027-01-05");
        assertThat(story.at("/attempts/0/received_at").stringValue()).isEqualTo("2027-01-05T12:00:00Z");
        assertThat(story.at("/verdicts/0/action").stringValue()).isEqualTo("void");
    }

    @Test
    void aPeriodHasTotalsOnlyOnceSealed() {
        sealWithInvoices(0, 0, 0);

        JsonNode sealed = get("/v1/periods/{period}", "/v1/periods/2027-01-05").json();
        JsonNode open = get("/v1/periods/{period}", "/v1/periods/2027-01-06").json();

        assertThat(sealed.get("seal_hash").stringValue()).isEqualTo("ab");
        assertThat(sealed.at("/recount/unmatched_verdicts").intValue()).isEqualTo(4);
        assertThat(open).isEqualTo(parse("""
                {"period": "2027-01-06", "state": "open", "waiting_for": ["its cut"], "start": "2027-01-06T00:00:00Z",
                 "end": "2027-01-07T00:00:00Z", "cut": "2027-01-07T06:15:00Z"}"""));
    }

    @Test
    void anInvoiceIsNumberedByTheSealAndRefusedBeforeIt() {
        sealWithInvoices(1, 1, 1);
        cluster.on(
                InvoiceReads.ReadInvoice.class,
                (_, read) -> new InvoiceReads.InvoiceWithLines(
                        invoice(read.firstNumber(), 17), List.of(new InvoiceReads.Line(17, 4, DAY - 1, TOTAL)), null));
        String route = "/v1/periods/{period}/invoices/{advertiser}";

        JsonNode invoice = get(route, "/v1/periods/2027-01-05/invoices/17").json();

        assertThat(invoice.get("number").intValue())
                .isEqualTo(100 + FakeCluster.SPEC.initialMap().ledgerShardOf(17).index());
        assertThat(invoice.get("amount_due").bigIntegerValue()).isEqualTo(HUGE.negate());
        assertThat(invoice.at("/lines/0/service_period").stringValue()).isEqualTo("2027-01-04");
        assertThat(get(route, "/v1/periods/2027-01-06/invoices/17").status()).isEqualTo(409);
        assertThat(get(route, "/v1/periods/2027-03-01/invoices/17").status()).isEqualTo(409);
        assertThat(get(route, "/v1/periods/2026-01-01/invoices/17").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 8})
    void invoicesPageAcrossShardsWithNoGapAndNoEmptyPage(int limit) {
        long[] perShard = {3, 4, 0};
        sealWithInvoices(perShard);
        cluster.on(InvoiceReads.ListInvoices.class, (shard, read) -> {
            long from = read.page().cursor() == null
                    ? 0
                    : Long.parseLong(read.page().cursor());
            long to = Math.min(perShard[shard.index()], from + read.page().limit());
            return new InvoiceReads.Invoices(
                    LongStream.range(from, to)
                            .mapToObj(i -> invoice(read.firstNumber() + i, 1 + i))
                            .toList(),
                    to < perShard[shard.index()] ? Long.toString(to) : null);
        });

        List<Integer> numbers = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = get(
                            "/v1/periods/{period}/invoices",
                            "/v1/periods/2027-01-05/invoices?limit=" + limit + "&cursor=" + cursor)
                    .json();
            assertThat(page.get("invoices").size()).isPositive().isEqualTo(Math.min(limit, 7 - numbers.size()));
            page.get("invoices")
                    .forEach(invoice -> numbers.add(invoice.get("number").intValue()));
            cursor = page.get("next_cursor").stringValue(null);
        }

        assertThat(numbers).containsExactly(100, 101, 102, 103, 104, 105, 106);
        assertThat(cluster.asked(GetPeriod.class)).hasSize(1);
    }

    @Test
    void theStatusHasTheLowestWatermarkAndNoneWhileAShardIsAway() {
        cluster.nodes = List.of(FakeCluster.node(1, State.READY, false), FakeCluster.node(2, State.DOWN, false));
        JsonNode alone = get("/v1/status", "/v1/status").json();
        assertThat(alone.get("watermark").isNull()).isTrue();
        assertThat(alone.get("nodes").findValuesAsString("state")).containsExactly("ready", "down");
        assertThat(get("/health/ready", "/health/ready").status()).isEqualTo(503);

        cluster.nodes = List.of(FakeCluster.node(1, State.READY, false), FakeCluster.node(2, State.READY, true));
        PeriodStatus open = new PeriodStatus(DAY, PeriodStatus.State.OPEN, List.of("its cut"), null);
        cluster.on(GetNextSeal.class, (_, _) -> open);
        cluster.on(GetClusterTime.class, (_, _) -> new GetClusterTime.Now(NOW_MS));
        cluster.on(
                CountReads.ReadStatus.class,
                (shard, _) ->
                        new CountReads.Status(NOW_MS - shard.index() % 2, ByShard.none(), 0, 0, 0, 0, 0, 0, 0, 0));
        JsonNode status = get("/v1/status", "/v1/status").json();
        assertThat(status.get("now").stringValue()).isEqualTo("2027-01-05T12:00:00Z");
        assertThat(status.get("watermark").stringValue()).isEqualTo("2027-01-05T11:59:59.999Z");
        assertThat(status.at("/shards/0/leader").intValue()).isEqualTo(2);
        assertThat(client.as(null).get("/health/ready").status()).isEqualTo(200);
        described.checkAnswer("get", "/v1/health", client.get("/v1/health"));
        described.checkAnswer("get", "/v1/periods", client.get("/v1/periods"));
    }

    @Test
    void theClockTakesBothFormsOfTime() {
        cluster.on(SetClock.class, (_, _) -> Done.DONE);
        for (String body : List.of("{\"now\": \"2027-01-05T13:00:00+01:00\"}", "{\"now\": 1799150400000}")) {
            described.checkRequest("/v1/clock", body);
            described.checkAnswer("post", "/v1/clock", client.post("/v1/clock", body));
        }
        assertThat(cluster.asked(SetClock.class)).containsExactly(new SetClock(NOW_MS), new SetClock(NOW_MS));
        assertThat(client.post("/v1/clock", "{}").detail()).isEqualTo("now is missing");
        assertThat(client.post("/v1/clock", "{\"now\": []}").detail()).isEqualTo("now has the wrong type");
        assertThat(client.post("/v1/clock", "").detail()).isEqualTo("the body must be one JSON object");
    }

    @Test
    void theDescriptionHasEveryRouteAndFitsTheWrites() {
        List<String> operations = new ArrayList<>();
        described
                .document()
                .get("paths")
                .forEachEntry((path, methods) -> methods.propertyNames()
                        .forEach(method -> operations.add(method.toUpperCase(Locale.ROOT) + " " + path)));
        assertThat(operations)
                .containsExactlyInAnyOrderElementsOf(cluster.api().routes().stream()
                        .map(route -> route.method() + " " + route.path())
                        .toList());
        assertThat(described.document().findValuesAsString("operationId")).doesNotHaveDuplicates();

        String clicks = "[" + TestClient.click("a") + "," + TestClient.click("a") + ","
                + TestClient.click("b", NOW_MS / 2) + "]";
        String verdict = "{\"verdict_id\":\"v\",\"click_id\":\"c\",\"action\":\"void\"}";
        described.checkRequest("/v1/clicks", clicks);
        described.checkAnswer("post", "/v1/clicks", client.post("/v1/clicks", clicks));
        described.checkRequest("/v1/verdicts", verdict);
        described.checkAnswer("post", "/v1/verdicts", client.post("/v1/verdicts", verdict));
    }

    @Test
    void metricsNeedNoTokenAndTakeNoLabelFromARequest() {
        client.post("/v1/clicks", "[" + TestClient.click("a") + "," + TestClient.click("a") + ",{}]");
        client.get("/v1/advertisers/987654321/ledger");
        client.get("/987654321");

        assertThat(client.as(null).get("/metrics").text())
                .contains(
                        "clickledger_gateway_attempts_total{result=\"accepted\"} 1.0",
                        "clickledger_gateway_attempts_total{result=\"duplicate\"} 1.0",
                        "clickledger_gateway_attempts_total{result=\"invalid\"} 1.0",
                        "_count{code=\"503\",method=\"GET\",route=\"/v1/advertisers/{advertiser}/ledger\"} 1",
                        "clickledger_replica_leading{shard=\"click-2\"} 1.0",
                        "process_cpu_seconds_total")
                .doesNotContain("987654321");
    }
}
