package clickledger.simulation;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.simulation.world.Interposer;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;

/** A fault in what a click replica decides. It strikes by the log's position alone, so alike on all the replicas that have it. */
enum WrongDecision {
    MISSED_DUPLICATE(false),
    FALSE_DUPLICATE(false),
    VOID_MISSES_ITS_CLICK(false),
    VOID_TAKES_ANOTHER_CLICK(false),
    VERDICT_IS_NOT_KEPT(false),
    FOLLOWER_MISSES_A_DUPLICATE(true),
    FOLLOWER_MARKS_A_FALSE_DUPLICATE(true),
    FOLLOWER_DOES_NOT_KEEP_A_VERDICT(true);

    private record Wrong(IdIndex.Lookup real, WrongDecision fault) implements IdIndex.Lookup {
        @Override
        public Repeats repeats() {
            return fault.onOneReplica ? real.repeats() : fault.in(real.repeats());
        }

        @Override
        public KnownClick clickOf(String clickId, FiledClick filed) {
            KnownClick click = real.clickOf(clickId, filed);
            if (click == null || fault == VOID_MISSES_ITS_CLICK) {
                return null;
            }
            return fault == VOID_TAKES_ANOTHER_CLICK
                    ? new KnownClick(
                            click.advertiserId(),
                            click.adId(),
                            click.eventTimeMs() + 1,
                            click.costMicros(),
                            click.stampMs())
                    : click;
        }
    }

    final boolean onOneReplica;

    WrongDecision(boolean onOneReplica) {
        this.onOneReplica = onOneReplica;
    }

    /** For one run of one replica. */
    ClickShard.Builder in(ClickShard.Builder real, LongPredicate strikesAt) {
        AtomicReference<IdIndex> opened = new AtomicReference<>();
        IdIndex.Factory ids = Interposer.wrap(IdIndex.Factory.class, real.ids(), "open", (spec, open) -> {
            IdIndex index = (IdIndex) open.apply(spec);
            opened.set(index);
            return Interposer.around(IdIndex.class, index, (method, arguments, call) -> {
                boolean strikes = (method.equals("lookUp") || method.equals("appendAttempts"))
                        && strikesAt.test(index.nextPosition());
                if (strikes && onOneReplica && method.equals("appendAttempts")) {
                    arguments[2] = in((Repeats) arguments[2]);
                }
                return strikes && method.equals("lookUp") ? new Wrong((IdIndex.Lookup) call.get(), this) : call.get();
            });
        });
        boolean dropsPuts = this == VERDICT_IS_NOT_KEPT || this == FOLLOWER_DOES_NOT_KEEP_A_VERDICT;
        VerdictStore.Factory verdicts = Interposer.wrap(
                VerdictStore.Factory.class,
                real.verdicts(),
                "open",
                (context, open) -> Interposer.wrap(
                        VerdictStore.class,
                        (VerdictStore) open.apply(context),
                        "put",
                        (name, put) -> dropsPuts
                                        && !isMending()
                                        && strikesAt.test(opened.get().nextPosition())
                                ? null
                                : put.apply(name)));
        return new ClickShard.Builder(ids, verdicts, real.archive(), real.maxOutboxBytes());
    }

    /** Then the fault would be in the mend, and not in a decision. */
    private static boolean isMending() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.limit(16).anyMatch(frame -> frame.getMethodName().equals("replace")));
    }

    /** Only a claim on a rolled segment gets past the followers. */
    private Repeats in(Repeats found) {
        return switch (this) {
            case MISSED_DUPLICATE, FOLLOWER_MISSES_A_DUPLICATE -> new Repeats(new int[0], new int[0], found.outlived());
            case FALSE_DUPLICATE, FOLLOWER_MARKS_A_FALSE_DUPLICATE -> WrongLeaderTest.withFalseFirst(found, -1);
            default -> found;
        };
    }
}
