import clickledger.client.ClickLedgerClient;
import clickledger.client.SpendFollower;

/** Times snapshots of today, and then follows it: {@code java -cp CLIENT Follow.java URL TOKEN_FILE SNAPSHOTS SECONDS}. */
void main(String[] args) throws Exception {
    try (var client = ClickLedgerClient.to(args[0]).token(Files.readString(Path.of(args[1])).strip()).open()) {
        SpendFollower follower = null;
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
            long[] sums = new long[2];
            long startNs = System.nanoTime();
            follower = client.spend(LocalDate.now(ZoneOffset.UTC));
            follower.catchUp(ads -> ads.forEach(ad -> {
                sums[0]++;
                sums[1] += ad.costMicros().longValueExact();
            }));
            System.out.printf("%,d rows, %,d micros, %,d ms%n", sums[0], sums[1], (System.nanoTime() - startNs) / 1_000_000);
        }
        var callMs = new LongSummaryStatistics();
        var ageMs = new LongSummaryStatistics();
        for (int i = 0; i < Integer.parseInt(args[3]); i++) {
            Thread.sleep(1000);
            long startMs = System.currentTimeMillis();
            Instant watermark = follower.catchUp(_ -> {});
            callMs.accept(System.currentTimeMillis() - startMs);
            ageMs.accept(System.currentTimeMillis() - watermark.toEpochMilli());
        }
        System.out.println("ms to catch up: " + callMs + "\nthe watermark's age in ms: " + ageMs);
    }
}
