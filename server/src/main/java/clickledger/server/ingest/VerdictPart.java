package clickledger.server.ingest;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Verdicts, and an estimate of their size on the wire that is never too low. */
final class VerdictPart extends Part {
    private static final int FRAMING_BYTES = 160;

    private final List<FraudVerdict> verdicts = new ArrayList<>();
    private final List<Integer> onlyIfFound = new ArrayList<>();
    private int bytes;

    VerdictPart() {
        super(0);
    }

    static StoreVerdicts join(List<VerdictPart> parts) {
        List<FraudVerdict> verdicts = new ArrayList<>();
        List<Integer> onlyIfFound = new ArrayList<>();
        for (VerdictPart part : parts) {
            part.onlyIfFound.forEach(place -> onlyIfFound.add(verdicts.size() + place));
            verdicts.addAll(part.verdicts);
        }
        return new StoreVerdicts(verdicts, onlyIfFound);
    }

    void add(int index, FraudVerdict verdict, boolean isOnlyIfFound) {
        addIndex(index);
        if (isOnlyIfFound) {
            onlyIfFound.add(verdicts.size());
        }
        verdicts.add(verdict);
        bytes += FRAMING_BYTES
                + ByteBufUtil.utf8MaxBytes(verdict.verdictId())
                + verdict.clickId().length()
                + (verdict.reason() == null ? 0 : ByteBufUtil.utf8MaxBytes(verdict.reason()))
                + (verdict.publicReason() == null ? 0 : ByteBufUtil.utf8MaxBytes(verdict.publicReason()))
                + verdict.author().length();
    }

    @Override
    int bytes() {
        return bytes;
    }

    /** One token's slow search must not get another's verdicts refused. */
    @Override
    boolean mayJoin(Part other) {
        return other instanceof VerdictPart part
                && part.verdicts.getFirst().author().equals(verdicts.getFirst().author());
    }

    @Override
    void explain(Stored stored, int first, List<ItemResult> results) {
        for (int item = 0; item < items(); item++) {
            ItemStatus status = stored.status(first + item);
            if (stored.mayHaveMissed(first + item)) {
                results.add(ItemResult.mayBeRepeat(indexOf(item)));
            } else if (status == ItemStatus.UNMATCHED && Collections.binarySearch(onlyIfFound, item) >= 0) {
                results.add(ItemResult.voidCameLater(indexOf(item)));
            } else if (status == ItemStatus.EARLY) {
                results.add(ItemResult.retry(
                        indexOf(item), new Refusal(Refusal.Code.UNKNOWN, stored.whyEarly(first + item))));
            } else if (status != ItemStatus.ACCEPTED) {
                results.add(ItemResult.stored(indexOf(item), status, verdicts.get(item), stored.stampMs(first + item)));
            }
        }
    }
}
