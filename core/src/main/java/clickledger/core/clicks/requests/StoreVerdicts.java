package clickledger.core.clicks.requests;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.RuleVerdictIds;
import clickledger.core.model.VerdictRows;
import clickledger.core.replica.Request;
import clickledger.core.replica.Ticketed;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * Stores well-formed verdicts, in order, in their click shard's log. Together they may hold at most {@link
 * StoreAttempts#MAX_BYTES} of text.
 *
 * @param onlyIfFound the places of the retractions that are stored only if there is a void for them to withdraw. One that
 *     found none before is answered {@code UNMATCHED} if a void has come since, and is not stored either
 * @param onlyIfNew whether a verdict whose key is held against it is left out, and answered as a duplicate
 */
@Format("click.store-verdicts")
public record StoreVerdicts(
        List<FraudVerdict> verdicts,
        List<Integer> onlyIfFound,
        boolean onlyIfNew,
        @JsonIgnore long ticket) implements Request<Stored>, Ticketed, Packed {
    public StoreVerdicts(List<FraudVerdict> verdicts, List<Integer> onlyIfFound, boolean onlyIfNew) {
        this(verdicts, onlyIfFound, onlyIfNew, NONE);
    }

    public StoreVerdicts(List<FraudVerdict> verdicts, List<Integer> onlyIfFound) {
        this(verdicts, onlyIfFound, false);
    }

    public StoreVerdicts(List<FraudVerdict> verdicts) {
        this(verdicts, List.of());
    }

    StoreVerdicts(Packed.In in) {
        this(in.readList(() -> VerdictRows.read(in.fields())), in.readList(in::readInt), in.readInt() != 0);
    }

    /** Whether this one may not be stored ahead of its void, which a rule would then count and give in vain. */
    public boolean needsRulesVoid(FraudVerdict verdict) {
        return !onlyIfNew
                && verdict.action() == FraudVerdict.Action.RETRACT
                && RuleVerdictIds.isOne(verdict.verdictId());
    }

    public boolean mayFindNoVoid() {
        return !onlyIfFound.isEmpty() || verdicts.stream().anyMatch(this::needsRulesVoid);
    }

    @Override
    public void pack(Packed.Out out) {
        out.writeList(verdicts, verdict -> VerdictRows.append(out.fields(), verdict));
        out.writeList(onlyIfFound, place -> out.fields().writeUnsigned(place));
        out.fields().writeUnsigned(onlyIfNew ? 1 : 0);
    }

    @Override
    public StoreVerdicts withTicket(long ticket) {
        return new StoreVerdicts(verdicts, onlyIfFound, onlyIfNew, ticket);
    }

    @Override
    public long contentHash() {
        long hash = 0;
        for (FraudVerdict verdict : verdicts) {
            hash = 31 * (31 * hash + verdict.clickId().hashCode())
                    + verdict.verdictId().hashCode();
        }
        return hash;
    }

    @Override
    public Stored despiteAnotherTry(Stored answer) {
        return answer.withRejectionsInDoubt();
    }
}
