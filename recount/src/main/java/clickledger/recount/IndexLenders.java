package clickledger.recount;

import java.io.IOException;
import java.util.List;

/** Where a recount gets a day's index that it can't make, since one of that day's files is lost or damaged. */
public interface IndexLenders {
    IndexLenders NONE = (_, _) -> List.of();

    /** One that may have made the index. */
    interface Lender {
        /** Empty at the end of the index. */
        byte[] piece(long offset) throws IOException;
    }

    /** It is asked whenever the recount needs such an index, even if it has a copy from before. */
    List<Lender> of(String indexName, String brokenFile);
}
