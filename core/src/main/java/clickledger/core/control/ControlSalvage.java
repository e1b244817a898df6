package clickledger.core.control;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FormatException;
import clickledger.core.io.Wire;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Salvage;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import clickledger.core.tokens.TokenTable;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the revocations of tokens that a control replica is about to drop. Nothing undoes one, so none can come too late. */
final class ControlSalvage implements Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(ControlSalvage.class);

    @Override
    public void find(
            @Nullable State own,
            Iterator<byte[]> entries,
            @Nullable State next,
            Consumer<Lot> keep,
            Progress progress) {
        Set<RevokeAgain> known = new HashSet<>(revocations(next));
        revocations(own).stream().filter(known::add).forEach(again -> keep.accept(new Lot(again, 0, true)));
        entries.forEachRemaining(entry -> TokenTable.revocationIn(
                        Wire.decode(entry, ControlContext.Entry.class).body())
                .filter(known::add)
                .ifPresent(again -> keep.accept(new Lot(again, 0, false))));
    }

    private static List<RevokeAgain> revocations(@Nullable State state) {
        if (state == null) {
            return List.of();
        }
        try {
            byte[] saved = ControlReplica.load(state.checkpoint()).get(ControlReplica.TOKENS);
            return saved == null ? List.of() : TokenTable.revocationsIn(saved, state.files());
        } catch (DamagedFileException | FormatException e) {
            // Damage is often why the state is being replaced.
            LOG.warn("cannot compare the tokens with another replica's: {}", e.getMessage());
            return List.of();
        }
    }
}
