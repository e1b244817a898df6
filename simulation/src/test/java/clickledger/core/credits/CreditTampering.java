package clickledger.core.credits;

import clickledger.core.replica.ControlContext;
import java.util.List;
import java.util.stream.Stream;

/** What a control leader that computes wrongly logs. */
public final class CreditTampering {
    private CreditTampering() {}

    /** If the entry enters credits, it enters these too. */
    public static Object alsoEntering(List<GivenCredit> more, Object entry) {
        if (!(entry instanceof ControlContext.Entry(String concern, CreditKeeper.Enter enter))) {
            return entry;
        }
        List<CreditKeeper.Batch> batches = Stream.concat(
                        enter.batches().stream(), Stream.of(new CreditKeeper.Batch("alice", GivenCredit.pack(more))))
                .toList();
        return new ControlContext.Entry(concern, new CreditKeeper.Enter(enter.firstNumber(), enter.stampMs(), batches));
    }
}
