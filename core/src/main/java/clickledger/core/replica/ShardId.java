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

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + "-" + index;
    }
}
