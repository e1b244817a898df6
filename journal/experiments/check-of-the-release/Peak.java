import clickledger.client.*;
import java.net.http.*;
import tools.jackson.databind.*;

/**
 * The senders and readers of peak.py. Click i is a function of i, so the record is a few bits a click.
 * It takes "RATE PAUSE_MS" a line: the flood's rate, and the modest senders' pause. At the end of its input it prints each advertiser's totals.
 */
static final int OWN = 40_000_000, ALL = OWN + 4_000_000, MOST = Integer.getInteger("most", 30_000_000), ADVERTISERS = 2000, ADS = 20, BATCH = 2000;
static final int[] WATCHED = {1, 2, 3, 50};
final long startMs = System.currentTimeMillis(), seed = Long.getLong("seed", 1) << 32;
final ObjectMapper json = new ObjectMapper();
final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(2)).executor(Runnable::run).build();
final AtomicLongArray sent = new AtomicLongArray(ALL / 64), accepted = new AtomicLongArray(ALL / 64), confirmed = new AtomicLongArray(ALL / 64), voided = new AtomicLongArray(ALL / 64);
final AtomicLongArray sentOf = new AtomicLongArray(ADVERTISERS + 1), confirmedOf = new AtomicLongArray(ADVERTISERS + 1);
final ConcurrentSkipListMap<Long, long[]> confirmedAt = new ConcurrentSkipListMap<>(Map.of(0L, new long[WATCHED.length]));
final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
final AtomicInteger front = new AtomicInteger(), ownFront = new AtomicInteger(OWN);
final AtomicLong attempts = new AtomicLong(), slowestMs = new AtomicLong();
final Map<Long, AdSpend> spend = new HashMap<>();
volatile int rate = 0, pauseMs = 100;
volatile boolean sending = true, reading = true;
String[] urls;

long mix(long z) {
    z = (z + seed ^ z >>> 30) * 0xbf58476d1ce4e5b9L;
    z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
    return z ^ z >>> 31;
}

/** One ad has 40%, and the other advertisers' shares fall as 1/n. */
int advertiser(int i) {
    long x = mix(i) >>> 44;
    return x % 10 < 4 ? 1 : (int) (2 * Math.pow(ADVERTISERS / 2.0, x / (double) (1 << 20)));
}

int ad(int i) { return advertiser(i) == 1 ? 1 : 1 + (int) (mix(~i) >>> 40) % ADS; }

long cost(int i) { return (mix(~i) >>> 8) % 1_000_000; }

/** 5% are up to 6 h late, within the day. */
Click click(int i, long extraCost) {
    long x = mix(i) >>> 1, lateMs = x % 20 == 0 ? x / 20 % Math.min(21_600_000, startMs % 86_400_000) : 0;
    return new Click(new UUID(mix(i), mix(~i)).toString(), advertiser(i), ad(i), Instant.ofEpochMilli(startMs + i % OWN / 250 - lateMs), cost(i) + extraCost, null);
}

static boolean has(AtomicLongArray bits, int i) { return (bits.get(i >> 6) & 1L << i) != 0; }

static boolean set(AtomicLongArray bits, int i) { return (bits.getAndAccumulate(i >> 6, 1L << i, (a, b) -> a | b) & 1L << i) == 0; }

long count(String name, long n) {
    LongAdder sum = counts.computeIfAbsent(name, _ -> new LongAdder());
    sum.add(n);
    return sum.sum();
}

void require(boolean holds, String rule, Object... evidence) {
    if (!holds && count("VIOLATED " + rule, 1) <= 3) IO.println("VIOLATED " + rule + " " + Arrays.toString(evidence));
}

void sending(int i) {
    if (set(sent, i)) sentOf.incrementAndGet(advertiser(i));
}

/** @param known whether it was confirmed before this request began */
void answered(int i, String status, boolean known) {
    if (status.equals("accepted") && (!set(accepted, i) || known)) require(false, "an id is accepted once, and not after it was confirmed", i, known);
    if (!status.equals("accepted") && !status.equals("duplicate")) require(false, "a valid click is confirmed", i, status);
    else if (set(confirmed, i)) confirmedOf.incrementAndGet(advertiser(i));
}

/** Packed, by the Java client. 3% repeat a click of any age. */
void flood(ClickLedgerClient client) throws Exception {
    var random = new SplittableRandom(seed);
    for (long dueNs = System.nanoTime(); sending; dueNs = Math.max(dueNs, System.nanoTime() - 1_000_000_000L)) {
        int perSecond = rate;
        if (perSecond == 0 || front.get() > MOST) {
            Thread.sleep(20);
            continue;
        }
        Thread.sleep(Duration.ofNanos((dueNs += BATCH * 1_000_000_000L / perSecond) - System.nanoTime()));
        var batch = new Batch.Builder(Batch.Kind.CLICKS);
        int[] ids = new int[BATCH];
        var known = new BitSet();
        int next = front.get();
        for (int k = 0; k < BATCH; k++) {
            ids[k] = next > 0 && random.nextInt(100) < 3 ? random.nextInt(next) : next++;
            known.set(k, has(confirmed, ids[k]));
            sending(ids[k]);
            batch.add(click(ids[k], 0));
        }
        client.send(batch.build()).whenComplete((result, failure) -> {
            require(failure == null, "the client gives outcomes", failure);
            for (int k = 0; k < BATCH; k++) {
                Outcome outcome = result.outcomes().get(k);
                answered(ids[k], outcome.status() == Outcome.Status.ACCEPTED ? "accepted" : outcome.confirmed() ? "duplicate" : outcome.toString(), known.get(k));
            }
            attempts.addAndGet(BATCH);
        });
        front.set(next);
    }
    client.flush();
}

/** A node's answer, or null. */
HttpResponse<String> ask(String token, String path, Object body) throws InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(urls[ThreadLocalRandom.current().nextInt(urls.length)] + path)).timeout(Duration.ofSeconds(9))
            .header("Authorization", "Bearer " + System.getenv(token)).header("Content-Type", "application/json");
    try {
        var answer = http.send((body == null ? request : request.POST(HttpRequest.BodyPublishers.ofString(json.writeValueAsString(body)))).build(), HttpResponse.BodyHandlers.ofString());
        require(answer.statusCode() == 200 || (answer.statusCode() == 429 || answer.statusCode() == 503) && answer.headers().firstValue("Retry-After").isPresent(), "answers are as documented", path, answer.body());
        return answer;
    } catch (IOException e) {
        Thread.sleep(50);
        return null;
    }
}

/** Each item's status, or for `retry` its code. */
String[] write(String path, List<?> items) throws InterruptedException {
    long beganMs = System.currentTimeMillis();
    var answer = ask("MODEST", path, items);
    slowestMs.accumulateAndGet(System.currentTimeMillis() - beganMs, Math::max);
    JsonNode results = answer == null ? null : json.readTree(answer.body()).get("results");
    String[] statuses = new String[items.size()];
    Arrays.fill(statuses, answer == null ? "unknown" : results == null ? "unavailable" : "accepted");
    if (results != null) results.forEach(r -> statuses[r.get("index").asInt()] = r.get(r.get("status").asString().equals("retry") ? "code" : "status").asString());
    Arrays.stream(statuses).forEach(status -> count("modest " + path + " " + status, 1));
    if (answer != null && answer.statusCode() != 200) Thread.sleep(100);
    return statuses;
}

static boolean refused(String status) { return status.equals("overloaded") || status.equals("unavailable"); }

/**
 * JSON, under a second token. It races the flood for the ids that are in its queue, and voids some of them. Its own clicks come with a dearer
 * copy behind them, which must lose. One that is refused is never sent again, so it must not count.
 */
void modest() throws InterruptedException {
    var random = ThreadLocalRandom.current();
    while (sending) {
        Thread.sleep(pauseMs > 500 ? pauseMs - System.currentTimeMillis() % pauseMs : random.nextInt(2 * pauseMs + 1));
        int own = ownFront.getAndIncrement(), last = front.get();
        int[] ids = IntStream.concat(IntStream.of(own, own), last == 0 ? IntStream.empty() : random.ints(6, Math.max(0, last - (1 << random.nextInt(8, 19))), last)).toArray();
        var items = IntStream.range(0, ids.length).mapToObj(k -> click(ids[k], k == 1 ? 777 : 0)).map(c ->
                Map.of("click_id", c.clickId(), "advertiser_id", c.advertiserId(), "ad_id", c.adId(), "event_time", c.eventTime().toEpochMilli(), "cost_micros", c.costMicros())).toList();
        sending(own);
        for (boolean again = true, inDoubt = false; again; again = inDoubt && !has(confirmed, own)) {
            var known = Arrays.stream(ids).mapToObj(i -> has(confirmed, i)).toList();
            String[] statuses = write("/v1/clicks", items);
            require(!statuses[1].equals("accepted") && refused(statuses[0]) == refused(statuses[1]), "items take effect in their order", own, statuses[0], statuses[1]);
            inDoubt |= statuses[0].equals("unknown");
            for (int k = 0; k < ids.length; k++) {
                if (!refused(statuses[k]) && !statuses[k].equals("unknown")) answered(ids[k], statuses[k], known.get(k));
                if (k > 1 && statuses[k].equals("accepted")) count("modest clicks that overtook the flood's", 1);
            }
        }
        count("own clicks that were refused for good", has(confirmed, own) ? 0 : 1);
        int target = ids[ids.length - 1];
        if (target != own && random.nextInt(4) == 0) {
            Click c = click(target, 0);
            var item = List.of(Map.of("verdict_id", "v", "click_id", c.clickId(), "action", "void", "event_time", c.eventTime().toEpochMilli()));
            for (String status = "unknown"; refused(status) || status.equals("unknown"); ) status = write("/v1/verdicts", item)[0];
            set(voided, target);
        }
    }
}

/** @param seen the reader's last figure and watermark */
void judge(String what, int k, long gross, long watermarkMs, long[] seen) {
    long least = confirmedAt.floorEntry(watermarkMs - 2500).getValue()[k], most = sentOf.get(WATCHED[k]);
    require(gross <= most, what + ": a duplicate never shows", WATCHED[k], gross, most);
    require(gross >= least, what + ": a watermark is true", WATCHED[k], gross, least, watermarkMs);
    require(gross >= seen[0] && watermarkMs >= seen[1], what + ": nothing goes back", WATCHED[k], gross, watermarkMs, seen[0], seen[1]);
    seen[0] = gross;
    seen[1] = watermarkMs;
    count("reads of " + what, 1);
}

void dashboard(int k) throws InterruptedException {
    for (long[] seen = new long[2]; reading; Thread.sleep(100)) {
        var answer = ask("ADMIN", "/v1/advertisers/%d/counts?step=day&from=%d&to=%d".formatted(WATCHED[k], startMs / 86_400_000 * 86_400_000, startMs + 86_400_000), null);
        if (answer != null && answer.statusCode() == 200) {
            JsonNode page = json.readTree(answer.body());
            long gross = page.get("windows").valueStream().mapToLong(w -> w.get("clicks").asLong() + w.get("voided").asLong()).sum();
            judge("dashboards", k, gross, Instant.parse(page.get("watermark").asString()).toEpochMilli(), seen);
        }
    }
}

/** One follower, through all faults, until its watermark has passed the last write. */
void follow(ClickLedgerClient client) throws InterruptedException {
    SpendFollower follower = client.spend(LocalDate.ofEpochDay(startMs / 86_400_000));
    long[][] seen = new long[WATCHED.length][2];
    for (long endMs = Long.MAX_VALUE; seen[0][1] < endMs; Thread.sleep(700)) {
        endMs = reading ? endMs : Math.min(endMs, System.currentTimeMillis() + 2500);
        try {
            long watermarkMs = follower.catchUp(rows -> rows.forEach(row -> spend.put(row.advertiserId() * 100 + row.adId(), row))).toEpochMilli();
            for (int k = 0; k < WATCHED.length; k++) {
                long gross = LongStream.rangeClosed(WATCHED[k] * 100 + 1, WATCHED[k] * 100 + ADS).mapToObj(spend::get).filter(Objects::nonNull).mapToLong(row -> row.clicks() + row.voided()).sum();
                judge("spend", k, gross, watermarkMs, seen[k]);
            }
        } catch (ApiException e) {
            require(e.status() == 0 || e.status() == 429 || e.status() == 503, "a follower only has to wait", e);
        }
    }
}

interface Job { void run() throws Exception; }

Thread start(Job job) {
    return Thread.ofPlatform().daemon().start(() -> {
        try {
            job.run();
        } catch (Exception e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(2);
        }
    });
}

void main(String[] args) throws Exception {
    urls = args;
    try (var client = ClickLedgerClient.to(urls).token(System.getenv("FLOOD")).open(); var reader = ClickLedgerClient.to(urls).token(System.getenv("ADMIN")).open()) {
        var senders = Stream.concat(Stream.of(start(() -> flood(client))), Stream.generate(() -> start(this::modest)).limit(40)).toList();
        IntStream.range(0, WATCHED.length).forEach(k -> start(() -> dashboard(k)));
        Thread follower = start(() -> follow(reader));
        start(() -> {
            for (; ; Thread.sleep(100)) {
                long[] now = Arrays.stream(WATCHED).mapToLong(confirmedOf::get).toArray();
                confirmedAt.put(System.currentTimeMillis(), now);
            }
        });
        for (String line; (line = IO.readln()) != null; ) {
            rate = Integer.parseInt(line.split(" ")[0]);
            pauseMs = Integer.parseInt(line.split(" ")[1]);
            IO.println("SINCE " + attempts.getAndSet(0) + " " + slowestMs.getAndSet(0));
        }
        sending = false;
        for (Thread sender : senders) sender.join();
        reading = false;
        follower.join();
    }
    long[][] ads = new long[ADVERTISERS * 100 + 100][3], advertisers = new long[ADVERTISERS + 1][3];
    for (int i = 0; i < ALL; i++) {
        if (i < front.get() && !has(confirmed, i)) require(false, "every retry is answered", i);
        if (!has(confirmed, i)) continue;
        for (long[] sums : List.of(ads[advertiser(i) * 100 + ad(i)], advertisers[advertiser(i)])) {
            sums[has(voided, i) ? 1 : 0]++;
            sums[2] += has(voided, i) ? 0 : cost(i);
        }
    }
    for (int key = 0; key < ads.length; key++) {
        AdSpend row = spend.get((long) key);
        require(Arrays.equals(ads[key], row == null ? new long[3] : new long[] {row.clicks(), row.voided(), row.costMicros().longValueExact()}), "each ad's spend is exact", row, Arrays.toString(ads[key]));
    }
    IO.println("PEAK " + counts + ", " + spend.size() + " ads");
    IO.println("TOTALS " + json.writeValueAsString(advertisers));
}
