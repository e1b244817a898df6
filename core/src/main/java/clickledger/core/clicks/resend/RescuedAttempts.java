package clickledger.core.clicks.resend;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.VarintRows;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * Valid attempts that a replica had to drop. They travel in {@link ResendStories}.
 *
 * @param rows {@code asColumns}, or as {@link VarintRows} in the files of {@code rescued/}
 * @param stampsMs the stamp that each had
 * @param committed whether they are known to have been committed. If not, they may have been
 */
@Format(value = "click.rescued-attempts", since = 2)
public record RescuedAttempts(
        byte[] rows,
        long[] stampsMs,
        boolean committed,
        @Since(3) boolean asColumns) implements Request<Stored> {
    public static RescuedAttempts of(List<Attempt> attempts, long[] stampsMs, boolean committed) {
        return new RescuedAttempts(AttemptRows.pack(attempts), stampsMs, committed, true);
    }

    public List<Attempt> toAttempts() {
        return AttemptRows.unpack(asColumns ? rows : VarintRows.toBlocks(rows, 0));
    }
}
