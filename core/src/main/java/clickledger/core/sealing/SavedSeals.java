package clickledger.core.sealing;

import clickledger.core.io.Wire;
import java.util.Optional;

/** Reads what {@link Periods} has saved, with no replica. */
public final class SavedSeals {
    private SavedSeals() {}

    public static Optional<Seal> last(byte[] saved) {
        return Optional.ofNullable(Wire.decode(saved, SealChain.class).last());
    }
}
