package clickledger.core.fraud;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule.Outcome;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleTable.Stepped;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one rule forward on the control shard's leader, a step at a time: store the logged voids, find more clicks, log
 * them. A new leader goes on from what is logged.
 */
final class RuleRunner {
    private static final Logger LOG = LoggerFactory.getLogger(RuleRunner.class);

    private static final long WATCH_INTERVAL_MS = 1000;
    private static final long RETRY_MS = 1000;

    /** How much of a sweep that finds nothing may be lost with the leader. */
    private static final long LOG_INTERVAL_MS = 30_000;

    private static final int VERDICTS_A_STEP = 5000;

    private final Loop loop;
    private final TermScope term;
    private final RuleTable table;
    private final RuleRunners fellows;
    private final long id;
    private final BurstRoom.Seat seat;
    private ClickLogs logs;
    private @Nullable Sweep sweep;
    private @Nullable Review review;
    private @Nullable Long checkedThroughMs;
    private @Nullable String problem;

    private @Nullable SentOutbox sent;

    /** Whether the sweep's pass began after the last void was stored. Only such a pass ends a rule, so that its marks show a lost void. */
    private boolean passCoversVoids;

    /** While retracting, for each shard: the position past the last void. */
    private ByShard<Long> voidsEnd = ByShard.none();

    private long loggedAtMs;

    private RuleRunner(
            ReplicaContext context, RuleTable table, RuleRunners fellows, long id, BurstRoom room, FairQueue turns) {
        seat = room.new Seat();
        this.loop = context.loop();
        this.table = table;
        this.fellows = fellows;
        this.id = id;
        term = new TermScope(loop);
        logs = new ClickLogs(context, SearchTurns.ofRule(loop, turns, id), term::requireOpen);
    }

    static RuleRunner start(
            ReplicaContext context, RuleTable table, RuleRunners fellows, long id, BurstRoom room, FairQueue turns) {
        RuleRunner runner = new RuleRunner(context, table, fellows, id, room, turns);
        runner.term.execute(runner::run);
        return runner;
    }

    void stop() {
        term.end();
        seat.leave();
        fellows.endReview(id);
    }

    Rule describe(Rule logged) {
        Outcome outcome = logged.outcome();
        return logged.with(new Outcome(
                outcome.state(),
                outcome.voidedClicks(),
                outcome.voidedCostMicros(),
                checkedThroughMs == null ? outcome.checkedThroughMs() : checkedThroughMs,
                problem));
    }

    private void run() {

        if (!logs.context().shardMap().births().equals(logs.map().births())) {
            takeNewestMap();
        }
        Stored logged = table.stored(id);
        Stored stored = new Stored(logged.key(), logged.rule(), logged.work().on(logs.map()), logged.review());
        if (stored.work().pass().end().has(logs.map().nextClickShard())) {
            // An earlier leader's node had heard of a shard that this one has yet to hear of.
            term.schedule(RETRY_MS, this::run);
            return;
        }
        SentOutbox outbox = sent != null && sent.isOf(stored.work()) ? sent : new SentOutbox(stored.work());
        sent = outbox;
        loop.whenDone(outbox.send(logs, stored.rule()).thenCompose(_ -> step(stored, outbox)), (pauseMs, failure) -> {
            problem = failure == null ? null : Refusal.of(failure).getMessage();
            if (failure != null && (review == null || endsReview(Refusal.of(failure)))) {
                sweep = null;
                review = null;
                voidsEnd = ByShard.none();
                seat.leave();
            }
            if (review == null && !term.hasEnded()) {
                fellows.endReview(id);
            }
            term.schedule(failure == null ? pauseMs : RETRY_MS, this::run);
        });
    }

    /** It goes on from what is logged, as a new leader would. */
    private void takeNewestMap() {
        logs = logs.onNewestMap();
        sweep = null;
        review = null;
        voidsEnd = ByShard.none();
        seat.leave();
        fellows.endReview(id);
    }

    /** What it has read may have changed or expired. After any other refusal it goes on where it stood. */
    private static boolean endsReview(Refusal refusal) {
        return refusal.code() == Refusal.Code.CONFLICT || refusal.code() == Refusal.Code.INVALID;
    }

    /** Gives how long to pause before the next. */
    private CompletableFuture<Long> step(Stored stored, SentOutbox outbox) {
        ByShard<List<Long>> costs = stored.work().outboxCosts();
        if (outbox.isInDoubt() && costs != null) {
            return new LateVoids(logs, stored.rule(), stored.work(), costs)
                    .costs()
                    .thenCompose(late -> uncount(stored, outbox, late));
        }
        if (outbox.needsAnotherRound() && stored.rule().retracted() == null) {
            return propose(stored, outbox.after(stored.work(), logs));
        }
        if (stored.rule().outcome().state() == State.RETRACTING) {
            return retract(stored);
        }
        if (review != null) {
            return review(stored, review);
        }
        Review.Asked asked = stored.dueReview();
        if (asked != null
                && Review.canBegin(stored, asked, logs.context().spec().calendar())
                && fellows.tryBeginReview(id)) {
            return beginReview(stored, asked);
        }
        return stored.rule().isVoiding() ? findMore(stored) : completedFuture(WATCH_INTERVAL_MS);
    }

    /** Takes the voids that came too late out of the figures, and empties the outbox so that this happens once. */
    private CompletableFuture<Long> uncount(Stored stored, SentOutbox outbox, List<Long> lateCosts) {
        if (lateCosts.isEmpty()) {
            outbox.endDoubt();
            return step(stored, outbox);
        }
        Outcome before = stored.rule().outcome();
        Outcome outcome = new Outcome(
                before.state(),
                before.voidedClicks() - lateCosts.size(),
                lateCosts.stream().map(BigInteger::valueOf).reduce(before.voidedCostMicros(), BigInteger::subtract),
                before.checkedThroughMs(),
                null);
        return table.propose(new Stepped(id, outcome, outbox.after(stored.work(), logs)))
                .thenApply(_ -> 0L);
    }

    private CompletableFuture<Long> findMore(Stored stored) {
        Sweep running = sweep == null
                ? new Sweep(
                        logs,
                        seat,
                        stored.rule().terms(),
                        stored.work().pass(),
                        fromMs -> table.backfills().maxAgeMs(stored.rule().terms(), fromMs))
                : sweep;
        passCoversVoids = running.pass().isComplete() || (sweep != null && passCoversVoids);
        sweep = running;
        return running.step(fellows.rowsAStep())
                .thenCompose(clicks -> running.isLost() ? startOver(stored) : record(stored, running.pass(), clicks))
                .exceptionallyCompose(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    if (refusal.code() != Refusal.Code.INVALID) {
                        throw refusal;
                    }
                    return finish(stored, State.FAILED, refusal.getMessage());
                });
    }

    /** Nothing tells where the histories part. The voids that are stored already are not stored again. */
    private CompletableFuture<Long> startOver(Stored stored) {
        LOG.warn("Rule {} starts over, since a click shard has lost rows that it had passed", id);
        sweep = null;
        checkedThroughMs = null;
        seat.leave();
        return table.propose(new Stepped(id, Outcome.NEW, stored.work().startedOver(logs.map())))
                .thenApply(_ -> 0L);
    }

    private CompletableFuture<Long> record(Stored stored, Pass pass, ByShard<List<Attempt>> clicks) {
        List<Attempt> all = clicks.values().stream().flatMap(List::stream).toList();
        Outcome before = describe(stored.rule()).outcome();
        boolean over = pass.endMs() - ClickRules.MAX_AGE_MS
                        >= stored.rule().terms().counted().toEventMs()
                && !table.backfills().mayMeet(stored.rule().terms(), pass.endMs());
        passCoversVoids &= all.isEmpty();
        // A pass counts as checked only in the step after its last find, when its voids are stored.
        boolean checked = pass.isComplete() && all.isEmpty() && (passCoversVoids || !over);
        // While clicks keep coming every pass finds some, but the voids of the one before are stored.
        long throughMs = checked ? pass.endMs() : pass.fromMs();
        Outcome outcome = new Outcome(
                throughMs == 0 ? before.state() : checked && over ? State.DONE : State.WATCHING,
                before.voidedClicks() + all.size(),
                before.voidedCostMicros()
                        .add(BigInteger.valueOf(
                                all.stream().mapToLong(Attempt::costMicros).sum())),
                throughMs == 0 ? null : Math.max(throughMs, Objects.requireNonNullElse(before.checkedThroughMs(), 0L)),
                null);
        checkedThroughMs = outcome.checkedThroughMs();
        long pauseMs = checked ? WATCH_INTERVAL_MS : 0;
        Work work = stored.work();
        if (all.isEmpty()
                && work.outbox().isEmpty()
                && outcome.state() == before.state()
                && loop.elapsedMs() - loggedAtMs < LOG_INTERVAL_MS) {
            return completedFuture(pauseMs);
        }
        loggedAtMs = loop.elapsedMs();
        ByShard<List<Long>> costs = all.isEmpty() ? null : clicks.map(RuleRunner::costs);
        return table.propose(new Stepped(id, outcome, toVoid(clicks, work, pass).withOutboxCosts(costs)))
                .thenApply(_ -> pauseMs);
    }

    private static Work toVoid(ByShard<List<Attempt>> clicks, Work work, Pass pass) {
        return clicks.values().stream().allMatch(List::isEmpty)
                ? work.next(pass, work.voidsFrom(), ByShard.none())
                : work.next(
                        pass, work.voidsFrom().isEmpty() ? pass.end() : work.voidsFrom(), clicks.map(RuleRunner::keys));
    }

    /** While a shard has yet to check the period, a rule that watches goes on watching. */
    private CompletableFuture<Long> beginReview(Stored stored, Review.Asked asked) {
        return Review.begin(logs, seat, stored, asked)
                .thenApply(begun -> {
                    review = begun;
                    // Its counts of bursts are from before the mend.
                    sweep = null;
                    return 0L;
                })
                .exceptionallyCompose(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    if (refusal.code() == Refusal.Code.INVALID) {
                        LOG.error("Rule {} cannot be reviewed after a mend: {}", id, refusal.getMessage());
                        return table.propose(new Stepped(
                                        id,
                                        stored.rule().outcome(),
                                        stored.work().next().withReviewed(asked.times())))
                                .thenApply(_ -> 0L);
                    }
                    if (!stored.rule().isVoiding()) {
                        throw refusal;
                    }
                    return findMore(stored);
                });
    }

    private CompletableFuture<Long> review(Stored stored, Review running) {
        Work work = stored.work();
        Outcome outcome =
                describe(stored.rule()).outcome().in(stored.rule().outcome().state(), null);
        if (running.isComplete()) {
            Work done = toVoid(ByShard.none(), work, work.pass())
                    .withReviewed(running.asked().times());
            return table.propose(new Stepped(id, running.counted(outcome), done))
                    .thenApply(_ -> {
                        review = null;
                        return 0L;
                    });
        }
        return running.step()
                .thenCompose(found -> logs.each(shard -> store(
                                shard,
                                retractions(found.surplusVoids().get(shard).rows(), Rule.Reasons.NONE)))
                        .thenCompose(
                                _ -> table.propose(new Stepped(id, outcome, toVoid(found.clicks(), work, work.pass()))))
                        .thenRun(() -> running.pass(found)))
                .thenApply(_ -> 0L);
    }

    /** Withdraws some of the rule's voids. The outbox is stored by now, so the logs hold all that it will ever have. */
    private CompletableFuture<Long> retract(Stored stored) {
        Work work = stored.work();
        ByShard<Long> end = voidsEnd;
        if (work.voidsFrom().equals(end)) {
            return finish(stored, State.RETRACTED, null);
        }
        if (end.isEmpty()) {
            return withMarks(stored, pass -> {
                voidsEnd = pass.end();
                return completedFuture(0L);
            });
        }
        int limit = Math.min(
                VERDICTS_A_STEP, Math.ceilDiv(fellows.rowsAStep(), end.values().size()));
        return logs.each(
                        shard -> withdraw(stored.rule(), shard, work.voidsFrom().get(shard), end.get(shard), limit))
                .thenCompose(withdrawnTo ->
                        withMarks(stored, pass -> propose(stored, work.next(pass, withdrawnTo, ByShard.none()))));
    }

    /** Gives marks that follow all withdrawals so far, so that their loss shows. If some are lost already, the retraction starts over. */
    private CompletableFuture<Long> withMarks(Stored stored, Function<Pass, CompletableFuture<Long>> then) {
        Pass last = stored.work().pass();
        return logs.ends()
                .thenCompose(ends -> logs.passAfter(last, ClickLogs.positions(ends), last.endMs()))
                .thenCompose(next -> next.map(pass -> then.apply(pass.movedTo(pass.end())))
                        .orElseGet(() -> {
                            voidsEnd = ByShard.none();
                            return propose(stored, stored.work().startedOver(logs.map()));
                        }));
    }

    private CompletableFuture<Long> propose(Stored stored, Work next) {
        return table.propose(new Stepped(id, stored.rule().outcome(), next)).thenApply(_ -> 0L);
    }

    /** Gives how far it got. */
    private CompletableFuture<Long> withdraw(Rule rule, ShardId shard, long from, long end, int limit) {
        return from == end
                ? completedFuture(from)
                : logs.search(shard, new Search.SelectVerdicts(rule.author(), from, end, limit))
                        .thenCompose(found -> store(shard, retractions(found.verdicts(), rule.retractionReasons()))
                                .thenApply(_ -> found.nextPosition()));
    }

    private static List<FraudVerdict> retractions(List<VerdictRow> rows, Rule.Reasons why) {
        return rows.stream()
                .map(VerdictRow::verdict)
                .filter(given -> given.action() == FraudVerdict.Action.VOID)
                .map(given -> new FraudVerdict(
                        given.verdictId(),
                        given.clickId(),
                        FraudVerdict.Action.RETRACT,
                        why.reason(),
                        null,
                        given.author(),
                        null,
                        why.publicReason(),
                        ClickRules.VERSION))
                .toList();
    }

    private CompletableFuture<Long> finish(Stored stored, State state, @Nullable String why) {
        Work work = stored.work();
        Outcome outcome = describe(stored.rule()).outcome().in(state, why);
        return table.propose(new Stepped(id, outcome, work.next(work.pass(), work.voidsFrom(), ByShard.none())))
                .thenApply(_ -> 0L);
    }

    private CompletableFuture<Done> store(ShardId shard, List<FraudVerdict> retractions) {
        CompletableFuture<Done> done = completedFuture(Done.DONE);
        return retractions.isEmpty()
                ? done
                : done.thenCompose(_ -> logs.store(shard, retractions)).thenApply(_ -> Done.DONE);
    }

    private static List<Long> costs(List<Attempt> clicks) {
        return clicks.stream().map(Attempt::costMicros).toList();
    }

    private static List<ClickKey> keys(List<Attempt> clicks) {
        return clicks.stream()
                .map(click -> new ClickKey(click.clickId(), click.eventTimeMs()))
                .toList();
    }
}
