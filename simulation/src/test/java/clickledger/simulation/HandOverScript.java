package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import clickledger.cluster.group.FoundGroup;
import clickledger.core.clicks.HandOverTampering;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.KeyRange;
import clickledger.core.replica.Done;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Three nodes on the manual clock, whose first click shard gives half its ids to a third. A test holds each step up for as long as it likes. */
final class HandOverScript {
    static final ShardId PARENT = ShardId.click(0);
    static final ShardId BYSTANDER = ShardId.click(1);
    static final ShardId CHILD = ShardId.click(2);

    private static final long QUARTER = KeyRange.ALL.end() / 4;

    final FaultSchedule schedule;
    final World world;
    final Inspector inspector;
    final GrowthOperator operator;

    /** The nodes on which the child can copy no file. */
    final Set<Integer> unableToCopy = new HashSet<>();

    /** The nodes on which the child's copies don't end. */
    final Set<Integer> slowToCopy = new HashSet<>();

    /** The nodes on which one of those has begun. */
    final Set<Integer> copyingSlowly = new HashSet<>();

    /** Whether the child's nodes hear who its first voters are. */
    boolean tellsFounders = true;

    private final WatchingRule rule;
    private final List<Gate> gates = new ArrayList<>();
    private final List<Attempt> clicks = new ArrayList<>();
    private final Map<Integer, Shards> routers = new HashMap<>();
    private HandOver.Fence overtaking;
    private boolean stopsCopyingAtTheOpening;
    private int ids;

    /** Refuses some requests until it is opened. */
    final class Gate {
        private final BiPredicate<ShardId, Object> holds;
        private Object last;

        private Gate(BiPredicate<ShardId, Object> holds) {
            this.holds = holds;
            gates.add(this);
        }

        /** Gives the latest request that it has refused. */
        Object awaitRequest() {
            await("a step is asked for", () -> last != null);
            return last;
        }

        boolean isReached() {
            return last != null;
        }

        void open() {
            gates.remove(this);
        }
    }

    HandOverScript(UnaryOperator<Replica.Factory> bug) {
        schedule = new FaultSchedule(0, setup(), real -> gated(bug.apply(real)));
        world = schedule.world();
        world.onStart((node, _, _, shards) -> routers.put(node.id(), shards));
        inspector = new Inspector(world);
        operator = new GrowthOperator(world);
        rule = WatchingRule.create(schedule);
    }

    static Setup setup() {
        return new Setup(Setup.shardsOfEachKind(2), 3, false, 6);
    }

    Gate hold(ShardId shard, Class<?> request) {
        return new Gate((asked, sent) ->
                asked.equals(shard) && request.isInstance(sent instanceof OfKeys<?> ranged ? ranged.request() : sent));
    }

    /** The empty ones pass, by which the hand-over sees that it is finished. */
    Gate holdDeliveriesOf(ShardId source) {
        return new Gate((_, sent) -> sent instanceof DeliverBatches delivery
                && delivery.source() == source.index()
                && !delivery.batches().isEmpty());
    }

    /** Takes the hand-over as far as that step. */
    Gate growUpTo(ShardId shard, Class<?> step) {
        Gate gate = hold(shard, step);
        operator.want(1);
        gate.awaitRequest();
        return gate;
    }

    void grow() {
        operator.want(1);
        operator.awaitEnd();
    }

    /** Has the parent log the fence just ahead of the entry with its next click. */
    void overtakeNextClickBy(HandOver.Fence fence) {
        overtaking = fence;
    }

    /** A new click whose id the child is to own. */
    Attempt moving() {
        return newClick(new KeyRange(QUARTER, 2 * QUARTER), 1);
    }

    Attempt movingAndFraudulent() {
        return newClick(new KeyRange(QUARTER, 2 * QUARTER), WatchingRule.AD);
    }

    Attempt ofTheBystander() {
        return newClick(new KeyRange(3 * QUARTER, 4 * QUARTER), 1);
    }

    Attempt staying() {
        return newClick(new KeyRange(0, QUARTER), 1);
    }

    /** It doesn't wait for the answer. */
    void post(Attempt... attempts) {
        clicks.addAll(List.of(attempts));
        schedule.writers().sendAttempts(List.of(attempts));
    }

    Attempt send(Attempt click) {
        post(click);
        awaitAnswers();
        return click;
    }

    Attempt sendVoid(Attempt click) {
        schedule.writers()
                .sendVerdicts(List.of(new FraudVerdict(
                        "v",
                        click.clickId(),
                        FraudVerdict.Action.VOID,
                        null,
                        click.eventTimeMs(),
                        "test",
                        null,
                        null,
                        ClickRules.VERSION)));
        awaitAnswers();
        return click;
    }

    /** As its gateway would. The future is complete. */
    <R> CompletableFuture<R> askThroughANode(ShardId shard, Request<R> request) {
        CompletableFuture<R> answer = routers.get(1).callLeader(shard, request, 4000);
        await("a node answers", answer::isDone);
        return answer;
    }

    /** Gives the parent so many runs of verdicts that it merges away those that it had. */
    void churnParentsFiles() {
        churnFiles(PARENT, this::staying);
    }

    void churnFiles(ShardId shard, Supplier<Attempt> own) {
        for (int run = 0; run < 6; run++) {
            sendVoid(send(own.get()));
            inspector.ask(shard, new SaveCheckpoint());
            pass(500);
        }
        // Replicas compare their checkpoints every 5 s, and delete only then.
        pass(12_000);
    }

    void stopCopyingAtTheOpening() {
        stopsCopyingAtTheOpening = true;
    }

    /** Every node starts again without the locators and runs of verdicts of the parent and the child. */
    void loseDerivedFiles() {
        for (SimulatedNode node : world.nodes()) {
            List<String> paths = node.dataDisk()
                    .paths("(%s|%s)/(.*/)?(%s|%s).*"
                            .formatted(PARENT, CHILD, IdIndex.FILE_PREFIX, VerdictStore.FILE_PREFIX));
            assertThat(paths).isNotEmpty();
            node.expectDamage();
            paths.forEach(path ->
                    assertThatNoException().isThrownBy(() -> node.dataDisk().delete(path)));
        }
        world.nodes().forEach(SimulatedNode::kill);
        world.nodes().forEach(SimulatedNode::start);
    }

    void skip(long byMs) {
        skipTo(schedule.time().nowMs() + byMs);
    }

    void skipTo(long timeMs) {
        schedule.time().advanceTo(timeMs);
        pass(1000);
    }

    /** Dashboards are read meanwhile. */
    void pass(long forMs) {
        for (long leftMs = forMs; leftMs > 0; leftMs -= 500) {
            world.scheduler().runFor(500);
            schedule.readers().readCounts(WatchingRule.ADVERTISER, 1);
        }
    }

    long nextCutMs() {
        BillingCalendar calendar = world.spec().calendar();
        return calendar.cutMs(calendar.firstUncutPeriod(schedule.time().nowMs()));
    }

    void awaitAnswers() {
        await("each write is confirmed", schedule.writers()::allAnswered);
    }

    void await(String what, BooleanSupplier condition) {
        inspector.check(
                world.scheduler().runUntil(condition, Inspector.PATIENCE_MS),
                Invariant.LIVE_AFTER_HEALING,
                () -> "it never happens that " + what);
    }

    /** Lets everything finish, sends each click once more, seals, and checks every invariant. */
    void end() {
        gates.clear();
        operator.awaitEnd();
        awaitAnswers();
        schedule.writers().sendAttempts(clicks);
        rule.sealAndAudit();
    }

    private Attempt newClick(KeyRange keys, long adId) {
        String clickId = Stream.generate(() -> "c" + ++ids)
                .filter(keys::containsClickId)
                .findFirst()
                .orElseThrow();
        return new Attempt(
                clickId, WatchingRule.ADVERTISER, adId, schedule.time().nowMs(), 1000L * ids, null);
    }

    private Replica.Factory gated(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (!method.equals("open")) {
                return call.get();
            }
            ReplicaContext context = (ReplicaContext) arguments[0];
            arguments[0] = steered(context);
            return gated(context, (Replica) call.get());
        });
    }

    private Replica gated(ReplicaContext context, Replica real) {
        return Interposer.wrap(Replica.class, real, "handle", (request, handle) -> {
            for (Gate gate : gates) {
                if (gate.holds.test(context.shard(), request)) {
                    gate.last = request;
                    return held();
                }
            }
            return handle.apply(request);
        });
    }

    private ReplicaContext steered(ReplicaContext context) {
        return Interposer.around(ReplicaContext.class, context, (method, arguments, call) -> {
            if (method.equals("propose")
                    && overtaking != null
                    && context.shard().equals(PARENT)
                    && HandOverTampering.holdsAttempts((byte[]) arguments[0])) {
                var _ = context.log(overtaking);
                overtaking = null;
            }
            if (stopsCopyingAtTheOpening && method.equals("log") && arguments[0] instanceof HandOver.Open) {
                stopsCopyingAtTheOpening = false;
                world.nodes().forEach(node -> unableToCopy.add(node.id()));
            }
            if (method.equals("shards") && !tellsFounders) {
                return Interposer.around(
                        Shards.class,
                        (Shards) call.get(),
                        (name, sent, send) -> name.equals("callNode")
                                        && sent[1] instanceof FoundGroup found
                                        && !found.voters().isEmpty()
                                ? held()
                                : send.get());
            }
            if (method.equals("inherit") && slowToCopy.contains(context.node())) {
                copyingSlowly.add(context.node());
                CompletableFuture<Done> quick = new CompletableFuture<>();
                completeOnceQuick(context, quick);
                return quick.thenCompose(_ -> (CompletableFuture<?>) call.get());
            }
            return method.equals("inherit") && unableToCopy.contains(context.node()) ? held() : call.get();
        });
    }

    private void completeOnceQuick(ReplicaContext context, CompletableFuture<Done> quick) {
        if (slowToCopy.contains(context.node())) {
            context.loop().schedule(100, () -> completeOnceQuick(context, quick));
        } else {
            quick.complete(Done.DONE);
        }
    }

    private static CompletableFuture<?> held() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "the test holds it up"));
    }
}
