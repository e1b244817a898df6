package clickledger.core.ledger;

import clickledger.core.io.FileRef;
import clickledger.core.replica.Request;
import java.util.List;

/** Asks any ledger replica for those of its files that hold nothing billed after a period, for retention. */
public record ListSealedFiles(int throughPeriod) implements Request<ListSealedFiles.Found> {
    /** Runs and statements, in no order. */
    public record Found(List<FileRef> files) {}
}
