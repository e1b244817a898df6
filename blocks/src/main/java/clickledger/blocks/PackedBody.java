package clickledger.blocks;

import static clickledger.blocks.MalformedBodyException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * A request's clicks as their sender has packed them: a head, and then sections, each a block or one item's JSON.
 * docs/internals/packed-body.md is the format, and {@link PackedBodyWriter} writes it. This trusts no byte.
 */
public final class PackedBody {
    public static final String MEDIA_TYPE = "application/vnd.clickledger.blocks";

    static final int VERSION = 1;

    /** The version, and the digest. */
    static final int HEAD_BYTES = 1 + Long.BYTES;

    // A section's first byte. The other values are for later forms of a block.
    static final int BLOCK = 0;
    static final int BLOCK_WITH_CURRENCY = 1;
    static final int JSON = 128;

    private static final int USUAL_TEXT_BYTES = 64;
    private static final int FEWEST_KEPT_ROWS = 32;

    private static final long CURRENCY_CODE = Digests.code("currency");
    private static final long JSON_CODE = Digests.code("json");

    private final byte[] bytes;
    private final int end;
    private int items;
    private int mostBlockRows;
    private long jsonBytes;
    private int blocks;
    private int blockBytes;
    private boolean mayBeKept = true;

    /** Takes a body's items, in their order. */
    public interface Items {
        /** The digest is that of the values that are stored. False ends the reading. */
        boolean click(ClickRow row, long digest);

        /** The item lies between these offsets of the body. */
        void json(int start, int end);
    }

    /**
     * Checks every length, with no memory for any. It stops once it has seen more than {@code maxItems}, and must not be read then.
     *
     * @throws MalformedBodyException unless the first {@code length} bytes are whole sections
     */
    public PackedBody(byte[] bytes, int length, int maxItems) {
        this.bytes = bytes;
        end = length;
        require(length >= HEAD_BYTES, "it ends early");
        if (bytes[0] != VERSION) {
            throw MalformedBodyException.unknown("version " + (bytes[0] & 0xFF));
        }
        AttemptBlock block = new AttemptBlock(bytes, 0);
        try {
            for (ByteReader in = new ByteReader(bytes, HEAD_BYTES, end); in.hasMore() && items <= maxItems; ) {
                checkSection(in, block);
            }
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedBodyException("it ends early", false);
        }
    }

    private void checkSection(ByteReader in, AttemptBlock block) {
        int kind = in.readByte();
        if (kind == JSON) {
            long length = in.readUnsigned();
            require(length > 0 && length <= in.remaining(), "it ends early");
            require(bytes[in.position()] == '{', "an item's JSON does not begin with {");
            in.seek(in.position() + (int) length);
            items++;
            mayBeKept = false;
            jsonBytes += length;
        } else if (kind == BLOCK || kind == BLOCK_WITH_CURRENCY) {
            block.open(in.position() + (kind == BLOCK ? 0 : ClickRow.CURRENCY_BYTES));
            jsonBytes += block.checkWithin(end) + (long) block.rows() * ClickRow.OTHER_JSON_BYTES;
            items += block.rows();
            blocks++;
            blockBytes += block.end() - block.start();
            mayBeKept &= !block.mayHaveUuidAsText();
            mostBlockRows = Math.max(mostBlockRows, block.rows());
            in.seek(block.end());
        } else {
            throw MalformedBodyException.unknown("a section of kind " + kind);
        }
    }

    public int items() {
        return items;
    }

    /** About the size of the same items as JSON. It may be hundreds of times the body's. */
    public long jsonBytes() {
        return jsonBytes;
    }

    /** Whether it has only blocks, which are not wastefully small, and in which each id surely has its one {@link ClickIds packed form}. */
    public boolean mayKeepBlocks() {
        return mayBeKept && blocks > 0 && items >= blocks * FEWEST_KEPT_ROWS;
    }

    /** Joined as a log has them, if they {@link #mayKeepBlocks may be kept}. */
    public byte[] blocks() {
        ByteWriter joined = new ByteWriter(blockBytes);
        AttemptBlock block = new AttemptBlock(bytes, HEAD_BYTES);
        while (block.end() < end) {
            block.open(block.end() + 1 + (bytes[block.end()] == BLOCK ? 0 : ClickRow.CURRENCY_BYTES));
            joined.write(bytes, block.start(), block.end() - block.start());
        }
        return joined.array();
    }

    /**
     * Tells whether it has read all. Nothing may be stored until it has.
     *
     * @throws MalformedBodyException if the items are not those that the sender had before it packed them
     */
    public boolean read(Items into) {
        Reading reading = new Reading(into);
        for (ByteReader in = new ByteReader(bytes, HEAD_BYTES, end); in.hasMore(); ) {
            int kind = in.readByte();
            if (kind == JSON) {
                int length = (int) in.readUnsigned();
                reading.readJson(in.position(), length);
                in.seek(in.position() + length);
            } else {
                int currency =
                        kind == BLOCK ? ClickRow.NO_CURRENCY : in.readByte() | in.readByte() << 8 | in.readByte() << 16;
                if (!reading.readBlock(in.position(), currency)) {
                    return false;
                }
                in.seek(reading.block.end());
            }
        }
        require(reading.digest == (long) AttemptBlock.WORDS.get(bytes, 1), "its items don't have its digest");
        return true;
    }

    /** Its items, as lines of JSON. */
    @Override
    public String toString() {
        ByteWriter lines = new ByteWriter(0);
        read(new Items() {
            @Override
            public boolean click(ClickRow row, long digest) {
                row.writeJson(lines);
                lines.writeByte('\n');
                return true;
            }

            @Override
            public void json(int start, int end) {
                lines.write(bytes, start, end - start);
                lines.writeByte('\n');
            }
        });
        return new String(lines.array(), 0, lines.size(), UTF_8);
    }

    /** What a click adds to the body's digest. It is mixed again: the same high bit, flipped in many rows, often cancels in a weighted sum. */
    static long termOfClick(int index, long digest, int currency) {
        return Digests.ofValue(
                index, digest + (currency == ClickRow.NO_CURRENCY ? 0 : Digests.ofValue(CURRENCY_CODE, currency)));
    }

    static long termOfJson(int index, byte[] json, int start, int length) {
        return Digests.ofValue(index, Digests.ofValue(JSON_CODE, Digests.code(json, start, length)));
    }

    private final class Reading {
        private final Items into;
        private final AttemptBlock block = new AttemptBlock(bytes, 0);
        private final long[] advertiserIds = new long[mostBlockRows];
        private final long[] adIds = new long[mostBlockRows];
        private final long[] eventTimesMs = new long[mostBlockRows];
        private final long[] costsMicros = new long[mostBlockRows];
        private final int[] idStarts = new int[mostBlockRows];
        private final int[] idLengths = new int[mostBlockRows];
        private final int[] sourceLengths = new int[mostBlockRows];
        private final ByteWriter texts = new ByteWriter(mostBlockRows * USUAL_TEXT_BYTES);
        private final ClickRow row = new ClickRow();
        private int index;
        private long digest;

        Reading(Items into) {
            this.into = into;
        }

        void readJson(int start, int length) {
            digest += termOfJson(index++, bytes, start, length);
            into.json(start, start + length);
        }

        boolean readBlock(int start, int currency) {
            block.open(start);
            int rows = block.rows();
            block.readValues(AttemptBlock.ADVERTISER_ID, 0, rows, advertiserIds, 0);
            block.readValues(AttemptBlock.AD_ID, 0, rows, adIds, 0);
            block.readValues(AttemptBlock.EVENT_TIME_MS, 0, rows, eventTimesMs, 0);
            block.readValues(AttemptBlock.COST_MICROS, 0, rows, costsMicros, 0);
            texts.truncate(0);
            block.readSources(0, rows, texts, sourceLengths);
            int idStart = texts.size();
            int textsEnd = readIds(rows);
            row.texts = texts.array();
            row.isKnownPrintable = ClickRow.isPrintable(row.texts, 0, textsEnd);
            row.currency = currency;
            for (int i = 0, sourceStart = 0; i < rows; i++) {
                row.idStart = idStart;
                row.idLength = idLengths[i];
                row.sourceStart = sourceStart;
                row.sourceLength = sourceLengths[i];
                row.advertiserId = advertiserIds[i];
                row.adId = adIds[i];
                row.eventTimeMs = eventTimesMs[i];
                row.costMicros = costsMicros[i];
                long ofRow = row.digest();
                digest += termOfClick(index++, ofRow, currency);
                if (!into.click(row, ofRow)) {
                    return false;
                }
                idStart += idLengths[i];
                sourceStart += Math.max(0, sourceLengths[i]);
            }
            return true;
        }

        /** Every id becomes text, so it can't matter how a sender has packed a UUID. Tells where the last one ends. */
        private int readIds(int rows) {
            block.readIdStarts(0, rows, idStarts, 0);
            int at = texts.extend(block.end() - idStarts[0] + rows * ClickIds.UUID_LENGTH);
            byte[] text = texts.array();
            for (int i = 0; i < rows; i++) {
                idLengths[i] = ClickIds.unpack(bytes, idStarts[i], text, at);
                at += idLengths[i];
            }
            return at;
        }
    }
}
