package clickledger.simulation;

import static clickledger.simulation.world.Invariant.LIVE_AFTER_HEALING;
import static clickledger.testkit.CountingModel.DAY_MS;

import clickledger.core.ledger.CountReads.ReadStatus;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import clickledger.testkit.BorderTraffic;
import clickledger.testkit.BudgetModel;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's cluster, traffic and faults, from its creation to its audit. */
final class FaultSchedule {
    /** How much a run did, which shows that it tested something. */
    record Outcome(
            long fingerprint,
            int confirmed,
            int reads,
            int seals,
            long adjustments,
            Map<World.StoringStep, Long> storingSteps) {}

    /** What the clients had been told at some moment. */
    record Confirmed(int items, TokenUsers.Confirmed tokens, int credits, int budgets) {}

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final boolean miscounting;
    private final World world;
    private final ArchiveRows archive = new ArchiveRows();
    private final Timekeeper time;
    private final Writers writers;
    private final Readers readers;
    private final TokenUsers tokens;
    private final CreditSenders credits;
    private final BudgetSenders budgets;
    private final Faults faults;
    private final Inspector inspector;
    private final BorderTraffic traffic;

    /** The property adds them to any test's schedules. */
    private boolean backfills = Boolean.getBoolean("simulation.backfills");

    private boolean bursts;

    /** The property adds them to any test's schedules. */
    private boolean hasBudgets = Boolean.getBoolean("simulation.budgets");

    FaultSchedule(long seed) {
        this(seed, Setup.draw(seed), UnaryOperator.identity());
    }

    /** {@code tamper} lets a test plant a bug in the replicas. */
    FaultSchedule(long seed, Setup setup, UnaryOperator<Replica.Factory> tamper) {
        scheduler = new Scheduler(seed);
        random = scheduler.random();
        miscounting = setup.miscounting();
        world = new World(scheduler, setup.spec(), setup.layout(), Product.compared(tamper.apply(setup.replicas())));
        world.serveNodeRequests(new ModelRecount(world, archive));
        time = new Timekeeper(world);
        writers = new Writers(world);
        readers = new Readers(world, time);
        tokens = new TokenUsers(world);
        credits = new CreditSenders(world);
        budgets = new BudgetSenders(world);
        faults = new Faults(world);
        inspector = new Inspector(world);
        traffic = new BorderTraffic(new Random(seed), world.spec().calendar(), setup.clickIds());
    }

    /** A third of its attempts are then backfilled. */
    FaultSchedule withBackfills() {
        backfills = true;
        return this;
    }

    /** Each step then begins with a few writes, some milliseconds apart. */
    FaultSchedule inBursts() {
        bursts = true;
        return this;
    }

    /** Its advertisers then set and change budgets, and an ad server paces them. */
    FaultSchedule withBudgets() {
        hasBudgets = true;
        return this;
    }

    World world() {
        return world;
    }

    Faults faults() {
        return faults;
    }

    Writers writers() {
        return writers;
    }

    Readers readers() {
        return readers;
    }

    Timekeeper time() {
        return time;
    }

    List<Truth> truths(long endMs) {
        return new ArchiveAudit(inspector, archive, writers).truths(endMs);
    }

    Confirmed confirmed() {
        return new Confirmed(writers.confirmed.size(), tokens.confirmed(), credits.confirmed(), budgets.confirmed());
    }

    /** For a restored cluster: its clients are the old one's, and rely on what was confirmed before the gap or the backup. */
    void continueFrom(FaultSchedule old, long completeThroughMs, Confirmed beforeBackup) {
        tokens.continueFrom(old.tokens, beforeBackup.tokens());
        credits.continueFrom(old.credits, beforeBackup.credits());
        budgets.continueFrom(old.budgets, beforeBackup.budgets());
        hasBudgets = old.hasBudgets;
        writers.sent.addAll(old.writers.sent);
        writers.certainlyNotStored.addAll(old.writers.certainlyNotStored);
        writers.confirmed.addAll(old.writers.confirmed.subList(0, beforeBackup.items()));
        old.writers.confirmed.stream()
                .skip(beforeBackup.items())
                .filter(told -> told.stampMs() < completeThroughMs)
                .forEach(writers.confirmed::add);
        time.advanceTo(old.time.nowMs());
    }

    Outcome run() {
        return audit(workAndSeal());
    }

    /** Audits only the seals, for replicas whose answers are known to be wrong. Returns the number of adjustments. */
    long runToSeals() {
        return auditBills(workAndSeal());
    }

    /** Compares the seals and invoices with the archive, and returns the number of adjustments. */
    long auditBills(long endMs) {
        return auditSeals(new ArchiveAudit(inspector, archive, writers).truths(endMs), endMs);
    }

    private long workAndSeal() {
        faults.start();
        work(20 + random.nextInt(150), scheduler.chance(0.03) ? 70 : 4);
        faults.heal();
        return sealAll();
    }

    /** Sends, reads and moves the clock, about six times a simulated second, for at most so many days. */
    void work(int steps, int days) {
        for (int step = 0; step < steps; step++) {
            scheduler.runFor(random.nextInt(300));
            for (int left = bursts ? random.nextInt(4) : 0; left > 0; left--) {
                sendAttempts(1 + random.nextInt(2));
                sendVerdicts(1);
                scheduler.runFor(random.nextInt(20));
            }
            readers.readSomething();
            tokens.act();
            credits.act();
            if (hasBudgets) {
                budgets.act();
            }
            int kind = random.nextInt(20);
            if (kind < 12) {
                sendAttempts(1 + random.nextInt(6));
            } else if (kind < 16) {
                sendVerdicts(1 + random.nextInt(3));
            } else if (kind < 18) {
                long nextMs = traffic.nextTimeMs(time.nowMs());
                time.advanceTo(nextMs < world.spec().createdAtMs() + days * DAY_MS ? nextMs : time.nowMs() + 1);
            }
        }
    }

    void sendVerdicts(int count) {
        writers.sendVerdicts(Stream.generate(traffic::verdict).limit(count).toList());
    }

    /** Steady traffic: one request, and when it is answered, a step of the clock. */
    void sendThenSkip(int attempts, long skipMs) {
        sendAttempts(attempts);
        scheduler.runUntil(writers::allAnswered, Inspector.PATIENCE_MS);
        time.advanceTo(time.nowMs() + skipMs);
        scheduler.runFor(100);
    }

    /** One click on each of so many ads of the first advertiser, which is enough for roll-ups. */
    void clickAds(int count) {
        writers.sendAttempts(IntStream.rangeClosed(1, count)
                .mapToObj(ad -> new Attempt("ad" + ad, 1, ad, time.nowMs(), ad, null))
                .toList());
    }

    private void sendAttempts(int count) {
        writers.sendAttempts(Stream.generate(() -> backfills && random.nextInt(3) == 0
                        ? traffic.backfilled(time.nowMs())
                        : traffic.attempt(time.nowMs()))
                .limit(count)
                .toList());
    }

    /** Lets every period that has anything billed to it seal, and returns the last one's cut. */
    long sealAll() {
        boolean answered = scheduler.runUntil(
                () -> writers.allAnswered() && credits.allAnswered() && budgets.allAnswered(), Inspector.PATIENCE_MS);
        scheduler.check(answered, LIVE_AFTER_HEALING, () -> "a write is never confirmed");
        faults.awaitRecovery();
        new SetAsideAudit(world).run();
        tokens.checkAllFollow();
        BillingCalendar calendar = world.spec().calendar();
        int lastPeriod = calendar.periodOf(time.nowMs() + DAY_MS / 24);
        long endMs = calendar.cutMs(lastPeriod);
        time.advanceTo(endMs);
        for (int period = world.spec().firstPeriod(); period <= lastPeriod; period++) {
            inspector.await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null);
        }
        for (ShardId ledger : world.spec().initialMap().ledgerShards()) {
            inspector.await(ledger, new ReadStatus(), status -> status.watermarkMs() >= endMs);
        }
        return endMs;
    }

    Outcome audit(long endMs) {
        int lastPeriod = world.spec().calendar().firstUncutPeriod(endMs) - 1;
        readers.readPeriods();
        // The audit itself has every replica warm, so as to ask it.
        Map<World.StoringStep, Long> storingSteps = Map.copyOf(world.storingSteps());
        List<Truth> truths = new ArchiveAudit(inspector, archive, writers).run(endMs);
        new LedgerAudit(inspector, readers, truths).run(miscounting);
        new StoryAudit(inspector).run(truths, endMs, StoryAudit.STORIES_A_SHARD);
        new MendAudit(inspector).run();
        awaitWholeCheckpoints();
        long adjustments = auditSeals(truths, endMs);
        new HealedAudit(world).run();
        int seals = lastPeriod - world.spec().firstPeriod() + 1;
        return new Outcome(
                scheduler.fingerprint(),
                writers.confirmed.size(),
                readers.counts.size(),
                seals,
                adjustments,
                storingSteps);
    }

    /** Audits how everything stands at the end, whatever clients were told while a wrong value lived. */
    void auditEnd(long endMs) {
        List<Truth> truths = new ArchiveAudit(inspector, archive, writers).truths(endMs);
        auditSeals(truths, endMs);
        new LedgerAudit(inspector, readers, truths).runOnTotals();
        new StoryAudit(inspector).run(truths, endMs, Integer.MAX_VALUE);
        new RuleAudit(inspector).run(truths, endMs);
        for (int period = world.spec().firstPeriod();
                period < world.spec().calendar().firstUncutPeriod(endMs);
                period++) {
            new ChainAudit(inspector)
                    .check(inspector.ask(ShardId.CONTROL, new GetPeriod(period)).seal());
        }
        new HealedAudit(world).run();
    }

    /** A carried file may have been damaged before a checkpoint named it, so that no fault waited for its repair. */
    private void awaitWholeCheckpoints() {
        long deadlineMs = scheduler.nowMs() + Inspector.PATIENCE_MS;
        for (Group group : world.groups()) {
            for (SimulatedMember member : group.members()) {
                while (member.disk().checkpoint() != null && !member.disk().isWhole()) {
                    scheduler.check(
                            scheduler.nowMs() < deadlineMs,
                            LIVE_AFTER_HEALING,
                            () -> "node " + member.node().id() + " never gets all files of " + group.shard());
                    scheduler.runFor(200);
                }
            }
        }
    }

    private long auditSeals(List<Truth> truths, long endMs) {
        int lastPeriod = world.spec().calendar().firstUncutPeriod(endMs) - 1;
        credits.audit(inspector);
        BudgetModel model = budgets.audit(inspector);
        budgets.auditPacing(inspector, model, Truth.costs(truths, Integer.MAX_VALUE));
        SealAudit audit = new SealAudit(inspector, truths, model);
        long adjustments = 0;
        for (int period = world.spec().firstPeriod(); period <= lastPeriod; period++) {
            Seal seal = inspector.ask(ShardId.CONTROL, new GetPeriod(period)).seal();
            audit.check(seal);
            adjustments += seal.recount().adjustments();
        }
        return adjustments;
    }
}
