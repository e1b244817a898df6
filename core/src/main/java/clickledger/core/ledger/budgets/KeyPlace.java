package clickledger.core.ledger.budgets;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Refusal;

/** The key at which a page begins. Its name is in the checksum of cursors. */
record KeyPlace(long advertiserId, long id, long order) {
    static KeyPlace of(Page page) {
        return page.cursor() == null
                ? new KeyPlace(0, 0, 0)
                : Cursors.decode(KeyPlace.class.getSimpleName(), page.cursor(), KeyPlace.class)
                        .orElseThrow(
                                () -> new Refusal(Refusal.Code.INVALID, "cursor is not a next_cursor of this list"));
    }
}
