package clickledger.core.ledger.shard;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.budgets.ChangeBook;
import clickledger.core.model.Birth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in a ledger shard's log. */
sealed interface LedgerCommand {
    /**
     * Applies batches from any sources, and then perhaps publishes all that is pending.
     *
     * @param splitsVerdicts false only in what 0.2.0 logged, whose replay must give the entries that were shown then
     */
    @Format("ledger.log.gather")
    record Gather(
            List<SourcedBatch> batches,
            boolean publish,
            @Since(1) boolean splitsVerdicts) implements LedgerCommand {}

    /** The child that is {@code born} becomes a source in the step that applies the batch. */
    record SourcedBatch(
            int source,
            DeltaBatch batch,
            @Since(3) @Nullable Birth born) {}

    /** As {@code Sealing.Adjust}. */
    @Format("ledger.log.correct")
    record Correct(
            int period,
            int round,
            long basedOn,
            List<Adjustment> adjustments,
            @Since(2) boolean reopens) implements LedgerCommand {}

    /** Publishes what is pending, and takes a checkpoint. */
    @Format("ledger.log.save")
    record Save() implements LedgerCommand {}

    @Format("ledger.log.close")
    record Close(int period, long adjustments, @Since(3) CreditPostings.@Nullable Total credits)
            implements LedgerCommand {}

    @Format(value = "ledger.log.post-credits", since = 3)
    record PostCredits(CreditPostings.Post post) implements LedgerCommand {}

    /** Opens the period again, unless the shard has reopened any since the leader looked. */
    @Format(value = "ledger.log.reopen", since = 3)
    record Reopen(int period, int reopenings) implements LedgerCommand {}

    @Format(value = "ledger.log.enter-budget-changes", since = 5)
    record EnterChanges(ChangeBook.Entry entry) implements LedgerCommand {}
}
