package clickledger.recount;

import static clickledger.recount.RowDigests.code;
import static clickledger.recount.RowDigests.mix;

import java.util.List;
import java.util.zip.CRC32C;

/** Finds a file's {@link FileContents} from all its rows, and the {@link Note#sum} that its note must have. */
final class FileProof {
    private final FileCursor file;
    private final ShardShare shard;
    private final ColumnCursor positions;
    private final ColumnCursor stamps;
    private final ColumnCursor ids;
    private final List<Digested> digested;
    private final long[] sums = new long[ColumnCursor.MAX_PAGE_ROWS];
    private final CRC32C crc = new CRC32C();
    private long positionsHash;
    private long firstStampMs = Long.MAX_VALUE;
    private long lastStampMs = Long.MIN_VALUE;
    private long digest;
    private long strays;
    private long noteSum;

    FileProof(FileCursor file, ShardShare shard) {
        this.file = file;
        this.shard = shard;
        positions = file.column("position");
        stamps = file.column("stamp_ms");
        ids = file.column("click_id");
        digested = file.columns().stream()
                .filter(column -> !column.equals(positions))
                .map(Digested::new)
                .toList();
    }

    /** Takes some rows that every column holds. */
    void add(int first, int rows) {
        digested.forEach(column -> column.add(first, rows));
        int position = positions.seek(first, first);
        int stamp = stamps.seek(first, first);
        for (int i = 0; i < rows; i++) {
            digest += sums[i] * (2 * positions.values[position + i] + 1);
            sums[i] = 0;
            positionsHash += FileContents.hashOf(positions.values[position + i]);
            firstStampMs = Math.min(firstStampMs, stamps.values[stamp + i]);
            lastStampMs = Math.max(lastStampMs, stamps.values[stamp + i]);
        }
        // The archive proves that no segment lies on both sides of a hand-over.
        addIds(first, rows, shard.keysAtPosition(positions.values[position]));
    }

    FileContents contents() {
        return new FileContents(file.rows(), positionsHash, firstStampMs, lastStampMs, digest, strays);
    }

    long noteSum() {
        return noteSum;
    }

    private void addIds(int first, int rows, ShardShare.Keys own) {
        ColumnCursor backfills = file.find("backfill");
        int id = ids.seek(first, first);
        for (int row = first; row < first + rows; row++, id++) {
            crc.reset();
            crc.update(ids.texts, ids.starts[id], (int) ids.values[id]);
            strays += own.hold(crc.getValue()) ? 0 : 1;
            boolean isBackfilled = backfills != null && !backfills.isNull(backfills.seek(row, row));
            noteSum += Note.term(Note.key(SqlIdHash.of(ids, id)), row, isBackfilled);
        }
    }

    /** One column's share of its rows' digests. */
    private final class Digested {
        private final ColumnCursor column;
        private final long name;

        /** For the entries of a dictionary of texts, or 0 until one is met. */
        private long[] terms = {};

        private int group = -1;

        Digested(ColumnCursor column) {
            this.column = column;
            name = code(column.name);
        }

        void add(int first, int rows) {
            int at = column.seek(first, first);
            if (!column.isText) {
                for (int i = 0; i < rows; i++) {
                    sums[i] += column.isNull(at + i) ? 0 : mix(name + column.values[at + i]);
                }
            } else if (column.hasEntries) {
                addEntries(at, rows);
            } else {
                for (int i = 0; i < rows; i++) {
                    sums[i] += column.isNull(at + i) ? 0 : ofText(at + i);
                }
            }
        }

        private void addEntries(int at, int rows) {
            if (group != column.group) {
                group = column.group;
                terms = new long[column.dictionarySize];
            }
            for (int i = 0; i < rows; i++) {
                if (!column.isNull(at + i)) {
                    int entry = column.entries[at + i];
                    if (terms[entry] == 0) {
                        terms[entry] = ofText(at + i);
                    }
                    sums[i] += terms[entry];
                }
            }
        }

        private long ofText(int place) {
            return mix(name + code(column.texts, column.starts[place], (int) column.values[place]));
        }
    }
}
