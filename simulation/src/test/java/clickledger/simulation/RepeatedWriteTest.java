package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.Ticketed;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node sends a write again when its answer is lost or the lead moves. The sender hears what the first try did, which is stored once. */
class RepeatedWriteTest {
    private static final long START_MS = 1_799_150_400_000L;
    private static final ShardId SHARD = ShardId.click(0);
    private static final int CLICKS_A_WRITE = 3;

    private final Map<Integer, Shards> routers = new HashMap<>();
    private final List<CompletableFuture<Stored>> answers = new ArrayList<>();
    private final Set<Long> triedContents = new HashSet<>();
    private Scheduler scheduler;
    private World world;
    private Inspector inspector;
    private Loss loss = Loss.NONE;
    private int repeats;
    private int clicks;
    private int voids;

    /** When a write's first try fails, as it does with its connection. */
    enum Loss {
        NONE,
        AT_ONCE,
        ONCE_STORED
    }

    @ParameterizedTest
    @ValueSource(strings = {"AT_ONCE", "ONCE_STORED"})
    void aRepeatToTheSameLeaderGetsTheFirstAnswer(Loss when) {
        start(1);
        loss = when;

        sendFor(2000, List.of(1, 2, 3));

        assertEachWasAcceptedAndStoredOnce();
        assertThat(repeats).isGreaterThanOrEqualTo(answers.size());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLeadThatMovesMakesNoDuplicate(long seed) {
        start(seed);
        world.group(SHARD).keepAllComputing();

        for (int move = 0; move < 12; move++) {
            world.group(SHARD).passLeadTo(world.group(SHARD).on(leader().node().id() % 3 + 1));
            sendFor(400, List.of(1, 2, 3));
        }

        assertThat(repeats).isPositive();
        assertEachWasAcceptedAndStoredOnce();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theSuccessorOfALeaderThatHangsKnowsWhatItStored(long seed) {
        start(seed);
        SimulatedMember first = leader();
        List<Integer> others = IntStream.rangeClosed(1, 3)
                .filter(node -> node != first.node().id())
                .boxed()
                .toList();

        sendFor(500, others);
        first.node().pause();
        sendFor(1000, others);
        first.node().resume();

        assertThat(repeats).isPositive();
        assertEachWasAcceptedAndStoredOnce();
    }

    @Test
    void aSendersOwnRepeatIsStillADuplicate() {
        start(1);
        StoreAttempts write = newClicks();

        send(1, write);
        scheduler.runFor(500);
        send(1, write);
        scheduler.runFor(500);

        assertThat(answers.stream().map(answer -> answer.join().status(0)))
                .containsExactly(ItemStatus.ACCEPTED, ItemStatus.DUPLICATE);
    }

    private void start(long seed) {
        scheduler = new Scheduler(seed);
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, START_MS);
        ClusterSpec spec =
                new ClusterSpec("test", START_MS, false, calendar, "USD", 2, 1, 1, ClusterSpec.Salting.HOT, 1, 100_000);
        world = new World(scheduler, spec, 3, this::open);
        world.onStart((node, _, _, shards) -> routers.put(node.id(), shards));
        inspector = new Inspector(world);
        inspector.ask(SHARD, new ReadClickStatus());
        scheduler.runFor(10_000);
    }

    /** Through those nodes. Each void is of a click that was confirmed long before. */
    private void sendFor(long ms, List<Integer> nodes) {
        for (long endMs = scheduler.nowMs() + ms; scheduler.nowMs() < endMs; scheduler.runFor(3)) {
            int node = nodes.get(answers.size() % nodes.size());
            boolean voidIsDue = answers.size() % 4 == 3 && answers.getFirst().isDone();
            send(node, voidIsDue ? newVoid() : newClicks());
        }
    }

    private void send(int node, Request<Stored> write) {
        answers.add(routers.get(node).callLeader(SHARD, write, 4000));
    }

    private StoreAttempts newClicks() {
        List<Attempt> attempts = IntStream.range(0, CLICKS_A_WRITE)
                .mapToObj(_ -> new Attempt("c" + clicks++, 1, 1, START_MS, 1, null))
                .toList();
        return new StoreAttempts(AttemptRows.pack(attempts), CLICKS_A_WRITE);
    }

    private StoreVerdicts newVoid() {
        String clickId = "c" + voids++;
        return new StoreVerdicts(List.of(
                new FraudVerdict("v", clickId, FraudVerdict.Action.VOID, null, START_MS, "analyst", null, null, 2)));
    }

    private void assertEachWasAcceptedAndStoredOnce() {
        scheduler.runFor(5000);
        assertThat(answers.stream()
                        .map(CompletableFuture::join)
                        .flatMap(stored ->
                                IntStream.range(0, stored.statuses().length).mapToObj(stored::status)))
                .hasSize(clicks + voids)
                .isSubsetOf(ItemStatus.ACCEPTED, ItemStatus.PENDING);
        inspector.ask(SHARD, new SaveCheckpoint());
        assertThat(inspector
                        .await(
                                SHARD,
                                new ReadManifest(Long.MIN_VALUE, Long.MAX_VALUE),
                                manifest -> manifest.archivedThroughMs()
                                        > answers.getLast().join().stampMs())
                        .segments()
                        .getLast()
                        .endPosition())
                .isEqualTo(clicks + voids);
    }

    private SimulatedMember leader() {
        scheduler.runUntil(() -> world.group(SHARD).leaders().size() == 1, 10_000);
        return world.group(SHARD).leaders().getFirst();
    }

    private Replica open(ReplicaContext context, Checkpoint checkpoint) {
        Replica real = context.shard().equals(SHARD)
                ? Product.clicks(Product.ROOMY_NODE, new ParquetArchive()).open(context, checkpoint)
                : Product.replicas(new ParquetArchive()).open(context, checkpoint);
        return Interposer.wrap(Replica.class, real, "handle", (request, handle) -> {
            CompletableFuture<?> answer = (CompletableFuture<?>) handle.apply(request);
            if (!(request instanceof Ticketed write)) {
                return answer;
            }
            if (!triedContents.add(write.contentHash())) {
                repeats++;
                return answer;
            }
            CompletableFuture<?> lost =
                    CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "the connection was closed"));
            return switch (loss) {
                case NONE -> answer;
                case AT_ONCE -> lost;
                case ONCE_STORED -> answer.thenCompose(_ -> lost);
            };
        });
    }
}
