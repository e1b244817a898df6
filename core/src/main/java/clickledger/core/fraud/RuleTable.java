package clickledger.core.fraud;

import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule.Outcome;
import clickledger.core.fraud.Rule.State;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.mending.ReviewRules;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.RuleVerdictIds;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.time.ClusterClock;
import clickledger.core.tokens.Token.Act;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The control shard's fraud rules, and the entries that change them. On the leader, {@link RuleRunners} work on those that are unfinished. */
public final class RuleTable implements Concern {
    sealed interface Entry {}

    @Format("rules.log.created")
    record Created(
            String key,
            RuleTerms terms,
            Act act,
            @Since(3) @Nullable String salt) implements Entry {}

    /** Unlike a bare {@link Created}, it has the rule's reach checked, and leaves its key if it makes no rule. */
    @Format(value = "rules.log.requested", since = 2)
    record Requested(Created created) implements Entry {}

    @Format("rules.log.retracted")
    record Retracted(long id, Act act, @Since(3) Rule.@Nullable Reasons reasons) implements Entry {}

    /** Takes effect only if {@code work} is the rule's next step. */
    @Format("rules.log.stepped")
    record Stepped(long id, Outcome outcome, Work work) implements Entry {}

    /** Has the rules that may match a click of the period reviewed. */
    @Format("rules.log.mended")
    record Mended(int period) implements Entry {}

    /** The rule may have voids anywhere in the click shards' logs. */
    @Format(value = "rules.log.adopted", since = 2)
    record Adopted(long id) implements Entry {}

    /** Backfilled clicks that the filter matches may be stored until {@code untilMs}. The rules that overlap it watch so long. */
    @Format(value = "rules.log.backfilling", since = 3)
    record Backfilling(ClickFilter clicks, long untilMs) implements Entry {}

    record Stored(
            String key, Rule rule, Work work, @Since(1) Review.@Nullable Asked review) {
        /** A rule that has failed or is retracted gives no more voids. */
        Review.@Nullable Asked dueReview() {
            boolean stands = rule.isVoiding() || rule.outcome().state() == State.DONE;
            return stands && review != null && review.times() > work.reviewed() ? review : null;
        }

        /** A rule that is done watches again if it may match the backfill's clicks. */
        boolean isWokenBy(Backfilling backfill) {
            return rule.outcome().state() == State.DONE
                    && rule.terms().counted().overlaps(backfill.clicks());
        }

        Stored expecting(Backfilling backfill) {
            return isWokenBy(backfill)
                    ? new Stored(key, rule.with(rule.outcome().in(State.WATCHING, null)), work.next(), review)
                    : this;
        }

        boolean isBusy() {
            State state = rule.outcome().state();
            return state == State.APPLYING
                    || state == State.RETRACTING
                    || !work.outbox().isEmpty();
        }

        /** The rule before its first step. */
        static Stored created(String key, Rule rule, ShardMap map) {
            return new Stored(
                    key,
                    Rule.created(rule.id(), rule.terms(), rule.created(), rule.salt()),
                    new Work(0, Pass.beforeFirst(map), ByShard.none(), ByShard.none(), 0),
                    null);
        }
    }

    @Format("rules.checkpoint")
    record Saved(
            List<Stored> rules,
            @Since(2) @Nullable List<AnsweredKeys.Answer> answers,
            @Since(3) @Nullable Backfilling backfilling) {}

    private final ControlContext control;
    private final ClusterClock clock;
    private final ExpectedBackfills backfills;
    private final RuleAdmission admission;
    private final RuleRunners runners;
    private final Previews previews;
    private final List<Stored> rules = new ArrayList<>();
    private final AnsweredKeys answered = new AnsweredKeys();

    public RuleTable(ControlContext control, byte @Nullable [] saved, ClusterClock clock, long heapBytes) {
        this.control = control;
        this.clock = clock;
        Saved state = saved == null ? new Saved(List.of(), null, null) : Wire.decode(saved, Saved.class);
        rules.addAll(state.rules());
        if (state.answers() != null) {
            state.answers().forEach(answered::note);
        }
        backfills = new ExpectedBackfills(state.backfilling());
        admission = new RuleAdmission(this, answered);
        BurstRoom room = new BurstRoom(heapBytes);
        FairQueue turns = ClickLogs.turnsFor(control.replica(), heapBytes);
        previews = new Previews(control.replica(), room, turns);
        runners = new RuleRunners(control.replica(), this, room, turns);
    }

    @Override
    public Object apply(Object entry) {
        try {
            return switch ((Entry) entry) {
                case Created created -> admission.create(created);
                case Requested requested -> admission.answer(requested.created());
                case Retracted retracted -> retract(retracted);
                case Mended mended -> askForReviews(mended.period());
                case Adopted adopted -> adopt(stored(adopted.id()));
                case Stepped stepped -> step(stepped);
                case Backfilling announced -> expect(announced);
            };
        } catch (Refusal refusal) {
            return refusal;
        }
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Saved(rules, answered.saved(), backfills.saved()));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case RuleRequests.Create create ->
                log(nowMs -> new Requested(new Created(
                        create.key(),
                        create.terms(),
                        new Act(nowMs, create.by()),
                        RuleVerdictIds.newSalt(create.key(), nowMs))));
            case RuleRequests.Retract retract ->
                log(nowMs -> new Retracted(retract.id(), new Act(nowMs, retract.by()), retract.reasons()));
            case RuleRequests.AdoptVoids(long id) -> propose(new Adopted(id));
            case BackfillNotice.Expect(ClickFilter clicks) ->
                control.read(() -> ExpectedBackfills.announcement(clicks, clock.nowMsOrRefuse()))
                        .thenCompose(control::propose);
            case ReviewRules(int period) -> control.propose(new Mended(period));
            case RuleRequests.GetRule(long id) -> control.read(() -> runners.shown(stored(id)));
            case RuleRequests.ListRules list -> control.read(() -> list(list));
            case RuleRequests.Preview preview ->
                control.read(clock::nowMsOrRefuse).thenCompose(nowMs -> {
                    preview.terms().requireWithinReach(nowMs);
                    return previews.of(preview, () -> retractedAround(preview.terms()));
                });
            default -> null;
        };
    }

    @Override
    public void leadershipChanged(boolean leading) {
        runners.leadershipChanged(leading);
    }

    List<Stored> rules() {
        return Collections.unmodifiableList(rules);
    }

    ExpectedBackfills backfills() {
        return backfills;
    }

    Stored stored(long id) {
        if (id < 1 || id > rules.size()) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "there is no rule " + id);
        }
        return rules.get((int) id - 1);
    }

    CompletableFuture<Rule> propose(Entry entry) {
        return control.propose(entry).thenApply(result -> {
            if (result instanceof Refusal refusal) {
                throw refusal;
            }
            return (Rule) result;
        });
    }

    private CompletableFuture<Rule> log(LongFunction<Entry> entryAt) {
        return control.read(() -> entryAt.apply(clock.nowMsOrRefuse())).thenCompose(this::propose);
    }

    /** The retracted rules that may share clicks with these terms. A preview would leave out the clicks that one still has void. */
    private List<Long> retractedAround(RuleTerms terms) {
        List<Long> retracted = new ArrayList<>();
        for (Stored stored : rules) {
            Rule rule = stored.rule();
            if (rule.retracted() != null && rule.terms().filter().overlaps(terms.filter())) {
                if (rule.outcome().state() == State.RETRACTING) {
                    throw new Refusal(
                            Refusal.Code.CONFLICT,
                            "rule " + rule.id() + " is being retracted, and may bill some of these clicks again;"
                                    + " ask again once it is retracted");
                }
                retracted.add(rule.id());
            }
        }
        return retracted;
    }

    Rule add(Created entry) {
        Rule rule = Rule.created(rules.size() + 1L, entry.terms(), entry.act(), entry.salt());
        rules.add(Stored.created(entry.key(), rule, control.replica().spec().initialMap()));
        runners.runIfUnfinished(rules.getLast());
        return rule;
    }

    private Rule retract(Retracted entry) {
        Stored stored = stored(entry.id());
        Rule rule = stored.rule();
        if (rule.retracted() != null) {
            return rule;
        }
        if (entry.act().atMs() - rule.created().atMs() > RuleTerms.REACH_MS) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, "rule " + rule.id() + " is over 59 days old, and its voids are final");
        }
        return replace(
                rule.retracting(entry.act(), entry.reasons()), stored.work().next());
    }

    private Rule adopt(Stored stored) {
        Rule rule = stored.rule();
        // It may be withdrawing voids, and must start that again.
        runners.stop(rule.id());
        ByShard<Long> starts = Pass.starts(control.replica().spec().initialMap());
        return replace(
                rule.retracted() == null ? rule : rule.with(rule.outcome().in(State.RETRACTING, null)),
                stored.work().next().withVoidsFrom(starts));
    }

    private Rule step(Stepped entry) {
        Stored stored = stored(entry.id());
        if (entry.work().step() != stored.work().step() + 1) {
            throw new Refusal(Refusal.Code.CONFLICT, "the rule has changed meanwhile");
        }
        Outcome outcome = entry.outcome();
        if (outcome.state() == State.DONE
                && backfills.mayMeet(stored.rule().terms(), entry.work().pass().endMs())) {
            outcome = outcome.in(State.WATCHING, null);
        }
        return replace(stored.rule().with(outcome), entry.work());
    }

    private BackfillNotice.Expected expect(Backfilling next) {
        backfills.add(next, rules);
        rules.stream()
                .filter(stored -> stored.isWokenBy(next))
                .toList()
                .forEach(stored -> replace(stored.expecting(next)));
        return new BackfillNotice.Expected(next.untilMs());
    }

    private Rule replace(Rule rule, Work work) {
        Stored before = stored(rule.id());
        replace(new Stored(before.key(), rule, work, before.review()));
        return rule;
    }

    private void replace(Stored stored) {
        rules.set((int) stored.rule().id() - 1, stored);
        runners.runIfUnfinished(stored);
    }

    private Done askForReviews(int period) {
        BillingCalendar calendar = control.replica().spec().calendar();
        boolean backfilled = backfills.mayStampFrom(calendar.cutMs(period - 1));
        // One late click can decide a whole minute's burst.
        long fromMs = ClickRules.windowStartMs(
                calendar.cutMs(period - 1) - (backfilled ? ClickRules.MAX_BACKFILL_AGE_MS : ClickRules.MAX_AGE_MS));
        for (Stored stored : List.copyOf(rules)) {
            ClickFilter filter = stored.rule().terms().counted();
            if (filter.toEventMs() > Math.min(fromMs, calendar.startMs(period))
                    && filter.fromEventMs() < calendar.startMs(period + 1)) {
                replace(new Stored(
                        stored.key(), stored.rule(), stored.work(), Review.Asked.again(stored.review(), period)));
            }
        }
        return Done.DONE;
    }

    private RuleRequests.Rules list(RuleRequests.ListRules request) {
        List<Stored> older = rules.subList(0, Math.clamp(request.belowId() - 1, 0, rules.size()));
        return new RuleRequests.Rules(older.reversed().stream()
                .limit(request.limit())
                .map(runners::shown)
                .toList());
    }
}
