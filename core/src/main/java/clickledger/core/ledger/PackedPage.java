package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a page of a list travels between nodes. As CBOR, each of its thousands of records would carry its field names and
 * be rebuilt by reflection, which costs several times as much as finding it.
 *
 * @param watermarkMs 0 if the list has none
 */
public record PackedPage(
        long watermarkMs, byte[] rows, @Nullable String nextCursor, boolean caughtUp) {
    private static final int USUAL_ROW_BYTES = 24;

    static <T> byte[] pack(List<T> items, BiConsumer<T, ByteWriter> writer) {
        ByteWriter rows = new ByteWriter((items.size() + 1) * USUAL_ROW_BYTES);
        items.forEach(item -> writer.accept(item, rows));
        return rows.toArray();
    }

    <T> List<T> unpack(Function<ByteReader, T> reader) {
        List<T> items = new ArrayList<>();
        for (ByteReader from = new ByteReader(rows); from.hasMore(); ) {
            items.add(reader.apply(from));
        }
        return items;
    }

    static void writeAmounts(ByteWriter rows, Amounts amounts) {
        rows.writeSigned(amounts.clicks());
        rows.writeSigned(amounts.voided());
        rows.writeMoney(amounts.costMicros());
    }

    static Amounts readAmounts(ByteReader rows) {
        return new Amounts(rows.readSigned(), rows.readSigned(), rows.readMoney());
    }
}
