package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.core.ledger.PackedPage;
import java.math.BigInteger;

/** What all days of a campaign bill, before a period and with it. Each statement carries it on. */
record CampaignTotal(long advertiserId, long campaignId, BigInteger billedBeforeMicros, BigInteger billedMicros) {
    CampaignTotal carried() {
        return new CampaignTotal(advertiserId, campaignId, billedMicros, billedMicros);
    }

    void writeLine(TableLine line) {
        line.add(advertiserId).add(campaignId).add(billedBeforeMicros).add(billedMicros);
    }

    void addTo(KeyedFile.TableWriter table) {
        table.add(advertiserId, campaignId, 0, into -> {
            PackedPage.writeMoney(into, billedBeforeMicros);
            PackedPage.writeMoney(into, billedMicros);
        });
    }

    static CampaignTotal at(KeyedCursor row) {
        ByteReader from = row.value();
        return new CampaignTotal(row.advertiserId(), row.id(), PackedPage.readMoney(from), PackedPage.readMoney(from));
    }
}
