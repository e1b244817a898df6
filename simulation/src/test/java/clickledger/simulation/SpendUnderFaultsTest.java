package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.SpendReads.AdSpend;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.ledger.TimeRange;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Ad servers follow each day's spend through a schedule's faults. All that they were told is then held against the ledger. */
class SpendUnderFaultsTest {
    private static final int DAYS = 3;

    @Test
    void aFollowersTotalsAreTheLedgersAcrossFailovers() {
        List<Long> seeds =
                LongStream.range(0, Long.getLong("spend.schedules", 60)).boxed().toList();
        List<Integer> told = Runs.all(seeds, seed -> "seed " + seed, SpendUnderFaultsTest::run);
        assertThat(told.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(10 * seeds.size());
    }

    /** Returns how many totals the followers were told. */
    static int run(long seed) {
        FaultSchedule schedule = new FaultSchedule(seed);
        World world = schedule.world();
        List<Follower> followers = new ArrayList<>();
        for (ShardId shard : world.spec().initialMap().ledgerShards()) {
            for (int day = 0; day < DAYS; day++) {
                followers.add(new Follower(world, shard, world.spec().firstPeriod() + day));
            }
        }
        schedule.faults().start();
        for (int step = 0; step < 150; step++) {
            schedule.work(1, DAYS);
            followers.forEach(Follower::catchUp);
        }
        schedule.faults().heal();
        long endMs = schedule.sealAll();
        for (Follower follower : followers) {
            follower.finish();
        }
        schedule.audit(endMs);
        return followers.stream().mapToInt(Follower::check).sum();
    }

    private static final class Follower {
        private final World world;
        private final Inspector inspector;
        private final ShardId shard;
        private final int day;
        private final List<Spend> pages = new ArrayList<>();
        private final List<Throwable> failures = new ArrayList<>();
        private Place place = Place.START;
        private boolean isAsking;

        Follower(World world, ShardId shard, int day) {
            this.world = world;
            this.shard = shard;
            this.day = day;
            inspector = new Inspector(world);
        }

        void catchUp() {
            if (isAsking) {
                return;
            }
            isAsking = true;
            var _ = world.outside().callLeader(shard, request(), 3000).whenComplete((page, failure) -> {
                isAsking = false;
                if (failure != null) {
                    failures.add(Refusal.unwrap(failure));
                } else if (!take(page)) {
                    catchUp();
                }
            });
        }

        void finish() {
            assertThat(world.scheduler().runUntil(() -> !isAsking, Inspector.PATIENCE_MS))
                    .isTrue();
            for (int asked = 0; !take(inspector.ask(shard, request())); asked++) {
                assertThat(asked).isLessThan(10_000);
            }
        }

        private ReadSpend request() {
            return new ReadSpend(day, place, 1 + world.scheduler().random().nextInt(4));
        }

        private boolean take(Spend page) {
            pages.add(page);
            place = page.next(place);
            return page.caughtUp();
        }

        int check() {
            assertThat(failures)
                    .noneMatch(failure -> failure instanceof Refusal refusal && refusal.code() == Refusal.Code.INVALID);
            List<LedgerEntry> entries = entries();
            Map<List<Long>, Long> through = new HashMap<>();
            long watermarkMs = 0;
            for (Spend page : pages) {
                for (AdSpend told : page.ads()) {
                    List<Long> ad =
                            List.of(told.place().advertiserId(), told.place().adId());
                    long publish = told.place().publish();
                    assertThat(publish).as("a total only moves forward").isGreaterThan(through.getOrDefault(ad, 0L));
                    through.put(ad, publish);
                    assertThat(told.total())
                            .isEqualTo(entries.stream()
                                    .filter(entry -> adOf(entry).equals(ad) && entry.publish() <= publish)
                                    .map(LedgerEntry::delta)
                                    .reduce(Amounts.ZERO, Amounts::plus));
                }
                if (page.caughtUp()) {
                    assertThat(page.watermarkMs()).isGreaterThanOrEqualTo(watermarkMs);
                    watermarkMs = page.watermarkMs();
                    assertThat(untold(entries, through)).allMatch(entry -> entry.watermarkMs() >= page.watermarkMs());
                }
            }
            assertThat(untold(entries, through)).isEmpty();
            return pages.stream().mapToInt(page -> page.ads().size()).sum();
        }

        private List<LedgerEntry> entries() {
            TimeRange range = TimeRange.ofPeriod(world.spec().calendar(), day);
            return LongStream.rangeClosed(1, Readers.ADVERTISERS)
                    .filter(advertiser ->
                            world.spec().initialMap().ledgerShardOf(advertiser).equals(shard))
                    .mapToObj(advertiser -> new ReadEntries(advertiser, null, range, null, Readers.EVERYTHING))
                    .flatMap(read -> inspector.ask(shard, read).entries().stream())
                    .toList();
        }

        private static List<LedgerEntry> untold(List<LedgerEntry> entries, Map<List<Long>, Long> through) {
            return entries.stream()
                    .filter(entry -> entry.publish() > through.getOrDefault(adOf(entry), 0L))
                    .toList();
        }

        private static List<Long> adOf(LedgerEntry entry) {
            return List.of(entry.advertiserId(), entry.adId());
        }
    }
}
