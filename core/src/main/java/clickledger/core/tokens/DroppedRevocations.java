package clickledger.core.tokens;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that repeat the revocations in a history of the {@link TokenTable}. */
public final class DroppedRevocations {
    private DroppedRevocations() {}

    public static Optional<RevokeAgain> inEntry(Object entry) {
        return entry instanceof TokenTable.Revoked revoked
                ? Optional.of(again(revoked.name(), revoked.act(), revoked.adminSha256()))
                : Optional.empty();
    }

    /** It leaves out those that the state {@code kept} shows without its files. */
    public static Stream<RevokeAgain> inState(byte[] dropped, byte @Nullable [] kept, FileStore files) {
        TokenTable.State own = Wire.decode(dropped, TokenTable.State.class);
        TokenTable.State other =
                kept == null ? new TokenTable.State(null, List.of(), 0) : Wire.decode(kept, TokenTable.State.class);
        List<FileRef> keptVolumes = TokenExtent.volumesOf(other);
        Set<Token> keptChanges = Set.copyOf(other.changes());
        Stream<Token> filed = TokenExtent.volumesOf(own).stream()
                .filter(volume -> !keptVolumes.contains(volume))
                .flatMap(volume -> TokenVolumes.read(files, volume).stream());
        return Stream.concat(filed, own.changes().stream())
                .filter(token -> token.revoked() != null && !keptChanges.contains(token))
                .map(DroppedRevocations::of);
    }

    public static RevokeAgain of(Token revoked) {
        return again(revoked.name(), Objects.requireNonNull(revoked.revoked()), revoked.sha256());
    }

    private static RevokeAgain again(String name, Token.Act act, @Nullable String adminSha256) {
        return new RevokeAgain(name, act, name.equals(Token.ADMIN) ? adminSha256 : null);
    }
}
