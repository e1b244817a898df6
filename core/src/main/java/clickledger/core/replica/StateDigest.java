package clickledger.core.replica;

import clickledger.core.io.Wire;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What a replica has made of its log, in short. Sound replicas that make a digest of one name give it the same value, in every
 * release, so one that a {@link Quorum} contradicts is wrong.
 *
 * @param name what replicas ask each other for, and what an operator is told. Nothing takes it apart
 */
public record StateDigest(Subject subject, Derived kind, String name, long value) {
    /** Older ones were compared when they were new. */
    private static final int NEWEST_OF_A_KIND = 256;

    /** What is digested, which decides who waits for the comparison. */
    public sealed interface Subject {}

    /** A view or a batch that was made of the entry at this index. A leader lets it out once that index is verified. */
    public record Output(long index) implements Subject {}

    /** All that a checkpoint at this index holds in no file. The checkpoint is stored once this is confirmed. */
    public record State(long index) implements Subject {}

    /** A file or another part that many checkpoints share. Replicas make these at their own pace, so nobody waits for one. */
    public record Part() implements Subject {}

    /** A second checksum of a file. Only those who agree on the file's own digest can contradict it. */
    public record FileBytes(StateDigest file) implements Subject {}

    /** Here and below, {@code content} is anything that {@link Wire#pack} takes. */
    public static StateDigest ofOutput(long index, Derived kind, String name, Object content) {
        return of(new Output(index), kind, name, content);
    }

    public static StateDigest ofState(Checkpoint checkpoint, Object content) {
        long index = checkpoint.index();
        return of(new State(index), Derived.CHECKPOINT, "the state after entry " + index, content);
    }

    /** If the name is a file's, the host also compares that file's bytes. */
    public static StateDigest ofPart(Derived kind, String name, Object content) {
        return of(new Part(), kind, name, content);
    }

    /** For the newest parts of a list that has the oldest first, so that age costs nothing. */
    public static <T> Stream<StateDigest> ofNewest(Derived kind, List<T> parts, Function<T, String> name) {
        return parts.stream()
                .skip(Math.max(0, parts.size() - NEWEST_OF_A_KIND))
                .map(part -> ofPart(kind, name.apply(part), part));
    }

    private static StateDigest of(Subject subject, Derived kind, String name, Object content) {
        CRC32C crc = new CRC32C();
        crc.update(Wire.pack(content));
        return new StateDigest(subject, kind, name, crc.getValue());
    }
}
