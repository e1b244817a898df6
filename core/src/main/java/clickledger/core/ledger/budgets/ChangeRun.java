package clickledger.core.ledger.budgets;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MergeHeap;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Consecutive changes as a file, with a table for each kind. It holds {@code flushes} flushes, from number {@code firstFlush} on.
 *
 * @param fingerprint the sum of its changes' checksums
 */
record ChangeRun(
        FileRef file,
        long firstNumber,
        long lastNumber,
        long firstStampMs,
        long lastStampMs,
        long fingerprint,
        long firstFlush,
        long flushes) {
    long changes() {
        return lastNumber - firstNumber + 1;
    }

    KeyedCursor open(FileStore store, Kind kind) {
        return new KeyedFile(store, file).open(kind.stored);
    }

    static ChangeRun write(FileStore store, UnfiledChanges unfiled, long flush) {
        long fingerprint = 0;
        BudgetChange first = unfiled.first();
        BudgetChange last = unfiled.last();
        try (KeyedFile.Writer file = writer(store, first.number(), last.number())) {
            for (Kind kind : Kind.values()) {
                for (BudgetChange change : unfiled.of(kind).values()) {
                    change.addTo(file.table(kind.stored));
                    fingerprint += fingerprintOf(change);
                }
            }
            return new ChangeRun(
                            file.finish(),
                            first.number(),
                            last.number(),
                            first.stampMs(),
                            last.stampMs(),
                            fingerprint,
                            flush,
                            1)
                    .readBack(store);
        }
    }

    static ChangeRun merge(FileStore store, List<ChangeRun> runs) {
        ChangeRun first = runs.getFirst();
        ChangeRun last = runs.getLast();
        try (KeyedFile.Writer file = writer(store, first.firstNumber, last.lastNumber)) {
            for (Kind kind : Kind.values()) {
                MergeHeap<KeyedCursor> heap = new MergeHeap<>((one, other) -> KeyedCursor.compare(
                        one.advertiserId(), one.id(), one.order(), other.advertiserId(), other.id(), other.order()));
                runs.stream()
                        .map(run -> run.open(store, kind))
                        .filter(rows -> rows.seek(0, 0, 0))
                        .forEach(heap::add);
                while (!heap.isEmpty()) {
                    BudgetChange.at(heap.first()).addTo(file.table(kind.stored));
                    heap.firstMoved(heap.first().next());
                }
            }
            return new ChangeRun(
                            file.finish(),
                            first.firstNumber,
                            last.lastNumber,
                            first.firstStampMs,
                            last.lastStampMs,
                            runs.stream().mapToLong(ChangeRun::fingerprint).sum(),
                            first.firstFlush,
                            first.flushes * runs.size())
                    .readBack(store);
        }
    }

    private static KeyedFile.Writer writer(FileStore store, long firstNumber, long lastNumber) {
        return new KeyedFile.Writer(
                store, "budgets-" + firstNumber + "-" + lastNumber + ".changes", Kind.values().length);
    }

    /** It is about to be this replica's only copy of these changes. */
    private ChangeRun readBack(FileStore store) {
        long found = 0;
        for (Kind kind : Kind.values()) {
            for (Iterator<BudgetChange> rows = open(store, kind).rowsFrom(0, 0, 0, BudgetChange::at);
                    rows.hasNext(); ) {
                found += fingerprintOf(rows.next());
            }
        }
        if (found != fingerprint) {
            throw new IllegalStateException(file.name() + " reads back as something else");
        }
        return this;
    }

    private static long fingerprintOf(BudgetChange change) {
        CRC32C crc = new CRC32C();
        crc.update(BudgetChange.pack(List.of(change)));
        return crc.getValue();
    }
}
