import clickledger.client.*;

/** The readers of at_size.py: {@code Readers.java FOLDER PORT STEP...}. It prints one line a step. */
ClickLedgerClient client;
String token;
int port;
List<ProcessHandle> nodes = new ArrayList<>();
final LocalDate today = LocalDate.now(ZoneOffset.UTC);

void main(String[] args) throws Exception {
    port = Integer.parseInt(args[1]);
    token = Files.readString(Path.of(args[0], "admin.token")).strip();
    for (int node = 1; node <= 3; node++) {
        nodes.add(ProcessHandle.of(Long.parseLong(Files.readString(Path.of(args[0], "node-" + node, "pid")).strip().split("\\s")[0])).orElseThrow());
    }
    client = ClickLedgerClient.to(IntStream.range(0, 3).mapToObj(n -> "http://127.0.0.1:" + (port + n)).toArray(String[]::new)).token(token).open();
    for (String step : List.of(args).subList(2, args.length)) {
        int n = Integer.parseInt(step.split("=")[1]);
        switch (step.split("=")[0]) {
            case "snapshots" -> snapshots(n);
            case "pacing" -> pacing(n);
            case "reads" -> reads(n);
            case "age" -> age(n);
            default -> Thread.sleep(1000L * n);
        }
    }
    System.exit(0);
}

double cpu() throws IOException {
    return cpuByThread().values().stream().mapToDouble(seconds -> seconds).sum();
}

/** The nodes' CPU seconds: the kernel's, and the rest by kind of thread. The compilers' are left out, since the nodes are young. */
Map<String, Double> cpuByThread() throws IOException {
    Map<String, Double> sums = new TreeMap<>();
    for (ProcessHandle node : nodes) {
        String[] all = Files.readString(Path.of("/proc/" + node.pid() + "/stat")).split("\\) ")[1].split(" ");
        sums.merge("kernel", Long.parseLong(all[12]) / 100.0, Double::sum);
        sums.merge("other", Long.parseLong(all[11]) / 100.0, Double::sum);
        for (File task : new File("/proc/" + node.pid() + "/task").listFiles()) {
            try {
                String[] parts = Files.readString(task.toPath().resolve("stat")).split("\\) | \\(");
                for (String kind : List.of("http", "peer", "replica", "query", "GC", "C1", "C2")) {
                    if (parts[1].startsWith(kind)) {
                        double seconds = Long.parseLong(parts[2].split(" ")[11]) / 100.0;
                        sums.merge(kind, seconds, Double::sum);
                        sums.merge("other", -seconds, Double::sum);
                    }
                }
            } catch (IOException ended) {
            }
        }
    }
    sums.keySet().removeAll(List.of("C1", "C2"));
    return sums;
}

static double now() {
    return System.currentTimeMillis() / 1e3;
}

/** Each ad gets one click. Then it reads all five times, and checks the sum. */
void snapshots(int ads) throws Exception {
    long micros = 0;
    for (int ad = 0; ad < ads; ad++) {
        client.submit(new Click("s" + ad, 1_000_001 + ad % 400_000, ad + 1, Instant.now(), 200_000 + ad % 977 * 1000, null));
        micros += 200_000 + ad % 977 * 1000;
    }
    client.flush();
    for (Instant sent = Instant.now(); client.spend(today.minusDays(9)).catchUp(_ -> {}).isBefore(sent); ) {
        Thread.sleep(200);
    }
    Thread.sleep(2000);
    StringBuilder line = new StringBuilder("snapshots, s (nodes' CPU):");
    for (int round = 0; round < 5; round++) {
        double began = now(), cpu = cpu();
        long[] left = {micros};
        client.spend(today).catchUp(page -> page.forEach(ad -> left[0] -= ad.costMicros().longValueExact()));
        line.append(" %.2f (%.1f)%s".formatted(now() - began, cpu() - cpu, left[0] == 0 ? "" : " WRONG"));
    }
    IO.println(line);
}

/** Each campaign is its own advertiser's. 20,000 clicks a second go to random ones, and a node is killed after 15 s. */
void pacing(int campaigns) throws Exception {
    double began = now();
    for (int n = 1; n <= campaigns; n++) {
        client.submit(new Campaign(n, 0, 1, ZoneId.of("UTC"), 100L, null));
    }
    client.flush();
    double loaded = now(), cpu = cpu();
    long[] costs = new long[campaigns + 1];
    CampaignFollower follower = client.campaignSpend();
    Supplier<Instant> catchUp = () -> follower.catchUp(page -> page.forEach(row -> costs[(int) row.advertiserId()] = row.costMicros().longValueExact()));
    catchUp.get();
    double first = now(), firstCpu = cpu() - cpu;
    client.campaignSpend().catchUp(_ -> {});
    IO.println("campaigns: load %.1f s, first reader %.1f (CPU %.1f), second %.1f".formatted(loaded - began, first - loaded, firstCpu, now() - first));
    AtomicLong sent = new AtomicLong();
    Thread sender = Thread.ofPlatform().start(() -> {
        for (double start = now(); now() - start < 30; java.util.concurrent.locks.LockSupport.parkNanos(10_000_000)) {
            while (sent.get() < (now() - start) * Integer.getInteger("rate", 20_000) && now() - start < 30) {
                // A minute ahead, since a campaign counts only from the next whole one.
                client.submit(new Click("p" + sent.incrementAndGet(), 1 + ThreadLocalRandom.current().nextInt(campaigns), 1, Instant.now().plusSeconds(61), 7, null));
            }
        }
    });
    catchUp.get();
    cpu = cpu();
    String calm = ages(catchUp, 15) + " (CPU %.1f)".formatted(cpu() - cpu);
    nodes.getLast().destroyForcibly();
    String failover = ages(catchUp, 15);
    sender.join();
    client.flush();
    for (Instant end = Instant.now(); catchUp.get().isBefore(end); ) {
        Thread.sleep(200);
    }
    IO.println("pacing's age: " + calm + "; failover " + failover + (LongStream.of(costs).sum() == 7 * sent.get() ? "" : " WRONG"));
}

/** Follows the ads' spend under another's load, and kills a node halfway. */
void age(int seconds) throws Exception {
    SpendFollower follower = client.spend(today);
    AtomicLong rows = new AtomicLong();
    Supplier<Instant> catchUp = () -> follower.catchUp(page -> rows.addAndGet(page.size()));
    catchUp.get();
    catchUp.get();
    long ads = rows.get();
    String storm = ages(catchUp, seconds / 2);
    nodes.getLast().destroyForcibly();
    IO.println("spend's age, from %,d rows: storm %s; failover %s".formatted(ads, storm, ages(catchUp, seconds / 2)));
}

/** Pauses for 1 s between calls, as the manual says. The age of the last watermark is sampled every 20 ms, until a call ends after that time. */
String ages(Supplier<Instant> catchUp, int seconds) throws Exception {
    List<Long> ages = new ArrayList<>();
    Instant watermark = catchUp.get();
    for (double end = now() + seconds; now() < end; ) {
        long fromMs = System.currentTimeMillis();
        Instant next = null;
        while (next == null) {
            Thread.sleep(1000);
            try {
                next = catchUp.get();
            } catch (ApiException _) {
            }
        }
        for (long ms = fromMs; ms < System.currentTimeMillis(); ms += 20) {
            ages.add(ms - watermark.toEpochMilli());
        }
        watermark = next;
    }
    ages.sort(null);
    return "p50 %.1f p99 %.1f s".formatted(ages.get(ages.size() / 2) / 1e3, ages.get(ages.size() * 99 / 100) / 1e3);
}

/** Any advertiser's or ad's last hour by minute, on 96 connections, beside another's load. The CPU of that load alone is taken off. */
void reads(int seconds) throws Exception {
    read(seconds * 3 / 4);
    var first = cpuByThread();
    Thread.sleep(seconds / 4 * 1000L);
    var second = cpuByThread();
    List<Long> took = read(seconds / 4);
    var micros = cpuByThread();
    micros.replaceAll((kind, last) -> Math.rint(1e6 * (last - 2 * second.getOrDefault(kind, 0.0) + first.getOrDefault(kind, 0.0)) / took.size()));
    double each = micros.values().stream().mapToDouble(part -> part).sum();
    took.sort(null);
    IO.println("reads: %d/s, p99 %.1f ms, %.0f/s a core; us each: %s".formatted(took.size() / (seconds / 4), took.get(took.size() * 99 / 100) / 1e6, 1e6 / each, micros));
}

@SuppressWarnings("deprecation")
List<Long> read(int seconds) throws Exception {
    List<Long> took = Collections.synchronizedList(new ArrayList<>());
    double end = now() + seconds;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (var done : threads.invokeAll(IntStream.range(0, 96).<Callable<Void>>mapToObj(n -> () -> {
            try (Socket socket = new Socket("127.0.0.1", port + n % 3)) {
                var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
                while (now() < end) {
                    long ad = 1 + ThreadLocalRandom.current().nextLong(3_000_000), to = (System.currentTimeMillis() / 60_000 + 1) * 60_000, startNs = System.nanoTime();
                    socket.getOutputStream().write(("GET /v1/advertisers/" + (1 + (ad - 1) % 400_000) + (n % 2 == 0 ? "/ads/" + ad : "") + "/counts?from=" + (to - 3_600_000) + "&to=" + to
                            + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\r\n\r\n").getBytes());
                    boolean isAnswered = in.readLine().contains(" 200 ");
                    int length = 0;
                    for (String line; !(line = in.readLine()).isEmpty(); ) {
                        length = line.regionMatches(true, 0, "content-length:", 0, 15) ? Integer.parseInt(line.substring(15).strip()) : length;
                    }
                    in.readNBytes(length);
                    if (isAnswered) {
                        took.add(System.nanoTime() - startNs);
                    }
                }
            }
            return null;
        }).toList())) {
            done.get();
        }
    }
    return took;
}
