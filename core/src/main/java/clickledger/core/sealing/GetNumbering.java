package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/** Asks the control shard's leader how one ledger shard's invoices of some sealed periods are numbered. */
@Format("periods.get-numbering")
public record GetNumbering(int ledgerShard, List<Integer> periods) implements Request<GetNumbering.Found> {
    /** In the order of the periods. */
    @Format("periods.numbering")
    public record Found(List<Numbering> periods) {}

    public record Numbering(String series, long firstNumber) {}
}
