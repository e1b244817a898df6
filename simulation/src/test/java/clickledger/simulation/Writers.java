package clickledger.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Clients that send each request until it is answered, and note what they were told. Every delivery carries its own
 * number in a field that the rules ignore, so that it can be told from its retries in the archive.
 */
final class Writers {
    private static final long TIMEOUT_MS = 4000;
    private static final int LONGEST_BACKOFF_MS = 1000;

    final Set<Object> sent = new HashSet<>();
    final List<Truth.Judged> confirmed = new ArrayList<>();
    final List<Object> certainlyNotStored = new ArrayList<>();

    private final World world;
    private final Map<ShardId, Long> lastStampsMs = new HashMap<>();

    /** When a verdict's delivery got an answer by which it waits for nothing. */
    private final Map<FraudVerdict, Long> settledAtMs = new HashMap<>();

    private Supplier<Shards> gateways;
    private int unanswered;
    private ShardMap map;

    Writers(World world) {
        this.world = world;
        map = world.spec().initialMap();
        gateways = world::outside;
    }

    /** Each try then goes through the router that it is given, and not straight to a leader. */
    void sendThrough(Supplier<Shards> routers) {
        gateways = routers;
    }

    boolean allAnswered() {
        return unanswered == 0;
    }

    void sendAttempts(List<Attempt> attempts) {
        send(attempts, this::numbered, some -> new StoreAttempts(AttemptRows.pack(some), some.size()));
    }

    void sendVerdicts(List<FraudVerdict> verdicts) {
        send(verdicts, this::numbered, StoreVerdicts::new);
    }

    private <T> void send(List<T> all, Function<T, T> number, Function<List<T>, Request<Stored>> request) {
        byShard(all).forEach((shard, items) -> {
            unanswered++;
            deliver(shard, items, number, request);
        });
    }

    /** They hear of a new shard only by being refused, so their map is as stale as any can be. */
    private void followMove(ShardId shard, Runnable again) {
        world.outside().callLeader(shard, new HandOver.ReadBirths(), TIMEOUT_MS).whenComplete((told, _) -> {
            map = map.with(world.shardMap().births()).with(told == null ? List.of() : told.births());
            unanswered--;
            again.run();
        });
    }

    private <T> void deliver(
            ShardId shard, List<T> items, Function<T, T> number, Function<List<T>, Request<Stored>> request) {
        List<T> delivery = new ArrayList<>();
        for (T item : items) {
            delivery.add(number.apply(item));
            sent.add(delivery.getLast());
        }
        long sentAtMs = world.scheduler().nowMs();
        long knownStampMs = lastStampsMs.getOrDefault(shard, 0L);
        gateways.get().callLeader(shard, request.apply(delivery), TIMEOUT_MS).whenComplete((stored, failure) -> {
            world.scheduler().trace(() -> delivery + " -> " + (failure == null ? stored.stampMs() : failure));
            if (failure == null) {
                List<T> early = new ArrayList<>();
                for (int i = 0; i < delivery.size(); i++) {
                    if (followsAny(early, items.get(i))) {
                        checkHeldBack(delivery.get(i), stored.status(i));
                        early.add(items.get(i));
                    } else if (stored.isUnread(i)) {
                        checkUnread(delivery.get(i), sentAtMs);
                        early.add(items.get(i));
                    } else if (stored.status(i) == ItemStatus.EARLY) {
                        // An earlier try, whose answer was lost, may have stored it.
                        checkEarly(delivery.get(i), Math.min(knownStampMs, stored.stampMs()));
                        early.add(items.get(i));
                    } else {
                        lastStampsMs.merge(shard, stored.stampMs(), Math::max);
                        confirmed.add(new Truth.Judged(delivery.get(i), stored.stampMs(), stored.status(i)));
                        if (stored.status(i) != ItemStatus.PENDING) {
                            noteSettled(delivery.get(i));
                        }
                    }
                }
                if (early.isEmpty()) {
                    unanswered--;
                } else {
                    world.scheduler().after(LONGEST_BACKOFF_MS, () -> deliver(shard, early, number, request));
                }
                return;
            }
            if (Refusal.of(failure).code() != Refusal.Code.UNKNOWN) {
                certainlyNotStored.addAll(delivery);
                delivery.forEach(this::noteSettled);
            }
            if (Refusal.of(failure).code() == Refusal.Code.MOVED) {
                followMove(shard, () -> send(items, number, request));
                return;
            }
            int backoffMs = world.scheduler().dice("writers").nextInt(LONGEST_BACKOFF_MS);
            world.scheduler().after(backoffMs, () -> deliver(shard, items, number, request));
        });
    }

    private static boolean followsAny(List<?> earlier, Object item) {
        return item instanceof Attempt attempt
                && earlier.stream()
                        .anyMatch(other -> other instanceof Attempt first
                                && first.clickId().equals(attempt.clickId()));
    }

    /** The first copy of an id wins, so none may pass one that is put off. */
    private void checkHeldBack(Object item, ItemStatus status) {
        world.scheduler()
                .check(
                        status == ItemStatus.EARLY,
                        Invariant.COUNTED_EXACTLY_ONCE,
                        () -> item + " overtook an earlier copy that was put off");
    }

    /**
     * Only in a cluster with a backfill does an attempt wait for a search, and only for a void of its id that is under way or pending.
     * A rule's voids have their clicks.
     */
    private void checkUnread(Object item, long sentAtMs) {
        world.scheduler()
                .check(
                        item instanceof Attempt attempt
                                && sent.stream()
                                        .anyMatch(other -> other instanceof Attempt any && any.backfill() != null)
                                && sent.stream()
                                        .anyMatch(other -> other instanceof FraudVerdict verdict
                                                && verdict.action() == FraudVerdict.Action.VOID
                                                && verdict.clickId().equals(attempt.clickId())
                                                && settledAtMs.getOrDefault(verdict, Long.MAX_VALUE) >= sentAtMs),
                        Invariant.COUNTED_EXACTLY_ONCE,
                        () -> item + " was put off for a search, though no void waits for its id");
    }

    private void noteSettled(Object item) {
        if (item instanceof FraudVerdict verdict) {
            settledAtMs.put(verdict, world.scheduler().nowMs());
        }
    }

    /** No archived row shows whether this answer was right, so it is judged by a stamp that the shard had reached. */
    private void checkEarly(Object item, long stampMs) {
        world.scheduler()
                .check(
                        item instanceof Attempt attempt && attempt.eventTimeMs() > stampMs + ClickRules.MAX_AHEAD_MS,
                        Invariant.COUNTED_EXACTLY_ONCE,
                        () -> item + " was put off as early, though its shard had reached " + stampMs);
    }

    private Attempt numbered(Attempt of) {
        return new Attempt(
                of.clickId(),
                of.advertiserId(),
                of.adId(),
                of.eventTimeMs(),
                of.costMicros(),
                "#" + sent.size(),
                of.backfill());
    }

    private FraudVerdict numbered(FraudVerdict of) {
        return new FraudVerdict(
                of.verdictId(),
                of.clickId(),
                of.action(),
                "#" + sent.size(),
                of.eventTimeMs(),
                of.author(),
                of.advertiserId(),
                of.publicReason(),
                of.rulesVersion());
    }

    private <T> Map<ShardId, List<T>> byShard(List<T> items) {
        return items.stream()
                .collect(groupingBy(
                        item -> map.clickShardOf(
                                item instanceof Attempt attempt ? attempt.clickId() : ((FraudVerdict) item).clickId()),
                        LinkedHashMap::new,
                        toList()));
    }
}
