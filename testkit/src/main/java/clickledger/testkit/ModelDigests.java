package clickledger.testkit;

import clickledger.core.ledger.WindowDigest;
import clickledger.core.mending.Judged;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** What the recount should tell a click shard's replicas of a period, by the {@link CountingModel}. */
public final class ModelDigests {
    private final CountingModel model;
    private final int period;
    private final List<Long> duplicates = new ArrayList<>();
    private long position;

    public ModelDigests(BillingCalendar calendar, int period) {
        model = new CountingModel(calendar);
        this.period = period;
    }

    /** Takes the shard's next attempt or verdict. */
    public void add(Object item, long stampMs) {
        if (!(item instanceof Attempt attempt)) {
            model.add((FraudVerdict) item, stampMs);
        } else if (model.add(attempt, stampMs) == ItemStatus.DUPLICATE
                && model.billingPeriod(attempt, stampMs) == period) {
            duplicates.add(position);
        }
        position++;
    }

    public LongStream duplicates() {
        return duplicates.stream().mapToLong(Long::longValue);
    }

    public Judged judged() {
        long voids = 0;
        for (CountingModel.Match match : model.matches()) {
            if (match.billingPeriod() == period) {
                voids += (match.stands() ? 1 : -1)
                        * Judged.ofVoid(match.row(), match.click().eventTimeMs());
            }
        }
        for (CountingModel.Change change : model.changes()) {
            int voided = change.kind() == CountingModel.Kind.VOID
                    ? 1
                    : change.kind() == CountingModel.Kind.REINSTATE ? -1 : 0;
            if (change.billingPeriod() == period) {
                Attempt click = change.click();
                voids += WindowDigest.of(
                        click.advertiserId(),
                        click.adId(),
                        change.windowStartMs(),
                        -voided,
                        voided,
                        -voided * click.costMicros());
            }
        }
        return new Judged(duplicates().map(Judged::ofDuplicate).sum(), voids);
    }
}
