package clickledger.blocks;

/** Writes one {@link PackedBody}. Its digest is of the values as they are given, so a node notices any fault of the packing. */
public final class PackedBodyWriter {
    private static final int USUAL_ITEM_BYTES = 34;

    private final ByteWriter body;
    private final ByteWriter texts = new ByteWriter(2 * ClickIds.MAX_LENGTH);
    private final AttemptPacker packer;
    private final int blockRows;
    private int rowsInBlock;
    private int currency;
    private int index;
    private long digest;

    public PackedBodyWriter(int expectedItems) {
        blockRows = Math.max(1, Math.min(expectedItems, AttemptBlock.MAX_ROWS));
        packer = new AttemptPacker(blockRows);
        body = new ByteWriter((2 + expectedItems) * USUAL_ITEM_BYTES);
        body.writeByte(PackedBody.VERSION);
        body.extend(Long.BYTES);
    }

    /** Its texts must be within {@link ClickRow}'s limits, and its id not empty. */
    public void add(ClickRow row) {
        digest += PackedBody.termOfClick(index++, row.digest(), row.currency);
        if (rowsInBlock == blockRows || row.currency != currency) {
            endBlock();
            currency = row.currency;
        }
        texts.truncate(0);
        ClickIds.pack(row.texts, row.idStart, row.idLength, texts);
        int sourceStart = texts.size();
        texts.writeFew(row.texts, row.sourceStart, Math.max(0, row.sourceLength));
        packer.add(
                texts.array(),
                0,
                row.advertiserId,
                row.adId,
                row.eventTimeMs,
                row.costMicros,
                sourceStart,
                row.sourceLength);
        rowsInBlock++;
    }

    /** For an item that no block can hold. */
    public void addJson(byte[] json, int offset, int length) {
        digest += PackedBody.termOfJson(index++, json, offset, length);
        endBlock();
        body.writeByte(PackedBody.JSON);
        body.writeUnsigned(length);
        body.write(json, offset, length);
    }

    public byte[] finish() {
        endBlock();
        AttemptBlock.WORDS.set(body.array(), 1, digest);
        return body.toArray();
    }

    private void endBlock() {
        if (rowsInBlock == 0) {
            return;
        }
        boolean hasCurrency = currency != ClickRow.NO_CURRENCY;
        body.writeByte(hasCurrency ? PackedBody.BLOCK_WITH_CURRENCY : PackedBody.BLOCK);
        for (int at = 0; hasCurrency && at < ClickRow.CURRENCY_BYTES; at++) {
            body.writeByte(currency >> (Byte.SIZE * at));
        }
        byte[] block = packer.finish();
        body.write(block, 0, block.length);
        rowsInBlock = 0;
    }
}
