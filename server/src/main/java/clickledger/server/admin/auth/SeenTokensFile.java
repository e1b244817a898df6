package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.core.replica.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the newest {@link SeenTokens}, {@link SeenByRun} and {@link SeenOperators} on the disk, with one write at a time and one waiting. For the cache's worker alone. */
final class SeenTokensFile {
    private static final Logger LOG = LoggerFactory.getLogger(SeenTokensFile.class);

    private final Disk folder;
    private final Disk boot;
    private final TokenCache.Worker worker;
    private CompletableFuture<Done> saved = CompletableFuture.completedFuture(Done.DONE);
    private boolean waiting;
    private SeenTokens wanted;
    private volatile SeenTokens stored;
    private SeenByRun wantedRun = SeenByRun.NONE;
    private volatile SeenByRun storedRun = SeenByRun.NONE;
    private SeenOperators operators;

    SeenTokensFile(Disk folder, Disk boot, TokenCache.Worker worker, SeenTokens stored, SeenOperators operators) {
        this.operators = operators;
        this.folder = folder;
        this.boot = boot;
        this.worker = worker;
        this.stored = stored;
        wanted = stored;
    }

    /** After a write that failed, the next call tries again. */
    void keep(SeenTokens now, SeenByRun runNow, SortedMap<String, String> operatorsNow) {
        wanted = now;
        wantedRun = runNow;
        // After a fork one version can come twice.
        boolean newOperators = operators.version() == now.version()
                ? !operators.namesBySha256().equals(operatorsNow)
                : !operatorsNow.isEmpty();
        if (newOperators) {
            operators = new SeenOperators(now.version(), new TreeMap<>(operatorsNow));
        }
        if (!waiting && (newOperators || !now.equals(stored) || !runNow.equals(storedRun))) {
            waiting = true;
            saved = saved.exceptionally(_ -> Done.DONE).thenCompose(_ -> {
                waiting = false;
                SeenTokens next = wanted;
                SeenByRun nextRun = wantedRun;
                SeenOperators nextOperators = operators;
                return worker.blocking(() -> {
                    write(next);
                    if (!nextOperators.equals(SeenOperators.NONE)) {
                        write(nextOperators);
                    }
                    write(nextRun);
                });
            });
        }
    }

    /** Completes once a restart would undo nothing that was given to {@link #keep}. */
    CompletableFuture<Done> saved() {
        return saved;
    }

    private void write(SeenOperators next) {
        try {
            next.write(folder);
        } catch (IOException e) {
            LOG.warn("cannot save the operators' tokens, so after a restart they will need a quorum: {}", e.toString());
        }
    }

    private void write(SeenByRun next) {
        if (next.equals(storedRun)) {
            return;
        }
        try {
            try {
                next.write(folder);
                next.write(boot);
                storedRun = next;
            } catch (IOException e) {
                LOG.warn(
                        "cannot note that the saved tokens are the latest, so a restart will need a quorum: {}",
                        e.toString());
                SeenByRun.forget(boot);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(SeenTokens next) {
        if (next.equals(stored)) {
            return;
        }
        try {
            try {
                next.write(folder);
                stored = next;
            } catch (IOException e) {
                LOG.warn("cannot save which tokens are revoked, so a restart will need a quorum: {}", e.toString());
                SeenTokens.forget(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
