package clickledger.core.ledger;

import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/** Asks any ledger replica for those of its files that hold nothing billed after a period, for retention. */
@Format("ledger.list-sealed-files")
public record ListSealedFiles(int throughPeriod) implements Request<ListSealedFiles.Found> {
    /** Runs and statements, in no order. */
    @Format("ledger.sealed-files")
    public record Found(List<FileRef> files) {}
}
