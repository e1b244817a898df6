package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.storage.archive.ParquetArchive;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Followers check what they can of their leader's lookups. The archive has no trace of those, so the recount corrects the rest. */
class WrongLeaderTest {
    private static final List<Long> SEEDS = LongStream.range(0, 20).boxed().toList();

    private record Wrong(IdIndex.Lookup real, UnaryOperator<Repeats> fault) implements IdIndex.Lookup {
        @Override
        public Repeats repeats() {
            return fault.apply(real.repeats());
        }

        @Override
        public KnownClick clickOf(String clickId, FiledClick filed) {
            return real.clickOf(clickId, filed);
        }
    }

    @Test
    void sealsAreExactAlthoughLeadersMissDuplicates() {
        assertThat(adjustments(_ -> _ -> new Repeats(new int[0], new int[0], new int[0])))
                .anyMatch(count -> count > 0);
    }

    /** Only a claim on a live rolled segment gets past the followers. */
    @Test
    void sealsAreExactAlthoughLeadersLogFalseDuplicatesOfRolledSegments() {
        assertThat(adjustments(random -> found -> withFalseFirst(found, -1 - random.nextInt(2))))
                .anyMatch(count -> count > 0);
    }

    @Test
    void sealsAreExactWhateverNumbersLeadersLog() {
        adjustments(random ->
                found -> random.nextBoolean() ? found : new Repeats(noise(random), noise(random), noise(random)));
    }

    /** The whole audit passes: answers, dashboards and stories too. */
    @Test
    void aFalseDuplicateWithinTheOpenSegmentLeavesNoTrace() {
        Runs.all(
                SEEDS,
                seed -> "seed " + seed,
                seed -> schedule(seed, random -> found -> withFalseFirst(found, random.nextInt(16)))
                        .run());
    }

    static Repeats withFalseFirst(Repeats found, int previous) {
        if (found.duplicates().length > 0 && found.duplicates()[0] == 0) {
            return found;
        }
        return new Repeats(
                IntStream.concat(IntStream.of(0), IntStream.of(found.duplicates()))
                        .toArray(),
                IntStream.concat(IntStream.of(previous), IntStream.of(found.previous()))
                        .toArray(),
                found.outlived());
    }

    private static int[] noise(Random random) {
        return IntStream.generate(() -> random.nextInt(8) == 0 ? random.nextInt() : random.nextInt(-3, 8))
                .limit(random.nextInt(4))
                .toArray();
    }

    private static List<Long> adjustments(Function<Random, UnaryOperator<Repeats>> fault) {
        return Runs.all(
                SEEDS, seed -> "seed " + seed, seed -> schedule(seed, fault).runToSeals());
    }

    private static FaultSchedule schedule(long seed, Function<Random, UnaryOperator<Repeats>> fault) {
        return new FaultSchedule(
                seed,
                Setup.small(16, false, 40),
                real -> faulty(
                        real,
                        position -> fault.apply(new Random(new SplittableRandom(seed << 32 | position).nextLong()))));
    }

    /** The fault depends on the position alone, since after a cut each replica looks up an entry for itself. */
    private static Replica.Factory faulty(Replica.Factory real, LongFunction<UnaryOperator<Repeats>> faultAt) {
        ClickShard.Builder clicks = Product.clicks(0, new ParquetArchive());
        IdIndex.Factory ids = Interposer.wrap(IdIndex.Factory.class, clicks.ids(), "open", (spec, open) -> {
            IdIndex index = (IdIndex) open.apply(spec);
            return Interposer.wrap(
                    IdIndex.class,
                    index,
                    "lookUp",
                    (attempts, lookUp) ->
                            new Wrong((IdIndex.Lookup) lookUp.apply(attempts), faultAt.apply(index.nextPosition())));
        });
        Replica.Factory wrong =
                new ClickShard.Builder(ids, clicks.verdicts(), clicks.archive(), clicks.maxOutboxBytes());
        return (context, checkpoint) ->
                (context.shard().kind() == ShardId.Kind.CLICK ? wrong : real).open(context, checkpoint);
    }
}
