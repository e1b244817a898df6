package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.Listing;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ReplicaContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A follower that looks up each entry itself, as a leader with nothing in flight would, and fails if the logged findings differ. */
public final class SerialReplica implements AutoCloseable {
    /** What the log has stored for each ticket. */
    public final Map<Long, Stored> answers = new HashMap<>();

    private final ClickState state;
    private long index;

    public SerialReplica(ReplicaContext context, ClickShard.Builder parts) {
        state = new ClickState(
                context, parts, SavedShard.initial(context.spec()), parts.ids().warm(context.spec(), context.files()));
    }

    public static boolean hasVerdicts(byte[] bytes) {
        return ClickEntry.decode(bytes) instanceof ClickEntry entry
                && !entry.writes().verdicts().isEmpty();
    }

    public void apply(byte[] bytes) {
        Object decoded = ClickEntry.decode(bytes);
        if (decoded instanceof ClickEntry entry) {
            assertThat(entry.writes().findings())
                    .usingRecursiveComparison()
                    .ignoringFields("inFlight")
                    .isEqualTo(lookUp(entry));
            Writes.Outcome outcome = (Writes.Outcome) state.apply(index++, bytes);
            entry.tickets()
                    .answer(
                            entry.writes(),
                            outcome,
                            (ticket, stored) -> assertThat(answers.put(ticket, stored))
                                    .as("an earlier answer to ticket %d", ticket)
                                    .isNull());
        } else if (!(decoded instanceof Listing)) {
            state.apply(index++, bytes);
        }
    }

    @Override
    public void close() {
        state.ids.close();
    }

    private IdDecisions lookUp(ClickEntry entry) {
        AttemptRows attempts = entry.attempts();
        Lineages lineages = state.machine.lineages().searching();
        return state.machine.lookUp(
                entry::attempts,
                List.of(state.ids.probe(attempts)),
                entry.writes().verdicts(),
                Map.of(),
                lineages,
                lineages,
                entry.writes().stampMs());
    }
}
