package clickledger.simulation;

import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.CampaignStanding;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.World;
import clickledger.testkit.BudgetModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sends budget changes whose versions often meet, repeats each request until it is answered, and follows the pacing feed. */
final class BudgetSenders {
    private static final long TIMEOUT_MS = 4000;
    private static final int CAMPAIGNS = 3;
    private static final int ADS = 4;
    private static final int ADVERTISERS = 6;
    private static final List<String> ZONES = List.of("UTC", "Asia/Kathmandu", "Australia/Lord_Howe");

    private record Told(BudgetChange change, boolean isAccepted, boolean isConflict, long stampMs) {}

    /** What an ad server knows of one ledger shard. */
    private static final class Follower {
        final Map<List<Long>, CampaignStanding> campaigns = new HashMap<>();
        long moment;
    }

    private final World world;
    private final PartDice random;
    private final List<BudgetChange> sent = new ArrayList<>();
    private final List<Told> told = new ArrayList<>();
    private final Map<ShardId, Follower> followers = new HashMap<>();
    private final Set<ShardId> beingRead = new HashSet<>();
    private int unanswered;

    BudgetSenders(World world) {
        this.world = world;
        random = world.scheduler().dice("budgets");
    }

    int confirmed() {
        return told.size();
    }

    /** For a restored cluster. */
    void continueFrom(BudgetSenders old, int confirmedBeforeBackup) {
        sent.addAll(old.sent);
        told.addAll(old.told.subList(0, confirmedBeforeBackup));
    }

    boolean allAnswered() {
        return unanswered == 0;
    }

    void act() {
        long advertiserId = 1 + random.nextLong(ADVERTISERS);
        ShardId shard = world.spec().initialMap().ledgerShardOf(advertiserId);
        if (random.nextInt(3) == 0) {
            unanswered++;
            send(
                    shard,
                    Stream.generate(() -> draw(advertiserId))
                            .limit(1 + random.nextInt(4))
                            .toList());
        } else if (beingRead.add(shard)) {
            var _ = world.outside()
                    .callLeader(shard, nextRead(shard), TIMEOUT_MS)
                    .whenComplete((page, failure) -> {
                        beingRead.remove(shard);
                        if (failure == null) {
                            take(shard, page);
                        }
                    });
        }
    }

    /** Reads all changes from a healed cluster, and holds them against what the senders were told. */
    BudgetModel audit(Inspector inspector) {
        List<BudgetChange> stored = sent.stream()
                .map(change -> new BudgetRequests.ListChanges(
                        change.kind(), change.advertiserId(), change.id(), Long.MAX_VALUE, 1000))
                .distinct()
                .flatMap(read ->
                        inspector
                                .ask(world.spec().initialMap().ledgerShardOf(read.advertiserId()), read)
                                .unpack()
                                .stream())
                .sorted(Comparator.comparingLong(BudgetChange::number))
                .toList();
        for (BudgetChange change : stored) {
            inspector.check(
                    sent.contains(asSent(change)), Invariant.BUDGET_CHANGES_HOLD, () -> "nobody sent " + change);
            inspector.check(
                    ofItsKey(stored, change)
                            .allMatch(other -> Long.compare(other.version(), change.version())
                                    == Long.compare(other.number(), change.number())),
                    Invariant.BUDGET_CHANGES_HOLD,
                    () -> "the versions don't rise around " + change);
        }
        for (Told each : told) {
            boolean fits = ofItsKey(stored, each.change())
                    .anyMatch(found -> each.isConflict()
                            ? found.version() == each.change().version()
                                    && !asSent(found).equals(each.change())
                            : found.stampMs() <= each.stampMs()
                                    && (asSent(found).equals(each.change())
                                            || (!each.isAccepted()
                                                    && found.version()
                                                            > each.change().version())));
            inspector.check(fits, Invariant.BUDGET_CHANGES_HOLD, () -> "the ledger contradicts " + each);
        }
        return new BudgetModel(stored);
    }

    /** The follower has kept its place through all faults, and must know in the end what the model does. */
    void auditPacing(Inspector inspector, BudgetModel model, List<BudgetModel.Cost> costs) {
        for (ShardId shard :
                sent.isEmpty() ? List.<ShardId>of() : world.spec().initialMap().ledgerShards()) {
            BudgetRequests.Spending page = inspector.await(shard, nextRead(shard), answer -> answer.moment() != 0);
            inspector.checkEqual(
                    Set.copyOf(take(shard, page).campaigns.values()),
                    model.spend(costs, page.watermarkMs()).stream()
                            .filter(spend -> world.spec()
                                    .initialMap()
                                    .ledgerShardOf(spend.advertiserId())
                                    .equals(shard))
                            .collect(Collectors.toSet()),
                    Invariant.BUDGET_CHANGES_HOLD,
                    "what is left in " + shard);
        }
    }

    private BudgetRequests.ReadSpending nextRead(ShardId shard) {
        return new BudgetRequests.ReadSpending(
                followers.computeIfAbsent(shard, _ -> new Follower()).moment, 0, 0, 1000);
    }

    private Follower take(ShardId shard, BudgetRequests.Spending page) {
        Follower follower = followers.get(shard);
        if (page.moment() >= follower.moment) {
            page.unpack().forEach(row -> follower.campaigns.put(List.of(row.advertiserId(), row.campaignId()), row));
            follower.moment = page.moment();
        }
        return follower;
    }

    private static Stream<BudgetChange> ofItsKey(List<BudgetChange> all, BudgetChange change) {
        return all.stream()
                .filter(other -> other.kind() == change.kind()
                        && other.advertiserId() == change.advertiserId()
                        && other.id() == change.id());
    }

    private static BudgetChange asSent(BudgetChange stored) {
        return new BudgetChange(stored.advertiserId(), stored.id(), stored.version(), stored.setting());
    }

    private BudgetChange draw(long advertiserId) {
        int campaignId = random.nextInt(CAMPAIGNS);
        long version = sent.size() / 8 + random.nextLong(3);
        sent.add(
                random.nextBoolean()
                        ? new BudgetChange(
                                advertiserId, 1 + random.nextInt(ADS), version, new BudgetChange.Membership(campaignId))
                        : new BudgetChange(
                                advertiserId,
                                campaignId,
                                version,
                                new BudgetChange.Limits(ZONES.get(campaignId), limit(), limit())));
        return sent.getLast();
    }

    private long limit() {
        return random.nextInt(4) == 0 ? BudgetChange.NO_LIMIT : random.nextLong(1L << random.nextInt(8, 24));
    }

    private void send(ShardId shard, List<BudgetChange> changes) {
        var _ = world.outside()
                .callLeader(shard, BudgetRequests.Store.of("ad-server", changes, false), TIMEOUT_MS)
                .whenComplete((outcomes, failure) -> {
                    if (failure != null) {
                        world.scheduler().after(500, () -> send(shard, changes));
                        return;
                    }
                    for (int index = 0; index < changes.size(); index++) {
                        int own = index;
                        Optional<BudgetRequests.NotAccepted> other = outcomes.notAccepted().stream()
                                .filter(item -> item.index() == own)
                                .findAny();
                        told.add(new Told(
                                changes.get(index),
                                other.isEmpty(),
                                other.map(BudgetRequests.NotAccepted::conflict).isPresent(),
                                outcomes.stampMs()));
                    }
                    unanswered--;
                });
    }
}
