package clickledger.storage.verdicts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import com.dynatrace.hash4j.hashing.Hashing;
import org.junit.jupiter.api.Test;

class ItemTest {
    /** A merge would write the padding, which a wrong length can make gigabytes long. */
    @Test
    void aValueThatReachesPastItsBucketIsRefusedAndNotPadded() {
        ByteWriter out = new ByteWriter(64);
        Item.write(ClickIds.pack("c"), 0, new byte[] {1, 2, 3}, out);
        byte[] bytes = out.toArray();

        assertThat(Item.read(new ByteReader(bytes), Hashing.komihash5_0()).value())
                .containsExactly(1, 2, 3);
        assertThatThrownBy(() -> Item.read(new ByteReader(bytes, 0, bytes.length - 1), Hashing.komihash5_0()))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }
}
