package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.identity.PeerId;
import clickledger.core.replica.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five members write, read, pass the lead and change the voters without pause, while messages are lost, delayed and
 * repeated, links are cut, disks stall and members restart. Threads decide the order, so no seed repeats a run. For a long
 * one, set {@code -Dchaos.faults}.
 */
class RaftChaosTest {
    private static final int FAULTS = Integer.getInteger("chaos.faults", 25);
    private static final List<PeerId> ALL =
            IntStream.rangeClosed(1, 5).mapToObj(node -> new PeerId(node, node)).toList();

    private final Random random = new Random();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Driver> drivers = new ArrayList<>();
    private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
    private final Map<Long, String> committed = new ConcurrentHashMap<>();
    private final Map<Long, PeerId> leaders = new ConcurrentHashMap<>();
    private final AtomicLong lastApplied = new AtomicLong(-1);
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private volatile int lastLeaderNode = 1;
    private volatile boolean calm;
    private volatile boolean done;

    @Test
    void allApplyTheSameEntriesAndNoReadIsStale(@TempDir Path root) throws Exception {
        for (PeerId id : ALL) {
            drivers.add(new Driver(new TestMember(id, ALL.subList(0, 3), root, this::send, threads)));
        }
        List<Future<Void>> running =
                drivers.stream().map(driver -> threads.submit(driver::drive)).toList();
        try {
            for (int i = 0; i < FAULTS && violations.isEmpty(); i++) {
                inflictFault();
            }
            calm = true;
            cutLinks.clear();
            long target = lastApplied.get() + 100;
            await("a healed group commits again")
                    .atMost(Duration.ofSeconds(60))
                    .until(() -> lastApplied.get() >= target || !violations.isEmpty());
        } finally {
            done = true;
            for (Future<Void> driver : running) {
                driver.get();
            }
            threads.shutdown();
            System.out.println(committed.size() + " entries, " + leaders.size() + " leaders, "
                    + committed.values().stream()
                            .filter(entry -> entry.endsWith("voters"))
                            .count() + " of voters");
        }
        assertThat(violations).isEmpty();
    }

    private void inflictFault() {
        Driver victim = drivers.get(random.nextBoolean() ? lastLeaderNode - 1 : random.nextInt(drivers.size()));
        long nanos = TimeUnit.MILLISECONDS.toNanos(random.nextInt(700));
        switch (random.nextInt(6)) {
            case 0 -> victim.restart = true;
            case 1 -> {
                for (PeerId other : ALL) {
                    cutLinks.add(List.of(victim.member.self(), other.node()));
                    cutLinks.add(List.of(other.node(), victim.member.self()));
                }
            }
            case 2 -> cutLinks.add(List.of(victim.member.self(), 1 + random.nextInt(ALL.size())));
            case 3 -> {
                synchronized (victim.member.mark) {
                    LockSupport.parkNanos(nanos);
                }
            }
            default -> cutLinks.clear();
        }
        LockSupport.parkNanos(nanos);
    }

    private CompletableFuture<?> send(int fromNode, int toNode, Request<?> request) {
        TestMember to = drivers.get(toNode - 1).member;
        if (!calm && random.nextInt(20) == 0) {
            after(random.nextInt(1500)).execute(() -> to.receive(fromNode, request));
        }
        return travel(fromNode, toNode)
                .thenCompose(_ -> to.receive(fromNode, request))
                .thenCompose(answer -> travel(toNode, fromNode).thenApply(_ -> answer));
    }

    private CompletableFuture<Void> travel(int fromNode, int toNode) {
        int luck = calm ? 100 : random.nextInt(100);
        if (luck == 0 || cutLinks.contains(List.of(fromNode, toNode))) {
            return CompletableFuture.runAsync(
                    () -> {
                        throw new IllegalStateException("lost");
                    },
                    after(200));
        }
        return CompletableFuture.runAsync(() -> {}, after(luck < 3 ? random.nextInt(400) : 0));
    }

    private Executor after(int delayMs) {
        return CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, threads);
    }

    /** Does a host's work for one member, and checks what it is given. */
    private final class Driver extends IdleOwner {
        final TestMember member;
        volatile boolean restart;

        private CompletableFuture<Boolean> command;
        private long appliedIndex;
        private long appliedTerm;

        Driver(TestMember member) {
            this.member = member;
        }

        Void drive() throws IOException {
            try (member) {
                begin();
                while (!done) {
                    if (restart || !member.raft.isAlive()) {
                        member.raft.close();
                        begin();
                    }
                    apply();
                    if (member.raft.leadership().leadsIn(appliedTerm)) {
                        lead(member.raft);
                    }
                    LockSupport.parkNanos(3_000_000);
                }
            }
            return null;
        }

        @Override
        public void failed(Throwable cause) {
            violations.add(member.id + " failed: " + cause + " at " + Arrays.toString(cause.getStackTrace()));
        }

        @Override
        public void forgot(String what) {
            violations.add(member.id + " forgot: " + what);
        }

        private void begin() throws IOException {
            restart = false;
            command = CompletableFuture.completedFuture(true);
            appliedIndex = -1;
            appliedTerm = -1;
            member.start(this);
        }

        private void apply() {
            while (appliedIndex < member.raft.commitIndex()) {
                LogEntry entry = member.raft.take(++appliedIndex);
                appliedTerm = entry.term();
                String seen = appliedTerm + " "
                        + (entry instanceof LogEntry.Data data ? Arrays.toString(data.bytes()) : "voters");
                String first = committed.computeIfAbsent(appliedIndex, _ -> seen);
                if (!first.equals(seen)) {
                    violations.add(member.id + " has " + seen + " at " + appliedIndex + ", and another had " + first);
                }
                lastApplied.accumulateAndGet(appliedIndex, Math::max);
            }
        }

        private void lead(RaftMember raft) {
            if (!leaders.computeIfAbsent(appliedTerm, _ -> member.id).equals(member.id)) {
                violations.add("term " + appliedTerm + " has two leaders");
            }
            lastLeaderNode = member.self();
            raft.propose(
                    appliedTerm,
                    0,
                    ByteBuffer.allocate(Long.BYTES).putLong(random.nextLong()).array());
            long mustSee = lastApplied.get();
            long readIndex = raft.commitIndex();
            raft.leadership().confirm(appliedTerm).thenAccept(confirmed -> {
                if (confirmed && readIndex < mustSee) {
                    violations.add(member.id + " would read at " + readIndex + " after " + mustSee + " was applied");
                }
            });
            if (command.isDone() && raft.leadership().isCutOff()) {
                command = raft.leadership().transfer(null);
            } else if (command.isDone() && !calm && random.nextInt(30) == 0) {
                command = reshuffle(raft.leadership(), raft.voters(), raft.commitIndex());
            }
        }

        /** Passes the lead, or adds or removes one voter. */
        private CompletableFuture<Boolean> reshuffle(Leadership leadership, Voters voters, long commitIndex) {
            PeerId other = ALL.get(random.nextInt(ALL.size()));
            if (other.equals(member.id) || !voters.outgoing().isEmpty() || voters.index() > commitIndex) {
                return command;
            }
            List<PeerId> next = new ArrayList<>(voters.current());
            if (!next.remove(other)) {
                next.add(other);
            } else if (next.size() < 3 || random.nextBoolean()) {
                return leadership.transfer(other);
            }
            return leadership.changeVoters(voters.current(), next);
        }
    }
}
