package clickledger.faults.clients;

import clickledger.faults.history.Aftermath;
import clickledger.faults.history.ClientHistory;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.ModelCalendar;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SentItem;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The clients. Each node has its own writers and readers, so that one that is cut off or paused is still asked and
 * holds up no other. What one writer could not get confirmed, any other sends again.
 */
public final class Recorder implements AutoCloseable {
    private static final int WRITERS_PER_NODE = 3;
    private static final int READERS_PER_NODE = 2;
    private static final int WIDE_REQUEST = 50;
    private static final long WRITE_PAUSE_MS = 40;
    private static final long READ_PAUSE_MS = 80;
    private static final long TICK_PAUSE_MS = 400;
    private static final long MAX_EVENT_LEAD_MS = 5 * 60_000;

    private final ModelCalendar billing;
    private final ClusterTime time;
    private final Random seeds;
    private final Workload workload;
    private final Sender sender;
    private final Watcher watcher;
    private final Queue<HistoryEvent> events = new ConcurrentLinkedQueue<>();
    private final Queue<List<SentItem>> toRepeat = new ConcurrentLinkedQueue<>();
    private final List<List<SentItem>> spool = new ArrayList<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final List<Endpoint> endpoints = new CopyOnWriteArrayList<>();
    private final Map<Integer, Long> confirmedSinceNs = new ConcurrentHashMap<>();
    private final Map<Integer, Long> refusedSinceNs = new ConcurrentHashMap<>();
    private final Map<Integer, Long> endedSinceNs = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Requests in flight or waiting to be repeated. */
    private final AtomicInteger unsettled = new AtomicInteger();

    private boolean makingTraffic = true;
    private volatile boolean closed;

    public Recorder(long seed, ModelCalendar billing, ClusterTime time) {
        this.billing = billing;
        this.time = time;
        this.seeds = new Random(seed);
        this.workload = new Workload(seed, time);
        this.sender = new Sender(time, events::add);
        this.watcher = new Watcher(events::add);
    }

    public void attach(Endpoint endpoint) {
        endpoints.add(endpoint);
        repeat(endpoint, TICK_PAUSE_MS, () -> time.tick(endpoint));
        for (int writer = 0; writer < WRITERS_PER_NODE; writer++) {
            Random random = new Random(seeds.nextLong());
            repeat(endpoint, WRITE_PAUSE_MS, () -> write(endpoint, random));
        }
        for (int reader = 0; reader < READERS_PER_NODE; reader++) {
            Random random = new Random(seeds.nextLong());
            repeat(endpoint, READ_PAUSE_MS, () -> watcher.readAny(endpoint, random));
        }
    }

    /** For a node that has left the cluster for good. */
    public void detach(int node) {
        endpoints.removeIf(endpoint -> endpoint.node() == node);
    }

    public void add(HistoryEvent event) {
        events.add(event);
    }

    public ClientHistory history() {
        return new ClientHistory(billing, List.copyOf(events));
    }

    /** Waits until each node confirms a new request that is large enough to touch every click shard. */
    public void awaitConfirmations(int... nodes) {
        await("confirms clicks", confirmedSinceNs, System.nanoTime(), nodes);
    }

    /** Waits until each node refuses all of such a request. */
    public void awaitRefusals(int... nodes) {
        await("refuses clicks", refusedSinceNs, System.nanoTime(), nodes);
    }

    /** Waits until a write that went to each node after the given time has ended, however it did. */
    public void awaitAnswers(long sinceNs, int... nodes) {
        await("ends a write", endedSinceNs, sinceNs, nodes);
    }

    /** Waits until the watermark passes the present, for which every click and ledger shard must commit a new entry. */
    public void awaitEntriesInEveryShard(Endpoint endpoint) {
        long nowMs = time.latestMs();
        time.tick(endpoint);
        RecoveryWait.until("the watermark passes " + nowMs, () -> watcher.status(endpoint) > nowMs);
    }

    public void awaitSealed(LocalDate period) {
        RecoveryWait.until(period + " is sealed", () -> watcher.periods(any()).contains(period));
    }

    /** Records one answer of this node on which periods are sealed. */
    public void readPeriods(Endpoint endpoint) {
        RecoveryWait.answer("the periods", () -> watcher.periods(endpoint));
    }

    /** Sends many bulky requests to one node at once, and says whether it called any of them an overload. */
    public boolean flood(int node, int requests, int clicksEach, int paddingBytes) {
        Endpoint endpoint =
                endpoints.stream().filter(e -> e.node() == node).findAny().orElseThrow();
        Queue<SeenOutcome> outcomes = new ConcurrentLinkedQueue<>();
        try (ExecutorService flood = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int request = 0; request < requests; request++) {
                unsettled.incrementAndGet();
                flood.execute(() -> outcomes.addAll(send(endpoint, workload.nextClicks(clicksEach), paddingBytes)));
            }
        }
        return outcomes.contains(SeenOutcome.OVERLOADED);
    }

    /** Makes requests of clicks and keeps them, as a sender does that reaches no majority. */
    public void spool(int requests) {
        for (int request = 0; request < requests; request++) {
            spool.add(workload.nextClicks(WIDE_REQUEST));
        }
    }

    /** The writers send it beside their new traffic. */
    public void sendSpool() {
        unsettled.addAndGet(spool.size());
        toRepeat.addAll(spool);
        spool.clear();
    }

    /** Makes no new traffic, and waits until all earlier traffic is confirmed or rejected. */
    public void drain() {
        synchronized (this) {
            makingTraffic = false;
        }
        RecoveryWait.until("every write is confirmed or rejected", () -> unsettled.get() == 0);
    }

    /** Seals all that was written, reads all of it through every node, and copies the archive into a folder. */
    public Aftermath settle(Path scratch) throws IOException, SQLException {
        drain();
        LocalDate last = billing.period(time.latestMs() + MAX_EVENT_LEAD_MS);
        time.moveTo(billing.cutMs(last));
        awaitSealed(last);
        RecoveryWait.until("the watermark passes the last cut", () -> watcher.status(any()) >= billing.cutMs(last));
        long settledNs = System.nanoTime();
        for (Endpoint endpoint : endpoints) {
            for (long advertiser : Workload.ADVERTISERS) {
                RecoveryWait.until(
                        "node " + endpoint.node() + " answers reads", () -> watcher.readAll(endpoint, advertiser));
            }
        }
        close();
        if (!failures.isEmpty()) {
            throw new AssertionError("a client could not understand an answer", failures.peek());
        }
        List<LocalDate> sealed = RecoveryWait.answer("the periods", () -> watcher.periods(any()));
        return new Auditor(this::any, billing, scratch).collect(settledNs, sealed);
    }

    @Override
    public void close() {
        closed = true;
        threads.close();
    }

    private static void await(String what, Map<Integer, Long> newestBeganNs, long sinceNs, int... nodes) {
        for (int node : nodes) {
            RecoveryWait.until("node " + node + " " + what, () -> newestBeganNs.getOrDefault(node, sinceNs) > sinceNs);
        }
    }

    private void repeat(Endpoint endpoint, long pauseMs, Runnable step) {
        threads.execute(() -> {
            try {
                while (!closed && endpoints.contains(endpoint)) {
                    step.run();
                    RecoveryWait.hold(pauseMs);
                }
            } catch (RuntimeException | Error e) {
                failures.add(e);
            }
        });
    }

    /** One new request in ten goes to a second node at the same moment. */
    private void write(Endpoint endpoint, Random random) {
        boolean repeats = random.nextInt(8) != 0 || !isMakingTraffic();
        List<SentItem> items = repeats ? toRepeat.poll() : null;
        if (items == null) {
            int copies = random.nextInt(10) == 0 ? 2 : 1;
            if (!admit(copies)) {
                return;
            }
            List<SentItem> fresh = workload.nextRequest();
            if (copies == 2 && !closed) {
                Thread.startVirtualThread(() -> send(any(), fresh, 0));
            }
            items = fresh;
        }
        if (send(endpoint, items, 0).stream().allMatch(SeenOutcome::needsRetry)) {
            RecoveryWait.hold(5 * WRITE_PAUSE_MS);
        }
    }

    private synchronized boolean isMakingTraffic() {
        return makingTraffic;
    }

    private synchronized boolean admit(int requests) {
        if (makingTraffic) {
            unsettled.addAndGet(requests);
        }
        return makingTraffic;
    }

    private List<SeenOutcome> send(Endpoint endpoint, List<SentItem> items, int paddingBytes) {
        Write write = sender.send(endpoint, items, paddingBytes);
        List<SentItem> left = new ArrayList<>();
        IntStream.range(0, items.size())
                .filter(index -> write.outcomes().get(index).needsRetry())
                .forEach(index -> left.add(items.get(index)));
        if (!left.isEmpty()) {
            toRepeat.add(left);
        } else {
            unsettled.decrementAndGet();
        }
        long beganNs = write.span().beganNs();
        endedSinceNs.merge(endpoint.node(), beganNs, Math::max);
        if (items.size() >= WIDE_REQUEST && left.isEmpty() && write.outcomes().contains(SeenOutcome.CONFIRMED)) {
            confirmedSinceNs.merge(endpoint.node(), beganNs, Math::max);
        } else if (items.size() >= WIDE_REQUEST && write.outcomes().stream().allMatch(SeenOutcome::refused)) {
            refusedSinceNs.merge(endpoint.node(), beganNs, Math::max);
        }
        return write.outcomes();
    }

    private Endpoint any() {
        List<Endpoint> now = List.copyOf(endpoints);
        return now.get(ThreadLocalRandom.current().nextInt(now.size()));
    }
}
