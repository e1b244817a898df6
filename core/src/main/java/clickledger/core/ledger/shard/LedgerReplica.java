package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.ChangeBook;
import clickledger.core.ledger.budgets.SavedChanges;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.ledger.shard.LedgerCommand.Close;
import clickledger.core.ledger.shard.LedgerCommand.Correct;
import clickledger.core.ledger.shard.LedgerCommand.Gather;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.core.replica.StoringReplica;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a ledger shard. Applying an entry only decides, in {@link Positions}; {@link LedgerWriter} does the work that
 * follows. The leader's {@link BatchIntake} fills the log, and two handlers answer reads and the steps of sealing.
 */
public final class LedgerReplica implements Replica {
    private final ReplicaContext context;
    private final LedgerLimits limits;
    private final Positions positions;
    private final PublishPace pace;
    private final LedgerWriter writer;
    private final ReadHandler reads;
    private final SealHandler sealing;
    private final BudgetHandler budgets;
    private @Nullable BatchIntake intake;

    private Positions.Saved checkpointed;
    private int commandsSinceCheckpoint;

    private LedgerReplica(ReplicaContext context, RunStore store, LedgerLimits limits, LedgerCheckpoint state) {
        this.context = context;
        this.limits = limits;
        checkpointed = state.positions();
        positions = new Positions(context.spec(), checkpointed);
        pace = new PublishPace(context.spec(), limits, context.loop().elapsedMs());
        writer = new LedgerWriter(context, store, limits, state);
        reads = new ReadHandler(context, positions, writer, limits);
        sealing = new SealHandler(context, positions, writer);
        budgets = new BudgetHandler(context, positions, writer, reads, limits);
    }

    public static Factory factory(RunStore.Factory stores, LedgerLimits limits) {
        return new Factory() {
            @Override
            public Replica open(ReplicaContext context, @Nullable Checkpoint checkpoint) {
                return new LedgerReplica(
                        context,
                        stores.open(context.files(), context),
                        limits,
                        LedgerCheckpoint.of(context.spec(), checkpoint));
            }

            @Override
            public List<StateDigest> digests(ShardId shard, Checkpoint checkpoint) {
                return LedgerCheckpoint.digests(checkpoint);
            }

            @Override
            public List<FileRef> oldFiles(ClusterSpec spec, ShardId shard, Checkpoint checkpoint) {
                return LedgerFiles.onlyForReads(spec, checkpoint, limits);
            }

            @Override
            public Optional<StoringReplica.Opener> storing(ShardId shard) {
                return Optional.of(StoringLedger::new);
            }

            @Override
            public Optional<OrphanScanner> orphanScanner() {
                return Optional.of(new LedgerOrphanScanner());
            }
        };
    }

    /** How far a checkpoint has applied each click shard's batches. */
    public static ByShard<SourcePosition> sources(ClusterSpec spec, Checkpoint checkpoint) {
        return LedgerCheckpoint.of(spec, checkpoint).positions().sources();
    }

    /** Null if the shard has never had one. */
    public static @Nullable SavedChanges budgetChanges(Checkpoint checkpoint) {
        return Wire.decode(checkpoint.state(), LedgerCheckpoint.class).budgets();
    }

    public static long lastPublish(ClusterSpec spec, Checkpoint checkpoint) {
        return LedgerCheckpoint.of(spec, checkpoint).positions().publishes();
    }

    @Override
    public Object apply(long index, byte[] entry) {
        commandsSinceCheckpoint++;
        switch (Wire.decode(entry, LedgerCommand.class)) {
            case Gather gather -> {
                positions.apply(gather);
                if (gather.publish()) {
                    publish(index);
                    checkpointIfDue(index);
                } else if (positions.unsummedBytes() >= limits.unsummedBytes()) {
                    writer.sum(positions.takeUnsummed());
                }
            }
            case Correct correct -> {
                if (correct.reopens() && positions.reopen(correct.period(), correct.basedOn())) {
                    writer.reopen(correct.period());
                }
                if (positions.standsAt(correct.period(), correct.basedOn())
                        && !correct.adjustments().isEmpty()) {
                    publish(index);
                    writer.publish(
                            index, List.of(positions.adjust(correct.period(), correct.round(), correct.adjustments())));
                    reads.catchUp();
                    context.mended(
                            Derived.COUNTS,
                            "the recount corrected " + correct.adjustments().size() + " windows of "
                                    + BillingCalendar.name(correct.period()) + " in round " + correct.round());
                    checkpointIfDue(index);
                }
            }
            case LedgerCommand.Save _ -> {
                publish(index);
                checkpoint(index);
                return new SaveCheckpoint.Logged(index);
            }
            case LedgerCommand.EnterChanges(ChangeBook.Entry changes) -> {
                Object entered = writer.changes().apply(changes, positions.watermarkMs());
                if (writer.changes().sinceCheckpoint() >= limits.checkpointChanges()) {
                    publish(index);
                    checkpoint(index);
                }
                return entered;
            }
            case LedgerCommand.PostCredits(CreditPostings.Post post) -> positions.take(post);
            case LedgerCommand.Reopen(int period, int reopenings) -> {
                if (reopenings == positions.reopenings() && positions.reopen(period, positions.adjustments(period))) {
                    writer.reopen(period);
                    context.mended(
                            Derived.STATEMENT,
                            BillingCalendar.name(period)
                                    + " was closed with other credits than the recount's, and is closed anew");
                }
            }
            case Close close -> {
                if (positions.standsAt(close.period(), close.adjustments())
                        && close.period() == positions.closedThrough() + 1
                        && positions.has(close.credits())) {
                    writer.close(close.period(), positions.reopenings(), positions.closeNext(close.credits()));
                    reads.catchUp();
                }
            }
        }
        return Done.DONE;
    }

    private void publish(long index) {
        List<Draft> drafts = positions.publish();
        if (drafts.isEmpty()) {
            writer.moveWatermark(index, positions.watermarkMs());
        } else {
            writer.publish(index, drafts);
        }
    }

    /** The choice depends on the log alone, so that all replicas write the same files. */
    private void checkpointIfDue(long index) {
        if (positions.appliedBytes() - checkpointed.appliedBytes() >= limits.checkpointBytes()
                || positions.publishes() - checkpointed.publishes() >= limits.checkpointPublishes()
                || commandsSinceCheckpoint >= limits.checkpointCommands()) {
            checkpoint(index);
        }
    }

    private void checkpoint(long index) {
        checkpointed = positions.save();
        commandsSinceCheckpoint = 0;
        writer.checkpoint(index, checkpointed);
    }

    @Override
    public boolean isCongested() {
        return writer.isCongested();
    }

    @Override
    public void leadershipChanged(boolean leading) {
        stopLeading();

        if (leading) {
            reads.lead();
            intake = new BatchIntake(context, positions, pace, writer);
        }
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        try {
            return switch (request) {
                case DeliverBatches deliver -> leadersIntake().deliver(deliver);
                case Sealing.SumPartitions sum -> sealing.sumPartitions(sum);
                case Sealing.SumBuckets sum -> sealing.sumBuckets(sum);
                case Sealing.SumWindows sum -> sealing.sumWindows(sum);
                case Sealing.HashPeriod hash -> sealing.hash(hash);
                case Sealing.AskClosed ask -> sealing.isClosed(ask);
                case Sealing.Adjust adjust -> {
                    leadersIntake();
                    yield sealing.adjust(adjust);
                }
                case CreditPostings.Post post -> {
                    leadersIntake();
                    yield sealing.post(post);
                }
                case CreditPostings.Reopen reopen -> {
                    leadersIntake();
                    yield sealing.reopen(reopen);
                }
                case Sealing.ClosePeriod close -> {
                    leadersIntake();
                    yield sealing.close(close);
                }

                case SaveCheckpoint _ -> context.log(new LedgerCommand.Save());
                case ListSealedFiles(int period) ->
                    CompletableFuture.completedFuture(new ListSealedFiles.Found(writer.filesThrough(period)));
                case BudgetRequests.OfBudgets own -> budgets.handle(Query.CLUSTER, own);
                case Query<?> query
                when query.request() instanceof BudgetRequests.OfBudgets own -> budgets.handle(query.caller(), own);
                case Query<?> query -> reads.handle(query.caller(), query.request());
                default -> reads.handle(Query.CLUSTER, request);
            };
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    public CompletableFuture<?> handleUnconfirmed(Query<?> query) {
        return reads.unconfirmed(query.caller(), query.request());
    }

    private BatchIntake leadersIntake() {
        if (intake == null) {
            throw new Refusal(Refusal.Code.NOT_LEADER, "node " + context.node() + " does not lead " + context.shard());
        }
        return intake;
    }

    private void stopLeading() {
        reads.stopLeading();
        budgets.forgetPacing();
        if (intake != null) {
            intake.stop();
            intake = null;
        }
    }

    @Override
    public void close() {
        stopLeading();
    }
}
