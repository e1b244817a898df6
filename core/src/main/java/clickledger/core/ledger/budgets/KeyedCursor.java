package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.core.io.Bisection;
import clickledger.core.io.CheckedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** Moves over one table of a {@link KeyedFile}. Keys that are sought in order share their reads. It belongs to one thread. */
final class KeyedCursor {
    /** Comes before every third number of a key. */
    static final long FIRST = Long.MIN_VALUE;

    private static final int PAGE_BLOCKS = 100;
    private static final int POSITION = 3;
    private static final int LENGTH = 4;

    private final CheckedFile file;
    private final long indexAt;
    private final long blocks;
    private long pageNumber = -1;
    private ByteBuffer page = ByteBuffer.allocate(0);
    private long block = -1;
    private ByteReader rows = new ByteReader(new byte[0]);
    private int valueAt;
    private boolean isOnRow;
    private long advertiserId;
    private long id;
    private long order;

    /** No row lies from this key to before the present one. */
    private long fromAdvertiserId = Long.MAX_VALUE;

    private long fromId = Long.MAX_VALUE;
    private long fromOrder = Long.MAX_VALUE;

    KeyedCursor(CheckedFile file, long indexAt, long blocks) {
        this.file = file;
        this.indexAt = indexAt;
        this.blocks = blocks;
    }

    static int compare(long advertiserId, long id, long order, long otherAdvertiserId, long otherId, long otherOrder) {
        if (advertiserId != otherAdvertiserId) {
            return Long.compare(advertiserId, otherAdvertiserId);
        }
        return id != otherId ? Long.compare(id, otherId) : Long.compare(order, otherOrder);
    }

    /** Moves to the first row at or after the key, if there is one. */
    boolean seek(long toAdvertiserId, long toId, long toOrder) {
        boolean goesBack = compare(toAdvertiserId, toId, toOrder, fromAdvertiserId, fromId, fromOrder) < 0;
        if (goesBack || isBefore(toAdvertiserId, toId, toOrder)) {
            long found = lastBlockThrough(goesBack ? 0 : block, toAdvertiserId, toId, toOrder);
            if (goesBack || found != block) {
                enter(found);
            }
            while (isBefore(toAdvertiserId, toId, toOrder)) {
                step();
            }
        }
        noRowFrom(toAdvertiserId, toId, toOrder);
        return isOnRow;
    }

    /** Moves to the next row, if there is one. Only from a row. */
    boolean next() {
        noRowFrom(advertiserId, id, order + 1);
        step();
        return isOnRow;
    }

    boolean isOn(long ofAdvertiserId, long ofId) {
        return isOnRow && advertiserId == ofAdvertiserId && id == ofId;
    }

    /** The rows from a key on. They are read as the iterator is. */
    <T> Iterator<T> rowsFrom(long toAdvertiserId, long toId, long toOrder, Function<KeyedCursor, T> read) {
        seek(toAdvertiserId, toId, toOrder);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return isOnRow;
            }

            @Override
            public T next() {
                if (!isOnRow) {
                    throw new NoSuchElementException();
                }
                T row = read.apply(KeyedCursor.this);
                KeyedCursor.this.next();
                return row;
            }
        };
    }

    /** The rows of one of so many about equal parts of the table. */
    <T> List<T> part(int part, int parts, Function<KeyedCursor, T> read) {
        List<T> found = new ArrayList<>();
        for (enter(blocks * part / parts); isOnRow && block < blocks * (part + 1) / parts; step()) {
            found.add(read.apply(this));
        }
        noRowFrom(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
        return found;
    }

    long advertiserId() {
        return advertiserId;
    }

    long id() {
        return id;
    }

    long order() {
        return order;
    }

    ByteReader value() {
        return new ByteReader(rows.array(), valueAt, rows.position());
    }

    private void noRowFrom(long ofAdvertiserId, long ofId, long ofOrder) {
        fromAdvertiserId = ofAdvertiserId;
        fromId = ofId;
        fromOrder = ofOrder;
    }

    private boolean isBefore(long otherAdvertiserId, long otherId, long otherOrder) {
        return isOnRow && compare(advertiserId, id, order, otherAdvertiserId, otherId, otherOrder) < 0;
    }

    /** The last block from {@code first} on that begins at or before the key, or else that one. It probes ever farther, and then halves. */
    private long lastBlockThrough(long first, long toAdvertiserId, long toId, long toOrder) {
        LongPredicate isLater = at -> compare(word(at, 0), word(at, 1), word(at, 2), toAdvertiserId, toId, toOrder) > 0;
        long low = first + 1;
        long high = low;
        for (long step = 1; high < blocks && !isLater.test(high); step *= 2) {
            low = high + 1;
            high = Math.min(blocks, high + step);
        }
        return Bisection.first(low, high, isLater) - 1;
    }

    private void enter(long number) {
        block = number;
        isOnRow = block < blocks;
        if (isOnRow) {
            rows = new ByteReader(file.read(word(block, POSITION), (int) word(block, LENGTH)));
            advertiserId = 0;
            id = 0;
            order = 0;
            step();
        }
    }

    private void step() {
        if (!rows.hasMore()) {
            enter(block + 1);
            return;
        }
        advertiserId += rows.readUnsigned();
        id += rows.readSigned();
        order += rows.readSigned();
        int length = (int) rows.readUnsigned();
        valueAt = rows.position();
        rows.seek(valueAt + length);
    }

    private long word(long ofBlock, int place) {
        if (ofBlock / PAGE_BLOCKS != pageNumber) {
            long first = ofBlock - ofBlock % PAGE_BLOCKS;
            page = ByteBuffer.wrap(file.read(
                    indexAt + first * KeyedFile.INDEX_ENTRY_BYTES,
                    (int) Math.min(PAGE_BLOCKS, blocks - first) * KeyedFile.INDEX_ENTRY_BYTES));
            pageNumber = ofBlock / PAGE_BLOCKS;
        }
        return page.getLong((int) (ofBlock % PAGE_BLOCKS) * KeyedFile.INDEX_ENTRY_BYTES + place * Long.BYTES);
    }
}
