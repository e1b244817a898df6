package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.SpendReads.AdSpend;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows one day's spend, and compares its totals with the model's whenever it has caught up. */
final class SpendChecks {
    private final TestShard shard;
    private final LedgerModel model;
    private final int day;
    private final Map<List<Long>, Amounts> totals = new HashMap<>();
    private final Set<Place> seen = new HashSet<>();
    private Place place = Place.START;

    SpendChecks(TestShard shard, LedgerModel model, int day) {
        this.shard = shard;
        this.model = model;
        this.day = day;
    }

    /** Says whether it caught up within so many pages. */
    boolean follow(int pages, int limit) {
        for (int page = 0; page < pages; page++) {
            Spend spend = shard.call(new ReadSpend(day, place, limit));
            assertThat(spend.ads()).hasSizeLessThanOrEqualTo(limit);
            for (AdSpend ad : spend.ads()) {
                assertThat(seen.add(ad.place())).as("%s is new", ad).isTrue();
                totals.put(List.of(ad.place().advertiserId(), ad.place().adId()), ad.total());
            }
            place = spend.next(place);
            if (spend.caughtUp()) {
                assertThat(totals).isEqualTo(expected());
                assertThat(spend.watermarkMs()).isEqualTo(shard.status().watermarkMs());
                return true;
            }
        }
        return false;
    }

    private Map<List<Long>, Amounts> expected() {
        Map<List<Long>, Amounts> sums = new HashMap<>();
        model.entries.stream()
                .filter(entry -> shard.spec().calendar().periodOf(entry.windowStartMs()) == day)
                .forEach(
                        entry -> sums.merge(List.of(entry.advertiserId(), entry.adId()), entry.delta(), Amounts::plus));
        return sums;
    }
}
