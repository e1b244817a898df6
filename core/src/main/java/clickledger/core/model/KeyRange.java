package clickledger.core.model;

/** The {@link Partitions keys} from {@code from} up to, but without, {@code end}. */
public record KeyRange(long from, long end) {
    public static final KeyRange ALL = new KeyRange(0, Partitions.firstKey(Partitions.COUNT));

    public boolean contains(long key) {
        return key >= from && key < end;
    }

    public boolean containsClickId(String clickId) {
        return contains(Partitions.keyOfClickId(clickId));
    }

    public long size() {
        return end - from;
    }
}
