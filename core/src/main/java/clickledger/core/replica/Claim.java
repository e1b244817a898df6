package clickledger.core.replica;

import clickledger.core.io.Wire;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What a replica has made of its log, in short. Sound replicas that make a claim of one name make the same, in every
 * release, so one that a majority contradicts is wrong.
 *
 * @param name says to an operator what is meant. If it is a file's name, the host also compares that file's bytes
 */
public record Claim(Derived kind, String name, long digest) {
    /** Older ones were compared when they were new. */
    private static final int NEWEST_OF_A_KIND = 256;

    private static final String STATE = "the state after entry ";

    /** {@code value} is anything that {@link Wire#pack} takes. */
    public static Claim of(Derived kind, String name, Object value) {
        CRC32C crc = new CRC32C();
        crc.update(Wire.pack(value));
        return new Claim(kind, name, crc.getValue());
    }

    /** For a checkpoint's state that is in no file. */
    public static Claim ofState(Checkpoint checkpoint, Object state) {
        return of(Derived.CHECKPOINT, STATE + checkpoint.index(), state);
    }

    public boolean isOfState() {
        return name.startsWith(STATE);
    }

    /** For the newest values of a list that has the oldest first, so that age costs nothing. */
    public static <T> Stream<Claim> ofNewest(Derived kind, List<T> values, Function<T, String> name) {
        return values.stream()
                .skip(Math.max(0, values.size() - NEWEST_OF_A_KIND))
                .map(value -> of(kind, name.apply(value), value));
    }
}
