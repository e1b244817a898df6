package clickledger.recount;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.SegmentFiles.Kind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The archive's rows for the entries that a {@link RepeatSearch} has found, in its order and off the heap. */
final class GatheredRows implements AutoCloseable {
    /** Each has its column among the attempts and among the verdicts. */
    enum Field {
        POSITION("position", "position"),
        STAMP("stamp_ms", "stamp_ms"),
        ID("click_id", "click_id"),
        ADVERTISER("advertiser_id", "advertiser_id"),
        EVENT_TIME("event_time_ms", "event_time_ms"),
        AD_OR_VERSION("ad_id", "rules_version"),
        COST("cost_micros", ""),
        SOURCE_OR_VERDICT_ID("source", "verdict_id"),
        BACKFILL_OR_ACTION("backfill", "action");

        private final String ofAttempts;
        private final String ofVerdicts;

        Field(String ofAttempts, String ofVerdicts) {
            this.ofAttempts = ofAttempts;
            this.ofVerdicts = ofVerdicts;
        }

        static Field of(Kind kind, String column) {
            return FIELDS.stream()
                    .filter(field -> field.column(kind).equals(column))
                    .findAny()
                    .orElseThrow();
        }

        private String column(Kind kind) {
            return kind == Kind.ATTEMPTS ? ofAttempts : ofVerdicts;
        }

        private boolean isText() {
            return this == ID || compareTo(SOURCE_OR_VERDICT_ID) >= 0;
        }
    }

    static final long NULL = Long.MIN_VALUE;

    /** With texts of a usual length. */
    static final int BYTES_A_ROW = 160;

    private static final List<Field> FIELDS = List.of(Field.values());

    /** Until its row is read, only the key. */
    private static final int HASH = FIELDS.size();

    private static final int FILE = HASH + 1;
    private static final int LONGS_A_ROW = FILE + 1;

    /** A text is the number of its chunk above its start and its length, which have so many bits each. */
    private static final int CHUNK_BITS = 14;

    private static final int CHUNK_BYTES = 1 << CHUNK_BITS;

    private static final int ROWS_A_FETCH = 256;

    private final List<NotedFile> files;
    private final int size;

    /** For each file, an entry of its note above the number of a row here. */
    private final long[][] wanted;

    private final Arena arena;
    private final MemorySegment rows;
    private final MemorySegment[] chunks;
    private final AtomicInteger chunksTaken = new AtomicInteger();
    private int fetchedEnd;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** @throws NotedSlice.TooLargeException now or later, if it needs more than so many bytes */
    @SuppressWarnings("MustBeClosedChecker") // Its own close does.
    GatheredRows(List<NotedFile> files, List<RepeatSearch.Found> found, long maxBytes) {
        this.files = files;
        size = found.stream().mapToInt(some -> some.keys().length).sum();
        if ((long) size * BYTES_A_ROW > maxBytes) {
            throw new NotedSlice.TooLargeException();
        }
        int[] counts = new int[files.size()];
        found.forEach(some -> Arrays.stream(some.places()).forEach(place -> counts[(int) (place >>> Integer.SIZE)]++));
        wanted = Arrays.stream(counts).mapToObj(long[]::new).toArray(long[][]::new);
        arena = Arena.ofShared();
        rows = arena.allocate(JAVA_LONG, (long) size * LONGS_A_ROW);
        chunks = new MemorySegment[Math.toIntExact((maxBytes - rows.byteSize()) / CHUNK_BYTES + files.size())];
        Arrays.fill(counts, 0);
        int number = 0;
        for (RepeatSearch.Found some : found) {
            for (int i = 0; i < some.keys().length; i++, number++) {
                int file = (int) (some.places()[i] >>> Integer.SIZE);
                wanted[file][counts[file]++] = some.places()[i] << Integer.SIZE | number;
                set(number, HASH, some.keys()[i]);
                set(number, FILE, file);
            }
        }
    }

    int size() {
        return size;
    }

    int wantedOf(int file) {
        return wanted[file].length;
    }

    NotedFile file(int number) {
        return files.get((int) get(number, FILE));
    }

    long idHash(int number) {
        return get(number, HASH);
    }

    /** A number, or {@link #NULL}. Of a text, only whether it is null. */
    @SuppressWarnings("EnumOrdinal") // A row's layout lasts only as long as this object.
    long get(int number, Field field) {
        return get(number, field.ordinal());
    }

    @Nullable
    String text(int number, Field field) {
        long text = get(number, field);
        if (text == NULL) {
            return null;
        }
        byte[] bytes = new byte[length(text)];
        MemorySegment.copy(chunk(text), JAVA_BYTE, start(text), bytes, 0, bytes.length);
        return new String(bytes, UTF_8);
    }

    /** As {@link Database#append} takes it. */
    @Nullable
    Object value(int number, Field field) {
        if (field.isText()) {
            return text(number, field);
        }
        return get(number, field) == NULL ? null : get(number, field);
    }

    /** Call it before the texts of rising rows are read. In a loop with nothing else to do, their cache misses overlap. */
    void fetchTexts(int number) {
        if (number >= fetchedEnd || number < fetchedEnd - ROWS_A_FETCH) {
            fetchedEnd = Math.min(size, number + ROWS_A_FETCH);
            long sum = 0;
            for (int row = number; row < fetchedEnd; row++) {
                long id = get(row, Field.ID);
                sum += chunk(id).get(JAVA_BYTE, start(id)) + chunk(id).get(JAVA_BYTE, start(id) + length(id));
            }
            fetched = sum;
        }
    }

    boolean haveOneId(int number, int other) {
        long one = get(number, Field.ID);
        long two = get(other, Field.ID);
        return MemorySegment.mismatch(
                        chunk(one),
                        start(one),
                        start(one) + length(one),
                        chunk(two),
                        start(two),
                        start(two) + length(two))
                < 0;
    }

    @Override
    public void close() {
        arena.close();
    }

    private long get(int number, int field) {
        return rows.getAtIndex(JAVA_LONG, (long) number * LONGS_A_ROW + field);
    }

    private void set(int number, int field, long value) {
        rows.setAtIndex(JAVA_LONG, (long) number * LONGS_A_ROW + field, value);
    }

    private MemorySegment chunk(long text) {
        return chunks[(int) (text >>> (2 * CHUNK_BITS))];
    }

    private static long start(long text) {
        return text >>> CHUNK_BITS & CHUNK_BYTES - 1;
    }

    private static int length(long text) {
        return (int) text & CHUNK_BYTES - 1;
    }

    /** Reads one file's rows. Those of several files may work side by side. */
    final class Reader {
        private final Note note;
        private final FileCursor cursor;
        private final @Nullable ColumnCursor[] columns;
        private final ColumnCursor ids;

        /** A row of the file above its number here, rising. */
        private final long[] toRead;

        private int next;

        /** The last one of {@link #toRead} that lies in the same pages as the next. */
        private int lastNear = -1;

        private int chunk;
        private int chunkEnd = CHUNK_BYTES;

        Reader(int file, FileCursor cursor) throws IOException {
            this.cursor = cursor;
            note = files.get(file).note();
            ids = cursor.column("click_id");
            columns = FIELDS.stream()
                    .map(field -> cursor.find(field.column(files.get(file).kind())))
                    .toArray(ColumnCursor[]::new);
            toRead = wanted[file];
            Arrays.sort(toRead);
            int[] entries = new int[toRead.length];
            Arrays.setAll(entries, i -> row(i));
            note.toRows(entries);
            Arrays.setAll(toRead, i -> (long) entries[i] << Integer.SIZE | (int) toRead[i]);
            Arrays.sort(toRead);
            if (toRead.length > 0 && row(toRead.length - 1) >= cursor.rows()) {
                throw new Note.WrongException(note.path(), "names a row that its file lacks");
            }
        }

        /** Reads those before a row of the file. */
        void readUpTo(int endRow) {
            for (; next < toRead.length && row(next) < endRow; next++) {
                int row = row(next);
                int number = (int) toRead[next];
                while (lastNear + 1 < toRead.length && row(lastNear + 1) <= (row | ColumnCursor.MAX_PAGE_ROWS - 1)) {
                    lastNear++;
                }
                for (int field = 0; field < columns.length; field++) {
                    ColumnCursor column = columns[field];
                    set(number, field, column == null ? NULL : copy(column, column.seek(row, row(lastNear))));
                }
                long hash = SqlIdHash.of(ids, ids.seek(row, row));
                if (Note.key(hash) != get(number, HASH)) {
                    throw new Note.WrongException(note.path(), "leads to a row of another id");
                }
                set(number, HASH, hash);
            }
        }

        void readAll() {
            readUpTo(cursor.rows());
        }

        private int row(int place) {
            return (int) (toRead[place] >>> Integer.SIZE);
        }

        private long copy(ColumnCursor column, int place) {
            if (column.isNull(place)) {
                return NULL;
            }
            long value = column.values[place];
            PageBytes.require(column.isText ? value < CHUNK_BYTES : value != NULL, "a value is out of range");
            if (!column.isText) {
                return value;
            }
            if (chunkEnd + value >= CHUNK_BYTES) {
                chunk = chunksTaken.getAndIncrement();
                if (chunk >= chunks.length) {
                    throw new NotedSlice.TooLargeException();
                }
                chunks[chunk] = arena.allocate(CHUNK_BYTES);
                chunkEnd = 0;
            }
            MemorySegment.copy(column.texts, column.starts[place], chunks[chunk], JAVA_BYTE, chunkEnd, (int) value);
            long text = ((long) chunk << CHUNK_BITS | chunkEnd) << CHUNK_BITS | value;
            chunkEnd += (int) value;
            return text;
        }
    }
}
