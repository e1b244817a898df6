package clickledger.core.tokens;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import java.util.List;

/** Files of the token table's older changes, so that a checkpoint costs the same however many tokens there are. */
final class TokenVolumes {
    /** How many changes each holds. */
    static final int CHANGES = 5_000;

    @Format(value = "tokens.volume", since = 2)
    private record Content(List<Token> changes) {}

    private TokenVolumes() {}

    static List<Token> read(FileStore store, FileRef volume) {
        CheckedFile stored = new CheckedFile(store, volume);
        return Wire.decode(stored.read(0, Math.toIntExact(stored.length())), Content.class)
                .changes();
    }

    static FileRef write(FileStore store, int number, List<Token> changes) {
        try (CheckedFile.Writer file = new CheckedFile.Writer(store, number + ".tokens")) {
            file.write(Wire.encode(new Content(changes)));
            FileRef written = file.finish();
            // It is about to be this replica's only stored copy of these changes.
            if (!read(store, written).equals(changes)) {
                throw new IllegalStateException(written.name() + " reads back as something else");
            }
            return written;
        }
    }
}
