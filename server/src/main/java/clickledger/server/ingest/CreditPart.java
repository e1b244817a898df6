package clickledger.server.ingest;

import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.server.ingest.WriteAnswer.Code;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import clickledger.server.ingest.WriteAnswer.Status;
import java.util.ArrayList;
import java.util.List;

/** Credits that go to the control shard in one message. */
final class CreditPart extends ItemGroup {
    private final List<GivenCredit> credits = new ArrayList<>();
    private int bytes;

    CreditPart() {
        super(0);
    }

    void add(int index, GivenCredit credit) {
        addIndex(index);
        credits.add(credit);
        bytes += 3 * credit.weight();
    }

    List<GivenCredit> credits() {
        return credits;
    }

    @Override
    int bytes() {
        return bytes;
    }

    ItemResult resultOf(CreditRequests.NotAccepted item) {
        int index = indexOf(item.index());
        return switch (item.outcome()) {
            case DUPLICATE -> new ItemResult(index, Status.DUPLICATE, null, null);
            case CONFLICT -> new ItemResult(index, Status.REJECTED, Code.CONFLICT, item.detail());
            case IN_FUTURE -> new ItemResult(index, Status.REJECTED, Code.IN_FUTURE, item.detail());
            case PERIOD_FULL -> new ItemResult(index, Status.REJECTED, Code.PERIOD_FULL, item.detail());
            case UNKNOWN -> new ItemResult(index, Status.RETRY, Code.UNKNOWN, item.detail());
        };
    }
}
