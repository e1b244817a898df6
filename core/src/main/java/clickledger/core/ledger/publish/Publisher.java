package clickledger.core.ledger.publish;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ReplicaContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes one draft into entries, chain links and a run. It runs off the loop. */
public final class Publisher {

    private final Draft draft;
    private final Map<Integer, Chain> chains;
    private final RunStore.Packer packer;
    private final Int2ObjectSortedMap<Chain.Extension> extensions = new Int2ObjectAVLTreeMap<>();
    private Chain.@Nullable Extension latest;
    private long hashedFingerprint;

    /**
     * A finished publish.
     *
     * @param chains the chain of each open period that has entries, by period
     */
    public record Result(SortedRun run, Map<Integer, Chain> chains) {}

    private Publisher(Draft draft, Map<Integer, Chain> chains, RunStore store) {
        this.draft = draft;
        this.chains = new TreeMap<>(chains);
        packer = store.pack();
    }

    /** Takes the sums, which hold those of the publish's deltas that the draft does not, and leaves them empty. */
    public static Result publish(
            ReplicaContext context,
            Draft draft,
            PendingSums sums,
            Map<Integer, Chain> chains,
            List<SortedRun> earlierRuns,
            RunStore store) {
        Publisher publisher = new Publisher(draft, chains, store);
        draft.deltas().forEach(sums::add);
        int leftOut = sums.keepOnly(PossibleDeltas.of(context.spec(), context.shard(), draft));
        if (leftOut > 0) {
            context.mended(
                    Derived.BATCH,
                    "publish " + draft.number() + " leaves out " + leftOut + " rows that no click can have made");
        }
        new DeltaCoalescer(new SortedDeltas(sums, draft.period()), draft.netsVerdicts(), earlierRuns, publisher::add)
                .run();
        sums.clear();
        draft.adjustments().stream()
                .map(publisher::entryOf)
                .sorted(Row::compareKey)
                .forEach(publisher::add);
        Result result = publisher.finish();
        if (result.run().fingerprint() == publisher.hashedFingerprint) {
            return result;
        }
        // The chain must cover what is stored. Then other replicas' chains or the recount show whatever is wrong with
        // that.
        context.mended(
                Derived.LEDGER_RUN,
                "publish " + draft.number() + " was not stored as it was hashed, and is hashed again");
        Publisher again = new Publisher(draft, chains, store);
        for (RowCursor stored = result.run().entries(); stored.next(); ) {
            again.packer.add(stored.row());
            again.hash(stored.row());
        }
        return again.finish();
    }

    private Row entryOf(Adjustment adjustment) {
        Row entry = new Row();
        entry.setWindow(adjustment.advertiserId(), adjustment.adId(), adjustment.minute());
        entry.setAmounts(adjustment.delta());
        entry.period = draft.period();
        entry.reason = Reason.RECOUNT.code();
        return entry;
    }

    private void add(Row entry) {
        entry.publish = draft.number();
        entry.entries = 1;
        packer.add(entry);
        hash(entry);
    }

    private void hash(Row entry) {
        hashedFingerprint += entry.fingerprint();
        Chain.Extension extension =
                latest != null && latest.period() == entry.period ? latest : extensionOf(entry.period);
        latest = extension;
        extension.add(entry);
    }

    private Chain.Extension extensionOf(int period) {
        return extensions.computeIfAbsent(
                period,
                _ -> chains.getOrDefault(period, Chain.empty(period))
                        .extend(draft.number(), draft.watermarkMs(), draft.recordedAtMs()));
    }

    private Result finish() {
        List<Publish.Link> links = new ArrayList<>();
        for (Chain.Extension extension : extensions.values()) {
            Chain chain = extension.finish();
            chains.put(chain.period(), chain);
            links.add(new Publish.Link(chain.period(), extension.entries(), chain.head()));
        }
        Publish publish = new Publish(
                draft.number(),
                draft.watermarkMs(),
                draft.recordedAtMs(),
                draft.sources(),
                links,
                draft.round(),
                draft.adjustments(),
                draft.turn());
        return new Result(packer.finish(publish), chains);
    }
}
