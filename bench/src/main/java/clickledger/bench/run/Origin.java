package clickledger.bench.run;

import clickledger.client.ClickLedgerClient;

/**
 * A place from which traffic is sent. Reads have a client of their own, so they never queue behind it.
 *
 * @param zone empty if the generator is in none
 * @param enter a thread calls it before it uses either client
 */
public record Origin(String zone, Runnable enter, ClickLedgerClient writer, ClickLedgerClient reader) {
    public Origin(ClickLedgerClient writer, ClickLedgerClient reader) {
        this("", () -> {}, writer, reader);
    }
}
