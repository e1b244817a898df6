package clickledger.core.replica;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import java.util.List;
import java.util.Locale;

/** Names one replicated group: {@code click-0}, {@code ledger-2} or {@code control-0}. */
public record ShardId(Kind kind, int index) {
    public static final ShardId CONTROL = new ShardId(Kind.CONTROL, 0);

    /** By their numbers in messages. */
    private static final List<Kind> KINDS = List.of(Kind.CLICK, Kind.LEDGER, Kind.CONTROL);

    /** What a shard holds. */
    public enum Kind {
        CLICK,
        LEDGER,
        CONTROL
    }

    public static ShardId read(ByteReader in) {
        return new ShardId(KINDS.get(Math.toIntExact(in.readSigned())), Math.toIntExact(in.readSigned()));
    }

    public void writeTo(ByteWriter out) {
        out.writeSigned(KINDS.indexOf(kind));
        out.writeSigned(index);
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
