package clickledger.core.sealing;

import clickledger.core.ledger.Amounts;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The recount's and the ledger's figures side by side, by partition, bucket or window. An absent figure is zero. */
final class Differences<K> {
    /** Both sides' figures for one key. The digest is the recount's less the ledger's. */
    record Sides(Amounts recount, Amounts ledger, long digest) {
        Sides plus(Sides other) {
            return new Sides(recount.plus(other.recount), ledger.plus(other.ledger), digest + other.digest);
        }
    }

    private final SortedMap<K, Sides> sides;

    Differences(Comparator<K> order) {
        sides = new TreeMap<>(order);
    }

    void addRecount(K key, Amounts total, long digest) {
        sides.merge(key, new Sides(total, Amounts.ZERO, digest), Sides::plus);
    }

    void addLedger(K key, Amounts total, long digest) {
        sides.merge(key, new Sides(Amounts.ZERO, total, -digest), Sides::plus);
    }

    /** Drops all keys but the lowest, and gives the last of those if there are that many. */
    Optional<K> keepFirst(int count) {
        while (sides.size() > count) {
            sides.pollLastEntry();
        }
        return sides.size() == count ? Optional.of(sides.lastKey()) : Optional.empty();
    }

    SortedMap<K, Sides> differing() {
        SortedMap<K, Sides> differing = new TreeMap<>(sides);
        differing.values().removeIf(both -> both.recount().equals(both.ledger()) && both.digest() == 0);
        return differing;
    }
}
