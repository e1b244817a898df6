package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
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
            into.writeMoney(billedBeforeMicros);
            into.writeMoney(billedMicros);
        });
    }

    static CampaignTotal at(KeyedCursor row) {
        ByteReader from = row.value();
        return new CampaignTotal(row.advertiserId(), row.id(), from.readMoney(), from.readMoney());
    }
}
