package clickledger.core.replica;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names one replicated group: {@code click-0}, {@code ledger-2} or {@code control-0}. */
public record ShardId(Kind kind, int index) {
    public static final ShardId CONTROL = new ShardId(Kind.CONTROL, 0);

    /** By their numbers in messages. */
    private static final List<Kind> KINDS = List.of(Kind.CLICK, Kind.LEDGER, Kind.CONTROL);

    private static final Pattern CLICK_NAME = Pattern.compile("click-(0|[1-9][0-9]{0,5})");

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

    /** The click shard that has this name, if it is such a name. */
    public static Optional<ShardId> clickNamed(String name) {
        Matcher matcher = CLICK_NAME.matcher(name);
        return matcher.matches() ? Optional.of(click(Integer.parseInt(matcher.group(1)))) : Optional.empty();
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
