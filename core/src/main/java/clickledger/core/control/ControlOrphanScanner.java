package clickledger.core.control;

import clickledger.core.credits.CreditKeeper;
import clickledger.core.credits.DroppedCredits;
import clickledger.core.fraud.DroppedRule;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.tokens.DroppedRevocations;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a control replica has dropped. Its rows are credits, rules, retractions of rules, and revocations of tokens. An operator may
 * have repeated any of them, so each span is compared by itself.
 */
final class ControlOrphanScanner implements OrphanScanner {
    /** Nothing undoes a revocation, so none can come too late. It is repeated where another row would be looked for. */
    private record Revocation(RevokeAgain again, boolean isCommitted) implements Span {
        @Override
        public long rows() {
            return 1;
        }

        @Override
        public boolean isProvenByLaterSpans() {
            return false;
        }

        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            return leader.ask(again).thenApply(_ -> Presence.SAME_HERE).exceptionally(failure -> {
                if (Refusal.of(failure).code() != Refusal.Code.CONFLICT) {
                    throw Refusal.of(failure);
                }
                return Presence.OTHER;
            });
        }

        @Override
        public String byHand(List<Span> undoing) {
            return "the token " + again.name() + " was revoked, but works, since it is the last operator token that"
                    + " never expires: create another, and resend with that";
        }

        @Override
        public List<Request<?>> requests(FileStore files, boolean committed) {
            return List.of();
        }
    }

    @Override
    public Optional<Span> decode(byte[] record) {
        Object decoded = Wire.decode(record, Object.class);
        Object change = decoded instanceof ControlContext.Entry entry ? entry.body() : decoded;
        if (change instanceof RevokeAgain saved) {
            return Optional.of(new Revocation(saved, true));
        }
        return DroppedRevocations.inEntry(change)
                .<Span>map(logged -> new Revocation(logged, false))
                .or(() -> DroppedCredits.in(change))
                .or(() -> DroppedRule.in(change));
    }

    @Override
    public List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next) {
        Map<String, byte[]> own = ControlReplica.load(dropped);
        Map<String, byte[]> kept = next == null ? Map.of() : ControlReplica.load(next);
        List<Function<FileStore, List<byte[]>>> groups =
                new ArrayList<>(DroppedCredits.inState(own.get(CreditKeeper.NAME), kept.get(CreditKeeper.NAME)));
        byte[] rules = own.get(ControlReplica.RULES);
        if (rules != null) {
            groups.add(_ -> DroppedRule.inState(rules, kept.get(ControlReplica.RULES)));
        }
        // A history is read from its end, and these are the most urgent.
        byte[] tokens = own.get(ControlReplica.TOKENS);
        if (tokens != null) {
            groups.add(files -> DroppedRevocations.inState(tokens, kept.get(ControlReplica.TOKENS), files)
                    .map(Wire::encode)
                    .toList());
        }
        return groups;
    }
}
