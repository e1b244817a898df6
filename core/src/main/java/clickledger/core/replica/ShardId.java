package clickledger.core.replica;

import java.util.Locale;

/** Names one replicated group: {@code click-0}, {@code ledger-2} or {@code control-0}. */
public record ShardId(Kind kind, int index) {
    public static final ShardId CONTROL = new ShardId(Kind.CONTROL, 0);

    /** What a shard holds. */
    public enum Kind {
        CLICK,
        LEDGER,
        CONTROL
    }

    public static ShardId click(int index) {
        return new ShardId(Kind.CLICK, index);
    }

    public static ShardId ledger(int index) {
        return new ShardId(Kind.LEDGER, index);
    }

    /** An enum's own hash differs from one run to the next, and so would the order in hash tables. */
    @Override
    public int hashCode() {
        return 31 * kind.name().hashCode() + index;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ShardId shard && kind == shard.kind && index == shard.index;
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + "-" + index;
    }
}
