package clickledger.faults.checks;

import clickledger.faults.checks.Evidence.Delivery;
import clickledger.faults.history.HistoryEvent.Call;
import clickledger.faults.history.HistoryEvent.CountsRead;
import clickledger.faults.history.HistoryEvent.LedgerRead;
import clickledger.faults.history.HistoryEvent.Malformed;
import clickledger.faults.history.HistoryEvent.Outage;
import clickledger.faults.history.HistoryEvent.PeriodRead;
import clickledger.faults.history.HistoryEvent.ShardOutage;
import clickledger.faults.history.HistoryEvent.Stall;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SeenRow;
import clickledger.faults.history.SentItem;
import java.util.List;

/**
 * Promise 5: overloaded or partitioned, the cluster refuses clicks and delays sealing. That it then drops no accepted
 * click and seals no wrong total is checked by the first two promises, on the same history.
 */
record RefusalsAreHonest(Evidence evidence, BrokenRules findings) {
    void check() {
        for (SeenRow row : evidence.aftermath.rows()) {
            Delivery delivery = evidence.deliveryOf(row);
            findings.require(
                    CheckedRule.ONLY_SENT_IS_STORED,
                    delivery != null && delivery.item().equals(row.item()),
                    row,
                    delivery);
            findings.require(
                    CheckedRule.REFUSED_IS_NOT_STORED,
                    delivery == null || !delivery.outcome().refused(),
                    row,
                    delivery);
        }
        evidence.all(Outage.class).forEach(this::checkOutage);
        evidence.all(ShardOutage.class).forEach(this::checkShardOutage);
        evidence.all(Stall.class).forEach(this::checkStall);
        evidence.all(Malformed.class)
                .forEach(answer -> findings.require(CheckedRule.ANSWERS_ARE_AS_DOCUMENTED, false, answer));
    }

    private void checkOutage(Outage outage) {
        List<Call> calls = evidence.all(Call.class).stream()
                .filter(call -> outage.covers(call.span()))
                .toList();
        for (Call call : calls) {
            boolean served = switch (call) {
                case Write write ->
                    write.outcomes().contains(SeenOutcome.CONFIRMED)
                            && (outage.readsToo() || write.items().getFirst() instanceof SentItem.Click);
                case CountsRead _, LedgerRead _ -> outage.readsToo();
                default -> false;
            };
            findings.require(
                    CheckedRule.OUTAGE_SERVES_NOTHING,
                    !served,
                    outage,
                    call.getClass().getSimpleName(),
                    call.span());
        }
    }

    /** The archive says which shard each confirmed item went to. */
    private void checkShardOutage(ShardOutage lost) {
        for (SeenRow row : evidence.aftermath.rows()) {
            Delivery delivery = row.shard() == lost.shard() ? evidence.deliveryOf(row) : null;
            if (delivery != null && lost.outage().covers(delivery.write().span())) {
                findings.require(
                        CheckedRule.OUTAGE_SERVES_NOTHING, delivery.outcome() != SeenOutcome.CONFIRMED, lost, row);
            }
        }
    }

    private void checkStall(Stall stall) {
        for (PeriodRead read : evidence.all(PeriodRead.class)) {
            if (read.period().equals(stall.period()) && read.span().endedNs() < stall.toNs()) {
                findings.require(CheckedRule.STALL_DELAYS_THE_SEAL, read.seal() == null, stall, read);
            }
        }
    }
}
