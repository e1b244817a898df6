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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Followers believe what their leader looked up. The archive has no trace of it, so the recount still corrects it. */
class WrongLeaderTest {
    /** Takes every valid attempt for a click. */
    private record Blind(IdIndex.Lookup real) implements IdIndex.Lookup {
        @Override
        public Repeats repeats() {
            return new Repeats(new int[0], new int[0], new int[0]);
        }

        @Override
        public KnownClick clickOf(String clickId, FiledClick filed) {
            return real.clickOf(clickId, filed);
        }
    }

    @Test
    void sealsAreExactAlthoughLeadersMissDuplicates() {
        List<Long> adjustments = Runs.all(
                LongStream.range(0, 20).boxed().toList(),
                seed -> "seed " + seed,
                seed -> new Schedule(seed, Setup.small(16, false, 40), WrongLeaderTest::blinded).runToSeals());

        assertThat(adjustments).anyMatch(count -> count > 0);
    }

    private static Replica.Factory blinded(Replica.Factory real) {
        ClickShard.Builder clicks = Product.clicks(0, new ParquetArchive());
        IdIndex.Factory ids = Interposer.wrap(
                IdIndex.Factory.class,
                clicks.ids(),
                "open",
                (spec, open) -> Interposer.wrap(
                        IdIndex.class,
                        (IdIndex) open.apply(spec),
                        "lookUp",
                        (attempts, lookUp) -> new Blind((IdIndex.Lookup) lookUp.apply(attempts))));
        Replica.Factory blind =
                new ClickShard.Builder(ids, clicks.verdicts(), clicks.archive(), clicks.maxOutboxBytes());
        return (context, checkpoint) ->
                (context.shard().kind() == ShardId.Kind.CLICK ? blind : real).open(context, checkpoint);
    }
}
