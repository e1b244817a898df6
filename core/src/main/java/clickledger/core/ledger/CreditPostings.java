package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One period's credits as a ledger shard needs them for its invoices: a sum for each advertiser, in their order. The sealer
 * posts them page by page, just before the close.
 */
public record CreditPostings(Total total, List<byte[]> pages) {
    private static final int PAGE_BYTES = 512 << 10;

    /** The digest is linear, so a total is the same whether it is made from single credits or from advertisers' sums. */
    public record Total(CreditSum sum, long digest) {
        public static final Total NONE = new Total(CreditSum.ZERO, 0);

        public Total plus(long advertiserId, CreditSum more) {
            return more.count() == 0
                    ? this
                    : new Total(
                            sum.plus(more),
                            digest
                                    + WindowDigest.of(
                                            advertiserId,
                                            0,
                                            0,
                                            more.count(),
                                            0,
                                            more.micros().longValue()));
        }

        /** As records hold it, so that one without credits has the bytes that it had in format version 2. */
        public @Nullable Total orNull() {
            return sum.count() == 0 ? null : this;
        }
    }

    public record Posting(long advertiserId, CreditSum sum) {}

    /** Hands over one of the pages, through the leader. It does nothing unless that is the next page of the period that closes next. */
    @Format(value = "ledger.post-credits", since = 3)
    public record Post(int period, Total total, int page, int pages, byte[] rows) implements Request<Done> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** Undoes the close of a period, and of later ones, if it billed these credits. That is for a close which no seal names. */
    @Format(value = "ledger.reopen", since = 3)
    public record Reopen(int period, @Nullable Total billed) implements Request<Done> {}

    public Post post(int period, int page) {
        return new Post(period, total, page, pages.size(), pages.get(page));
    }

    public static List<Posting> unpack(byte[] page) {
        List<Posting> postings = new ArrayList<>();
        for (ByteReader rows = new ByteReader(page); rows.hasMore(); ) {
            postings.add(new Posting(rows.readUnsigned(), CreditSum.read(rows)));
        }
        return postings;
    }

    /** It holds one page at a time. */
    public Iterator<Posting> postings() {
        return pages.stream().flatMap(page -> unpack(page).stream()).iterator();
    }

    /** Takes the advertisers in order, each once. */
    public static final class Builder {
        private final List<byte[]> pages = new ArrayList<>();
        private final ByteWriter rows = new ByteWriter(64);
        private Total total = Total.NONE;

        public void add(long advertiserId, CreditSum sum) {
            if (rows.size() >= PAGE_BYTES) {
                endPage();
            }
            rows.writeUnsigned(advertiserId);
            sum.write(rows);
            total = total.plus(advertiserId, sum);
        }

        public CreditPostings build() {
            if (rows.size() > 0) {
                endPage();
            }
            return new CreditPostings(total, List.copyOf(pages));
        }

        private void endPage() {
            pages.add(rows.toArray());
            rows.truncate(0);
        }
    }
}
