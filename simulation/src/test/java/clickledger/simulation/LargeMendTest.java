package clickledger.simulation;

import static clickledger.simulation.HandOverScript.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.Wire;
import clickledger.core.mending.StoreHistories;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Replica;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedNode;
import clickledger.storage.archive.ParquetArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeMendTest {
    private static final EntryLimit LIMIT = new EntryLimit(1024);

    private final AtomicBoolean strikes = new AtomicBoolean();
    private final List<Integer> sizesBytes = new ArrayList<>();

    @Test
    void historiesThatNoEntryHoldsAreLoggedInSeveral() {
        HandOverScript script = new HandOverScript(this::missingClicks);
        script.world.nodes().forEach(SimulatedNode::noteWrongDecisions);
        script.world.nodes().forEach(SimulatedNode::noteWrongState);
        List<Attempt> clicks =
                Stream.generate(() -> script.send(script.staying())).limit(40).toList();
        script.inspector.ask(PARENT, new SaveCheckpoint());
        strikes.set(true);
        clicks.forEach(script::sendVoid);
        strikes.set(false);

        long endMs = script.schedule.sealAll();
        script.pass(10_000);

        assertThat(sizesBytes.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(LIMIT.maxBytes());
        assertThat(sizesBytes).allMatch(bytes -> bytes < LIMIT.maxBytes());
        new StoryAudit(script.inspector).run(script.schedule.truths(endMs), endMs, Integer.MAX_VALUE);
    }

    private Replica.Factory missingClicks(Replica.Factory real) {
        return (context, checkpoint) -> !context.shard().equals(PARENT)
                ? real.open(context, checkpoint)
                : weighingMends(LIMIT.apply(WrongDecision.VOID_MISSES_ITS_CLICK.in(
                                Product.clicks(context.node(), new ParquetArchive()), _ -> strikes.get()))
                        .open(context, checkpoint));
    }

    private Replica weighingMends(Replica real) {
        return Interposer.wrap(Replica.class, real, "handle", (request, handle) -> {
            if (request instanceof StoreHistories mend) {
                sizesBytes.add(Wire.encode(mend).length);
            }
            return handle.apply(request);
        });
    }
}
