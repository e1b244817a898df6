package clickledger.simulation;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.mending.AfterCheck;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import clickledger.testkit.BorderTraffic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Click shards decide wrongly now and then, amid the usual faults and while rules run. Once those days are sealed, every replica
 * tells the truth as leader, the rules have done what the truth asks, and later verdicts need no correction.
 */
class WrongDecisionTest {
    private static final int FIRST_SEED = Integer.getInteger("decisions.seed", 0);

    /** Ten for each fault. In about three seeds of ten, all its strikes meet rows that they can't make wrong. */
    private static final int SCHEDULES = Integer.getInteger("decisions.schedules", 80);

    private static final WrongDecision[] FAULTS = WrongDecision.values();

    @Test
    void whatTheRecountMendsIsMendedForEveryReader() {
        List<Integer> seeds =
                IntStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList();
        List<Long> mends = Runs.all(seeds, seed -> "seed " + seed + ", " + faultOf(seed), seed -> new Run(seed).run());
        Map<WrongDecision, Long> byFault = new EnumMap<>(WrongDecision.class);
        seeds.forEach(seed -> byFault.merge(faultOf(seed), mends.get(seed - FIRST_SEED), Long::sum));
        assertThat(byFault).as("the mends that the status told of").doesNotContainValue(0L);
    }

    private static WrongDecision faultOf(int seed) {
        return FAULTS[seed % FAULTS.length];
    }

    static final class Run {
        private static final ShardId SHARD = ShardId.click(0);
        private static final int WRONG_NODE = 2;
        private static final int FAULTY_DAYS = 3;

        private final int seed;
        private final WrongDecision fault;
        private final Scheduler scheduler;
        private final SplittableRandom random;
        private final World world;
        private final ArchiveRows archive = new ArchiveRows();
        private final Timekeeper time;
        private final Inspector inspector;
        private final BorderTraffic traffic;
        private final BillingCalendar calendar;
        private final Set<ByteBuffer> alike = new HashSet<>();
        private final Set<ByteBuffer> unlike = new HashSet<>();
        private long faultEndPosition = Long.MAX_VALUE;
        private int sealedThrough;
        private int rules;

        Run(int seed) {
            this.seed = seed;
            fault = faultOf(seed);
            Setup setup = Setup.small(16, false, 60);
            scheduler = new Scheduler(seed);
            random = scheduler.random();
            world = new World(scheduler, setup.spec(), setup.nodes(), planted(setup.replicas()));
            world.serveNodeRequests(new ModelRecount(world, archive));
            time = new Timekeeper(world);
            inspector = new Inspector(world);
            calendar = world.spec().calendar();
            traffic = new BorderTraffic(new Random(seed), calendar, setup.clickIds());
        }

        /** Gives the number of mends. */
        long run() {
            Faults faults = new Faults(world);
            faults.start();
            for (int step = 0; step < 100; step++) {
                scheduler.runFor(random.nextInt(400));
                act();
            }
            faults.heal();
            scheduler.runUntil(world.network()::holdsNothingBack, Inspector.PATIENCE_MS);
            faults.awaitRecovery();
            faultEndPosition = inspector.ask(SHARD, new Search.ReadEnd()).position();
            // Rules have ended by then, and all that they did is sealed.
            while (sealedThrough < calendar.periodOf(world.spec().createdAtMs()) + 7) {
                sealNextPeriod();
            }
            ReaderAudit audit = new ReaderAudit(inspector, truth());
            world.group(SHARD).members().forEach(audit::checkClicks);
            finishedRules().forEach(audit::checkRule);
            laterVerdictsNeedNoCorrection(audit.clicks());
            return world.nodes().stream()
                    .flatMap(node -> node.report().mends().stream())
                    .filter(mended -> mended.shard().equals(SHARD))
                    .mapToLong(mended -> mended.count())
                    .sum();
        }

        private Replica.Factory planted(Replica.Factory real) {
            return new Replica.Factory() {
                @Override
                public Replica open(ReplicaContext context, Checkpoint checkpoint) {
                    if (!context.shard().equals(SHARD)) {
                        return real.open(context, checkpoint);
                    }
                    ReplicaContext watched = excusedIfUnlike(context, checkpoint);
                    if (fault.onOneReplica && context.node() != WRONG_NODE) {
                        return real.open(watched, checkpoint);
                    }
                    return fault.in(Product.clicks(context.node(), new ParquetArchive()), Run.this::strikesAt)
                            .open(watched, checkpoint);
                }

                @Override
                public Checkpoint restore(
                        ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
                    Checkpoint restored = real.restore(spec, files, checkpoint, lost);
                    if (!restored.files().equals(checkpoint.files())
                            || !Arrays.equals(restored.state(), checkpoint.state())) {
                        unlike.add(ByteBuffer.wrap(restored.state()));
                    }
                    return restored;
                }
            };
        }

        /**
         * Only the replica with a fault of its own may have its own results, and one that starts from a state which only an excused
         * replica has saved, or which has a rebuilt run and so lacks the fault.
         */
        private ReplicaContext excusedIfUnlike(ReplicaContext context, Checkpoint start) {
            Group group = world.group(SHARD);
            if ((fault.onOneReplica && context.node() == WRONG_NODE)
                    || (start != null && isOnlyUnlike(ByteBuffer.wrap(start.state())))) {
                group.letResultsDiffer(context.node());
            }
            return Interposer.wrap(ReplicaContext.class, context, "save", (checkpoint, save) -> {
                (group.mayDiffer(context.node()) ? unlike : alike)
                        .add(ByteBuffer.wrap(((Checkpoint) checkpoint).state()));
                return save.apply(checkpoint);
            });
        }

        private boolean isOnlyUnlike(ByteBuffer state) {
            return unlike.contains(state) && !alike.contains(state);
        }

        private boolean strikesAt(long position) {
            return position < faultEndPosition && new SplittableRandom((long) seed << 32 | position).nextInt(4) == 0;
        }

        private void act() {
            int kind = random.nextInt(40);
            if (kind < 2 && rules < 3) {
                send(ShardId.CONTROL, new RuleRequests.Create("key" + rules++, terms(), "test"));
            } else if (kind < 6) {
                time.advanceTo(
                        Math.min(world.spec().createdAtMs() + FAULTY_DAYS * DAY_MS, traffic.nextTimeMs(time.nowMs())));
            } else if (kind < 16) {
                send(
                        SHARD,
                        new StoreVerdicts(
                                Stream.generate(traffic::verdict).limit(2).toList()));
            } else {
                List<Attempt> attempts = Stream.generate(() -> traffic.attempt(time.nowMs()))
                        .limit(3)
                        .toList();
                send(SHARD, new StoreAttempts(AttemptRows.pack(attempts), attempts.size()));
            }
        }

        private RuleTerms terms() {
            long createdMs = world.spec().createdAtMs();
            boolean hasLimit = random.nextBoolean();
            String source = hasLimit ? null : "pub-" + random.nextInt(3);
            ClickFilter filter = new ClickFilter(
                    null, null, source, createdMs - DAY_MS, createdMs + (1 + random.nextInt(3)) * DAY_MS);
            return new RuleTerms(filter, hasLimit ? 1 : null, "farm", null);
        }

        private void send(ShardId shard, Request<?> request) {
            var _ = world.outside().callLeader(shard, request, 4000);
        }

        private Seal sealNextPeriod() {
            sealedThrough = calendar.firstUncutPeriod(time.nowMs());
            time.advanceTo(calendar.cutMs(sealedThrough));
            for (int period = world.spec().firstPeriod(); period < sealedThrough; period++) {
                sealOf(period);
            }
            Seal seal = sealOf(sealedThrough);
            for (SimulatedMember member : world.group(SHARD).members()) {
                inspector.await(SHARD, member, new AfterCheck<>(sealedThrough, new ReadClickStatus()), _ -> true);
            }
            scheduler.runFor(5000);
            return seal;
        }

        private Seal sealOf(int period) {
            return inspector
                    .await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null)
                    .seal();
        }

        private List<Rule> finishedRules() {
            return inspector
                    .await(
                            ShardId.CONTROL,
                            new RuleRequests.ListRules(Long.MAX_VALUE, 100),
                            page -> page.rules().stream()
                                    .allMatch(rule -> rule.outcome().state() == Rule.State.DONE))
                    .rules();
        }

        /** Voids every click once more and withdraws that, each time under the next leader. */
        private void laterVerdictsNeedNoCorrection(List<Attempt> clicks) {
            for (FraudVerdict.Action action : FraudVerdict.Action.values()) {
                SimulatedMember leader =
                        world.group(SHARD).on(action == FraudVerdict.Action.VOID ? WRONG_NODE : 1 + seed % 3);
                inspector.askAsLeader(leader, new Search.ReadEnd());
                inspector.ask(
                        SHARD,
                        new StoreVerdicts(clicks.stream()
                                .map(click -> new FraudVerdict(
                                        "later-" + click.eventTimeMs(),
                                        click.clickId(),
                                        action,
                                        null,
                                        click.eventTimeMs(),
                                        "test"))
                                .toList()));
                assertThat(sealNextPeriod().recount().adjustments())
                        .as("corrections of a later " + action)
                        .isZero();
            }
            // The last faulty day is mended during the next, so figures are sound from the one after that.
            SealAudit seals = new SealAudit(inspector, List.of(truth()));
            IntStream.rangeClosed(world.spec().firstPeriod(), sealedThrough)
                    .forEach(period -> seals.check(sealOf(period)));
            new LedgerAudit(inspector, new Readers(world, time), List.of(truth()))
                    .soundFrom(calendar.periodOf(world.spec().createdAtMs()) + FAULTY_DAYS + 2)
                    .run(true);
        }

        private Truth truth() {
            return new ArchiveAudit(inspector, archive, new Writers(world))
                    .truthOf(SHARD, calendar.cutMs(sealedThrough));
        }
    }
}
