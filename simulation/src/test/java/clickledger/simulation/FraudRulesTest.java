package clickledger.simulation;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import clickledger.testkit.CountingModel;
import clickledger.testkit.ForwardingReplica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rules are created and retracted while clicks arrive late and nodes fail. The archive shows what they did. */
class FraudRulesTest {
    private static final long TIMEOUT_MS = 4000;
    private static final long MINUTE_MS = 60_000;

    @Test
    void everyRuleVoidsExactlyItsClicksAndIsRetractedWhole() {
        List<Long> seeds =
                LongStream.range(0, Long.getLong("rules.schedules", 60)).boxed().toList();
        List<Long> voids = Runs.all(seeds, seed -> "seed " + seed, seed -> new Run(seed).run(false));
        assertThat(voids.stream().mapToLong(Long::longValue).sum()).isGreaterThan(20L * seeds.size());
    }

    @Test
    void soDoesItWhileClickShardsAreAdded() {
        List<Long> seeds =
                LongStream.range(0, Long.getLong("rules.schedules", 12)).boxed().toList();
        List<Long> voids = Runs.all(seeds, seed -> "seed " + seed, seed -> new Run(seed).run(true));
        assertThat(voids.stream().mapToLong(Long::longValue).sum()).isGreaterThan(20L * seeds.size());
    }

    @Test
    void aShardThatRefusesMakesNoOtherStoreItsVerdictsAgain() {
        Run run = LongStream.iterate(0, seed -> seed + 1)
                .filter(seed -> Setup.draw(seed).spec().clickShards() > 1)
                .mapToObj(Run::new)
                .findFirst()
                .orElseThrow();
        run.voidAndRetractWhileAShardRefuses();
    }

    static List<Attempt> matching(RuleTerms terms, List<Truth.Judged> rows) {
        ClickFilter filter = terms.filter();
        List<Attempt> clicks = rows.stream()
                .filter(row -> row.item() instanceof Attempt && row.status() == ItemStatus.ACCEPTED)
                .map(row -> (Attempt) row.item())
                .filter(click -> (filter.advertiserId() == null || filter.advertiserId() == click.advertiserId())
                        && (filter.adId() == null || filter.adId() == click.adId())
                        && (filter.source() == null || filter.source().equals(click.source())))
                .toList();
        Map<String, Long> bursts = clicks.stream().collect(groupingBy(FraudRulesTest::burst, counting()));
        int limit = terms.maxClicksPerMinute() == null ? 0 : terms.maxClicksPerMinute();
        return clicks.stream()
                .filter(click ->
                        click.eventTimeMs() >= filter.fromEventMs() && click.eventTimeMs() < filter.toEventMs())
                .filter(click -> bursts.get(burst(click)) > limit)
                .toList();
    }

    private static String burst(Attempt click) {
        return click.source() + " " + click.advertiserId() + " " + click.adId() + " " + click.eventTimeMs() / MINUTE_MS;
    }

    static final class Run {
        private final Scheduler scheduler;
        private final SplittableRandom random;
        private final World world;
        private final ArchiveRows archive = new ArchiveRows();
        private final Timekeeper time;
        private final Inspector inspector;
        private final long createdMs;
        private int rules;
        private boolean refusing;

        Run(long seed) {
            Setup setup = Setup.draw(seed);
            scheduler = new Scheduler(seed);
            random = scheduler.random();
            Replica.Factory real = setup.soundReplicas();
            world = new World(
                    scheduler,
                    setup.spec(),
                    setup.nodes(),
                    (context, saved) -> refusable(context, real.open(context, saved)));
            world.serveNodeRequests(new ModelRecount(world, archive));
            time = new Timekeeper(world);
            inspector = new Inspector(world);
            createdMs = world.spec().createdAtMs();
        }

        /** Returns how many clicks the rules voided. */
        long run(boolean grows) {
            Faults faults = new Faults(world);
            GrowthOperator operator = new GrowthOperator(world);
            for (int step = 0; step < 120; step++) {
                // Rules are at work by the first hand-over, which has begun by the first fault.
                if (grows && step == 40) {
                    operator.want(3);
                }
                if (step == (grows ? 45 : 0)) {
                    faults.start();
                }
                scheduler.runFor(random.nextInt(400));
                act();
            }
            faults.heal();
            scheduler.runUntil(world.network()::holdsNothingBack, Inspector.PATIENCE_MS);
            if (grows) {
                operator.awaitEnd();
            }
            // This one finds its clicks only in the Parquet files.
            time.advanceTo(createdMs + 6 * DAY_MS);
            // It joins those that are still at work. Only four with a limit would have it refused.
            inspector.await(
                    ShardId.CONTROL,
                    new RuleRequests.ListRules(Long.MAX_VALUE, 100),
                    page -> page.rules().stream()
                                    .filter(rule -> rule.outcome().state() == Rule.State.APPLYING
                                            || rule.outcome().state() == Rule.State.WATCHING)
                                    .filter(rule -> rule.terms().maxClicksPerMinute() != null)
                                    .count()
                            < 4);
            inspector.await(ShardId.CONTROL, new RuleRequests.Create("last", terms(), "test"), _ -> true);
            List<Rule> finished = awaitFinishedRules();
            time.advanceTo(createdMs + 8 * DAY_MS);
            List<Truth> shards = archived(createdMs + 7 * DAY_MS);
            List<Truth.Judged> rows =
                    shards.stream().flatMap(shard -> shard.rows().stream()).toList();
            finished.forEach(rule -> check(rule, rows, voidClicks(shards)));
            return finished.stream()
                    .mapToLong(rule -> rule.outcome().voidedClicks())
                    .sum();
        }

        private List<Rule> awaitFinishedRules() {
            return inspector
                    .await(
                            ShardId.CONTROL,
                            new RuleRequests.ListRules(Long.MAX_VALUE, 100),
                            page -> page.rules().stream()
                                    .allMatch(rule -> rule.outcome().state() == Rule.State.DONE
                                            || rule.outcome().state() == Rule.State.RETRACTED))
                    .rules();
        }

        void voidAndRetractWhileAShardRefuses() {
            List<ShardId> shards = world.spec().initialMap().clickShards();
            int clicks = 60;
            for (int i = 0; i < clicks; i++) {
                Attempt click = new Attempt("c" + i, 1, 1, createdMs, 5, null);
                inspector.ask(
                        world.shardMap().clickShardOf(click.clickId()),
                        new StoreAttempts(AttemptRows.pack(List.of(click)), 1));
            }
            RuleTerms terms =
                    new RuleTerms(new ClickFilter(1L, null, null, createdMs, createdMs + 1), null, null, null);
            Map<Request<Rule>, Rule.State> steps = new LinkedHashMap<>();
            steps.put(new RuleRequests.Create("key", terms, "test"), Rule.State.WATCHING);
            steps.put(new RuleRequests.Retract(1, "test"), Rule.State.RETRACTED);
            steps.forEach((request, state) -> {
                refusing = true;
                inspector.ask(ShardId.CONTROL, request);
                scheduler.runFor(10_000);
                assertThat(inspector
                                .ask(ShardId.CONTROL, new RuleRequests.GetRule(1))
                                .outcome()
                                .problem())
                        .contains("click-0");
                refusing = false;
                inspector.await(
                        ShardId.CONTROL,
                        new RuleRequests.GetRule(1),
                        rule -> rule.outcome().state() == state);
            });
            assertThat(shards.stream()
                            .mapToLong(shard -> inspector
                                    .ask(shard, new ReadClickStatus())
                                    .counters()
                                    .verdicts())
                            .sum())
                    .isEqualTo(2L * clicks);
        }

        /** While {@link #refusing}, the first click shard stores no verdict. */
        private Replica refusable(ReplicaContext context, Replica real) {
            return new ForwardingReplica(real) {
                @Override
                public CompletableFuture<?> handle(Request<?> request) {
                    return refusing
                                    && request instanceof StoreVerdicts
                                    && context.shard().equals(ShardId.click(0))
                            ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.OVERLOADED, "its disk is low"))
                            : real.handle(request);
                }
            };
        }

        private void act() {
            int kind = random.nextInt(40);
            if (kind < 2 && rules < 4) {
                send(ShardId.CONTROL, new RuleRequests.Create("key" + rules++, terms(), "test"));
            } else if (kind == 2) {
                send(ShardId.CONTROL, new RuleRequests.Retract(1 + random.nextInt(4), "test"));
            } else if (kind < 5) {
                time.advanceTo(Math.min(createdMs + 3 * DAY_MS, time.nowMs() + random.nextLong(DAY_MS / 2)));
            } else {
                for (int i = 0; i < 3; i++) {
                    Attempt click = click();
                    send(
                            world.shardMap().clickShardOf(click.clickId()),
                            new StoreAttempts(AttemptRows.pack(List.of(click)), 1));
                }
            }
        }

        /** Few minutes and ids, so that bursts grow late, and ids come again both within the horizon and after it. */
        private Attempt click() {
            long halfDayMs = time.nowMs() / (DAY_MS / 2) * (DAY_MS / 2) - random.nextInt(3) * (DAY_MS / 2);
            return new Attempt(
                    "c" + random.nextInt(400),
                    1 + random.nextInt(2),
                    1 + random.nextInt(2),
                    halfDayMs + random.nextLong(2 * MINUTE_MS),
                    random.nextInt(1000),
                    source());
        }

        private RuleTerms terms() {
            Long advertiserId = random.nextBoolean() ? 1L : null;
            ClickFilter filter = new ClickFilter(
                    advertiserId,
                    advertiserId != null && random.nextBoolean() ? 2L : null,
                    random.nextBoolean() ? source() : null,
                    createdMs + (random.nextBoolean() ? -DAY_MS : random.nextLong(2 * MINUTE_MS)),
                    createdMs + (1 + random.nextInt(3)) * DAY_MS + random.nextLong(2 * MINUTE_MS));
            return new RuleTerms(filter, random.nextBoolean() ? 1 + random.nextInt(3) : null, "farm", null);
        }

        private String source() {
            return Arrays.asList("a", "b", null).get(random.nextInt(3));
        }

        private void send(ShardId shard, Request<?> request) {
            var _ = world.outside().callLeader(shard, request, TIMEOUT_MS);
        }

        private List<Truth> archived(long throughMs) {
            List<List<ArchiveRows.Row>> all = new ArrayList<>();
            ShardMap map = world.shardMap();
            for (ShardId shard : map.clickShards()) {
                SimulatedMember holder = world.group(shard).members().getFirst();
                List<ArchiveRows.Row> rows = inspector
                        .await(
                                shard,
                                holder,
                                new ReadManifest(Long.MIN_VALUE, Long.MAX_VALUE),
                                found -> found.archivedThroughMs() >= throughMs
                                        && found.missing().isEmpty())
                        .segments()
                        .stream()
                        .flatMap(segment -> archive.of(segment, holder.disk().files()).stream())
                        .filter(row -> row.position() >= map.ancestryOf(shard).firstPosition())
                        .toList();
                all.add(rows);
            }
            return Truth.ofAll(world.spec().calendar(), all);
        }

        private void check(Rule rule, List<Truth.Judged> rows, Set<Attempt> voidClicks) {
            List<Attempt> matching = matching(rule.terms(), rows);
            Set<String> expected = matching.stream()
                    .map(click -> rule.verdictId(click.eventTimeMs()) + " " + click.clickId())
                    .collect(toSet());
            Set<String> voids = given(rule, FraudVerdict.Action.VOID, rows);
            assertThat(voids).hasSize((int) rule.outcome().voidedClicks());
            if (rule.retracted() == null) {
                assertThat(voids).isEqualTo(expected);
                assertThat(rule.outcome().voidedCostMicros().longValue())
                        .isEqualTo(
                                matching.stream().mapToLong(Attempt::costMicros).sum());
            } else {
                assertThat(voids).isSubsetOf(expected);
            }
            assertThat(given(rule, FraudVerdict.Action.RETRACT, rows))
                    .isEqualTo(rule.retracted() == null ? Set.of() : voids);
            RuleRequests.Touched preview = inspector.ask(ShardId.CONTROL, new RuleRequests.Preview(rule.terms()));
            List<Attempt> billed = matching.stream()
                    .filter(click -> !voidClicks.contains(click))
                    .toList();
            assertThat(sum(preview, RuleRequests.PeriodShare::clicks)).isEqualTo(billed.size());
            assertThat(sum(preview, RuleRequests.PeriodShare::alreadyVoid)).isEqualTo(matching.size() - billed.size());
            assertThat(sum(preview, share -> share.costMicros().longValueExact()))
                    .isEqualTo(billed.stream().mapToLong(Attempt::costMicros).sum());
        }

        private static long sum(RuleRequests.Touched preview, ToLongFunction<RuleRequests.PeriodShare> figure) {
            return preview.periods().stream().mapToLong(figure).sum();
        }

        private static Set<Attempt> voidClicks(List<Truth> shards) {
            Set<Attempt> clicks = new HashSet<>();
            for (CountingModel.Change change :
                    shards.stream().flatMap(shard -> shard.changes().stream()).toList()) {
                switch (change.kind()) {
                    case VOID -> clicks.add(change.click());
                    case REINSTATE -> clicks.remove(change.click());
                    case ON_TIME, LATE -> {}
                }
            }
            return clicks;
        }

        private static Set<String> given(Rule rule, FraudVerdict.Action action, List<Truth.Judged> rows) {
            List<Truth.Judged> given = rows.stream()
                    .filter(row -> row.item() instanceof FraudVerdict verdict
                            && verdict.author().equals(rule.author())
                            && verdict.action() == action)
                    .toList();
            assertThat(given).noneMatch(row -> row.status() == ItemStatus.PENDING);
            return given.stream()
                    .map(row -> (FraudVerdict) row.item())
                    .map(verdict -> verdict.verdictId() + " " + verdict.clickId())
                    .collect(toSet());
        }
    }
}
