package clickledger.core.ledger.shard;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.DeltaBatch;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** An entry in a ledger shard's log. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface LedgerCommand {
    /**
     * Applies batches from any sources, and then perhaps publishes all that is pending.
     *
     * @param splitsVerdicts false only in what 0.2.0 logged, whose replay must give the entries that were shown then
     */
    record Gather(List<SourcedBatch> batches, boolean publish, boolean splitsVerdicts) implements LedgerCommand {}

    record SourcedBatch(int source, DeltaBatch batch) {}

    record Correct(int period, int round, long basedOn, List<Adjustment> adjustments) implements LedgerCommand {}

    /** Publishes what is pending, and takes a checkpoint. */
    record Save() implements LedgerCommand {}

    record Close(int period, long adjustments) implements LedgerCommand {}
}
