package clickledger.core.control;

import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.tokens.DroppedRevocations;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the revocations of tokens in what a control replica has dropped. Each is one row. */
final class ControlOrphanScanner implements OrphanScanner {
    @Override
    public Optional<Span> decode(byte[] record) {
        Optional<RevokeAgain> revocation = switch (Wire.decode(record, Object.class)) {
            case RevokeAgain archived -> Optional.of(archived);
            case ControlContext.Entry entry -> DroppedRevocations.inEntry(entry.body());
            default -> Optional.empty();
        };
        return revocation.map(again -> new ReadyMade(again, 1, false));
    }

    @Override
    public List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next) {
        byte[] own = ControlReplica.load(dropped).get(ControlReplica.TOKENS);
        byte[] kept = next == null ? null : ControlReplica.load(next).get(ControlReplica.TOKENS);
        if (own == null) {
            return List.of();
        }
        return List.of(files ->
                DroppedRevocations.inState(own, kept, files).map(Wire::encode).toList());
    }
}
