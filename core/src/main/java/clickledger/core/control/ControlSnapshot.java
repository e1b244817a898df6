package clickledger.core.control;

import clickledger.core.credits.CreditExtent;
import clickledger.core.credits.CreditKeeper;
import clickledger.core.fraud.RuleExtent;
import clickledger.core.fraud.RuleRewind;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Since;
import clickledger.core.model.ClusterSpec;
import clickledger.core.offload.OffloadKeeper;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.sealing.SavedSeals;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenExtent;
import clickledger.core.tokens.TokenTable;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control shard's part of a backup, made from one checkpoint before the other shards' and one after. */
public final class ControlSnapshot {
    /** The tokens, rules and credits that a checkpoint had, in brief. */
    public record Extent(
            TokenExtent tokens,
            RuleExtent rules,
            @Since(3) @Nullable CreditExtent credits) {
        public static Extent of(Checkpoint checkpoint) {
            return new Extent(
                    TokenExtent.of(stateOf(checkpoint, ControlReplica.TOKENS)),
                    RuleExtent.of(stateOf(checkpoint, ControlReplica.RULES)),
                    CreditExtent.of(ControlReplica.load(checkpoint).get(CreditKeeper.NAME)));
        }

        /** What another checkpoint lacks of them. {@code holding} gives a store that has one of its files. */
        public Optional<String> lackedBy(Checkpoint checkpoint, Function<FileRef, FileStore> holding) {
            if (!tokens.isIn(stateOf(checkpoint, ControlReplica.TOKENS), holding)) {
                return Optional.of("it lacks a token or a revocation");
            }
            if (credits != null && !credits.isIn(ControlReplica.load(checkpoint).get(CreditKeeper.NAME), holding)) {
                return Optional.of("it lacks a credit");
            }
            return rules.isIn(stateOf(checkpoint, ControlReplica.RULES))
                    ? Optional.empty()
                    : Optional.of("it lacks a rule or a retraction");
        }
    }

    private ControlSnapshot() {}

    /** In order. {@code holding} gives a store that has one of the checkpoint's files. */
    public static Stream<Token> tokenChanges(Checkpoint checkpoint, Function<FileRef, FileStore> holding) {
        return TokenTable.changesIn(stateOf(checkpoint, ControlReplica.TOKENS), holding);
    }

    public static Optional<Seal> lastSeal(Checkpoint checkpoint) {
        return Optional.ofNullable(ControlReplica.load(checkpoint).get(ControlReplica.PERIODS))
                .flatMap(SavedSeals::last);
    }

    public static Offloaded offloaded(Checkpoint checkpoint) {
        return OffloadKeeper.load(ControlReplica.load(checkpoint).get(OffloadKeeper.NAME));
    }

    /** Empty if a period was sealed in between, since the ledger's checkpoints may not have closed it. */
    public static Optional<Checkpoint> between(Checkpoint before, Checkpoint after, ClusterSpec spec) {
        Map<String, byte[]> earlier = ControlReplica.load(before);
        Map<String, byte[]> later = ControlReplica.load(after);
        if (!Arrays.equals(earlier.get(ControlReplica.PERIODS), later.get(ControlReplica.PERIODS))) {
            return Optional.empty();
        }
        byte[] rules = RuleRewind.between(
                Objects.requireNonNull(earlier.get(ControlReplica.RULES)),
                Objects.requireNonNull(later.get(ControlReplica.RULES)),
                spec);
        byte[] state = ControlReplica.edit(after, concerns -> {
            concerns.put(ControlReplica.RULES, rules);
            // A run that was offloaded since may have been merged from those that the ledger's checkpoint names.
            concerns.compute(OffloadKeeper.NAME, (name, _) -> earlier.get(name));
        });
        return Optional.of(new Checkpoint(after.index(), state, after.files()));
    }

    /** What a concern from outside the rules has saved, if the shard has it. */
    public static Optional<byte[]> savedBy(String concern, Checkpoint checkpoint) {
        return Optional.ofNullable(ControlReplica.load(checkpoint).get(concern));
    }

    private static byte[] stateOf(Checkpoint checkpoint, String concern) {
        return Objects.requireNonNull(ControlReplica.load(checkpoint).get(concern));
    }
}
