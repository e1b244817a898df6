package clickledger.cluster.aside;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Shows a checker the rows of a folder that is set aside. It reads a copy, which no fault touches. */
public record DroppedRows(Replica.Factory factory) implements Quarantine.Replicas {
    public List<StampedRow> of(SimulatedDisk data, ShardId shard, long id) {
        try {
            DroppedHistory history = new DroppedHistory(data.copy(), new DropFolders.Drop(shard, id, true), this);
            List<StampedRow> rows = new ArrayList<>();
            for (var found = history.previous(); found.isPresent(); found = history.previous()) {
                history.requests(found.get().span(), true).stream()
                        .flatMap(request -> ResendStories.rowsOf(request).stream())
                        .forEach(row -> rows.add(row.lost()));
            }
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<OrphanScanner> orphanScanner(ShardId shard) {
        return factory.orphanScanner();
    }

    @Override
    public void historyWasLost(ShardId shard, String detail) {
        throw new AssertionError("reading a folder reports nothing");
    }

    @Override
    public long historyLostAtMs() {
        return 0;
    }
}
