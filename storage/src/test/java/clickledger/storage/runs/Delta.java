package clickledger.storage.runs;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.DeltaRows;
import java.util.List;

/** One row of {@link DeltaRows}. */
record Delta(long advertiserId, long adId, int minute, int period, int kind, long count, long costMicros) {
    static byte[] pack(List<Delta> deltas) {
        ByteWriter rows = new ByteWriter(16);
        deltas.forEach(
                d -> DeltaRows.append(rows, d.advertiserId, d.adId, d.minute, d.period, d.kind, d.count, d.costMicros));
        return rows.toArray();
    }

    Delta as(int otherKind, int otherPeriod) {
        return new Delta(advertiserId, adId, minute, otherPeriod, otherKind, count, costMicros);
    }
}
