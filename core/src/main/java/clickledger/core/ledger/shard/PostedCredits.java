package clickledger.core.ledger.shard;

import clickledger.core.ledger.CreditPostings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pages of credits that have come for the next close, out of {@code pages} in all. */
record PostedCredits(CreditPostings received, int pages) {
    /** Whether the page comes next. A first page of other credits starts anew. */
    static boolean wants(@Nullable PostedCredits posted, CreditPostings.Post post) {
        return post.page() == pagesOf(posted, post.total()).size();
    }

    static PostedCredits plus(@Nullable PostedCredits posted, CreditPostings.Post post) {
        List<byte[]> all = new ArrayList<>(pagesOf(posted, post.total()));
        all.add(post.rows());
        return new PostedCredits(new CreditPostings(post.total(), List.copyOf(all)), post.pages());
    }

    boolean areAllOf(CreditPostings.Total total) {
        return pagesOf(this, total).size() == pages;
    }

    private static List<byte[]> pagesOf(@Nullable PostedCredits posted, CreditPostings.Total total) {
        return posted != null && posted.received.total().equals(total) ? posted.received.pages() : List.of();
    }
}
