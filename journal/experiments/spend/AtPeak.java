import clickledger.client.AdSpend;
import clickledger.client.ClickLedgerClient;

record Ad(long advertiser, long ad) {
    @Override
    public int hashCode() {
        return Long.hashCode(ad);
    }
}

/** Follows today until its input has a line, and then compares with the feed. beside_the_peak.py runs it. */
void main(String[] args) throws Exception {
    try (var client = ClickLedgerClient.to(args[0]).token(Files.readString(Path.of(args[1])).strip()).open()) {
        LocalDate day = LocalDate.now(ZoneOffset.UTC);
        var follower = client.spend(day);
        Map<Ad, AdSpend> followed = new HashMap<>(1 << 22);
        Consumer<List<AdSpend>> keep = ads -> ads.forEach(ad -> followed.put(new Ad(ad.advertiserId(), ad.adId()), ad));
        Instant watermark = follower.catchUp(keep);
        List<Long> oldestMs = new ArrayList<>();
        while (System.in.available() == 0) {
            Thread.sleep(1000);
            Instant next = follower.catchUp(keep);
            // The totals are oldest just before a call returns.
            oldestMs.add(System.currentTimeMillis() - watermark.toEpochMilli());
            watermark = next;
        }
        System.out.println("follower's age before each call returned, ms: " + oldestMs);
        System.in.readAllBytes();
        Instant end = Instant.now();
        while (follower.catchUp(keep).isBefore(end)) {
            Thread.sleep(200);
        }

        Map<Ad, long[]> ledger = new HashMap<>(1 << 22);
        long entries = 0, clicks = 0, micros = 0;
        String cursor = "";
        for (boolean done = false; !done; ) {
            var page = client.get("/v1/feed?limit=10000" + cursor);
            for (var entry : page.required("entries")) {
                entries++;
                long clicksDelta = entry.required("clicks_delta").longValue();
                long costDelta = entry.required("cost_delta_micros").longValue();
                if (entry.required("window_start").stringValue().startsWith(day.toString())) {
                    Ad ad = new Ad(entry.required("advertiser_id").asLong(), entry.required("ad_id").asLong());
                    long[] sums = ledger.computeIfAbsent(ad, _ -> new long[2]);
                    sums[0] += clicksDelta;
                    sums[1] += costDelta;
                }
                if (entry.required("billing_period").stringValue().equals(day.toString())) {
                    clicks += clicksDelta;
                    micros += costDelta;
                }
            }
            cursor = "&cursor=" + page.required("next_cursor").stringValue();
            done = page.required("caught_up").booleanValue();
        }
        followed.forEach((ad, spend) -> {
            long[] sums = ledger.computeIfAbsent(ad, _ -> new long[2]);
            sums[0] -= spend.clicks();
            sums[1] -= spend.costMicros().longValueExact();
        });
        long differing = ledger.values().stream().filter(sums -> sums[0] != 0 || sums[1] != 0).count();
        var running = client.get("/v1/periods/" + day + "/running");
        boolean equal = running.required("clicks").longValue() == clicks && running.required("cost_micros").longValue() == micros;
        System.out.printf("feed: %,d entries, %,d clicks; %d of %,d ads differ; running total equal: %b%n",
                entries, clicks, differing, ledger.size(), equal);
        System.exit(differing == 0 && equal && clicks > 0 ? 0 : 1);
    }
}
