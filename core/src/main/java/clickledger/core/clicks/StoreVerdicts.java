package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.Verdict;
import clickledger.core.model.VerdictRows;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * Stores well-formed verdicts, in order, in their click shard's log. Together they may hold at most {@link
 * StoreAttempts#MAX_BYTES} of text.
 *
 * @param onlyIfFound the places of the retractions that are stored only if there is a void for them to withdraw
 */
@Format("click.store-verdicts")
public record StoreVerdicts(List<Verdict> verdicts, List<Integer> onlyIfFound) implements Request<Stored>, Packed {
    public StoreVerdicts(List<Verdict> verdicts) {
        this(verdicts, List.of());
    }

    StoreVerdicts(Packed.In in) {
        this(in.readList(() -> VerdictRows.read(in.fields())), in.readList(in::readInt));
    }

    @Override
    public void pack(Packed.Out out) {
        out.writeList(verdicts, verdict -> VerdictRows.append(out.fields(), verdict));
        out.writeList(onlyIfFound, place -> out.fields().writeUnsigned(place));
    }
}
