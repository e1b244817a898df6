package clickledger.storage.clicks;

import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.replica.Refusal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stands in for a ledger shard: it keeps each batch once, in order. */
final class RecordingLedger {
    record Slice(long advertiserId, long adId, int minute, int billingPeriod, int kind) {}

    record Sum(long count, BigInteger costMicros) {
        Sum plus(Sum other) {
            return new Sum(count + other.count, costMicros.add(other.costMicros));
        }
    }

    final List<DeltaBatch> batches = new ArrayList<>();

    /** The batches that came again with other content. */
    final List<Long> changedBatches = new ArrayList<>();

    boolean away;
    long pauseMs;
    int deliveries;
    CompletableFuture<Void> heldUntil = CompletableFuture.completedFuture(null);

    /** Keeps batches but doesn't say so, so that the shard must keep them and send them again. */
    boolean losingAnswers;

    DeliverBatches.Applied take(DeliverBatches delivery) {
        if (away) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the ledger shard is away");
        }
        deliveries++;
        for (DeltaBatch batch : delivery.batches()) {
            if (batch.number() == batches.size() + 1) {
                batches.add(batch);
            } else if (!text(batch).equals(text(batches.get((int) batch.number() - 1)))) {
                changedBatches.add(batch.number());
            }
        }
        if (losingAnswers) {
            throw new Refusal(Refusal.Code.UNKNOWN, "the answer was lost");
        }
        return new DeliverBatches.Applied(batches.size(), pauseMs);
    }

    /** The sums of the batches up to and including the first that reaches {@code throughMs}. */
    Map<Slice, Sum> sumsThrough(long throughMs) {
        Map<Slice, Sum> sums = new HashMap<>();
        for (DeltaBatch batch : batches) {
            for (DeltaBatch.Turn turn : turnsOf(batch)) {
                for (DeltaRows row = new DeltaRows(turn.rows()); row.next(); ) {
                    Slice slice =
                            new Slice(row.advertiserId(), row.adId(), row.minute(), row.billingPeriod(), row.kind());
                    sums.merge(slice, new Sum(row.count(), BigInteger.valueOf(row.costMicros())), Sum::plus);
                }
            }
            if (batch.throughMs() >= throughMs) {
                break;
            }
        }
        return sums;
    }

    long netClicks() {
        return sumsThrough(Long.MAX_VALUE).entrySet().stream()
                .mapToLong(sum -> sum.getValue().count() * (sum.getKey().kind() == DeltaRows.VOID ? -1 : 1))
                .sum();
    }

    private static String text(DeltaBatch batch) {
        return batch.throughMs() + " " + batch.endPosition() + " "
                + turnsOf(batch).stream()
                        .map(turn -> turn.number() + ":" + HexFormat.of().formatHex(turn.rows()))
                        .toList();
    }

    static List<DeltaBatch.Turn> turnsOf(DeltaBatch batch) {
        return Stream.concat(Stream.of(new DeltaBatch.Turn(0, batch.rows())), batch.laterTurns().stream())
                .toList();
    }
}
