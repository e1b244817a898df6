package clickledger.core.clicks;

import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.io.FileRef;
import clickledger.core.io.FormatException;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.StateDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What sound replicas of a click shard have alike in their checkpoints. Undelivered batches and the sketch of hot ads are not among it. */
final class ClickDigests {
    private ClickDigests() {}

    static List<StateDigest> of(ClickShard.Builder parts, Checkpoint checkpoint) {
        SavedShard saved = SavedShard.decode(checkpoint.state());
        Set<FileRef> listed = new HashSet<>(checkpoint.files());
        Stream<List<FileRef>> needed = Stream.of(
                saved.archive().files(),
                saved.outbox().files(),
                saved.seed() == null ? List.of() : saved.seed().files(),
                saved.ids() == null ? List.of() : parts.ids().files(saved.ids()),
                saved.verdicts() == null ? List.of() : parts.verdicts().files(saved.verdicts()));
        if (!needed.allMatch(listed::containsAll)) {
            throw new FormatException("its state names other files than it lists");
        }
        ClickMachine.State machine = saved.machine();
        Counters counted = machine.counters();
        // How many rows the batches had follows from their tuning, which a release may change.
        List<Long> totals = new ArrayList<>(List.of(
                machine.stampMs(),
                machine.batches(),
                counted.attempts(),
                counted.clicks(),
                counted.duplicates(),
                counted.invalid(),
                counted.late(),
                counted.verdicts(),
                counted.voided(),
                counted.reinstated()));
        if (machine.turnsFrom() != 0) {
            totals.add(machine.turnsFrom());
        }
        if (machine.withdrawals() != null) {
            machine.withdrawals()
                    .forEach(rule -> totals.addAll(
                            List.of(rule.clicks(), rule.costMicros().longValue())));
        }
        Object compared = saved.ownership() == null ? totals : List.of(totals, saved.ownership());
        return Stream.of(
                        Stream.of(StateDigest.ofState(checkpoint, compared)),
                        Stream.ofNullable(saved.ids()).flatMap(state -> parts.ids().digests(state).stream()),
                        Stream.ofNullable(saved.verdicts()).flatMap(state -> parts.verdicts().digests(state).stream()),
                        StateDigest.ofNewest(
                                Derived.MANIFEST,
                                saved.archive().days(),
                                day -> day.part().name()),
                        StateDigest.ofNewest(
                                Derived.MANIFEST,
                                saved.archive().listed(),
                                segment -> "the listing of segment " + segment.number()))
                .flatMap(digests -> digests)
                .toList();
    }
}
