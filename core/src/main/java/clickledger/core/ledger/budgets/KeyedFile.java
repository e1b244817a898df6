package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A checked file of tables, whose rows are sorted by an advertiser, an id and a third number. A row's value is passed over without
 * being decoded. Each table's blocks have an index of fixed width, so that nothing of the file is held in memory. Safe for any thread.
 */
record KeyedFile(CheckedFile file) {
    /** A block's first key, its position and its length. */
    static final int INDEX_ENTRY_BYTES = 5 * Long.BYTES;

    private static final int BLOCK_BYTES = 4000;
    private static final int VERSION = 1;

    /** Where a table's index is, and how many blocks it has. They stand last table first, before the version. */
    private static final int PLACE_BYTES = 2 * Long.BYTES;

    KeyedFile(FileStore store, FileRef ref) {
        this(new CheckedFile(store, ref));
    }

    KeyedCursor open(int table) {
        int length = (table + 1) * PLACE_BYTES + Integer.BYTES;
        ByteBuffer end = ByteBuffer.wrap(file.read(file.length() - length, length));
        FormatVersion.require(file.ref().name(), end.getInt(length - Integer.BYTES), VERSION);
        return new KeyedCursor(file, end.getLong(), end.getLong());
    }

    /** Writes the tables side by side. Closing it without {@link #finish} discards the file. */
    static final class Writer implements AutoCloseable {
        private final CheckedFile.Writer file;
        private final List<TableWriter> tables;

        Writer(FileStore store, String name, int count) {
            file = new CheckedFile.Writer(store, name);
            tables = Stream.generate(() -> new TableWriter(file)).limit(count).toList();
        }

        TableWriter table(int number) {
            return tables.get(number);
        }

        FileRef finish() {
            ByteBuffer end = ByteBuffer.allocate(tables.size() * PLACE_BYTES + Integer.BYTES);
            for (TableWriter table : tables.reversed()) {
                table.endBlock();
                end.putLong(file.position()).putLong(table.index.size() / INDEX_ENTRY_BYTES);
                file.write(table.index.array(), 0, table.index.size());
            }
            file.write(end.putInt(VERSION).array());
            return file.finish();
        }

        @Override
        public void close() {
            file.close();
        }
    }

    /** Takes one table's rows in order. A key is stored as its difference from the one before it in the block. */
    static final class TableWriter {
        private final CheckedFile.Writer file;
        private final ByteWriter block = new ByteWriter(64);
        private final ByteWriter value = new ByteWriter(64);
        private final ByteWriter index = new ByteWriter(64);
        private final ByteBuffer entry = ByteBuffer.allocate(INDEX_ENTRY_BYTES);
        private long lastAdvertiserId;
        private long lastId;
        private long lastOrder;

        private TableWriter(CheckedFile.Writer file) {
            this.file = file;
        }

        void add(long advertiserId, long id, long order, Consumer<ByteWriter> writeValue) {
            if (KeyedCursor.compare(advertiserId, id, order, lastAdvertiserId, lastId, lastOrder) <= 0) {
                throw new IllegalStateException("rows of advertiser " + advertiserId + " are out of order");
            }
            if (block.size() == 0) {
                entry.clear().putLong(advertiserId).putLong(id).putLong(order);
                lastAdvertiserId = 0;
                lastId = 0;
                lastOrder = 0;
            }
            value.truncate(0);
            writeValue.accept(value);
            block.writeUnsigned(advertiserId - lastAdvertiserId);
            block.writeSigned(id - lastId);
            block.writeSigned(order - lastOrder);
            block.writeUnsigned(value.size());
            block.write(value.array(), 0, value.size());
            lastAdvertiserId = advertiserId;
            lastId = id;
            lastOrder = order;
            if (block.size() >= BLOCK_BYTES) {
                endBlock();
            }
        }

        private void endBlock() {
            if (block.size() > 0) {
                index.write(entry.putLong(file.position()).putLong(block.size()).array(), 0, INDEX_ENTRY_BYTES);
                file.write(block.array(), 0, block.size());
                block.truncate(0);
            }
        }
    }
}
