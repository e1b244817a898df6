package clickledger.core.tokens;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How far a saved {@link TokenTable} had got. Changes are only appended, so every later state of its history has these.
 *
 * @param unfiled how many changes follow the volumes
 * @param last of those
 */
public record TokenExtent(
        List<FileRef> volumes, int unfiled, @Nullable Token last) {
    public static TokenExtent of(byte[] saved) {
        TokenTable.State state = Wire.decode(saved, TokenTable.State.class);
        List<Token> changes = state.changes();
        return new TokenExtent(volumesOf(state), changes.size(), changes.isEmpty() ? null : changes.getLast());
    }

    /** {@code holding} gives a store that has one of that state's files. It is asked for one at most. */
    public boolean isIn(byte[] saved, Function<FileRef, FileStore> holding) {
        TokenTable.State state = Wire.decode(saved, TokenTable.State.class);
        List<FileRef> all = volumesOf(state);
        if (!all.containsAll(volumes)) {
            return false;
        }
        if (last == null) {
            return true;
        }
        int position = volumes.size() * TokenVolumes.CHANGES + unfiled - 1;
        int number = Math.min(position / TokenVolumes.CHANGES, all.size());
        List<Token> changes = number == all.size()
                ? state.changes()
                : TokenVolumes.read(holding.apply(all.get(number)), all.get(number));
        int offset = position - number * TokenVolumes.CHANGES;
        return offset < changes.size() && changes.get(offset).equals(last);
    }

    static List<FileRef> volumesOf(TokenTable.State state) {
        return Objects.requireNonNullElse(state.volumes(), List.of());
    }
}
