package clickledger.core.credits;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How far a saved ledger of credits had got. Entries are only appended, so every later state of its history has these.
 *
 * @param last null if no entry followed the volumes
 */
public record CreditExtent(
        @Nullable FileRef lastVolume, @Nullable CreditEntry last) {
    /** Null if it had no credit. */
    public static @Nullable CreditExtent of(byte @Nullable [] saved) {
        CreditBook book = CreditBook.decode(saved);
        List<CreditVolume> volumes = book.filed().volumes();
        return book.endNumber() == 1
                ? null
                : new CreditExtent(
                        volumes.isEmpty() ? null : volumes.getLast().file(),
                        book.unfiled().isEmpty() ? null : book.unfiled().getLast());
    }

    /** {@code holding} gives a store that has one of that state's files. It is asked for one at most. */
    public boolean isIn(byte @Nullable [] saved, Function<FileRef, FileStore> holding) {
        CreditBook book = CreditBook.decode(saved);
        if (lastVolume != null && !book.filed().refs().contains(lastVolume)) {
            return false;
        }
        if (last == null || last.number() >= book.filed().endNumber()) {
            return last == null || book.unfiled().contains(last);
        }
        CreditVolume volume = book.filed().volumeOf(last.number());
        return volume.read(holding.apply(volume.file()), last.number(), last.number() + 1)
                .contains(last);
    }
}
