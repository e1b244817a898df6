package clickledger.cluster.compare;

import clickledger.core.replica.StateDigest;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Gives a file's digest a second one, since a wrong file can have the right size and CRC-32C. */
final class FileBytesDigests {
    /** The second checksums of the files that this run has written, and that no digest has named yet. */
    private final SequencedMap<String, Long> written = new LinkedHashMap<>();

    /** The digests of all other parts, by the name that their second would have. */
    private final SequencedMap<String, StateDigest> unread = new LinkedHashMap<>();

    static String nameFor(StateDigest part) {
        return part.name() + " with digest " + part.value();
    }

    void wrote(String file, long checksum) {
        keep(written, file, checksum);
    }

    /** Nothing unless this run has written the file. */
    Optional<StateDigest> secondOf(StateDigest part) {
        String name = nameFor(part);
        Long checksum = written.remove(part.name());
        if (checksum == null) {
            keep(unread, name, part);
            return Optional.empty();
        }
        return Optional.of(new StateDigest(new StateDigest.FileBytes(part), part.kind(), name, checksum));
    }

    /** The digest of the file that must be read to answer for this name. */
    Optional<StateDigest> fileBehind(String name) {
        return Optional.ofNullable(unread.get(name));
    }

    private static <V> void keep(SequencedMap<String, V> kept, String name, V value) {
        kept.putLast(name, value);
        if (kept.size() > DigestTable.OTHERS_KEPT) {
            kept.pollFirstEntry();
        }
    }
}
