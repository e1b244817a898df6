package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.Statement;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of closed periods. Each is written in the background, after the one before it, while publishing goes
 * on. It follows from entries that no longer change, so one that a checkpoint lacks is simply written again.
 */
final class Statements {
    private final ReplicaContext context;
    private final RunStore store;
    private final RunSet runSet;
    private final Steps steps;
    /** From the cluster's first period on. */
    private final List<Closed> periods = new ArrayList<>();

    /** A closed period. It has totals and a file once its statement is written. */
    record Saved(
            Chain chain,
            @Nullable ClosedPeriod totals,
            @Nullable FileRef file) {}

    record Written(ClosedPeriod totals, Statement statement) {}

    private record Closed(Chain chain, CompletableFuture<Written> written) {}

    Statements(ReplicaContext context, RunStore store, RunSet runSet) {
        this.context = context;
        this.store = store;
        this.runSet = runSet;
        steps = new Steps(context.loop());
    }

    void restore(Saved saved) {
        if (saved.totals() == null || saved.file() == null) {
            close(saved.chain());
        } else {
            Written written = new Written(saved.totals(), store.openStatement(saved.file()));
            periods.add(new Closed(saved.chain(), CompletableFuture.completedFuture(written)));
        }
    }

    /** Starts the next period's statement. The run set must show all of its entries. */
    void close(Chain chain) {
        CompletableFuture<Written> previous =
                periods.isEmpty() ? null : periods.getLast().written();
        periods.add(new Closed(chain, steps.add(() -> {
            Written before = previous == null ? null : previous.resultNow();
            return runSet.<Written>read(context.loop()::background, view -> write(view, chain, before));
        })));
    }

    CompletableFuture<Written> of(int period) {
        return periods.get(period - context.spec().firstPeriod()).written();
    }

    List<Saved> save(int closedThrough) {
        List<Saved> saved = new ArrayList<>();
        for (Closed closed : periods.subList(0, closedThrough - context.spec().firstPeriod() + 1)) {
            Written written = closed.written().getNow(null);
            saved.add(
                    written == null
                            ? new Saved(closed.chain(), null, null)
                            : new Saved(
                                    closed.chain(),
                                    written.totals(),
                                    written.statement().file()));
        }
        return saved;
    }

    Stream<FileRef> filesThrough(int period) {
        return periods.stream()
                .filter(closed ->
                        closed.chain().period() <= period && closed.written().isDone())
                .map(closed -> closed.written().resultNow().statement().file());
    }

    private Written write(View view, Chain chain, @Nullable Written before) {
        Iterator<Statement.Account> accounts = before == null
                ? Collections.emptyIterator()
                : before.statement().accounts(0);
        try (Statement.Writer writer = store.writeStatement(chain.period())) {
            ClosedPeriod totals = new Invoicer(context.spec().calendar(), chain, accounts, writer)
                    .write(view.entries(run -> run.mayBill(chain.period())));
            return new Written(totals, writer.finish());
        }
    }
}
