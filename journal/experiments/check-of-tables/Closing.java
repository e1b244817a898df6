import clickledger.client.*;

/**
 * Closes clients whose buffers are full, under writers that go on. Every future that a writer got must be complete when `close` returns.
 * It prints how many clicks of advertiser 1 were confirmed, how many are in doubt, and how many voids were confirmed.
 */
void main(String[] urls) throws Exception {
    var random = new Random(1);
    LongAdder confirmed = new LongAdder(), doubtful = new LongAdder(), voided = new LongAdder();
    int rounds = 0, late = 0, stuck = 0;
    for (long end = System.nanoTime() + 60_000_000_000L; System.nanoTime() < end; rounds++) {
        var client = ClickLedgerClient.to(urls).token(System.getenv("CLICKLEDGER_TOKEN")).bufferBytes(1 << 8 + random.nextInt(10))
                .batching(1 + random.nextInt(500), Duration.ofMillis(random.nextBoolean() ? 5 : 200)).open();
        var futures = new ConcurrentLinkedQueue<CompletableFuture<?>>();
        var writers = Stream.generate(() -> Thread.ofPlatform().daemon().start(() -> {
            try {
                for (int n = 0; ; n++) {
                    var click = new Click(UUID.randomUUID().toString(), 1, 1, Instant.now(), 1, null);
                    var stored = client.submit(click);
                    futures.add(stored);
                    stored.whenComplete((outcome, _) -> (outcome != null && outcome.confirmed() ? confirmed : doubtful).increment());
                    if (n % 7 == 0) {
                        var judged = client.submit(new Verdict("v", click.clickId(), Verdict.Action.VOID, "test", click.eventTime()));
                        futures.add(judged);
                        judged.whenComplete((outcome, _) -> (outcome != null && outcome.confirmed() ? voided : doubtful).increment());
                    }
                }
            } catch (IllegalStateException closed) {
                return;
            }
        })).limit(9).toList();
        Thread.sleep(random.nextInt(600));
        client.close();
        late += futures.stream().allMatch(CompletableFuture::isDone) ? 0 : 1;
        for (Thread writer : writers) {
            stuck += writer.join(Duration.ofSeconds(20)) ? 0 : 1;
        }
        late += futures.stream().allMatch(CompletableFuture::isDone) ? 0 : 1;
    }
    Thread.sleep(500);
    IO.println(rounds + " " + late + " " + stuck + " " + confirmed + " " + doubtful + " " + voided);
}
